package io.tallyhouse.catalog.table.state;

import io.tallyhouse.catalog.table.proto.Queue;
import io.tallyhouse.catalog.table.proto.Survey;
import io.tallyhouse.catalog.table.proto.TableQuery;
import io.tallyhouse.catalog.table.proto.TableReply;
import io.tallyhouse.catalog.table.proto.TableRow;
import io.tallyhouse.catalog.table.proto.TableRowOrBuilder;
import io.tallyhouse.model.TableId;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;

/**
 * The shard's queues of tables with work due, so that maintenance never looks at an idle table. A key is the queue,
 * the tenant, the time and the table: tenants take turns, and within one the oldest work goes first.
 */
public final class DueQueues {
    public static final List<Queue> QUEUES = List.copyOf(EnumSet.complementOf(EnumSet.of(Queue.UNRECOGNIZED)));

    /** Counting a longer queue would cost more than it tells; the age goes on growing. */
    private static final int MAX_COUNTED = 2_000;

    private static final long BEHIND_MS = Duration.ofMinutes(1).toMillis();
    private static final long TIME_SLICE_MS = 1_000;

    private static final int TENANT_OFFSET = Integer.BYTES + 2;
    private static final int TIME_OFFSET = TENANT_OFFSET + Integer.BYTES;
    private static final int SERIAL_OFFSET = TIME_OFFSET + Long.BYTES;

    private DueQueues() {}

    /** The earlier of a due time, where zero means none, and another time. */
    static long sooner(long dueMs, long timeMs) {
        long wanted = Math.max(1, timeMs);
        return dueMs == 0 ? wanted : Math.min(dueMs, wanted);
    }

    /**
     * The due time of work that goes on at once. It changes only once a second, since each move leaves a tombstone that
     * every look at the queue must step over.
     */
    static long again(LogPosition now) {
        return Math.max(1, now.logTimeMs() / TIME_SLICE_MS * TIME_SLICE_MS);
    }

    static long dueMs(TableRowOrBuilder table, Queue queue) {
        return switch (queue) {
            case COLLECT -> table.getCollectDueMs();
            case SWEEP -> table.getSweepDueMs();
            case COMPACT -> table.getCrowded() ? 0 : table.getCompactDueMs();
            case COMPACT_CROWDED -> table.getCrowded() ? table.getCompactDueMs() : 0;
            case TIDY, UNRECOGNIZED -> table.getTidyDueMs();
        };
    }

    static boolean isDue(long dueMs, LogPosition now) {
        return dueMs != 0 && dueMs <= Math.max(1, now.logTimeMs());
    }

    static void move(WritableRows rows, TableId table, TableRow before, TableRow after) {
        for (Queue queue : QUEUES) {
            long from = dueMs(before, queue);
            long to = dueMs(after, queue);
            if (from != to && from != 0) {
                rows.delete(key(queue, table, from));
            }
            if (from != to && to != 0) {
                rows.put(key(queue, table, to), TableEdit.NO_VALUE);
            }
        }
    }

    static TableReply.Builder due(Rows rows, int shard, TableQuery.Due query, LogPosition now) {
        TableReply.Builder reply = TableReply.newBuilder();
        byte[] turn = prefix(query.getQueue()).addInt(query.getAfterTenant()).end();
        collect(rows.scan(turn, prefix(query.getQueue()).end()), shard, query, now, reply);
        collect(rows.scan(prefix(query.getQueue()).bytes(), turn), shard, query, now, reply);
        return reply;
    }

    private static void collect(
            Rows.Cursor cursor, int shard, TableQuery.Due query, LogPosition now, TableReply.Builder reply) {
        try (cursor) {
            while (cursor.valid() && reply.getTablesCount() < query.getLimit()) {
                byte[] key = cursor.key();
                int tenant = Key.intAt(key, TENANT_OFFSET);
                if (isDue(Key.longAt(key, TIME_OFFSET), now)) {
                    reply.addTablesBuilder()
                            .setTenant(tenant)
                            .setShard(shard)
                            .setSerial(Key.longAt(key, SERIAL_OFFSET));
                    cursor.next();
                } else {
                    cursor.seek(prefix(query.getQueue()).addInt(tenant).end());
                }
            }
        }
    }

    static Survey survey(Rows rows, LogPosition now) {
        Survey.Builder survey = Survey.newBuilder().setCensus(Censuses.read(rows));
        QUEUES.forEach(queue -> survey(rows, queue, now, survey));
        return survey.build();
    }

    /** Looks at every tenant's oldest, however many tables it has counted. */
    private static void survey(Rows rows, Queue queue, LogPosition now, Survey.Builder survey) {
        Survey.Backlog.Builder backlog = Survey.Backlog.newBuilder().setQueue(queue);
        try (Rows.Cursor cursor = rows.scan(prefix(queue).bytes(), prefix(queue).end())) {
            while (cursor.valid()) {
                int tenant = Key.intAt(cursor.key(), TENANT_OFFSET);
                long dueMs = Key.longAt(cursor.key(), TIME_OFFSET);
                if (isDue(dueMs, now)) {
                    long waitMs = now.logTimeMs() - dueMs;
                    backlog.setTables(backlog.getTables() + 1)
                            .setLongestWaitMs(Math.max(backlog.getLongestWaitMs(), waitMs));
                    if ((queue == Queue.TIDY || queue == Queue.COLLECT)
                            && waitMs >= survey.getTenantWaitsMsOrDefault(tenant, BEHIND_MS)) {
                        survey.putTenantWaitsMs(tenant, waitMs);
                    }
                }
                if (isDue(dueMs, now) && backlog.getTables() < MAX_COUNTED) {
                    cursor.next();
                } else {
                    cursor.seek(prefix(queue).addInt(tenant).end());
                }
            }
        }
        survey.addBacklogs(backlog);
    }

    private static byte[] key(Queue queue, TableId table, long timeMs) {
        return prefix(queue)
                .addInt(table.tenant())
                .addLong(timeMs)
                .addLong(table.serial())
                .bytes();
    }

    private static Key prefix(Queue queue) {
        return new Key().addInt(0).addByte(1).addByte(queue.getNumber());
    }
}
