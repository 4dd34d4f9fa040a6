package io.tallyhouse.store.disk;

import com.google.common.collect.Iterators;
import com.google.common.primitives.Longs;
import io.tallyhouse.store.disk.IndexDatabase.Edit;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last edit of each key in one lap of the {@link RedoLog}. One thread adds, and any may read. A lap has hundreds of
 * thousands, which live just long enough to cost the garbage collector most, so none of them is an object.
 */
final class RedoEdits {
    /** A slot is zero, or holds a key's hash, then one bit that cancels its edit, then the edit's address. */
    private static final int ADDRESS_BITS = 37;

    private static final long CANCELLED = 1L << ADDRESS_BITS;
    private static final int HASH_SHIFT = ADDRESS_BITS + 1;

    private final EditArena arena = new EditArena();

    /** By section, since a scan stays within one. */
    private final List<SortedEdits> firstPuts =
            Stream.generate(() -> new SortedEdits(arena)).limit(Section.TAGS).toList();

    /** A hash table with linear probing, at most half full. */
    private volatile AtomicLongArray slots;

    private int usedSlots;
    private int size;

    RedoEdits(int expected) {
        slots = new AtomicLongArray(4 * Integer.highestOneBit(Math.max(1, expected)));
    }

    static int hash(byte[] key) {
        return (int) (SecretHash.of(key) >>> HASH_SHIFT);
    }

    @Nullable
    Edit get(byte[] key, int hash) {
        AtomicLongArray table = slots;
        int index = find(table, key, hash);
        long slot = index < 0 ? 0 : table.get(index);
        return isLive(slot) ? arena.read(addressIn(slot)) : null;
    }

    void add(Edit edit) {
        if (2 * usedSlots >= slots.length()) {
            grow();
        }
        int hash = hash(edit.key());
        int found = find(slots, edit.key(), hash);
        int index = found < 0 ? ~found : found;
        long before = slots.get(index);
        boolean wasPut = isLive(before) && arena.isPut(addressIn(before));
        if (edit.value() == null && wasPut && Section.isPutOnce(edit.key())) {
            slots.set(index, before | CANCELLED);
            size--;
            return;
        }
        long address = arena.add(edit);
        slots.set(index, ((long) hash << HASH_SHIFT) | address);
        usedSlots += before == 0 ? 1 : 0;
        size += isLive(before) ? 0 : 1;
        if (edit.value() != null && !wasPut) {
            firstPuts.get(Section.indexOf(edit.key())).add(address);
        }
    }

    /** The adding thread only. */
    int size() {
        return size;
    }

    /** Within one section. Some may have been deleted since, and one that was then put again comes twice. */
    Iterator<byte[]> keysPut(byte[] from, byte[] to) {
        return Iterators.transform(
                firstPuts.get(Section.indexOf(from)).range(from, to),
                address -> arena.read(address).key());
    }

    /** In order, which is how RocksDB inserts fastest. */
    Iterator<Edit> all() {
        AtomicLongArray table = slots;
        long[] addresses = IntStream.range(0, table.length())
                .mapToLong(table::get)
                .filter(RedoEdits::isLive)
                .map(RedoEdits::addressIn)
                // Memory is then read from end to end, and the queues' keys are in order already.
                .sorted()
                .toArray();
        KeyOrder.sort(arena, addresses);
        return Iterators.transform(Longs.asList(addresses).iterator(), arena::read);
    }

    /** The index of the key's slot, or else the complement of the one that it would take. */
    private int find(AtomicLongArray table, byte[] key, int hash) {
        for (int probe = hash; ; probe++) {
            int index = probe & (table.length() - 1);
            long slot = table.get(index);
            if (slot == 0) {
                return ~index;
            }
            if (slot >>> HASH_SHIFT == hash && arena.compareKey(addressIn(slot), key) == 0) {
                return index;
            }
        }
    }

    private void grow() {
        long[] larger = new long[2 * slots.length()];
        for (int index = 0; index < slots.length(); index++) {
            long slot = slots.get(index);
            if (slot != 0) {
                int probe = (int) (slot >>> HASH_SHIFT);
                while (larger[probe & (larger.length - 1)] != 0) {
                    probe++;
                }
                larger[probe & (larger.length - 1)] = slot;
            }
        }
        slots = new AtomicLongArray(larger);
    }

    private static boolean isLive(long slot) {
        return slot != 0 && (slot & CANCELLED) == 0;
    }

    private static long addressIn(long slot) {
        return slot & (CANCELLED - 1);
    }
}
