package io.tallyhouse.torture.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.torture.history.HistoryEvent.HeadSeen;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A pin that has been taken. It is never renewed. */
record Pinned(Keeper keeper, String route) implements AutoCloseable {
    private static final Duration LEASE = Duration.ofMinutes(2);

    static AttemptReply request(Caller caller, TorturedTable table, Map<String, Object> choice) {
        Map<String, Object> body = new HashMap<>(choice);
        body.put("lease-seconds", LEASE.toSeconds());
        return caller.insist(() -> caller.send("POST", table.route("/pins"), body, null));
    }

    static Pinned of(Caller caller, TorturedTable table, AttemptReply reply) {
        JsonNode pin = reply.json();
        long untilUs = reply.span().beginUs() + TimeUnit.MICROSECONDS.convert(LEASE);
        return new Pinned(
                new Keeper(caller, table, "pin", reply.snapshotId(), untilUs, StorageKeys.parse(pin)),
                TorturedTable.prefix(caller.tenant()) + "/pins/"
                        + pin.required("pin-id").asText());
    }

    static Pinned head(Caller caller, TorturedTable table) {
        AttemptReply reply = request(caller, table, Map.of()).orThrow("a pin of the head of " + table.id());
        caller.history().add(new HeadSeen(reply.span(), reply.node(), table.id(), reply.snapshotId()));
        return of(caller, table, reply);
    }

    void read(int sample) {
        ListedPages files = ListedPages.fetch(keeper.caller(), route + "/files");
        if (!files.last().isSuccess()) {
            keeper.failed(files.last().span(), route + ": " + files.last());
        } else if (files.snapshotId() != keeper.snapshotId()) {
            keeper.failed(files.last().span(), route + " lists snapshot " + files.snapshotId());
        } else {
            keeper.read(files.data(), files.deletes(), sample);
        }
    }

    @Override
    public void close() {
        var _ = keeper.caller().send("DELETE", route, null, null);
    }
}
