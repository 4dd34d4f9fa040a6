package io.tallyhouse.iceberg.metadata;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Deflates text that consists of similar records, with the fixed codes of RFC 1951. Most of each record is found at the same
 * distance back, so this searches far less than zlib does. See journal/design/history-blocks.md.
 */
final class RecordDeflater {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int HASH_BITS = 11;
    private static final int MIN_MATCH = 4;
    private static final int MAX_MATCH = 257;
    private static final int MAX_DISTANCE = 32 << 10;
    /** A match of this length is taken for the same place in an earlier record. */
    private static final int ALIGNED_MATCH = 32;

    private static final int END_OF_BLOCK = 256;
    private static final int[] CODES = IntStream.range(0, 288).map(RecordDeflater::code).toArray();

    private static final int[] LENGTHS = IntStream.range(0, 288).map(RecordDeflater::codeLength).toArray();
    private static final int[] DISTANCE_CODES = IntStream.range(0, 30).map(code -> reversed(code, 5)).toArray();

    private final byte[] text;
    private final byte[] out;
    private int size;
    private long pendingBits;
    private int pendingCount;

    private RecordDeflater(byte[] text) {
        this.text = text;
        // No byte takes over nine bits. The rest is for headers, and for writing eight bytes at a time.
        this.out = new byte[text.length + text.length / Byte.SIZE + 2 * Long.BYTES];
    }

    /** One block and an empty one, which makes it end on a whole byte. Neither is marked as the last. */
    static byte[] deflate(byte[] text) {
        RecordDeflater deflater = new RecordDeflater(text);
        deflater.write(0b010, 3);
        deflater.writeText();
        deflater.writeSymbol(END_OF_BLOCK);
        deflater.write(0b000, 3);
        deflater.write(0, -deflater.pendingCount & 7);
        deflater.write(0xffff0000L, Integer.SIZE);
        return Arrays.copyOf(deflater.out, deflater.size);
    }

    private void writeText() {
        int[] lastSeenAt = new int[1 << HASH_BITS];
        int recordDistance = 0;
        int at = 0;
        while (at + Long.BYTES <= text.length) {
            int hash = (int) ((long) LONGS.get(text, at) * 0x9E3779B97F4A7C15L >>> (Long.SIZE - HASH_BITS));
            int seenDistance = at - lastSeenAt[hash];
            lastSeenAt[hash] = at;
            int aligned = matchLength(at, recordDistance);
            int length = Math.max(aligned, matchLength(at, seenDistance));
            if (length < MIN_MATCH) {
                writeSymbol(text[at++] & 0xff);
            } else {
                int distance = length == aligned ? recordDistance : seenDistance;
                writeMatch(length, distance);
                at += length;
                recordDistance = length >= ALIGNED_MATCH ? distance : recordDistance;
            }
        }
        while (at < text.length) {
            writeSymbol(text[at++] & 0xff);
        }
    }

    private int matchLength(int at, int distance) {
        if (distance == 0 || distance > MAX_DISTANCE) {
            return 0;
        }
        long difference = (long) LONGS.get(text, at) ^ (long) LONGS.get(text, at - distance);
        if (difference != 0) {
            return Long.numberOfTrailingZeros(difference) / Byte.SIZE;
        }
        int end = Math.min(text.length, at + MAX_MATCH);
        int mismatch = Arrays.mismatch(text, at, end, text, at - distance, end - distance);
        return mismatch < 0 ? end - at : mismatch;
    }

    /** Each number is a code for its leading bits, and then the others as they are. */
    private void writeMatch(int length, int distance) {
        int lengthBits = bitsAfterLeading(3, length - 3);
        int symbol = END_OF_BLOCK + 1 + 4 * lengthBits + ((length - 3) >> lengthBits);
        int distanceBits = bitsAfterLeading(2, distance - 1);
        long bits = (distance - 1) & ((1 << distanceBits) - 1);
        bits = (bits << 5) | DISTANCE_CODES[2 * distanceBits + ((distance - 1) >> distanceBits)];
        bits = (bits << lengthBits) | ((length - 3) & ((1 << lengthBits) - 1));
        write((bits << LENGTHS[symbol]) | CODES[symbol], LENGTHS[symbol] + lengthBits + 5 + distanceBits);
    }

    private void writeSymbol(int symbol) {
        write(CODES[symbol], LENGTHS[symbol]);
    }

    private void write(long bits, int count) {
        long all = pendingBits | (bits << pendingCount);
        int total = pendingCount + count;
        LONGS.set(out, size, all);
        size += total >>> 3;
        pendingBits = all >>> (total & ~7);
        pendingCount = total & 7;
    }

    private static int bitsAfterLeading(int leading, int number) {
        return Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(number) - leading);
    }

    /** This and the lengths are the table of section 3.2.6. */
    private static int code(int symbol) {
        int offset = symbol < 144 ? 0x30 : symbol < 256 ? 0x190 - 144 : symbol < 280 ? -256 : 0xc0 - 280;
        return reversed(symbol + offset, codeLength(symbol));
    }

    private static int codeLength(int symbol) {
        return symbol < 144 || symbol >= 280 ? 8 : symbol < 256 ? 9 : 7;
    }

    private static int reversed(int code, int length) {
        return Integer.reverse(code) >>> (Integer.SIZE - length);
    }
}
