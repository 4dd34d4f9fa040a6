package io.tallyhouse.simulation.disk;

import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import io.tallyhouse.runtime.tombstones.LeapingCursor;
import io.tallyhouse.runtime.tombstones.SortedKeys;
import io.tallyhouse.runtime.tombstones.Tombstones;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Sorted rows that keep every value that they ever had, so that a snapshot is only a number. */
final class VersionedRows {
    /** Simulated histories are short, and scans must still find runs to leap over. */
    private static final int TOMBSTONE_WEIGHT = 16;

    /** A null value is a delete. */
    private record Value(long version, byte[] bytes, Value older) {}

    private final NavigableMap<byte[], Value> rows = new TreeMap<>(Arrays::compareUnsigned);

    private final Tombstones tombstones = new Tombstones(_ -> {});

    int size() {
        return rows.size();
    }

    /** Reads the writes up to {@code version}, which must be the latest, and writes under that version. */
    WritableRows at(long version) {
        return at(version, tombstones::view);
    }

    /** Goes on showing {@code version}, which is now the latest. */
    Rows snapshot(long version) {
        Tombstones.View view = tombstones.view();
        return at(version, () -> view);
    }

    private WritableRows at(long version, Supplier<Tombstones.View> view) {
        SortedKeys stored = new VersionKeys(version);
        return new WritableRows() {
            @Override
            public byte[] get(byte[] key) {
                return visible(rows.get(key), version);
            }

            @Override
            public Cursor scan(byte[] from, byte[] to) {
                return new RowsCursor(view.get().scan(stored, from, to));
            }

            @Override
            public void put(byte[] key, byte[] value) {
                tombstones.beforeWrite(value == null ? List.of() : List.of(key), stored);
                rows.compute(key, (_, older) -> new Value(version, value, older));
                tombstones.afterWrite();
            }

            @Override
            public void delete(byte[] key) {
                put(key.clone(), (byte[]) null);
            }
        };
    }

    private static byte[] visible(Value newest, long version) {
        Value value = newest;
        while (value != null && value.version() > version) {
            value = value.older();
        }
        return value == null ? null : value.bytes();
    }

    private record RowsCursor(LeapingCursor cursor) implements Rows.Cursor {
        @Override
        public boolean valid() {
            return cursor.valid();
        }

        @Override
        public byte[] key() {
            return cursor.key();
        }

        @Override
        public byte[] value() {
            return cursor.value();
        }

        @Override
        public void next() {
            cursor.next();
        }

        @Override
        public void seek(byte[] key) {
            cursor.seek(key);
        }

        @Override
        public void close() {
            cursor.close();
        }
    }

    private final class VersionKeys implements SortedKeys {
        private final long version;

        VersionKeys(long version) {
            this.version = version;
        }

        @Override
        public Range open(byte[] from, byte[] to) {
            return new VersionCursor(from, to, version);
        }

        @Override
        public boolean takesSteps(byte[] from, byte[] to, int steps) {
            return rows.subMap(from, to).size() * TOMBSTONE_WEIGHT >= steps;
        }
    }

    private final class VersionCursor implements SortedKeys.Range {
        private long skipped;
        private final byte[] to;
        private final long version;
        private byte[] key;
        private byte[] value;

        VersionCursor(byte[] from, byte[] to, long version) {
            this.to = to;
            this.version = version;
            settle(rows.ceilingEntry(from));
        }

        @Override
        public boolean valid() {
            return value != null;
        }

        @Override
        public byte[] key() {
            return key.clone();
        }

        @Override
        public byte[] value() {
            return value;
        }

        @Override
        public void next() {
            settle(rows.higherEntry(key));
        }

        @Override
        public void seek(byte[] target) {
            settle(rows.ceilingEntry(target));
        }

        @Override
        public long skipped() {
            return skipped;
        }

        @Override
        public void close() {
            value = null;
        }

        private void settle(Map.Entry<byte[], Value> first) {
            value = null;
            skipped = 0;
            for (var row = first;
                    row != null && Arrays.compareUnsigned(row.getKey(), to) < 0;
                    row = rows.higherEntry(key)) {
                key = row.getKey();
                value = visible(row.getValue(), version);
                if (value != null) {
                    return;
                }
                skipped += TOMBSTONE_WEIGHT;
            }
        }
    }
}
