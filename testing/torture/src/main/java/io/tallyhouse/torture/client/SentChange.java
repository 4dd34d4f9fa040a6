package io.tallyhouse.torture.client;

import io.tallyhouse.client.Commit;
import io.tallyhouse.torture.history.HistoryEvent.Answered;
import io.tallyhouse.torture.history.HistoryEvent.Terms;
import io.tallyhouse.torture.history.RowIds;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.util.UUIDUtil;

/** A commit, a restore or a post as it goes over the wire, with its place in the record. */
record SentChange(String route, Object body, UUID key, String recordedKey) {
    private SentChange(String route, Object body, UUID key) {
        this(route, body, key, key.toString());
    }

    static SentChange commit(Caller caller, TorturedTable table, Commit commit, Effect effect) {
        effect.record(caller.history(), table, commit.key().toString(), "http");
        return new SentChange(
                table.route("/commits"), commit.toJson(table.handle().uuid(), _ -> TorturedTable.SPEC), commit.key());
    }

    static SentChange append(Caller caller, TorturedTable table, List<DataFile> files) {
        return commit(caller, table, Commit.append(files), Effect.append(table, files, Terms.ANY_HEAD, 0));
    }

    static SentChange restore(Caller caller, TorturedTable table, long snapshotId) {
        UUID key = UUIDUtil.generateUuidV7();
        new Effect(Terms.RESTORE, snapshotId, RowIds.NONE, RowIds.NONE, List.of())
                .record(caller.history(), table, key.toString(), "http");
        return new SentChange(
                table.route("/restore"), Map.of("table-uuid", table.id(), "snapshot-id", snapshotId), key);
    }

    /** Keys belong to a table, and the record tells apart the tables that are sent the same one. */
    static SentChange post(
            Caller caller,
            TorturedTable table,
            String client,
            UUID key,
            List<Map<String, Object>> events,
            int... rows) {
        String recordedKey = key + " of " + table.id();
        new Effect(Terms.POST, 0, RowIds.of(IntStream.of(rows)), RowIds.NONE, List.of())
                .record(caller.history(), table, recordedKey, client);
        return new SentChange(table.route("/events"), events, key, recordedKey);
    }

    static SentChange postFile(Caller caller, TorturedTable table, int row, byte[] parquet) {
        UUID key = UUIDUtil.generateUuidV7();
        new Effect(Terms.ANY_HEAD, 0, RowIds.of(IntStream.of(row)), RowIds.NONE, List.of())
                .record(caller.history(), table, key.toString(), "file");
        return new SentChange(table.route("/files"), parquet, key);
    }

    AttemptReply attempt(Caller caller) {
        AttemptReply reply = caller.send("POST", route, body, key);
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

    AttemptReply settle(Caller caller) {
        return caller.insist(() -> attempt(caller));
    }

    /** Sends it from two threads at once, as a client does that has tired of waiting. */
    AttemptReply settleTwice(Caller caller) {
        Caller twin = caller.fork();
        try (ExecutorService thread = Executors.newVirtualThreadPerTaskExecutor()) {
            var _ = thread.submit(() -> attempt(twin));
            return settle(caller);
        }
    }
}
