package io.tallyhouse.replication;

import com.google.common.collect.Iterables;
import io.tallyhouse.runtime.tombstones.SortedKeys;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A sorted map that keeps a tombstone for each deleted key, as a RocksDB would that never compacted. */
final class MemoryKeys implements SortedKeys {
    final NavigableMap<byte[], byte[]> live = new TreeMap<>(Arrays::compareUnsigned);
    /** Whether a scan has stepped over each. */
    private final NavigableMap<byte[], Boolean> tombstones = new TreeMap<>(Arrays::compareUnsigned);

    private long skippedAgain;

    void put(byte[] key, byte[] value) {
        live.put(key, value);
        tombstones.remove(key);
    }

    void delete(byte[] key) {
        live.remove(key);
        tombstones.put(key.clone(), false);
    }

    /** The steps over tombstones, without the first over each, for which its delete has paid. */
    long skippedAgain() {
        return skippedAgain;
    }

    @Override
    public Range open(byte[] from, byte[] to) {
        Range range = new MapRange(to);
        range.seek(from);
        return range;
    }

    @Override
    public boolean takesSteps(byte[] from, byte[] to, int steps) {
        return Iterables.size(Iterables.limit(tombstones.subMap(from, to).keySet(), steps)) == steps;
    }

    private final class MapRange implements Range {
        private final byte[] to;
        private Map.@Nullable Entry<byte[], byte[]> row;
        private long skipped;

        MapRange(byte[] to) {
            this.to = to;
        }

        @Override
        public boolean valid() {
            return row != null;
        }

        @Override
        public byte[] key() {
            return row.getKey();
        }

        @Override
        public byte[] value() {
            return row.getValue();
        }

        @Override
        public void next() {
            seek(Arrays.copyOf(key(), key().length + 1));
        }

        @Override
        public void seek(byte[] key) {
            row = live.subMap(key, true, to, false).firstEntry();
            skipped = 0;
            for (var tombstone :
                    tombstones.subMap(key, row == null ? to : key()).entrySet()) {
                skipped++;
                skippedAgain += tombstone.setValue(true) ? 1 : 0;
            }
        }

        @Override
        public long skipped() {
            return skipped;
        }

        @Override
        public void close() {}
    }
}
