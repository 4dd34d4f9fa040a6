package io.tallyhouse.model.store;

import java.io.EOFException;
import java.io.IOException;
import java.util.Objects;
import org.apache.iceberg.io.SeekableInputStream;

/** Reads an object in ranges that double while the reader goes straight on, so a seek wastes little. */
public final class RangedInputStream extends SeekableInputStream {
    private static final int FIRST_RANGE_BYTES = 64 << 10;
    private static final int MAX_RANGE_BYTES = 2 << 20;

    /** Fetches part of the object. */
    @FunctionalInterface
    public interface Ranges {
        byte[] read(long offset, int length) throws IOException;
    }

    private final String name;
    private final long sizeBytes;
    private final Ranges ranges;
    private byte[] range = new byte[0];
    private long rangeStart;
    private long position;

    public RangedInputStream(String name, long sizeBytes, Ranges ranges) {
        this.name = name;
        this.sizeBytes = sizeBytes;
        this.ranges = ranges;
    }

    @Override
    public long getPos() {
        return position;
    }

    @Override
    public void seek(long target) throws IOException {
        if (target < 0 || target > sizeBytes) {
            throw new EOFException("position " + target + " is outside " + name);
        }
        position = target;
    }

    @Override
    public int read() throws IOException {
        return fill(1) ? Byte.toUnsignedInt(range[(int) (position++ - rangeStart)]) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        Objects.checkFromIndexSize(offset, length, target.length);
        if (length == 0) {
            return 0;
        }
        if (!fill(length)) {
            return -1;
        }
        int from = (int) (position - rangeStart);
        int count = Math.min(length, range.length - from);
        System.arraycopy(range, from, target, offset, count);
        position += count;
        return count;
    }

    @Override
    public long skip(long count) {
        long skipped = Math.clamp(count, 0, sizeBytes - position);
        position += skipped;
        return skipped;
    }

    private boolean fill(int wantedBytes) throws IOException {
        long rangeEnd = rangeStart + range.length;
        if (position >= rangeStart && position < rangeEnd) {
            return true;
        }
        if (position == sizeBytes) {
            return false;
        }
        int ahead = position == rangeEnd ? 2 * range.length : 0;
        int bytes = Math.clamp(Math.max(ahead, wantedBytes), FIRST_RANGE_BYTES, MAX_RANGE_BYTES);
        int length = (int) Math.min(bytes, sizeBytes - position);
        byte[] next = ranges.read(position, length);
        if (next.length < length) {
            throw new EOFException(name + " ended early");
        }
        range = next;
        rangeStart = position;
        return true;
    }
}
