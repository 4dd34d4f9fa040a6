package io.tallyhouse.data.pages;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Holds a part of a column chunk at a time, so that the rest need not be fetched. Offsets are those in the chunk. */
public final class ChunkWindow {
    private static final int USUAL_BYTES = 8 << 20;

    public interface Fetch {
        ByteBuffer bytes(long offset, long length);
    }

    private final long sizeBytes;
    private final Fetch fetch;
    private ByteBuffer held = ByteBuffer.allocate(0);
    private long heldFrom;

    public ChunkWindow(long sizeBytes, Fetch fetch) {
        this.sizeBytes = sizeBytes;
        this.fetch = fetch;
    }

    public ByteBuffer upTo(long offset, int length) {
        return exactly(offset, (int) Math.min(length, sizeBytes - offset));
    }

    public ByteBuffer exactly(long offset, int length) {
        checkArgument(offset >= 0 && length >= 0 && length <= sizeBytes - offset, "a page lies outside its column");
        if (offset < heldFrom || offset + length > heldFrom + held.limit()) {
            held = fetch.bytes(offset, Math.min(Math.max(length, USUAL_BYTES), sizeBytes - offset));
            heldFrom = offset;
        }
        return held.slice((int) (offset - heldFrom), length).order(ByteOrder.LITTLE_ENDIAN);
    }

    public InputStream stream(long offset, int length) {
        return new InputStream() {
            private int done;

            @Override
            public int read() {
                return done == length
                        ? -1
                        : Byte.toUnsignedInt(exactly(offset + done++, 1).get());
            }

            @Override
            public int read(byte[] target, int start, int wanted) {
                int count = Math.min(wanted, length - done);
                exactly(offset + done, count).get(target, start, count);
                done += count;
                return count == 0 && wanted > 0 ? -1 : count;
            }
        };
    }
}
