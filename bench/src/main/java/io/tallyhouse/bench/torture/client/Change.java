package io.tallyhouse.bench.torture.client;

import io.tallyhouse.bench.torture.history.Event.Answered;
import io.tallyhouse.bench.torture.history.Event.Terms;
import io.tallyhouse.bench.torture.history.Rows;
import io.tallyhouse.client.Commit;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.util.UUIDUtil;

/** A commit, a restore or a post as it goes over the wire, with its place in the record. */
record Change(String route, Object body, UUID key, String recordedKey) {
    private Change(String route, Object body, UUID key) {
        this(route, body, key, key.toString());
    }

    static Change commit(Caller caller, Subject table, Commit commit, Effect effect) {
        effect.record(caller.history(), table, commit.key().toString(), "http");
        return new Change(
                table.route("/commits"), commit.toJson(table.handle().uuid(), _ -> Subject.SPEC), commit.key());
    }

    static Change append(Caller caller, Subject table, List<DataFile> files) {
        return commit(caller, table, Commit.append(files), Effect.append(table, files, Terms.ANY_HEAD, 0));
    }

    static Change restore(Caller caller, Subject table, long snapshotId) {
        UUID key = UUIDUtil.generateUuidV7();
        new Effect(Terms.RESTORE, snapshotId, Rows.NONE, Rows.NONE, List.of())
                .record(caller.history(), table, key.toString(), "http");
        return new Change(table.route("/restore"), Map.of("table-uuid", table.id(), "snapshot-id", snapshotId), key);
    }

    /** Keys belong to a table, and the record tells apart the tables that are sent the same one. */
    static Change post(
            Caller caller, Subject table, String client, UUID key, List<Map<String, Object>> events, int... rows) {
        String recordedKey = key + " of " + table.id();
        new Effect(Terms.POST, 0, Rows.of(IntStream.of(rows)), Rows.NONE, List.of())
                .record(caller.history(), table, recordedKey, client);
        return new Change(table.route("/events"), events, key, recordedKey);
    }

    Reply attempt(Caller caller) {
        Reply reply = caller.send("POST", route, body, key);
        caller.history()
                .add(new Answered(
                        reply.span(),
                        reply.node(),
                        recordedKey,
                        reply.status(),
                        reply.snapshotId(),
                        reply.complaint()));
        return reply;
    }

    Reply settle(Caller caller) {
        return caller.insist(() -> attempt(caller));
    }

    /** Sends it from two threads at once, as a client does that has tired of waiting. */
    Reply settleTwice(Caller caller) {
        Caller twin = caller.fork();
        try (ExecutorService thread = Executors.newVirtualThreadPerTaskExecutor()) {
            var _ = thread.submit(() -> attempt(twin));
            return settle(caller);
        }
    }
}
