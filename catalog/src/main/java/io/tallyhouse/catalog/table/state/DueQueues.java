package io.tallyhouse.catalog.table.state;

import io.tallyhouse.catalog.table.proto.Queue;
import io.tallyhouse.catalog.table.proto.TableQuery;
import io.tallyhouse.catalog.table.proto.TableReply;
import io.tallyhouse.catalog.table.proto.TableRow;
import io.tallyhouse.catalog.table.proto.TableRowOrBuilder;
import io.tallyhouse.model.TableId;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.List;

/**
 * The shard's queues of tables with work due, so that maintenance never looks at an idle table. A key is the queue,
 * the tenant, the time and the table: tenants take turns, and within one the oldest work goes first.
 */
final class DueQueues {
    private static final List<Queue> QUEUES = List.of(Queue.TIDY, Queue.COLLECT, Queue.SWEEP, Queue.COMPACT);
    private static final int TENANT_OFFSET = Integer.BYTES + 2;
    private static final int TIME_OFFSET = TENANT_OFFSET + Integer.BYTES;
    private static final int SERIAL_OFFSET = TIME_OFFSET + Long.BYTES;

    private DueQueues() {}

    /** The earlier of a due time, where zero means none, and another time. */
    static long sooner(long dueMs, long timeMs) {
        long wanted = Math.max(1, timeMs);
        return dueMs == 0 ? wanted : Math.min(dueMs, wanted);
    }

    static long dueMs(TableRowOrBuilder table, Queue queue) {
        return switch (queue) {
            case COLLECT -> table.getCollectDueMs();
            case SWEEP -> table.getSweepDueMs();
            case COMPACT -> table.getCompactDueMs();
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

    /** The tables that are due, and how long each has been. */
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
                long dueMs = Key.longAt(key, TIME_OFFSET);
                boolean due = isDue(dueMs, now);
                if (due) {
                    reply.addTablesBuilder()
                            .setTenant(tenant)
                            .setShard(shard)
                            .setSerial(Key.longAt(key, SERIAL_OFFSET));
                    reply.addWaitedMs(now.logTimeMs() - dueMs);
                }
                if (due && !query.getOneATenant()) {
                    cursor.next();
                } else {
                    cursor.seek(prefix(query.getQueue()).addInt(tenant).end());
                }
            }
        }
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
