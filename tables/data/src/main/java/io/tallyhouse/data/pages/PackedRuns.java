package io.tallyhouse.data.pages;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Parquet's runs of levels or indexes. Its own decoder allocates whatever a run says, and takes a step for each value. */
public final class PackedRuns {
    public interface Visitor {
        void accept(int value, int times);
    }

    private PackedRuns() {}

    /** Moves the buffer past the runs that hold this many values. False if it has too few, or a malformed one. */
    public static boolean read(ByteBuffer runs, int width, int values, @Nullable Visitor each) {
        for (int left = values; left > 0; ) {
            long header = varint(runs);
            boolean isPacked = (header & 1) == 1;
            int count = (int) Math.min(left, (header >> 1) * (isPacked ? Byte.SIZE : 1));
            int stored = isPacked ? count : 1;
            if (count <= 0
                    || Math.ceilDiv((long) stored * width, Byte.SIZE) > runs.remaining()
                    || (isPacked ? lacksWholeGroup(runs, header, width) : isTooWide(runs, width))) {
                return false;
            }
            if (each != null) {
                unpack(runs, width, stored, count / stored, each);
            }
            skipRun(runs, header, width);
            left -= count;
        }
        return true;
    }

    /** How many values the runs in the rest of the buffer say that they hold. Negative if one is malformed. */
    public static long claimedValues(ByteBuffer runs, int width) {
        long values = 0;
        while (runs.hasRemaining()) {
            long header = varint(runs);
            // Parquet's decoder takes an empty run for an endless one.
            if (header >> 1 <= 0 || header > Integer.MAX_VALUE) {
                return -1;
            }
            values += (header >> 1) * ((header & 1) == 1 ? Byte.SIZE : 1);
            skipRun(runs, header, width);
        }
        return values;
    }

    /** Negative if it is malformed. */
    static long varint(ByteBuffer bytes) {
        long value = 0;
        for (int shift = 0; shift < Integer.SIZE && bytes.hasRemaining(); shift += 7) {
            byte part = bytes.get();
            value |= (long) (part & 0x7F) << shift;
            if (part >= 0) {
                return value;
            }
        }
        return -1;
    }

    private static boolean lacksWholeGroup(ByteBuffer run, long header, int width) {
        return width > 0 && ((header >> 1) - 1) * width >= run.remaining();
    }

    /** A repeated value takes whole bytes, and decoders differ on whether its spare bits count. */
    private static boolean isTooWide(ByteBuffer run, int width) {
        int topBits = width % Byte.SIZE;
        return topBits > 0 && Byte.toUnsignedInt(run.get(run.position() + width / Byte.SIZE)) >> topBits != 0;
    }

    /** Some writers leave out the padding of the last run. */
    private static void skipRun(ByteBuffer runs, long header, int width) {
        long bytes = (header & 1) == 1 ? (header >> 1) * width : Math.ceilDiv(width, Byte.SIZE);
        runs.position(runs.position() + (int) Math.min(bytes, runs.remaining()));
    }

    private static void unpack(ByteBuffer run, int width, int stored, int times, Visitor each) {
        int at = run.position();
        long bits = 0;
        int bitCount = 0;
        for (int left = stored; left > 0; left--) {
            for (; bitCount < width; bitCount += Byte.SIZE) {
                bits |= Byte.toUnsignedLong(run.get(at++)) << bitCount;
            }
            each.accept((int) (bits & ((1L << width) - 1)), times);
            bits >>= width;
            bitCount -= width;
        }
    }
}
