package io.tallyhouse.replication;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;

/** The stored rows of a range, under the writes that a {@link RowBuffer} held when the cursor was opened. */
final class BufferCursor implements Rows.Cursor {
    private final RowBuffer buffer;
    private final Rows.Cursor stored;
    private final NavigableMap<byte[], RowValue> ahead;

    /** Whether the present row is the first of {@link #ahead}. */
    private boolean onWrite;

    BufferCursor(RowBuffer buffer, Rows.Cursor stored, NavigableMap<byte[], RowValue> writes) {
        this.buffer = buffer;
        this.stored = stored;
        this.ahead = writes;
        buffer.read(this::settle);
    }

    @Override
    public boolean valid() {
        return onWrite || buffer.read(stored::valid);
    }

    @Override
    public byte[] key() {
        return onWrite ? ahead.firstKey().clone() : buffer.read(stored::key);
    }

    @Override
    public byte[] value() {
        byte[] written = onWrite ? ahead.firstEntry().getValue().encoded() : null;
        return written != null ? written : buffer.read(stored::value);
    }

    @Override
    public void next() {
        buffer.read(() -> {
            if (onWrite) {
                ahead.pollFirstEntry();
            } else {
                stored.next();
            }
            return settle();
        });
    }

    @Override
    public void seek(byte[] key) {
        ahead.headMap(key).clear();
        buffer.read(() -> {
            stored.seek(key);
            return settle();
        });
    }

    @Override
    public void close() {
        stored.close();
    }

    /** Steps over deletes and the stored rows that writes hide. Returns {@link #onWrite}. */
    private boolean settle() {
        onWrite = false;
        while (!onWrite && !ahead.isEmpty()) {
            Map.Entry<byte[], RowValue> write = ahead.firstEntry();
            int order = stored.valid() ? Arrays.compareUnsigned(write.getKey(), stored.key()) : -1;
            if (order > 0) {
                break;
            }
            if (order == 0) {
                stored.next();
            }
            onWrite = !write.getValue().isAbsent();
            if (!onWrite) {
                ahead.pollFirstEntry();
            }
        }
        return onWrite;
    }
}
