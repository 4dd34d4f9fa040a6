package io.tallyhouse.replication.rows;

import io.tallyhouse.replication.Rows;
import io.tallyhouse.runtime.KeyFilter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Stored rows, behind filters for the keys that are not there. Each new file's path is such a key, and RocksDB asks every level
 * for it. Only a range of keys whose look-ups keep failing gets a filter, so neither memory nor a start grows with the
 * database. See journal/design/absent-keys.md.
 */
final class FilteredRows implements Rows {
    /** Listing a short range costs about as much as this many failed look-ups. */
    static final int FIRST_MISSES = 4;

    static final int KEYS_PER_MISS = 32;
    /** The shard's commits wait for a listing, which this keeps under a millisecond. */
    static final int MOST_KEYS = 2048;

    private static final int RANGE_HEAP_BYTES = 128;

    /** Lists stored keys. */
    interface Lister {
        /** All that start with the prefix, or nothing if that is more work than {@code most} of them, or fails. */
        Optional<List<byte[]>> keys(byte[] prefix, int most);
    }

    /** The start of a key. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Prefix(byte[] key) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Prefix(byte[] its) && Arrays.equals(key, 0, RANGE_BYTES, its, 0, RANGE_BYTES);
        }

        @Override
        public int hashCode() {
            return (int) KeyFilter.hash(key, RANGE_BYTES);
        }
    }

    private static final class Range {
        /** It has every stored key of the range. */
        private @Nullable KeyFilter filter;

        private long missesInARow;
        private long missesToList = FIRST_MISSES;

        long heapBytes() {
            return RANGE_HEAP_BYTES + (filter == null ? 0 : filter.heapBytes());
        }
    }

    private final Rows stored;
    private final Lister lister;
    private final long maxHeapBytes;
    private final LinkedHashMap<Prefix, Range> ranges = new LinkedHashMap<>(16, 0.75f, true);
    private long heapBytes;

    /** One thread at a time uses it, and every new key of {@code stored} must be {@linkplain #adding announced}. */
    FilteredRows(Rows stored, Lister lister, long maxHeapBytes) {
        this.stored = stored;
        this.lister = lister;
        this.maxHeapBytes = maxHeapBytes;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        if (key.length <= RANGE_BYTES || RocksCursor.isReserved(key)) {
            return stored.get(key);
        }
        Range range = ranges.get(new Prefix(key));
        if (range != null && range.filter != null) {
            return range.filter.mayHave(key) ? stored.get(key) : null;
        }
        byte[] value = stored.get(key);
        if (value == null) {
            missed(Arrays.copyOf(key, RANGE_BYTES), range);
        } else if (range != null) {
            range.missesInARow = 0;
        }
        return value;
    }

    @Override
    public Cursor scan(byte[] from, byte[] to) {
        return stored.scan(from, to);
    }

    /** Call it for a key that is being stored, with no look-up between this and the write. */
    void adding(byte[] key) {
        Range range = key.length <= RANGE_BYTES ? null : ranges.get(new Prefix(key));
        if (range != null && range.filter != null) {
            range.filter.add(key);
            // A filter cannot forget deleted keys, so it is made anew.
            if (range.filter.isFull()) {
                setFilter(range, null);
            }
        }
    }

    private void missed(byte[] prefix, @Nullable Range known) {
        Range range = known == null ? new Range() : known;
        if (known == null) {
            ranges.put(new Prefix(prefix), range);
            heapBytes += range.heapBytes();
        }
        if (++range.missesInARow >= range.missesToList) {
            range.missesInARow = 0;
            lister.keys(prefix, (int) Math.min(MOST_KEYS, range.missesToList * KEYS_PER_MISS))
                    .ifPresentOrElse(keys -> setFilter(range, new KeyFilter(keys)), () -> range.missesToList *= 2);
        }
        while (heapBytes > maxHeapBytes) {
            heapBytes -= ranges.pollFirstEntry().getValue().heapBytes();
        }
    }

    private void setFilter(Range range, @Nullable KeyFilter filter) {
        heapBytes -= range.heapBytes();
        range.filter = filter;
        heapBytes += range.heapBytes();
    }
}
