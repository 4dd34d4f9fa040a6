package io.tallyhouse.torture.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.torture.history.HistoryEvent.HeadSeen;
import io.tallyhouse.torture.history.HistoryEvent.Kept;
import io.tallyhouse.torture.history.HistoryEvent.Probed;
import io.tallyhouse.torture.history.HistoryEvent.Skipped;
import java.util.Map;
import java.util.UUID;

/** The ways of reading one table. */
final class Watcher {
    private final Caller caller;
    private final TorturedTable table;
    private long newest;

    Watcher(Caller caller, TorturedTable table) {
        this.caller = caller;
        this.table = table;
    }

    void readHead() {
        AttemptReply reply = caller.get(table.route("/head"));
        if (caller.expectSuccess(reply, "the head of " + table.id())) {
            newest = reply.snapshotId();
            caller.history().add(new HeadSeen(reply.span(), reply.node(), table.id(), newest));
        }
    }

    /** Asks again and again for a snapshot near the end of retention. */
    void probeExpiry() {
        readHead();
        long snapshotId = newest - caller.random().nextInt(30);
        for (int probe = 0; probe < 10 && snapshotId > 0; probe++) {
            AttemptReply reply = caller.get(table.route("/files?pageSize=1&snapshot-id=" + snapshotId));
            caller.history().add(new Probed(reply.span(), reply.node(), table.id(), snapshotId, reply.status()));
            caller.rest(200);
        }
    }

    /** Meanwhile the snapshot expires, and compaction replaces its files. */
    void readPinned(int holdAtMostMs) {
        try (Pinned pin = Pinned.head(caller, table)) {
            pin.read(Keeper.SAMPLE);
            caller.rest(holdAtMostMs);
            pin.read(Keeper.SAMPLE);
        }
    }

    void readEverything() {
        try (Pinned pin = Pinned.head(caller, table)) {
            pin.read(Integer.MAX_VALUE);
        }
    }

    void readSkippedIds() {
        AttemptReply head =
                caller.insist(() -> caller.get(table.route("/head"))).orThrow("the head of " + table.id());
        for (JsonNode ids : head.json().path("skipped-snapshot-ids")) {
            caller.history()
                    .add(new Skipped(
                            head.span(),
                            table.id(),
                            ids.required(0).asLong(),
                            ids.required(1).asLong()));
        }
    }

    /** Tags the head, lets it expire, reads it by the tag, and restores it. */
    void tagAndRestore() {
        String tag = "tag-" + UUID.randomUUID();
        String route = table.route("/tags/" + tag);
        readHead();
        long snapshotId = newest;
        if (caller.insist(() -> caller.send("PUT", route, Map.of("snapshot-id", snapshotId), null))
                .isSuccess()) {
            caller.rest(6_000);
            AttemptReply reply = Pinned.request(caller, table, Map.of("tag", tag));
            if (reply.isSuccess() && reply.snapshotId() == snapshotId) {
                try (Pinned pin = Pinned.of(caller, table, reply)) {
                    pin.read(Keeper.SAMPLE);
                }
                caller.expectSuccess(
                        SentChange.restore(caller, table, snapshotId).settleTwice(caller),
                        "a restore of " + table.id());
            } else {
                caller.history()
                        .add(new Kept(reply.span(), table.id(), snapshotId, tag, Long.MAX_VALUE, reply.toString()));
            }
        }
        caller.insist(() -> caller.send("DELETE", route, null, null));
    }
}
