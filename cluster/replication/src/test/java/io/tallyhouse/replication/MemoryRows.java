package io.tallyhouse.replication;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Rows in a sorted map, which count what is done to them. Not thread-safe. */
public final class MemoryRows implements WritableRows {
    /** A look-up or cursor step reads one key even when it finds nothing. A delete writes one key. */
    public record Cost(long keysRead, long bytesRead, long seeks, long keysWritten, long bytesWritten) {}

    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    private long keysRead;
    private long bytesRead;
    private long seeks;
    private long keysWritten;
    private long bytesWritten;

    @Override
    public byte @Nullable [] get(byte[] key) {
        byte[] value = rows.get(key);
        keysRead++;
        bytesRead += key.length + (value == null ? 0 : value.length);
        return value == null ? null : value.clone();
    }

    @Override
    public Cursor scan(byte[] from, byte[] to) {
        Cursor cursor = new MapCursor(to.clone());
        cursor.seek(from);
        return cursor;
    }

    @Override
    public void put(byte[] key, byte[] value) {
        countWrite(key, value.length);
        rows.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
        countWrite(key, 0);
        rows.remove(key);
    }

    /** What was read and written since the last {@link #resetCost}. */
    public Cost cost() {
        return new Cost(keysRead, bytesRead, seeks, keysWritten, bytesWritten);
    }

    public void resetCost() {
        keysRead = 0;
        bytesRead = 0;
        seeks = 0;
        keysWritten = 0;
        bytesWritten = 0;
    }

    /** Every key, in order, at no cost. */
    public List<byte[]> keys() {
        return rows.keySet().stream().map(byte[]::clone).toList();
    }

    public int size() {
        return rows.size();
    }

    private void countWrite(byte[] key, int valueBytes) {
        if (key.length > 0 && key[0] == (byte) 0xFF) {
            throw new IllegalArgumentException("keys starting with 0xFF are reserved");
        }
        keysWritten++;
        bytesWritten += key.length + valueBytes;
    }

    private final class MapCursor implements Cursor {
        private final byte[] to;
        private Map.@Nullable Entry<byte[], byte[]> row;
        private boolean ended;

        MapCursor(byte[] to) {
            this.to = to;
        }

        @Override
        public boolean valid() {
            return row != null;
        }

        @Override
        public byte[] key() {
            return row.getKey().clone();
        }

        @Override
        public byte[] value() {
            return row.getValue().clone();
        }

        @Override
        public void next() {
            moveTo(rows.higherEntry(row.getKey()));
        }

        @Override
        public void seek(byte[] key) {
            if (!ended && (row == null || Arrays.compareUnsigned(key, row.getKey()) > 0)) {
                seeks++;
                moveTo(rows.ceilingEntry(key));
            }
        }

        @Override
        public void close() {
            row = null;
            ended = true;
        }

        private void moveTo(Map.@Nullable Entry<byte[], byte[]> found) {
            ended = found == null || Arrays.compareUnsigned(found.getKey(), to) >= 0;
            row = ended ? null : found;
            keysRead++;
            bytesRead += ended ? 0 : found.getKey().length + found.getValue().length;
        }
    }
}
