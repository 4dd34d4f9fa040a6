package io.tallyhouse.data.thrift;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * Thrift's compact protocol over a range of bytes. It accepts what Parquet's Java library accepts, and throws {@link
 * IllegalArgumentException} for the rest. No length can claim more than there are bytes.
 */
public final class Wire {
    public static final int STOP = 0;
    static final int TRUE = 1;
    static final int FALSE = 2;
    static final int BYTE = 3;
    static final int I16 = 4;
    static final int I32 = 5;
    static final int I64 = 6;
    static final int DOUBLE = 7;
    static final int BINARY = 8;
    static final int LIST = 9;
    static final int SET = 10;
    static final int MAP = 11;
    static final int STRUCT = 12;
    private static final int UUID = 13;

    static final int MAX_LIST_LENGTH = 100_000;

    /** A header's upper half holds a short list's length, or a short step from the last field's id. */
    private static final int NIBBLE = 15;

    private static final int UUID_BYTES = 16;

    final byte[] bytes;
    private int position;
    private int end;
    private int totalBytes;
    private int fieldId;
    private int elementType;
    private int unreadTruth;
    private boolean isCanonical = true;

    Wire(byte[] bytes) {
        this.bytes = bytes;
    }

    void moveTo(int from, int to) {
        position = from;
        end = to;
        totalBytes = to - from;
        unreadTruth = STOP;
    }

    public int position() {
        return position;
    }

    /** Whether all so far is known, and is spelled as Thrift itself would write it. Then every reader sees the same. */
    public boolean isCanonical() {
        return isCanonical;
    }

    /**
     * The next field's type, or {@link #STOP} at the end of a struct.
     *
     * @param previousId zero for a struct's first field
     */
    public int nextField(int previousId) {
        int header = nextByte() & 0xFF;
        int step = header >>> 4;
        int type = header & NIBBLE;
        if (header == STOP) {
            fieldId = 0;
            return STOP;
        }
        if (step == 0) {
            fieldId = (short) nextInt();
            expect(fieldId - previousId > NIBBLE);
        } else {
            fieldId = (short) (previousId + step);
        }
        require(type <= UUID);
        unreadTruth = type == TRUE || type == FALSE ? type : unreadTruth;
        expect(type != STOP);
        return type;
    }

    /** Of the field that {@link #nextField} has just begun. */
    public int fieldId() {
        return fieldId;
    }

    /** Begins a list, and returns its length. */
    public int nextList() {
        int header = nextByte() & 0xFF;
        int size = header >>> 4;
        if (size == NIBBLE) {
            size = nextLength();
            expect(size >= NIBBLE);
        }
        elementType = header & NIBBLE;
        requireRoom(size, leastBytes(elementType));
        return size;
    }

    public String nextText() {
        int length = nextBinary();
        return new String(bytes, position - length, length, UTF_8);
    }

    /** 1 or 0. A field's header holds its truth, and a list's element is a byte. */
    int nextTruth() {
        int type = unreadTruth == STOP ? nextByte() : unreadTruth;
        unreadTruth = STOP;
        return type == TRUE ? 1 : 0;
    }

    int elementType() {
        return elementType;
    }

    int remaining() {
        return end - position;
    }

    void expect(boolean isUsual) {
        isCanonical &= isUsual;
    }

    byte nextByte() {
        require(position < end);
        return bytes[position++];
    }

    int nextInt() {
        int zigzag = nextLength();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    long nextLong() {
        long zigzag = nextVarint(Long.SIZE);
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    long nextDoubleBits() {
        long bits = 0;
        for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
            bits |= (nextByte() & 0xFFL) << shift;
        }
        return bits;
    }

    /** Passes over a string, and returns its length. */
    int nextBinary() {
        int length = nextLength();
        advance(length);
        return length;
    }

    static void require(boolean condition) {
        if (!condition) {
            throw new IllegalArgumentException("Parquet's metadata cannot be decoded");
        }
    }

    private int nextLength() {
        return (int) nextVarint(Integer.SIZE);
    }

    /** Thrift lets a number that is too long wrap around. */
    private long nextVarint(int width) {
        long next = nextByte();
        if (next >= 0) {
            return next;
        }
        long value = next & 0x7F;
        int shift = 0;
        do {
            shift += 7;
            next = nextByte();
            value |= (next & 0x7F) << (shift & (width - 1));
        } while (next < 0);
        expect(next != 0 && shift + Long.SIZE - Long.numberOfLeadingZeros(next) <= width);
        return value;
    }

    /** Passes over a value, which may nest this deep. */
    public void skip(int type, int depth) {
        require(depth > 0);
        switch (type) {
            case TRUE, FALSE -> nextTruth();
            case BYTE -> advance(1);
            case I16, I32, I64 -> nextLong();
            case DOUBLE -> advance(Double.BYTES);
            case UUID -> advance(UUID_BYTES);
            case BINARY -> nextBinary();
            case LIST, SET -> {
                int size = nextList();
                skipElements(size, elementType, depth - 1);
            }
            case MAP -> skipMap(depth - 1);
            case STRUCT -> {
                for (int id = 0, inner = nextField(id); inner != STOP; inner = nextField(id)) {
                    id = fieldId;
                    skip(inner, depth - 1);
                }
            }
            default -> require(false);
        }
    }

    private void skipElements(int size, int type, int depth) {
        for (int left = size; left > 0; left--) {
            skip(type, depth);
        }
    }

    private void skipMap(int depth) {
        int size = nextLength();
        int types = size == 0 ? 0 : nextByte() & 0xFF;
        requireRoom(size, leastBytes(types >>> 4) + leastBytes(types & NIBBLE));
        for (int left = size; left > 0; left--) {
            skip(types >>> 4, depth);
            skip(types & NIBBLE, depth);
        }
    }

    private void advance(int length) {
        require(length >= 0 && length <= end - position);
        position += length;
    }

    private void requireRoom(int elements, int bytesEach) {
        require(elements >= 0 && elements <= MAX_LIST_LENGTH && elements * Math.max(1, bytesEach) <= totalBytes);
    }

    private static int leastBytes(int type) {
        require(type < UUID);
        return switch (type) {
            case STOP, STRUCT -> 0;
            case DOUBLE -> Double.BYTES;
            default -> 1;
        };
    }
}
