package io.tallyhouse.bench.torture.client;

import io.tallyhouse.bench.torture.history.Event.Inherited;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Passes one name from table to table, and sends each the requests of the last, which give only that name. */
final class Succession {
    private static final String NAME = "heir";
    private static final String FORMER_NAME = "retired";

    private final Caller caller;
    /** Every table gets the same post, so a copy that waited through several of them adds nothing unforeseen. */
    private final UUID postKey = UUID.randomUUID();

    private @Nullable Request lastRestore;
    private boolean hasRetired;

    Succession(Caller caller) {
        this.caller = caller;
    }

    void reign() {
        long beginUs = caller.history().nowUs();
        Request.create(caller, NAME).mustSucceed(caller);
        Subject table = Subject.named(caller.tenant(), NAME);
        Change post = new Poster(caller, table).repeatable(postKey);
        caller.oneForEachNode().forEach(post::attempt);
        long posted = post.settle(caller).orThrow("a post to " + table.id()).snapshotId();
        Change.append(caller, table, List.of(Patient.get(table::uploadRow))).settle(caller);
        resendLastRestore();
        new Watcher(caller, table).readEverything();
        lastRestore = new Request("POST", table.route("/restore"), Map.of("snapshot-id", posted));
        lastRestore.mustSucceed(caller);
        vacate();
        caller.history().add(new Inherited(caller.history().since(beginUs), table.id()));
    }

    /** If it reached the name's new table, it would take a row from that. */
    private void resendLastRestore() {
        if (lastRestore != null) {
            for (Caller loyal : caller.oneForEachNode()) {
                Reply reply = lastRestore.attempt(loyal);
                if (!reply.isOpen() && reply.status() != 410) {
                    caller.history().unexpected("a restore of the name's last table got " + reply);
                }
            }
        }
    }

    private void vacate() {
        if (hasRetired) {
            Request.drop(caller, FORMER_NAME).mustSucceed(caller);
        }
        hasRetired = caller.random().nextBoolean();
        (hasRetired ? Request.rename(caller, NAME, FORMER_NAME) : Request.drop(caller, NAME)).mustSucceed(caller);
    }
}
