package io.tallyhouse.replication.rows;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows that commands have read lately, absent ones included. Only short keys are kept: those name the few rows
 * that every command on a thing reads, while long ones are mostly looked up once and would only push them out.
 */
final class HotRows {
    private static final int MAX_KEY_BYTES = 16;
    private static final long MAX_BYTES = 3 << 20;
    private static final int OVERHEAD_BYTES = 160;

    /** A row's present value, or null if there is no such row. */
    static final class Row {
        byte @Nullable [] value;

        private long bytes() {
            return OVERHEAD_BYTES + (value == null ? 0L : value.length);
        }
    }

    private final LinkedHashMap<ByteBuffer, Row> rows = new LinkedHashMap<>(16, 0.75f, true);
    private long bytes;

    @Nullable
    Row find(byte[] key) {
        return key.length > MAX_KEY_BYTES ? null : rows.get(ByteBuffer.wrap(key));
    }

    /** For a key that {@link #find} has just missed. */
    void add(byte[] key, byte @Nullable [] value) {
        if (key.length <= MAX_KEY_BYTES) {
            Row row = new Row();
            rows.put(ByteBuffer.wrap(key.clone()), row);
            bytes += row.bytes();
            set(row, value);
        }
    }

    /** Every write must come through here. */
    void update(byte[] key, byte @Nullable [] value) {
        Row row = find(key);
        if (row != null) {
            set(row, value);
        }
    }

    private void set(Row row, byte @Nullable [] value) {
        bytes -= row.bytes();
        row.value = value;
        bytes += row.bytes();
        while (bytes > MAX_BYTES) {
            Map.Entry<ByteBuffer, Row> coldest = rows.pollFirstEntry();
            bytes -= coldest.getValue().bytes();
        }
    }
}
