package io.tallyhouse.catalog.machine.rows;

import io.tallyhouse.catalog.protocol.TableQueues;
import io.tallyhouse.catalog.protocol.tables.Queue;
import io.tallyhouse.catalog.protocol.tables.TableRow;
import io.tallyhouse.catalog.protocol.tables.TableRowOrBuilder;
import io.tallyhouse.model.TableId;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.HashMap;
import java.util.Map;

/**
 * The shard's queues of tables with work due, so that maintenance never looks at an idle table. A key is the queue,
 * the tenant, the time and the table: tenants take turns, and within one the oldest work goes first.
 */
public final class DueQueues {

    private static final long TIME_SLICE_MS = 1_000;

    private static final int TENANT_OFFSET = Integer.BYTES + 2;
    private static final int TIME_OFFSET = TENANT_OFFSET + Integer.BYTES;
    private static final int SERIAL_OFFSET = TIME_OFFSET + Long.BYTES;

    public record Entry(int tenant, long dueMs, long serial) {}

    private DueQueues() {}

    /** The earlier of a due time, where zero means none, and another time. */
    public static long sooner(long dueMs, long timeMs) {
        long wanted = Math.max(1, timeMs);
        return dueMs == 0 ? wanted : Math.min(dueMs, wanted);
    }

    /**
     * The due time of work that goes on at once. It changes only once a second, since each move leaves a tombstone that
     * every look at the queue must step over.
     */
    public static long again(LogPosition now) {
        return Math.max(1, now.logTimeMs() / TIME_SLICE_MS * TIME_SLICE_MS);
    }

    public static long dueMs(TableRowOrBuilder table, Queue queue) {
        return switch (queue) {
            case COLLECT -> table.getCollectDueMs();
            case SWEEP -> table.getSweepDueMs();
            case PACK -> table.getBufferOrBuilder().getDueMs();
            case COMPACT -> table.getCrowded() ? 0 : table.getCompactDueMs();
            case COMPACT_CROWDED -> table.getCrowded() ? table.getCompactDueMs() : 0;
            case TIDY, UNRECOGNIZED -> table.getTidyDueMs();
        };
    }

    public static boolean isDue(long dueMs, LogPosition now) {
        return dueMs != 0 && dueMs <= Math.max(1, now.logTimeMs());
    }

    public static void move(WritableRows rows, TableId table, TableRow before, TableRow after) {
        for (Queue queue : TableQueues.ALL) {
            long from = dueMs(before, queue);
            long to = dueMs(after, queue);
            if (from != to && from != 0) {
                rows.delete(key(queue, table, from));
            }
            if (from != to && to != 0) {
                rows.put(key(queue, table, to), TableRows.NO_VALUE);
                DueNotices.add(rows, new DueNotices.Notice(queue, table.tenant(), to));
            }
        }
    }

    /** One tenant's rows, from a time on. */
    public static Rows.Cursor scan(Rows rows, Queue queue, int tenant, long fromMs) {
        return rows.scan(
                prefix(queue).addInt(tenant).addLong(fromMs).bytes(),
                prefix(queue).addInt(tenant).end());
    }

    public static Entry entry(Rows.Cursor cursor) {
        return entry(cursor.key());
    }

    public static Entry entry(byte[] key) {
        return new Entry(Key.intAt(key, TENANT_OFFSET), Key.longAt(key, TIME_OFFSET), Key.longAt(key, SERIAL_OFFSET));
    }

    /** It costs a seek for each tenant, and a step over every tombstone before that tenant's first row. */
    public static Map<Integer, Long> earliestByTenant(Rows rows, Queue queue) {
        Map<Integer, Long> earliest = new HashMap<>();
        try (Rows.Cursor cursor = rows.scan(prefix(queue).bytes(), prefix(queue).end())) {
            while (cursor.valid()) {
                Entry first = entry(cursor);
                earliest.put(first.tenant(), first.dueMs());
                cursor.seek(prefix(queue).addInt(first.tenant()).end());
            }
        }
        return earliest;
    }

    private static byte[] key(Queue queue, TableId table, long timeMs) {
        return prefix(queue)
                .addInt(table.tenant())
                .addLong(timeMs)
                .addLong(table.serial())
                .bytes();
    }

    private static Key prefix(Queue queue) {
        return ShardRowKind.DUE_QUEUE.key().addByte(queue.getNumber());
    }
}
