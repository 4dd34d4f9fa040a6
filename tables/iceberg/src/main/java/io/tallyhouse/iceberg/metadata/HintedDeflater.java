package io.tallyhouse.iceberg.metadata;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32;

/**
 * A deflater that searches for nothing: its caller says where the text is likely to repeat. A hint is always checked, so a
 * wrong one only costs bytes. It uses the fixed codes of RFC 1951, in which all of ASCII has one length, so the
 * size says nothing of credentials that come before the first hint.
 */
final class HintedDeflater {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int BLOCK_WITH_FIXED_CODES = 0b010;
    private static final int BLOCK_HEADER_BITS = 3;
    private static final long NO_STORED_BYTES = 0xffff0000L;
    private static final int END_OF_BLOCK = 256;
    private static final int MAX_DISTANCE = 32 << 10;
    private static final int MAX_MATCH = 258;

    /** A shorter match may take more bits than its literals. */
    private static final int MIN_MATCH = 4;

    private static final int SPARE_BYTES = 32;

    /** These hold a code above its length in bits. */
    private static final int[] SYMBOLS = new int[286];

    private static final int[] MATCH_LENGTHS = new int[MAX_MATCH + 1];

    static {
        Arrays.setAll(SYMBOLS, HintedDeflater::symbol);
        Arrays.setAll(MATCH_LENGTHS, length -> matchLength(Math.max(length, MIN_MATCH)));
    }

    private final CRC32 crc = new CRC32();
    private int textBytes;

    /** Pairs of a position and a distance. */
    private int[] hints = new int[1024];

    private int hinted;
    private byte[] out = {};
    private int size;
    private long bits = BLOCK_WITH_FIXED_CODES;
    private int bitCount = BLOCK_HEADER_BITS;

    /** For the next call of {@link #add}. Positions must not fall. */
    void hint(int position, int distance) {
        if (distance > 0 && distance <= Math.min(position, MAX_DISTANCE)) {
            if (hinted == hints.length) {
                hints = Arrays.copyOf(hints, 2 * hinted);
            }
            hints[hinted++] = position;
            hints[hinted++] = distance;
        }
    }

    /** Whatever the array has before {@code from} must be the text that was added last, since the last cut. */
    void add(byte[] text, int from, int to) {
        crc.update(text, from, to - from);
        textBytes += to - from;
        int done = from;
        for (int index = 0; index < hinted; index += 2) {
            if (index + 2 == hinted || hints[index + 2] > done) {
                done = follow(text, done, to, Math.max(done, hints[index]), hints[index + 1]);
            }
        }
        literals(text, done, to);
        hinted = 0;
    }

    /** All that was added since the last cut. An empty stored block takes it to a whole byte. */
    DeflatedText cut() {
        reserve(0);
        putCode(SYMBOLS[END_OF_BLOCK]);
        put(0, BLOCK_HEADER_BITS);
        put(0, -bitCount & 7);
        put(NO_STORED_BYTES, Integer.SIZE);
        DeflatedText text =
                new DeflatedText(Arrays.copyOf(out, textBytes == 0 ? 0 : size), textBytes, (int) crc.getValue());
        crc.reset();
        textBytes = 0;
        size = 0;
        put(BLOCK_WITH_FIXED_CODES, BLOCK_HEADER_BITS);
        return text;
    }

    /** Encodes the text up to the end of the match around this position, if there is one. Returns how far it is now done. */
    private int follow(byte[] text, int done, int to, int position, int distance) {
        int alike = Arrays.mismatch(text, position, to, text, position - distance, to - distance);
        int end = alike < 0 ? to : position + alike;
        int start = position;
        while (start > Math.max(done, distance) && text[start - 1] == text[start - 1 - distance]) {
            start--;
        }
        if (end - start < MIN_MATCH) {
            return done;
        }
        literals(text, done, start);
        while (end - start >= MIN_MATCH) {
            int length = Math.min(end - start, MAX_MATCH);
            match(length, distance);
            start += length;
        }
        return start;
    }

    private void literals(byte[] text, int from, int to) {
        reserve(2 * (to - from));
        for (int index = from; index < to; index++) {
            putCode(SYMBOLS[text[index] & 0xff]);
        }
    }

    private void match(int length, int distance) {
        reserve(0);
        putCode(MATCH_LENGTHS[length]);
        int offset = distance - 1;
        int extraBits = Math.max(0, Integer.SIZE - 2 - Integer.numberOfLeadingZeros(offset));
        int symbol = 2 * extraBits + (offset >>> extraBits);
        put(reversed(symbol, 5) | (lowest(offset, extraBits) << 5), 5 + extraBits);
    }

    private void putCode(int code) {
        put(code >>> Byte.SIZE, code & 0xff);
    }

    private void put(long value, int count) {
        long pending = bits | (value << bitCount);
        int pendingCount = bitCount + count;
        LONGS.set(out, size, pending);
        size += pendingCount >>> 3;
        bits = pending >>> (pendingCount & ~7);
        bitCount = pendingCount & 7;
    }

    private void reserve(int bytes) {
        if (bytes + SPARE_BYTES > out.length - size) {
            out = Arrays.copyOf(out, 2 * size + bytes + SPARE_BYTES);
        }
    }

    private static int symbol(int symbol) {
        if (symbol < END_OF_BLOCK) {
            return symbol < 144 ? code(0x30 + symbol, 8) : code(0x190 + symbol - 144, 9);
        }
        return symbol < 280 ? code(symbol - END_OF_BLOCK, 7) : code(0xc0 + symbol - 280, 8);
    }

    private static int matchLength(int length) {
        if (length == MAX_MATCH) {
            return SYMBOLS[285];
        }
        int offset = length - 3;
        int extraBits = Math.max(0, Integer.SIZE - 3 - Integer.numberOfLeadingZeros(offset));
        int symbol = SYMBOLS[END_OF_BLOCK + 1 + 4 * extraBits + (offset >>> extraBits)];
        return symbol + extraBits + (lowest(offset, extraBits) << (Byte.SIZE + (symbol & 0xff)));
    }

    private static int code(int value, int bitCount) {
        return (reversed(value, bitCount) << Byte.SIZE) | bitCount;
    }

    private static int reversed(int value, int bitCount) {
        return Integer.reverse(value) >>> (Integer.SIZE - bitCount);
    }

    private static int lowest(int value, int bitCount) {
        return value & ((1 << bitCount) - 1);
    }
}
