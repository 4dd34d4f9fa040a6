package io.tallyhouse.replication;

import io.tallyhouse.runtime.tombstones.LeapingCursor;
import io.tallyhouse.runtime.tombstones.Tombstones;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Rows in a sorted map, which keep their tombstones and count what is done to them. Not thread-safe. */
public final class MemoryRows implements WritableRows {
    /** A look-up or cursor step reads one key even when it finds nothing. A delete writes one key. */
    public record Cost(long keysRead, long bytesRead, long seeks, long keysWritten, long bytesWritten) {}

    private final MemoryKeys stored = new MemoryKeys();
    private final NavigableMap<byte[], byte[]> rows = stored.live;
    private final Tombstones tombstones = new Tombstones(_ -> {});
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
        seeks++;
        return new CountingCursor(tombstones.view().scan(stored, from, to));
    }

    @Override
    public void put(byte[] key, byte[] value) {
        countWrite(key, value.length);
        tombstones.beforeWrite(List.of(key), stored);
        stored.put(key, value);
        tombstones.afterWrite();
    }

    @Override
    public void delete(byte[] key) {
        countWrite(key, 0);
        stored.delete(key);
    }

    /** What was read and written since the last {@link #resetCost}. */
    public Cost cost() {
        return new Cost(keysRead, bytesRead, seeks, keysWritten, bytesWritten);
    }

    /** Keys read, and tombstones stepped over that a scan had stepped over before. Only differences mean anything. */
    long keysTouched() {
        return keysRead + stored.skippedAgain();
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

    private final class CountingCursor implements Cursor {
        private final LeapingCursor cursor;

        CountingCursor(LeapingCursor cursor) {
            this.cursor = cursor;
            countStep();
        }

        @Override
        public boolean valid() {
            return cursor.valid();
        }

        @Override
        public byte[] key() {
            return cursor.key();
        }

        @Override
        public byte[] value() {
            return cursor.value().clone();
        }

        @Override
        public void next() {
            cursor.next();
            countStep();
        }

        @Override
        public void seek(byte[] key) {
            if (valid() && Arrays.compareUnsigned(key, key()) > 0) {
                seeks++;
                cursor.seek(key);
                countStep();
            }
        }

        @Override
        public void close() {
            cursor.close();
        }

        private void countStep() {
            keysRead++;
            bytesRead += valid() ? key().length + cursor.value().length : 0;
        }
    }
}
