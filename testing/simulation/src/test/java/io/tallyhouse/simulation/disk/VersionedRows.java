package io.tallyhouse.simulation.disk;

import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Sorted rows that keep every value that they ever had, so that a snapshot is only a number. */
final class VersionedRows {
    /** A null value is a delete. */
    private record Value(long version, byte[] bytes, Value older) {}

    private final NavigableMap<byte[], Value> rows = new TreeMap<>(Arrays::compareUnsigned);

    int size() {
        return rows.size();
    }

    /** Reads the writes up to {@code version}, and writes under that version. */
    WritableRows at(long version) {
        return new WritableRows() {
            @Override
            public byte[] get(byte[] key) {
                return visible(rows.get(key), version);
            }

            @Override
            public Cursor scan(byte[] from, byte[] to) {
                return new VersionCursor(from, to.clone(), version);
            }

            @Override
            public void put(byte[] key, byte[] value) {
                rows.compute(key, (_, older) -> new Value(version, value, older));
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

    private final class VersionCursor implements Rows.Cursor {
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
            if (valid() && Arrays.compareUnsigned(target, key) > 0) {
                settle(rows.ceilingEntry(target));
            }
        }

        @Override
        public void close() {
            value = null;
        }

        private void settle(Map.Entry<byte[], Value> first) {
            value = null;
            for (var row = first;
                    row != null && Arrays.compareUnsigned(row.getKey(), to) < 0;
                    row = rows.higherEntry(key)) {
                key = row.getKey();
                value = visible(row.getValue(), version);
                if (value != null) {
                    return;
                }
            }
        }
    }
}
