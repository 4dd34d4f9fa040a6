package io.tallyhouse.catalog.machine.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.replication.Rows;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Builds a row's key, or a part of one. */
public final class Key {
    /** The tenant id, the serial and the kind. */
    public static final int TABLE_PREFIX_BYTES = Integer.BYTES + Long.BYTES + 1;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private byte[] bytes = new byte[48];
    private int length;

    public static Key ofTable(int tenant, long serial) {
        return new Key().addInt(tenant).addLong(serial);
    }

    /** The first key above all that start with {@code prefix}, which must have a byte below 0xFF. */
    public static byte[] after(byte[] prefix) {
        return Rows.after(prefix);
    }

    public static long longAt(byte[] key, int offset) {
        return ByteBuffer.wrap(key).getLong(offset);
    }

    public static int intAt(byte[] key, int offset) {
        return ByteBuffer.wrap(key).getInt(offset);
    }

    public static byte[] tail(byte[] key, int offset) {
        return Arrays.copyOfRange(key, offset, key.length);
    }

    public static String textAt(byte[] key, int offset) {
        return new String(key, offset, key.length - offset, UTF_8);
    }

    public Key addByte(int value) {
        reserve(1);
        bytes[length++] = (byte) value;
        return this;
    }

    public Key addInt(int value) {
        reserve(Integer.BYTES);
        INTS.set(bytes, length, value);
        length += Integer.BYTES;
        return this;
    }

    public Key addLong(long value) {
        reserve(Long.BYTES);
        LONGS.set(bytes, length, value);
        length += Long.BYTES;
        return this;
    }

    public Key add(byte[] more) {
        reserve(more.length);
        System.arraycopy(more, 0, bytes, length, more.length);
        length += more.length;
        return this;
    }

    public Key add(String text) {
        return add(text.getBytes(UTF_8));
    }

    public byte[] bytes() {
        return Arrays.copyOf(bytes, length);
    }

    /** The end of the range of keys that start with this one. */
    public byte[] end() {
        return after(bytes());
    }

    private void reserve(int more) {
        if (length + more > bytes.length) {
            bytes = Arrays.copyOf(bytes, length + more + Long.BYTES);
        }
    }
}
