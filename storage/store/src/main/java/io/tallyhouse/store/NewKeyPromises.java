package io.tallyhouse.store;

import io.tallyhouse.store.agreement.Acceptor;
import io.tallyhouse.store.agreement.Holders;
import io.tallyhouse.store.agreement.WriteRelay;
import io.tallyhouse.store.agreement.WriteRelay.Promise;
import io.tallyhouse.store.disk.Index;
import io.tallyhouse.store.format.Pact;
import io.tallyhouse.store.repair.Holdings;
import io.tallyhouse.store.repair.StoreRecovery;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** This holder's promise to itself, under the conditions on which {@link Requests} gives one to another node. */
record NewKeyPromises(String self, Index index, Holdings holdings, StoreRecovery recovery, Acceptor acceptor)
        implements WriteRelay.Promiser {
    @Override
    public CompletableFuture<Optional<Promise>> promise(Holders holders, String key, long ballot) {
        admit(holders, key);
        return acceptor.promiseIfNew(key, ballot).thenApply(floor -> {
            // The rows of a group that has left meanwhile may have been dropped, and pacts are read after the votes.
            admit(holders, key);
            return floor.isPresent()
                    ? Optional.of(new Promise(floor.getAsLong(), partnersAmong(holders)))
                    : Optional.empty();
        });
    }

    /** A node that is kept out may not know it, and would take this node's promise and its own for a quorum's. */
    private List<String> partnersAmong(Holders holders) {
        List<String> partners = new ArrayList<>(holders.all());
        partners.remove(self);
        for (Pact pact : index.state().getPactsList()) {
            if (holders.areBoundBy(pact)) {
                partners.remove(pact.getAbsentee());
            }
        }
        return partners;
    }

    private void admit(Holders holders, String key) {
        holdings.requireHeld(List.of(key), holders.epoch());
        recovery.requireCaughtUp();
    }
}
