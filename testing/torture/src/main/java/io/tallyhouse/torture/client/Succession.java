package io.tallyhouse.torture.client;

import io.tallyhouse.torture.history.HistoryEvent.Inherited;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Passes one name from table to table, and sends each the requests of the last, which give only that name. */
final class Succession {
    private final Caller caller;
    private final boolean isStrict;
    private final String formerName;
    private String name;
    /** Every table gets the same post, so a copy that waited through several of them adds nothing unforeseen. */
    private UUID postKey = UUID.randomUUID();

    /** Whether a copy that was sent to an earlier table got no final answer, and so may arrive at any time. */
    private boolean hasStrayCopy;

    private @Nullable KeyedRequest lastRestore;
    private boolean hasRetired;

    /** @param isStrict it moves to a new name whenever a stray copy may be about, and so never has to accept a 404 */
    Succession(Caller caller, boolean isStrict) {
        this.caller = caller;
        this.isStrict = isStrict;
        this.name = isStrict ? "strict_heir" : "heir";
        this.formerName = isStrict ? "strict_retired" : "retired";
    }

    void reign() {
        if (isStrict && hasStrayCopy) {
            name = "strict_heir_" + caller.history().nowUs();
            postKey = UUID.randomUUID();
            hasStrayCopy = false;
            lastRestore = null;
        }
        long beginUs = caller.history().nowUs();
        KeyedRequest.create(caller, name).mustSucceed(caller);
        TorturedTable table = TorturedTable.named(caller.tenant(), name);
        SentChange post = new Poster(caller, table).repeatable(postKey);
        boolean mayBeRefused = hasStrayCopy;
        caller.oneForEachNode().forEach(loyal -> attempt(post, loyal));
        AttemptReply answer = caller.insist(() -> attempt(post, caller));
        if (mayBeRefused && answer.status() == 404 && answer.complaint().contains("stays refused")) {
            // The stray copy came between two tables, and its 404 holds for the key. The read shows that none landed.
            appendRow(table);
            new Watcher(caller, table).readEverything();
            vacate();
            postKey = UUID.randomUUID();
            hasStrayCopy = false;
            return;
        }
        long posted = answer.orThrow("a post to " + table.id()).snapshotId();
        appendRow(table);
        resendLastRestore();
        new Watcher(caller, table).readEverything();
        lastRestore = new KeyedRequest("POST", table.route("/restore"), Map.of("snapshot-id", posted));
        lastRestore.mustSucceed(caller);
        vacate();
        caller.history().add(new Inherited(caller.history().since(beginUs), table.id()));
    }

    private void appendRow(TorturedTable table) {
        SentChange.append(caller, table, List.of(Patient.get(table::uploadRow))).settle(caller);
    }

    private AttemptReply attempt(SentChange post, Caller sender) {
        AttemptReply reply = post.attempt(sender);
        hasStrayCopy |= reply.isOpen() && reply.status() != 429;
        return reply;
    }

    /** If it reached the name's new table, it would take a row from that. */
    private void resendLastRestore() {
        if (lastRestore != null) {
            for (Caller loyal : caller.oneForEachNode()) {
                AttemptReply reply = lastRestore.attempt(loyal);
                if (!reply.isOpen() && reply.status() != 410) {
                    caller.history().unexpected("a restore of the name's last table got " + reply);
                }
            }
        }
    }

    private void vacate() {
        if (hasRetired) {
            KeyedRequest.drop(caller, formerName).mustSucceed(caller);
        }
        hasRetired = caller.random().nextBoolean();
        (hasRetired ? KeyedRequest.rename(caller, name, formerName) : KeyedRequest.drop(caller, name))
                .mustSucceed(caller);
    }
}
