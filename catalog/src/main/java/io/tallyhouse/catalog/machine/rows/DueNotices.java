package io.tallyhouse.catalog.machine.rows;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.protocol.tables.Queue;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.Objects;

/**
 * A ring that tells of the rows last put in the due queues. Whoever knows the queues can keep up with them by reading
 * it, and need not search them again.
 */
public final class DueNotices {
    public static final int KEPT = 4_096;

    public record Notice(Queue queue, int tenant, long dueMs) {}

    private DueNotices() {}

    static void add(WritableRows rows, Notice notice) {
        long number = count(rows);
        rows.put(
                key(number),
                new Key()
                        .addByte(notice.queue().getNumber())
                        .addInt(notice.tenant())
                        .addLong(notice.dueMs())
                        .bytes());
        rows.put(prefix().bytes(), Longs.toByteArray(number + 1));
    }

    /** How many there have ever been. They are numbered from zero. */
    public static long count(Rows rows) {
        byte[] count = rows.get(prefix().bytes());
        return count == null ? 0 : Longs.fromByteArray(count);
    }

    /** For one of the last {@link #KEPT}. */
    public static Notice read(Rows rows, long number) {
        byte[] value = Objects.requireNonNull(rows.get(key(number)));
        return new Notice(Queue.forNumber(value[0]), Key.intAt(value, 1), Key.longAt(value, 1 + Integer.BYTES));
    }

    private static byte[] key(long number) {
        return prefix().addInt((int) (number % KEPT)).bytes();
    }

    private static Key prefix() {
        return ShardRowKind.DUE_NOTICE.key();
    }
}
