package io.tallyhouse.data.merge;

import static com.google.common.base.Preconditions.checkArgument;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/** A column's values in Parquet's plain encoding, except that a boolean takes a byte, and which of its rows are null. */
final class ColumnValues {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Each value follows its length. */
    private static final int SIZED = -1;

    final PrimitiveType type;
    final BitSet nulls = new BitSet(0);

    private final int width;
    private final Room room;
    private byte[] bytes;
    private int size;
    private int rows;
    private int longest;

    ColumnValues(PrimitiveType type, int expectedRows, Room room) {
        this.type = type;
        this.room = room;
        this.width = switch (type.getPrimitiveTypeName()) {
            case BOOLEAN -> 1;
            case INT32, FLOAT -> Integer.BYTES;
            case INT64, DOUBLE -> Long.BYTES;
            case BINARY -> SIZED;
            case FIXED_LEN_BYTE_ARRAY, INT96 -> type.getTypeLength();
        };
        this.longest = Math.max(0, width);
        this.bytes = new byte[room.take((long) expectedRows * (width == SIZED ? Long.BYTES : width))];
    }

    boolean isBoolean() {
        return type.getPrimitiveTypeName() == PrimitiveTypeName.BOOLEAN;
    }

    byte[] bytes() {
        return bytes;
    }

    int size() {
        return size;
    }

    int rows() {
        return rows;
    }

    /** No value takes more bytes. */
    int longest() {
        return longest;
    }

    /** Where the value that begins here ends. */
    int end(int at) {
        return at + (width == SIZED ? Integer.BYTES + intAt(at) : width);
    }

    /** Where the value that begins here has its own bytes. */
    int content(int at) {
        return width == SIZED ? at + Integer.BYTES : at;
    }

    int intAt(int at) {
        return (int) INT.get(bytes, at);
    }

    long longAt(int at) {
        return (long) LONG.get(bytes, at);
    }

    /** Their values are added apart. */
    void addRows(int count, boolean areNull) {
        if (areNull) {
            nulls.set(rows, rows + count);
        }
        rows += count;
    }

    /** The buffer must hold just this many. */
    void addPlain(ByteBuffer plain, int count) {
        byte[] source = plain.array();
        int start = plain.arrayOffset() + plain.position();
        int length = plain.remaining();
        if (isBoolean()) {
            checkArgument(length == Math.ceilDiv(count, Byte.SIZE));
            for (int bit = 0; bit < count; bit++) {
                addBooleans(source[start + bit / Byte.SIZE] >> bit % Byte.SIZE & 1, 1);
            }
            return;
        }
        if (width == SIZED) {
            int at = start;
            for (int left = count; left > 0; left--) {
                int own = (int) INT.get(source, at);
                at += Integer.BYTES;
                checkArgument(own >= 0 && own <= start + length - at);
                at += own;
                longest = Math.max(longest, own);
            }
            checkArgument(at == start + length);
        } else {
            checkArgument((long) count * width == length);
        }
        add(source, start, length);
    }

    /** Rows of a column of longs. */
    void addRowsOf(long value, int count) {
        makeRoom(count * Long.BYTES);
        for (int left = count; left > 0; left--) {
            LONG.set(bytes, size, value);
            size += Long.BYTES;
        }
        rows += count;
    }

    void addBooleans(int bit, int times) {
        makeRoom(times);
        Arrays.fill(bytes, size, size + times, (byte) bit);
        size += times;
    }

    /** Repeats the value that begins there in another column of this type. */
    void addFrom(ColumnValues other, int at, int times) {
        int length = other.end(at) - at;
        longest = Math.max(longest, length);
        for (int left = times; left > 0; left--) {
            add(other.bytes, at, length);
        }
    }

    private void add(byte[] source, int start, int length) {
        makeRoom(length);
        System.arraycopy(source, start, bytes, size, length);
        size += length;
    }

    private void makeRoom(int more) {
        if (more > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, bytes.length + room.take(Math.max(more, bytes.length / 2)));
        }
    }
}
