package io.tallyhouse.membership.root;

import com.google.protobuf.ByteString;
import io.tallyhouse.membership.Gossip;
import io.tallyhouse.membership.wire.KeptAnswer;
import io.tallyhouse.membership.wire.KeyedChange;
import io.tallyhouse.membership.wire.MapQuery;
import io.tallyhouse.membership.wire.RootCommand;
import io.tallyhouse.membership.wire.StoredMap;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.replication.Groups;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;

/** Reads and changes the map in the root group, from any node. Calls block. */
public record Root(Groups groups, MapKeeper keeper, Gossip gossip) {
    private static final int MAX_RACES = 20;

    /** At least as new as every change that was acknowledged before the call. */
    public Topology latest() {
        MapQuery query = MapQuery.newBuilder()
                .setKnownVersion(keeper.topology().version())
                .build();
        ByteString news = Futures.await(groups.query(Groups.ROOT, query.toByteString()));
        StoredMap found = StoredMaps.parse(StoredMap.parser(), news);
        if (found.getAwaitsNewest()) {
            gossip.fetchNewest();
            propose(RootCommand.newBuilder().setNewest(StoredMaps.toStored(keeper.topology())));
        } else if (found.getVersion() < query.getKnownVersion()
                && !found.getClusterId().isEmpty()) {
            // The root's disks are from a backup. The nodes follow the later map already, and no edit of it would land.
            propose(RootCommand.newBuilder().setLost(StoredMaps.toStored(keeper.topology())));
        } else {
            keeper.adopt(news);
        }
        return keeper.topology();
    }

    /** Applies {@code edit} to the latest map, and again if another change came between. */
    public void change(UnaryOperator<Topology> edit) {
        for (int race = 0; race < MAX_RACES; race++) {
            Topology before = latest();
            Topology edited = edit.apply(before);
            if (edited.equals(before) || replace(edited)) {
                return;
            }
        }
        throw Failure.UNAVAILABLE.because("other changes to the cluster kept overtaking this one");
    }

    /**
     * The same, once for a key. A copy of the request that comes later gets the first answer or refusal.
     *
     * @param answer is taken from the edited map
     */
    public int changeOnce(RequestKey key, UnaryOperator<Topology> edit, ToIntFunction<Topology> answer) {
        Topology before = latest();
        for (int race = 0; race < MAX_RACES; race++) {
            KeyedChange.Builder change = KeyedChange.newBuilder().setBasis(before.version());
            change.getAnswerBuilder().setKey(key.getKey()).setFingerprint(key.getFingerprint());
            try {
                Topology edited = edit.apply(before);
                change.getAnswerBuilder().setNumber(answer.applyAsInt(edited));
                if (!edited.equals(before)) {
                    change.setReplace(StoredMaps.toStored(edited.asNextVersion()));
                }
            } catch (RequestException refusal) {
                if (!refusal.failure().isKept()) {
                    throw refusal;
                }
                change.getAnswerBuilder()
                        .setFailure(refusal.failure().name())
                        .setMessage(String.valueOf(refusal.getMessage()));
            }
            before = propose(RootCommand.newBuilder().setKeyed(change));
            KeptAnswer first = answerFor(key);
            if (!first.getKey().isEmpty()) {
                return repeat(first, key);
            }
        }
        throw Failure.UNAVAILABLE.because("other changes to the cluster kept overtaking this one");
    }

    private KeptAnswer answerFor(RequestKey key) {
        ByteString query =
                MapQuery.newBuilder().setRequestKey(key.getKey()).build().toByteString();
        try {
            return StoredMaps.parse(KeptAnswer.parser(), Futures.await(groups.query(Groups.ROOT, query)));
        } catch (RequestException failure) {
            throw Failure.UNKNOWN.because(
                    "the change was sent, but the root group has not said what became of it", failure);
        }
    }

    private static int repeat(KeptAnswer first, RequestKey key) {
        if (first.getFingerprint() != key.getFingerprint()) {
            throw Failure.INVALID.because("key '%s' was already used for a different request".formatted(key.getKey()));
        }
        if (!first.getFailure().isEmpty()) {
            throw Failure.valueOf(first.getFailure()).because(first.getMessage());
        }
        return first.getNumber();
    }

    /** False if the version that was edited is no longer the latest. */
    public boolean replace(Topology edited) {
        Topology next = edited.asNextVersion();
        return propose(RootCommand.newBuilder().setReplace(StoredMaps.toStored(next)))
                .equals(next);
    }

    private Topology propose(RootCommand.Builder command) {
        ByteString result =
                Futures.await(groups.propose(Groups.ROOT, command.build().toByteString()));
        gossip.spread(result);
        keeper.adopt(result);
        return StoredMaps.parse(result);
    }
}
