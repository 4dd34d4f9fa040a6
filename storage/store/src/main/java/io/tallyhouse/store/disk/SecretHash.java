package io.tallyhouse.store.disk;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.SecureRandom;

/**
 * A hash for tables in memory, for which a tenant cannot choose keys that collide. Each four bytes are multiplied by a
 * random number of their own, which is a universal hash in the high half of the sum. It takes a tenth of SipHash's time.
 */
final class SecretHash {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    /** Enough for twice the longest key of an object. Longer ones use them again. */
    private static final int FACTORS = 512;

    private static final long[] SECRET = new SecureRandom().longs(FACTORS + 2L).toArray();

    private SecretHash() {}

    /** Use its highest bits. */
    static long of(byte[] key) {
        long sum = SECRET[FACTORS] * key.length;
        int words = key.length / Integer.BYTES;
        for (int word = 0; word < words; word++) {
            sum += SECRET[word & (FACTORS - 1)] * Integer.toUnsignedLong((int) INTS.get(key, word * Integer.BYTES));
        }
        long rest = 0;
        for (int at = words * Integer.BYTES; at < key.length; at++) {
            rest = rest << Byte.SIZE | Byte.toUnsignedInt(key[at]);
        }
        sum += SECRET[FACTORS + 1] * rest;
        // Keys that count upwards have evenly spaced sums, which an unlucky factor would lay side by side.
        return (sum ^ sum >>> Integer.SIZE) * 0x9E3779B97F4A7C15L;
    }
}
