package io.tallyhouse.store.disk;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The addresses of some edits in an {@link EditArena}, in the order of their keys. The one thread that adds them only
 * appends, since writes wait for it. A reader sorts in whatever has come since the last reader did.
 */
final class SortedEdits {
    private static final int MAX_NEWER = 4096;

    private final EditArena arena;
    private volatile long[] added = new long[0];
    private volatile int addedCount;

    /** Two sorted runs, so that a scan seldom copies the long one. They are never changed, only replaced. */
    private long[] older = new long[0];

    private long[] newer = new long[0];

    SortedEdits(EditArena arena) {
        this.arena = arena;
    }

    void add(long address) {
        int count = addedCount;
        if (count == added.length) {
            added = Arrays.copyOf(added, 2 * count + 1);
        }
        added[count] = address;
        addedCount = count + 1;
    }

    /** From {@code from} and below {@code to}. */
    Iterator<Long> range(byte[] from, byte[] to) {
        return Iterators.mergeSorted(
                Lists.transform(runs(), run -> {
                    int start = skip(run, 0, address -> arena.compareKey(address, from) < 0);
                    int end = skip(run, start, address -> arena.compareKey(address, to) < 0);
                    return Longs.asList(run).subList(start, end).iterator();
                }),
                arena::compareKeys);
    }

    private synchronized List<long[]> runs() {
        int count = addedCount;
        if (count > older.length + newer.length) {
            long[] news = Arrays.copyOfRange(added, older.length + newer.length, count);
            KeyOrder.sort(arena, news);
            newer = merge(newer, news);
        }
        if (newer.length > MAX_NEWER) {
            older = merge(older, newer);
            newer = new long[0];
        }
        return List.of(older, newer);
    }

    /** By search, since there are mostly far fewer new ones than old. */
    private long[] merge(long[] old, long[] news) {
        long[] merged = new long[old.length + news.length];
        int taken = 0;
        for (int placed = 0; placed < news.length; placed++) {
            long next = news[placed];
            int place = skip(old, taken, address -> arena.compareKeys(address, next) < 0);
            System.arraycopy(old, taken, merged, taken + placed, place - taken);
            merged[place + placed] = next;
            taken = place;
        }
        System.arraycopy(old, taken, merged, taken + news.length, old.length - taken);
        return merged;
    }

    /** The first index from {@code start} on whose address is not below. */
    private static int skip(long[] addresses, int start, LongPredicate isBelow) {
        int low = start;
        for (int high = addresses.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (isBelow.test(addresses[middle])) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
