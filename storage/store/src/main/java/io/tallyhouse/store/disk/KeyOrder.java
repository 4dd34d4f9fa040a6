package io.tallyhouse.store.disk;

import com.google.common.primitives.Longs;
import java.util.Arrays;

/**
 * Sorts the addresses of edits by their keys. Keys are long, begin alike and lie far apart in memory, so comparing them in
 * pairs mostly waits for that. This takes the next few bytes in which they differ, and sorts those as numbers.
 */
final class KeyOrder {
    private static final int FEW = 8;

    private final EditArena arena;
    private final long[] addresses;
    /** For each address, some bytes of its key and then its place. */
    private final long[] digits;

    private final int placeBits;
    private final int digitBytes;

    private KeyOrder(EditArena arena, long[] addresses) {
        this.arena = arena;
        this.addresses = addresses;
        this.digits = new long[addresses.length];
        this.placeBits = Integer.SIZE - Integer.numberOfLeadingZeros(addresses.length);
        this.digitBytes = (Long.SIZE - 1 - placeBits) / Byte.SIZE;
    }

    static void sort(EditArena arena, long[] addresses) {
        new KeyOrder(arena, addresses).sort(0, addresses.length, 0);
    }

    /** @param depth these keys begin with so many equal bytes, if zeros are taken to follow each */
    private void sort(int from, int to, int depth) {
        int common = to - from <= FEW ? -1 : firstDifference(from, to, depth);
        if (common < 0) {
            Longs.asList(addresses).subList(from, to).sort(arena::compareKeys);
            return;
        }
        for (int place = from; place < to; place++) {
            digits[place] = arena.keyDigits(addresses[place], common, digitBytes) << placeBits | (place - from);
        }
        Arrays.sort(digits, from, to);
        long[] before = Arrays.copyOfRange(addresses, from, to);
        for (int place = from; place < to; place++) {
            addresses[place] = before[(int) (digits[place] & ((1L << placeBits) - 1))];
        }
        for (int start = from, end = from; start < to; start = end) {
            while (end < to && digits[end] >>> placeBits == digits[start] >>> placeBits) {
                end++;
            }
            if (end - start > 1) {
                sort(start, end, common + digitBytes);
            }
        }
    }

    /** Negative if the keys are all the same from {@code depth} on. */
    private int firstDifference(int from, int to, int depth) {
        int least = Integer.MAX_VALUE;
        for (int place = from + 1; place < to && least > 0; place++) {
            int equalBytes = arena.mismatch(addresses[from], addresses[place], depth);
            least = equalBytes < 0 ? least : Math.min(least, equalBytes);
        }
        return least == Integer.MAX_VALUE ? -1 : depth + least;
    }
}
