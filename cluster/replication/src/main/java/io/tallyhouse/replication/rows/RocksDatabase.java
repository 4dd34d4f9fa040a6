package io.tallyhouse.replication.rows;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.RowBuffer;
import io.tallyhouse.replication.WritableRows;
import io.tallyhouse.runtime.FlushWatch;
import io.tallyhouse.runtime.RocksWriter;
import io.tallyhouse.runtime.tombstones.Tombstones;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** One group's RocksDB, with its own log off. */
final class RocksDatabase implements Database {
    /** Writes wait for several entries, since RocksDB inserts keys far faster in order. */
    private static final int FULL_ROWS = 96;

    private static final long FULL_BYTES = 256 << 10;

    /** For each group's busy rows. A node has a few dozen groups at most. */
    private static final long CACHED_BYTES =
            Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 256);

    /** Far more than a group takes in before it knows that its disks are full. */
    static final long MOST_UNWRITTEN_BYTES = 2 * CACHED_BYTES;

    private final RocksFamilies families;
    private final RocksDB database;
    private final ReadOptions readOptions;
    private final RocksView storedRows;
    private final FilteredRows filteredRows;
    private final RowBuffer rows;
    private final WriteBatch batch = new WriteBatch();
    private final RocksWriter writer = new RocksWriter(new WriteOptions().setDisableWAL(true));
    private final FlushWatch flushes = new FlushWatch();
    private final RocksPurge purge;
    private final Tombstones tombstones;

    /** Once a flush has found the disk full, RocksDB only serves reads. All later writes stay in {@link #rows}. */
    private volatile @Nullable RocksDBException lackOfRoom;

    private boolean closed;

    RocksDatabase(Path directory, Options options, ColumnFamilyOptions bulky, Tombstones tombstones) {
        this.tombstones = tombstones;
        families = RocksFamilies.open(directory, options, bulky);
        database = families.database();
        purge = new RocksPurge(families, options.targetFileSizeBase());
        readOptions = new ReadOptions();
        storedRows = new RocksView(families, readOptions, tombstones::view);
        filteredRows = new FilteredRows(storedRows, storedRows::keys, CACHED_BYTES / 2);
        rows = new RowBuffer(filteredRows, CACHED_BYTES);
    }

    @Override
    public ByteString run(Function<WritableRows, ByteString> command) {
        return storedRows.run(() -> command.apply(rows));
    }

    @Override
    public boolean isFull() {
        return rows.waitingRows() >= FULL_ROWS || rows.waitingBytes() >= FULL_BYTES;
    }

    @Override
    public void forEachWaiting(BiConsumer<byte[], byte @Nullable []> target) {
        rows.forEachWaiting(target);
    }

    @Override
    public void store(byte[] reservedKey, byte[] value) {
        if (lackOfRoom == null) {
            write(reservedKey, value);
        }
        if (rows.waitingBytes() > MOST_UNWRITTEN_BYTES) {
            requireAllWritten();
        }
    }

    private void write(byte[] reservedKey, byte[] value) {
        try {
            List<byte[]> putKeys = new ArrayList<>(rows.waitingRows());
            rows.forEachWaiting((key, written) -> {
                addToBatch(key, written);
                if (written != null) {
                    putKeys.add(key);
                }
            });
            addToBatch(reservedKey, value);
            tombstones.beforeWrite(putKeys, storedRows.stored());
            writer.write(database, batch);
            tombstones.afterWrite();
            rows.dropWaiting();
        } catch (RocksDBException problem) {
            if (!RocksErrors.isLackOfRoom(problem)) {
                throw RocksErrors.unchecked(problem);
            }
            lackOfRoom = problem;
        } finally {
            batch.clear();
        }
    }

    @Override
    public boolean hasUnwritten() {
        return lackOfRoom != null;
    }

    private void requireAllWritten() {
        RocksDBException problem = lackOfRoom;
        if (problem != null) {
            throw RocksErrors.unchecked(problem);
        }
    }

    @Override
    public byte @Nullable [] stored(byte[] key) {
        try {
            return database.get(families.of(key), key);
        } catch (RocksDBException problem) {
            throw RocksErrors.unchecked(problem);
        }
    }

    @Override
    public RowSnapshot snapshot(Runnable onClose) {
        return new RocksSnapshot(families, tombstones.view(), rows.overlay(), onClose);
    }

    @Override
    public long sizeBytes() {
        try {
            return database.getAggregatedLongProperty("rocksdb.live-sst-files-size")
                    + database.getAggregatedLongProperty("rocksdb.size-all-mem-tables");
        } catch (RocksDBException problem) {
            throw RocksErrors.unchecked(problem);
        }
    }

    @Override
    public void flush() {
        requireAllWritten();
        try (FlushOptions options = new FlushOptions().setWaitForFlush(true)) {
            database.flush(options, families.both());
        } catch (RocksDBException problem) {
            throw RocksErrors.unchecked(problem);
        }
    }

    @Override
    public long mark() {
        return database.getLatestSequenceNumber();
    }

    @Override
    public boolean needsPurge(long mark) {
        flush();
        return purge.hasWork(mark);
    }

    /** It runs at the {@link CompactionPace}, beside the usual compactions. */
    @Override
    public void purge(long mark) {
        flush();
        try {
            purge.run(mark);
        } catch (RocksDBException problem) {
            if (!purge.isCanceled()) {
                throw RocksErrors.unchecked(problem);
            }
        }
        if (purge.isCanceled()) {
            throw Failure.UNAVAILABLE.because("the replica has stopped");
        }
    }

    @Override
    public void cancelPurges() {
        purge.cancel();
    }

    @Override
    public void checkpoint(Path directory) {
        requireAllWritten();
        try (Checkpoint checkpoint = Checkpoint.create(database)) {
            checkpoint.createCheckpoint(directory.toString());
        } catch (RocksDBException problem) {
            throw RocksErrors.unchecked(problem);
        }
    }

    @Override
    public void verify(Runnable betweenFiles) {
        for (String file : liveFiles()) {
            betweenFiles.run();
            try (Options options = new Options();
                    SstFileReader reader = new SstFileReader(options)) {
                reader.open(file);
                reader.verifyChecksum();
            } catch (RocksDBException problem) {
                // A compaction may have replaced the file meanwhile.
                if (liveFiles().contains(file)) {
                    throw RocksErrors.unchecked(problem);
                }
            }
        }
    }

    /** Flushes that no compaction has merged yet. From any thread, also after closing. */
    synchronized int uncompactedFiles() {
        try {
            return closed ? 0 : Math.max(level0Files(families.usual()), level0Files(families.bulky()));
        } catch (RocksDBException problem) {
            throw RocksErrors.unchecked(problem);
        }
    }

    /** From any thread, also after closing. */
    synchronized boolean flushIsStuck(long nowNanos) {
        try {
            return !closed
                    && flushes.isStuck(
                            database.getAggregatedLongProperty("rocksdb.num-entries-imm-mem-tables"), nowNanos);
        } catch (RocksDBException problem) {
            throw RocksErrors.unchecked(problem);
        }
    }

    synchronized boolean isClosed() {
        return closed;
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        database.close();
        batch.close();
        writer.close();
        readOptions.close();
        purge.close();
    }

    private void addToBatch(byte[] key, byte @Nullable [] value) {
        try {
            if (value == null) {
                batch.delete(families.of(key), key);
            } else {
                filteredRows.adding(key);
                batch.put(families.of(key), key, value);
            }
        } catch (RocksDBException problem) {
            throw RocksErrors.unchecked(problem);
        }
    }

    private int level0Files(ColumnFamilyHandle family) throws RocksDBException {
        return Integer.parseInt(database.getProperty(family, "rocksdb.num-files-at-level0"));
    }

    private List<String> liveFiles() {
        return database.getLiveFilesMetaData().stream()
                .map(file -> file.path() + file.fileName())
                .toList();
    }
}
