package io.tallyhouse.runtime.tombstones;

import java.util.function.Function;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.PerfContext;
import org.rocksdb.PerfLevel;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * The keys of a RocksDB.
 *
 * @param familyOf gives the family of a range from its first key
 */
public record RocksKeys(
        RocksDB database,
        Function<byte[], ColumnFamilyHandle> familyOf,
        ReadOptions options,
        Function<RocksDBException, RuntimeException> failure)
        implements SortedKeys {
    private static final byte[] NOTHING = {};

    @Override
    public Range open(byte[] from, byte[] to) {
        RocksRange range = new RocksRange(from, to);
        try {
            range.seek(from);
            return range;
        } catch (RuntimeException problem) {
            range.close();
            throw problem;
        }
    }

    @Override
    public boolean takesSteps(byte[] from, byte[] to, int steps) {
        try (Slice end = new Slice(to);
                ReadOptions bounded =
                        new ReadOptions(options).setIterateUpperBound(end).setMaxSkippableInternalKeys(steps);
                RocksIterator iterator = database.newIterator(familyOf.apply(from), bounded)) {
            iterator.seek(from);
            iterator.status();
            return false;
        } catch (RocksDBException tooManyOrUnreadable) {
            return true;
        }
    }

    private final class RocksRange implements Range {
        private final Slice end;
        private final ReadOptions bounded;
        private final RocksIterator iterator;
        private boolean valid;
        private byte[] key = NOTHING;
        private byte[] value = NOTHING;
        private long skipped;

        RocksRange(byte[] from, byte[] to) {
            end = new Slice(to);
            bounded = new ReadOptions(options).setIterateUpperBound(end);
            iterator = database.newIterator(familyOf.apply(from), bounded);
        }

        @Override
        public boolean valid() {
            return valid;
        }

        @Override
        public byte[] key() {
            return key;
        }

        @Override
        public byte[] value() {
            return value;
        }

        @Override
        public void next() {
            move(iterator::next);
        }

        @Override
        public void seek(byte[] target) {
            move(() -> iterator.seek(target));
        }

        @Override
        public long skipped() {
            return skipped;
        }

        @Override
        public void close() {
            iterator.close();
            bounded.close();
            end.close();
        }

        /** RocksDB counts for each native thread, and a virtual one may be on another by its next move. */
        private void move(Runnable step) {
            database.setPerfLevel(PerfLevel.ENABLE_COUNT);
            PerfContext counts = database.getPerfContext();
            long before = counts.getInternalDeleteSkippedCount();
            step.run();
            skipped = counts.getInternalDeleteSkippedCount() - before;
            valid = iterator.isValid();
            if (valid) {
                key = iterator.key();
                value = iterator.value();
                return;
            }
            try {
                iterator.status();
            } catch (RocksDBException problem) {
                throw failure.apply(problem);
            }
        }
    }
}
