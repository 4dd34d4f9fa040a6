package io.tallyhouse.replication.rows;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.platform.DamagedException;
import io.tallyhouse.replication.platform.Messages;
import io.tallyhouse.replication.wire.Applied;
import io.tallyhouse.replication.wire.Batch;
import io.tallyhouse.replication.wire.Entry;
import io.tallyhouse.replication.wire.Members;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import org.rocksdb.Checkpoint;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * One group's RocksDB. Its own log is off: after a crash it is at some earlier entry, and the shared log has the
 * rest. One thread at a time applies entries, takes snapshots and closes; any may flush or copy.
 */
public final class RowStore {
    private static final int FORMAT_VERSION = 1;
    private static final byte[] APPLIED_KEY = {(byte) 0xFF};

    private final RocksDB database;
    private final BatchRows rows;
    private final ReadOptions readOptions = new ReadOptions();
    private final AtomicInteger users = new AtomicInteger(1);
    private final CompletableFuture<Void> unused = new CompletableFuture<>();
    private volatile Applied applied = Applied.getDefaultInstance();

    /** What the database has been given; the entries since then are in {@link #rows}. */
    private Applied stored = Applied.getDefaultInstance();

    /** An entry failed partway, so nothing more may be stored or read. */
    private boolean broken;

    private RowStore(Path directory, RocksTuning tuning) throws RocksDBException {
        database = RocksDB.open(tuning.options(), directory.toString());
        rows = new BatchRows(database, readOptions);
    }

    /** Makes the rows of a group that has applied nothing. */
    public static void create(Path directory, RocksTuning tuning, Members founders) {
        try {
            RowStore store = new RowStore(directory, tuning);
            try {
                store.advance(Applied.newBuilder()
                        .setFormatVersion(FORMAT_VERSION)
                        .setMembers(founders)
                        .build());
                store.flush(_ -> {});
            } finally {
                store.closeNow();
            }
        } catch (RocksDBException problem) {
            throw RocksErrors.unchecked(problem);
        }
    }

    public static RowStore open(Path directory, RocksTuning tuning) {
        if (!Files.exists(directory.resolve("CURRENT"))) {
            throw new DamagedException(directory + " holds no database");
        }
        try {
            RowStore store = new RowStore(directory, tuning);
            try {
                store.resumeFrom(store.readApplied(directory));
                return store;
            } catch (RocksDBException | RuntimeException problem) {
                store.closeNow();
                throw problem;
            }
        } catch (RocksDBException problem) {
            throw RocksErrors.unchecked(problem);
        }
    }

    /** Reads every block of a closed database against its checksum. */
    public static void verify(Path directory, RocksTuning tuning) {
        RowStore store = open(directory, tuning);
        try {
            store.database.verifyChecksum();
        } catch (RocksDBException problem) {
            throw RocksErrors.unchecked(problem);
        } finally {
            store.closeNow();
        }
    }

    public Applied applied() {
        return applied;
    }

    /** Applies the next entry, and returns the replies to its commands. */
    public synchronized List<ByteString> apply(Entry entry, StateMachine machine) {
        if (entry.getIndex() != applied.getIndex() + 1) {
            throw new IllegalStateException(
                    "entry %d cannot follow %d".formatted(entry.getIndex(), applied.getIndex()));
        }
        Batch commands = entry.getBatch();
        LogPosition position = new LogPosition(
                entry.getIndex(),
                Math.max(applied.getLogTimeMs(), commands.getLogTimeMs()),
                Math.max(applied.getWallTimeMs(), commands.getWallTimeMs()));
        requireWhole();
        broken = true;
        List<ByteString> replies = new ArrayList<>(commands.getCommandsCount());
        for (ByteString command : commands.getCommandsList()) {
            replies.add(rows.run(() -> machine.apply(command, position, rows)));
        }
        broken = false;
        advance(applied.toBuilder()
                .setIndex(entry.getIndex())
                .setTerm(entry.getTerm())
                .setLogTimeMs(position.logTimeMs())
                .setWallTimeMs(position.wallTimeMs())
                .setMembers(entry.hasChange() ? entry.getChange().getMembers() : applied.getMembers())
                .build());
        return replies;
    }

    public synchronized RowSnapshot snapshot() {
        requireWhole();
        store();
        use();
        return new RowSnapshot(database, this::release);
    }

    /** Live files and write buffers. */
    public long sizeBytes() {
        use();
        try {
            return database.getLongProperty("rocksdb.live-sst-files-size")
                    + database.getLongProperty("rocksdb.size-all-mem-tables");
        } catch (RocksDBException problem) {
            throw RocksErrors.unchecked(problem);
        } finally {
            release();
        }
    }

    /** Waits until the rows are on disk, then reports an index that they have reached. */
    public void flush(LongConsumer flushedThrough) {
        use();
        try (FlushOptions options = new FlushOptions().setWaitForFlush(true)) {
            long index = store();
            database.flush(options);
            flushedThrough.accept(index);
        } catch (RocksDBException problem) {
            throw RocksErrors.unchecked(problem);
        } finally {
            release();
        }
    }

    /** Links the files of a consistent copy into a new directory, and returns an index that it has reached. */
    public long checkpoint(Path directory) {
        use();
        try (Checkpoint checkpoint = Checkpoint.create(database)) {
            long index = store();
            checkpoint.createCheckpoint(directory.toString());
            return index;
        } catch (RocksDBException problem) {
            throw RocksErrors.unchecked(problem);
        } finally {
            release();
        }
    }

    /** Flushes and closes on {@code disk}, once the snapshots, flushes and copies under way are done. */
    public CompletableFuture<Void> close(Executor disk) {
        release();
        return unused.thenRunAsync(this::closeNow, disk);
    }

    /** For a store that no other thread has seen. */
    public void closeNow() {
        try {
            store();
        } finally {
            database.close();
            rows.close();
            readOptions.close();
        }
    }

    private Applied readApplied(Path directory) throws RocksDBException {
        byte[] row = database.get(APPLIED_KEY);
        if (row == null) {
            throw new DamagedException(directory + " does not say what it has applied");
        }
        Applied found = Messages.parse(Applied.parser(), ByteString.copyFrom(row));
        if (found.getFormatVersion() != FORMAT_VERSION) {
            throw new IllegalStateException("%s has format version %d, but this release reads only %d"
                    .formatted(directory, found.getFormatVersion(), FORMAT_VERSION));
        }
        return found;
    }

    private synchronized void resumeFrom(Applied found) {
        applied = found;
        stored = found;
    }

    private synchronized void advance(Applied next) {
        applied = next;
        if (rows.isFull()) {
            store();
        }
    }

    /** Brings the database up to the last applied entry, if it can be, and returns the index that it is at. */
    private synchronized long store() {
        if (!broken && !stored.equals(applied)) {
            try {
                rows.store(APPLIED_KEY, applied.toByteArray());
                stored = applied;
            } catch (RocksDBException problem) {
                broken = true;
                throw RocksErrors.unchecked(problem);
            }
        }
        return stored.getIndex();
    }

    private void requireWhole() {
        if (broken) {
            throw Failure.UNAVAILABLE.because("the replica has stopped on an error");
        }
    }

    private void use() {
        if (users.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
            throw Failure.UNAVAILABLE.because("the replica has stopped");
        }
    }

    private void release() {
        if (users.decrementAndGet() == 0) {
            unused.complete(null);
        }
    }
}
