package io.tallyhouse.store.disk;

import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.model.Failure;
import io.tallyhouse.runtime.FlushWatch;
import io.tallyhouse.runtime.RocksWriter;
import io.tallyhouse.runtime.tombstones.LeapingCursor;
import io.tallyhouse.runtime.tombstones.RocksKeys;
import io.tallyhouse.runtime.tombstones.Tombstones;
import io.tallyhouse.store.format.Redo;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.StampedLock;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.TablePropertiesCollectorFactory;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The RocksDB under the index. Any thread may use it, even while it closes. RocksDB refuses every write after one that has
 * failed, so the next write opens it again, and an instance that only reads stands in until that succeeds.
 */
public final class IndexDatabase implements Closeable {
    private static final long BLOCK_CACHE_BYTES = 128L << 20;
    private static final long WRITE_BUFFER_BYTES = 32L << 20;
    private static final long REOPEN_PAUSE_NANOS = 1_000_000_000;
    private static final int LEAST_FILTERED_ROWS = 1 << 20;
    private static final int PAGE_KEYS = 4096;

    @FunctionalInterface
    private interface Access<T> {
        T run() throws RocksDBException;
    }

    static {
        RocksDB.loadLibrary();
    }

    private final LRUCache cache = new LRUCache(BLOCK_CACHE_BYTES);
    private final BloomFilter filter = new BloomFilter(10);
    // Scans would otherwise wade through what a large collection deleted. A steady load's files are about half deletes,
    // and must not count: each would have most of the index rewritten.
    private final TablePropertiesCollectorFactory compactDeletions =
            TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(0, 0, 0.8);
    private final Options options = new Options();
    private final CompactRangeOptions purging = new CompactRangeOptions()
            .setBottommostLevelCompaction(BottommostLevelCompaction.kForce)
            .setExclusiveManualCompaction(false)
            .setCanceled(false);
    private final RocksWriter synced = new RocksWriter(new WriteOptions().setSync(true));
    private final StampedLock closing = new StampedLock();
    private final FlushWatch flushes = new FlushWatch();
    private final RowPresence presence = new RowPresence(LEAST_FILTERED_ROWS);
    private final LongAdder skippedKeys = new LongAdder();
    private final Tombstones tombstones = new Tombstones(skippedKeys::add);
    private final Path directory;
    private RocksDB rocks;
    private boolean closed;
    private boolean readOnly;
    private @Nullable UncheckedIOException writeFailure;
    private long reopenAtNanos = System.nanoTime();
    private long syncedSequence;

