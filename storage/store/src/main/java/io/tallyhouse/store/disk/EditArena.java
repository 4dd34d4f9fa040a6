package io.tallyhouse.store.disk;

import io.tallyhouse.store.disk.IndexDatabase.Edit;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Edits laid end to end in a few large arrays, in which the garbage collector has nothing to trace. Each is its key's
 * length, its value's length, the key and the value. One thread adds, and any may read at an address that it was given.
 */
final class EditArena {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final int SLAB_BITS = 17;
    private static final int SLAB_BYTES = 1 << SLAB_BITS;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int DELETED = -1;

    /** The first is never used, so that no address is zero. */
    private volatile byte[][] slabs = {new byte[0]};

    private int lastSlab;
    private int filledBytes;

    /** Returns the edit's address. */
    long add(Edit edit) {
        byte[] key = edit.key();
        byte[] value = edit.value();
        int bytes = HEADER_BYTES + key.length + (value == null ? 0 : value.length);
        if (filledBytes + bytes > slabs[lastSlab].length) {
            beginSlab(Math.max(bytes, SLAB_BYTES));
        }
        byte[] slab = slabs[lastSlab];
        int start = filledBytes;
        INTS.set(slab, start, key.length);
        INTS.set(slab, start + Integer.BYTES, value == null ? DELETED : value.length);
        System.arraycopy(key, 0, slab, start + HEADER_BYTES, key.length);
        if (value != null) {
            System.arraycopy(value, 0, slab, start + HEADER_BYTES + key.length, value.length);
        }
        filledBytes += bytes;
        return ((long) lastSlab << SLAB_BITS) | start;
    }

    Edit read(long address) {
        byte[] slab = slabOf(address);
        int keyEnd = keyEnd(slab, address);
        int valueBytes = valueBytes(address);
        return new Edit(
                Arrays.copyOfRange(slab, keyStart(address), keyEnd),
                valueBytes == DELETED ? null : Arrays.copyOfRange(slab, keyEnd, keyEnd + valueBytes));
    }

    boolean isPut(long address) {
        return valueBytes(address) != DELETED;
    }

    int compareKey(long address, byte[] key) {
        byte[] slab = slabOf(address);
        return Arrays.compareUnsigned(slab, keyStart(address), keyEnd(slab, address), key, 0, key.length);
    }

    int compareKeys(long first, long second) {
        byte[] one = slabOf(first);
        byte[] other = slabOf(second);
        return Arrays.compareUnsigned(
                one, keyStart(first), keyEnd(one, first), other, keyStart(second), keyEnd(other, second));
    }

    /** How many bytes of two keys are equal after the first {@code skipped}, or -1 if all are. */
    int mismatch(long first, long second, int skipped) {
        byte[] one = slabOf(first);
        byte[] other = slabOf(second);
        int oneEnd = keyEnd(one, first);
        int otherEnd = keyEnd(other, second);
        return Arrays.mismatch(
                one,
                Math.min(keyStart(first) + skipped, oneEnd),
                oneEnd,
                other,
                Math.min(keyStart(second) + skipped, otherEnd),
                otherEnd);
    }

    /** Some bytes of a key as one number, with zeros past its end. */
    long keyDigits(long address, int skipped, int count) {
        byte[] slab = slabOf(address);
        int end = keyEnd(slab, address);
        long digits = 0;
        for (int at = keyStart(address) + skipped, left = count; left > 0; at++, left--) {
            digits = digits << Byte.SIZE | (at < end ? Byte.toUnsignedInt(slab[at]) : 0);
        }
        return digits;
    }

    private void beginSlab(int bytes) {
        byte[][] more = ++lastSlab < slabs.length ? slabs : Arrays.copyOf(slabs, 2 * lastSlab);
        more[lastSlab] = new byte[bytes];
        slabs = more;
        filledBytes = 0;
    }

    private byte[] slabOf(long address) {
        return slabs[(int) (address >>> SLAB_BITS)];
    }

    private int valueBytes(long address) {
        return (int) INTS.get(slabOf(address), keyStart(address) - Integer.BYTES);
    }

    private static int keyStart(long address) {
        return (int) (address & (SLAB_BYTES - 1)) + HEADER_BYTES;
    }

    private static int keyEnd(byte[] slab, long address) {
        return keyStart(address) + (int) INTS.get(slab, keyStart(address) - HEADER_BYTES);
    }
}
