package io.tallyhouse.catalog.machine.queries;

import io.tallyhouse.catalog.machine.queries.QueryKeys.Kind;
import io.tallyhouse.catalog.protocol.LedgerRules;
import io.tallyhouse.catalog.protocol.QueryStates;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.queries.Moving;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.Objects;

/**
 * Moves the queries that releases up to 0.3.0 kept in the first shard to their tenants' home shards. The first shard packs
 * them, after which nothing can change them, and drops each once its home has adopted it. A shard serves no query before
 * its part is done, or a resent write could miss its key. Any step may be repeated, late, and by any node.
 */
public final class QueryMigration {

    private static final int MAX_QUERIES = 500;
    /** One query may take most of a command by itself. */
    private static final int MAX_BYTES = 256 << 10;

    private QueryMigration() {}

    static boolean isDone(Rows rows) {
        return rows.get(Kind.MIGRATED.start()) != null;
    }

    /** Returns whether any are left to pack. */
    static boolean pack(QueryEdits edits) {
        WritableRows rows = edits.rows();
        if (isDone(rows)) {
            return false;
        }
        byte[] from = Objects.requireNonNullElse(rows.get(Kind.PACKED_UP_TO.start()), Kind.QUERY.start());
        int seen = 0;
        long bytes = 0;
        for (Query query : edits.read().take(from, Kind.QUERY.end(), MAX_QUERIES + 1, Query.parser())) {
            if (seen++ == MAX_QUERIES || bytes > MAX_BYTES) {
                rows.put(Kind.PACKED_UP_TO.start(), Kind.QUERY.of(query.getId()));
                return true;
            }
            if (query.getSubmitter().getHomeShard() > LedgerRules.FIRST_SHARD) {
                QueryRecord packed = edits.read()
                        .forWorker(shifted(query, -edits.now().logTimeMs()).build());
                rows.put(QueryKeys.packed(query), packed.toByteArray());
                edits.deleteJob(query.getId());
                edits.forget(query.getId());
                bytes += packed.getSerializedSize();
            }
        }
        rows.delete(Kind.PACKED_UP_TO.start());
        rows.put(Kind.MIGRATED.start(), new byte[0]);
        return false;
    }

    /** Some home shard for which queries are packed, or zero. */
    static int awaitedHome(QueryRows rows) {
        return rows.take(Kind.PACKED.start(), Kind.PACKED.end(), 1, QueryRecord.parser()).stream()
                .mapToInt(packed -> packed.getQuery().getSubmitter().getHomeShard())
                .findFirst()
                .orElse(0);
    }

    static Moving packedFor(int home, Rows rows) {
        Moving.Builder moving = Moving.newBuilder().setRebuiltAtMs(Rollbacks.rebuiltAtMs(rows));
        try (Rows.Cursor cursor = rows.scan(Kind.PACKED.of(home), Kind.PACKED.of(home + 1L))) {
            for (long bytes = 0; cursor.valid() && bytes < MAX_BYTES; cursor.next()) {
                moving.addRecords(StoredMessages.parse(QueryRecord.parser(), cursor.value()));
                bytes += cursor.value().length;
            }
        }
        return moving.build();
    }

    /** No queries at all mean that the first shard has none left. */
    static void adopt(Moving moving, QueryEdits edits) {
        if (isDone(edits.rows())) {
            return;
        }
        for (QueryRecord record : moving.getRecordsList()) {
            Query.Builder query = shifted(record.getQuery(), edits.now().logTimeMs());
            if (QueryStates.isOpen(query) && query.getSubmittedAtMs() < moving.getRebuiltAtMs()) {
                Rollbacks.doubted(query);
            }
            edits.put(query.setDueMs(Math.max(0, query.getDueMs())));
            if (query.getTidying() != Query.Tidying.FORGET) {
                edits.putJob(query.getId(), record.getJob());
            }
        }
        if (moving.getRecordsCount() == 0) {
            Rollbacks.noteRebuild(moving.getRebuiltAtMs(), edits.rows());
            edits.rows().put(Kind.MIGRATED.start(), new byte[0]);
        }
    }

    static void dropPacked(Moving adopted, WritableRows rows) {
        adopted.getRecordsList().forEach(record -> rows.delete(QueryKeys.packed(record.getQuery())));
    }

    /** Each shard's log has its own time. */
    private static Query.Builder shifted(Query query, long byMs) {
        Query.Builder shifted = query.toBuilder()
                .setDeadlineMs(query.getDeadlineMs() + byMs)
                .setEndedMs(query.getEndedMs() + byMs)
                .setClaimedMs(query.getClaimedMs() + byMs)
                .setDueMs(query.getDueMs() == Long.MAX_VALUE ? Long.MAX_VALUE : query.getDueMs() + byMs);
        return query.hasFailingSinceMs() ? shifted.setFailingSinceMs(query.getFailingSinceMs() + byMs) : shifted;
    }
}