    public IndexDatabase(Path directory) throws IOException {
        this.directory = directory;
        options.setCreateIfMissing(true)
                .setWriteBufferSize(WRITE_BUFFER_BYTES)
                .setMaxWriteBufferNumber(4)
                .setMemtablePrefixBloomSizeRatio(0.05)
                .setMemtableWholeKeyFiltering(true)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setBytesPerSync(1 << 20)
                // A checkpoint is one write of many megabytes, and every other sync on the disk would wait for them
                // all.
                .setWalBytesPerSync(1 << 20)
                .setStrictBytesPerSync(true)
                .setAllowFAllocate(false)
                .setMaxLogFileSize(4 << 20)
                .setKeepLogFileNum(2)
                // Its notes on compactions quote keys.
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(cache)
                        .setFilterPolicy(filter)
                        // A large file's whole filter outgrows a shard of the cache, and each look-up reads it again.
                        .setIndexType(IndexType.kTwoLevelIndexSearch)
                        .setPartitionFilters(true)
                        .setPinTopLevelIndexAndFilter(true)
                        .setCacheIndexAndFilterBlocks(true)
                        .setPinL0FilterAndIndexBlocksInCache(true))
                .setTablePropertiesCollectorFactory(List.of(compactDeletions));
        try {
            rocks = RocksDB.open(options, directory.toString());
        } catch (RocksDBException problem) {
            closeOptions();
            throw new IOException(
                    "cannot open the store's index in " + directory + ": " + problem.getMessage(), problem);
        }
        options.setCreateIfMissing(false);
        syncedSequence = rocks.getLatestSequenceNumber();
    }

    public Optional<byte[]> get(byte[] key) {
        return presence.mayHave(key) ? access(() -> Optional.ofNullable(rocks.get(key))) : Optional.empty();
    }

    /** In the order of the keys, with a delete for each that is absent. */
    List<Edit> getAll(List<byte[]> keys) {
        List<byte[]> likely = keys.stream().filter(presence::mayHave).toList();
        List<byte[]> values = likely.isEmpty() ? List.of() : access(() -> rocks.multiGetAsList(likely));
        List<Edit> found = new ArrayList<>(keys.size());
        int next = 0;
        for (byte[] key : keys) {
            byte[] value = null;
            if (next < likely.size() && Arrays.equals(likely.get(next), key)) {
                value = values.get(next++);
                // It gives null for a failure too, which a single read tells from absence.
                value = value != null ? value : get(key).orElse(null);
            }
            found.add(new Edit(key, value));
        }
        return found;
    }

    /** False if the filters in memory rule the key out. Never touches the disk. */
    boolean mayHave(byte[] key) {
        if (!presence.mayHave(key)) {
            return false;
        }
        // Not while another instance takes over, which waits for reads that may hang.
        long stamp = closing.tryReadLock();
        if (stamp == 0) {
            return true;
        }
        try {
            return closed || rocks.keyMayExist(key, null);
        } finally {
            closing.unlockRead(stamp);
        }
    }

    /** Up to {@code limit} entries from {@code from} and below {@code to}, as they were at one moment. */
    public List<Edit> scan(byte[] from, byte[] to, int limit) {
        return access(() -> {
            while (true) {
                Tombstones.View view = tombstones.view();
                Snapshot moment = rocks.getSnapshot();
                try (ReadOptions atMoment = new ReadOptions().setSnapshot(moment)) {
                    if (view.isCurrent()) {
                        return take(view.scan(keys(atMoment), from, to), limit);
                    }
                } finally {
                    rocks.releaseSnapshot(moment);
                }
            }
        });
    }

    /** The tombstones that scans have stepped over. */
    long skippedKeys() {
        return skippedKeys.sum();
    }

    private static List<Edit> take(LeapingCursor entries, int limit) {
        List<Edit> found = new ArrayList<>();
        try (entries) {
            for (; entries.valid(); entries.next()) {
                found.add(new Edit(entries.key(), entries.value()));
                if (found.size() == limit) {
                    break;
                }
            }
        }
        return found;
    }

    private RocksKeys keys(ReadOptions reading) {
        return new RocksKeys(rocks, _ -> rocks.getDefaultColumnFamily(), reading, IndexDatabase::failure);
    }

    /** Call now and then, on one thread. It may read the key of every row. */
    void renewFilterIfDue(long rows) {
        if (presence.isDue()) {
            presence.renew(rows, this::keysOfRows);
        }
    }

    /** A filter that has just been begun may have missed the keys of a write that is under way, or has failed and may yet appear. */
    private synchronized void requireSettled() {
        if (writeFailure != null || Thread.currentThread().isInterrupted()) {
            throw Failure.UNAVAILABLE.because("the store's index is failing or stopping");
        }
    }

    private List<byte[]> keysOfRows(byte[] from) {
        requireSettled();
        return access(() -> {
            List<byte[]> keys = new ArrayList<>();
            try (Slice end = new Slice(Section.ROWS.end());
                    ReadOptions once =
                            new ReadOptions().setIterateUpperBound(end).setFillCache(false);
                    RocksIterator rows = rocks.newIterator(once)) {
                for (rows.seek(from); rows.isValid() && keys.size() < PAGE_KEYS; rows.next()) {
                    keys.add(rows.key());
                }
                rows.status();
            }
            return keys;
        });
    }

    /** Applies and syncs all of the edits or none. RocksDB inserts them fastest in order. */
    public void write(Iterator<Edit> edits) {
        change(() -> {
            List<byte[]> putKeys = new ArrayList<>();
            try (WriteBatch batch = new WriteBatch();
                    ReadOptions latest = new ReadOptions()) {
                while (edits.hasNext()) {
                    Edit edit = edits.next();
                    if (edit.value == null) {
                        batch.delete(edit.key);
                    } else {
                        presence.put(edit.key);
                        batch.put(edit.key, edit.value);
                        putKeys.add(edit.key);
                    }
                }
                tombstones.beforeWrite(putKeys, keys(latest));
                synced.write(rocks, batch);
                tombstones.afterWrite();
            }
            return edits;
        });
    }

    void deleteRange(byte[] from, byte[] to) {
        change(() -> {
            try (WriteBatch batch = new WriteBatch()) {
                batch.deleteRange(from, to);
                synced.write(rocks, batch);
            }
            return from;
        });
    }

    /** Rewrites every file, so that none has a deleted key. */
    void purge() {
        access(() -> {
            try {
                rocks.compactRange(null, null, null, purging);
            } catch (RocksDBException problem) {
                if (!purging.canceled()) {
                    throw problem;
                }
            }
            if (purging.canceled()) {
                throw Failure.UNAVAILABLE.because("the store is stopping");
            }
            return purging;
        });
        renewManifest();
    }

    /** A manifest names the first and last key of each file that it ever listed, and each opening begins a new one. */
    private synchronized void renewManifest() {
        try {
            if (!closed) {
                reopen();
            }
        } catch (UncheckedIOException problem) {
            writeFailure = readOnly ? problem : writeFailure;
            throw problem;
        }
    }

    void cancelPurges() {
        access(() -> purging.setCanceled(true));
    }

    boolean flushIsStuck(long nowNanos) {
        return flushes.isStuck(access(() -> rocks.getLongProperty("rocksdb.num-entries-imm-mem-tables")), nowNanos);
    }

    @Override
    public synchronized void close() {
        long stamp = closing.writeLock();
        try {
            closed = true;
            rocks.close();
            closeOptions();
        } finally {
            closing.unlockWrite(stamp);
        }
    }

    private synchronized void change(Access<?> change) {
        if (writeFailure != null && System.nanoTime() - reopenAtNanos < 0) {
            throw writeFailure;
        }
        try {
            if (writeFailure != null && !closed) {
                reopen();
            }
            access(change);
            syncedSequence = rocks.getLatestSequenceNumber();
            writeFailure = null;
        } catch (UncheckedIOException problem) {
            writeFailure = problem;
            throw problem;
        }
    }

    private void reopen() {
        try {
            if (!readOnly) {
                handOverTo(RocksDB.openReadOnly(options, directory.toString()));
                readOnly = true;
            }
            handOverTo(RocksDB.open(options, directory.toString()));
            readOnly = false;
        } catch (RocksDBException problem) {
            throw failure(problem);
        } finally {
            reopenAtNanos = System.nanoTime() + REOPEN_PAUSE_NANOS;
        }
    }

    private void handOverTo(RocksDB next) throws RocksDBException {
        if (next.getLatestSequenceNumber() < syncedSequence) {
            next.close();
            throw new RocksDBException("its files have lost changes; restart the node");
        }
        RocksDB previous = rocks;
        long stamp = closing.writeLock();
        rocks = next;
        closing.unlockWrite(stamp);
        previous.close();
    }

    private static UncheckedIOException failure(RocksDBException cause) {
        return new UncheckedIOException(new IOException("the store's index failed", cause));
    }

    private void closeOptions() {
        synced.close();
        purging.close();
        options.close();
        compactDeletions.close();
        filter.close();
        cache.close();
    }

    private <T> T access(Access<T> access) {
        long stamp = closing.readLock();
        try {
            if (closed) {
                throw Failure.UNAVAILABLE.because("the store is stopping");
            }
            return access.run();
        } catch (RocksDBException problem) {
            throw failure(problem);
        } finally {
            closing.unlockRead(stamp);
        }
    }

    /** A put, or a delete if there is no value. */
    public static final class Edit {
        private final byte[] key;
        private final byte @Nullable [] value;

        public Edit(byte[] key, byte @Nullable [] value) {
            this.key = key;
            this.value = value;
        }

        static Edit of(Redo.Edit record) {
            return new Edit(
                    record.getKey().toByteArray(),
                    record.hasValue() ? record.getValue().toByteArray() : null);
        }

        public byte[] key() {
            return key;
        }

        byte @Nullable [] value() {
            return value;
        }

        <T> T decode(BiFunction<byte[], byte[], T> decoder) {
            return decoder.apply(key, Objects.requireNonNull(value));
        }

        Redo.Edit toRecord() {
            Redo.Edit.Builder record = Redo.Edit.newBuilder().setKey(UnsafeByteOperations.unsafeWrap(key));
            return (value == null ? record : record.setValue(UnsafeByteOperations.unsafeWrap(value))).build();
        }
    }
}
