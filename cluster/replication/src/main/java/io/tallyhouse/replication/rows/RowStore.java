package io.tallyhouse.replication.rows;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;
import io.tallyhouse.replication.export.ExportMessages;
import io.tallyhouse.replication.export.ExportingMachine;
import io.tallyhouse.replication.export.HeldCheckpoints;
import io.tallyhouse.replication.platform.DamagedException;
import io.tallyhouse.replication.platform.Messages;
import io.tallyhouse.replication.wire.Applied;
import io.tallyhouse.replication.wire.Batch;
import io.tallyhouse.replication.wire.Entry;
import io.tallyhouse.replication.wire.Members;
import io.tallyhouse.replication.wire.RowChanges;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One group's rows. They have no log of their own: after a crash they are at some earlier entry, and the shared log has the
 * rest. One thread at a time applies entries, takes snapshots and closes; any may flush or copy.
 */
public final class RowStore {
    private static final int FORMAT_VERSION = 1;
    /** Releases before 0.5.0 made other rows of the same commands. It never rises again: later changes go by the level. */
    private static final int RULES_VERSION = 5;

    private static final byte[] APPLIED_KEY = {(byte) 0xFF};

    private final Database database;
    private final AtomicInteger users = new AtomicInteger(1);
    private final CompletableFuture<Void> unused = new CompletableFuture<>();
    private final HeldCheckpoints checkpoints = new HeldCheckpoints();
    private volatile Applied applied = Applied.getDefaultInstance();

    /** What the database has stored; the writes of later entries still wait in it. */
    private Applied stored = Applied.getDefaultInstance();

    private UnstoredRun unstored = new UnstoredRun(0);

    /** An entry failed partway, so nothing more may be stored or read. */
    private boolean broken;

    /** It may have reached only a flush or a copy, and the replica must still learn that it was the disk. */
    private @Nullable RuntimeException storeFailure;

    private @Nullable Mark mark;
    private boolean closed;
    private volatile boolean closing;
    private volatile @Nullable Throwable damage;

    private RowStore(Database database) {
        this.database = database;
    }

    /** Makes the rows of a group that has applied nothing. */
    public static void create(Path directory, Databases databases, Members founders) {
        RowStore store = new RowStore(databases.create(directory));
        try {
            store.applied = Applied.newBuilder()
                    .setFormatVersion(FORMAT_VERSION)
                    .setRulesVersion(RULES_VERSION)
                    .setMembers(founders)
                    .build();
            store.flush(_ -> {});
        } finally {
            store.closeNow();
        }
    }

    public static RowStore open(Path directory, Databases databases) {
        RowStore store = new RowStore(databases.open(directory));
        try {
            store.resumeFrom(store.readApplied(directory));
            return store;
        } catch (RuntimeException problem) {
            store.closeNow();
            throw problem;
        }
    }

    /** Reads every block of a closed database against its checksum. */
    public static void verify(Path directory, Databases databases) {
        RowStore store = open(directory, databases);
        try {
            store.verify();
        } finally {
            store.closeNow();
        }
    }

    public Applied applied() {
        return applied;
    }

    /** Whether an earlier release wrote these rows, so that another replica's may differ at the same entry. */
    public boolean isOutdated() {
        return applied.getRulesVersion() < RULES_VERSION;
    }

    /** Makes these the rows that the other replicas must copy. It is stored before any copy is taken. */
    public synchronized void choose() {
        applied = applied.toBuilder().setRulesVersion(RULES_VERSION).build();
    }

    /** Applies the next entry, and returns the replies to its commands. */
    public synchronized List<ByteString> apply(Entry entry, StateMachine own) {
        ExportingMachine machine = around(own, applied);
        Batch commands = entry.getBatch();
        Applied.Builder reached = applied.toBuilder();
        LogPosition position = advance(reached, entry);
        requireWhole();
        broken = true;
        if (commands.getAfterBackup()) {
            moveIds(position.wallTimeMs() - applied.getWallTimeMs(), position, machine);
        }
        List<ByteString> replies = new ArrayList<>(commands.getCommandsCount());
        for (ByteString command : commands.getCommandsList()) {
            replies.add(database.run(rows -> machine.apply(command, position, rows)));
        }
        if (entry.hasRebuild()) {
            moveIds(entry.getRebuild().getGapMs(), position, machine);
            if (entry.getRebuild().getSuspendsAccess()) {
                change(rows -> machine.suspendAccess(position, rows));
            }
        }
        broken = false;
        applied = machine.recordIn(reached).build();
        unstored.add(replies, position.logTimeMs());
        machine.afterEntry(position, this::snapshot);
        return replies;
    }

    /**
     * Applies the next entries by storing what they did to another replica's rows. Its run may have begun earlier, since
     * a row that it wrote last has the same value either way. Returns each entry's replies, or nothing if they must be run.
     */
    public synchronized Optional<List<List<ByteString>>> take(
            RowChanges changes, List<Entry> entries, StateMachine own) {
        if (isOutdated()
                || changes.getAfterIndex() > applied.getIndex()
                || !entries.stream().allMatch(RowStore::changesOnlyRows)) {
            return Optional.empty();
        }
        Applied.Builder reached = applied.toBuilder();
        List<LogPosition> positions = new ArrayList<>(entries.size());
        entries.forEach(entry -> positions.add(advance(reached, entry)));
        if (!common(reached.build()).equals(changes.getReached())) {
            return Optional.empty();
        }
        requireWhole();
        broken = true;
        change(rows -> {
            for (int row = 0; row < changes.getKeysCount(); row++) {
                rows.put(
                        changes.getKeys(row).toByteArray(),
                        changes.getValues(row).toByteArray());
            }
            changes.getDeletedKeysList().forEach(key -> rows.delete(key.toByteArray()));
        });
        broken = false;
        applied = reached.build();
        around(own, applied).afterEntry(positions.getLast(), this::snapshot);
        store();
        return Optional.of(lastReplies(changes, entries));
    }

    private static boolean changesOnlyRows(Entry entry) {
        return !entry.hasRebuild()
                && !entry.getBatch().getAfterBackup()
                && entry.getBatch().getCommandsList().stream().noneMatch(ExportMessages::isOurs);
    }

    /** Copies, since a reply that is kept would otherwise keep the whole message. */
    private static List<List<ByteString>> lastReplies(RowChanges changes, List<Entry> entries) {
        List<List<ByteString>> replies = new ArrayList<>(entries.size());
        int end = changes.getRepliesCount();
        for (Entry entry : entries.reversed()) {
            int start = end - entry.getBatch().getCommandsCount();
            replies.add(changes.getRepliesList().subList(start, end).stream()
                    .map(reply -> ByteString.copyFrom(reply.asReadOnlyByteBuffer()))
                    .toList());
            end = start;
        }
        return replies.reversed();
    }

    private static Applied common(Applied applied) {
        return applied.toBuilder().clearPurgedAtMs().build();
    }

    /** Moves past the entry, as far as that does not depend on its commands. */
    private static LogPosition advance(Applied.Builder applied, Entry entry) {
        if (entry.getIndex() != applied.getIndex() + 1) {
            throw new IllegalStateException(
                    "entry %d cannot follow %d".formatted(entry.getIndex(), applied.getIndex()));
        }
        applied.setGeneration(
                        Math.max(applied.getGeneration(), entry.getRebuild().getGeneration()))
                .setIndex(entry.getIndex())
                .setTerm(entry.getTerm())
                .setLogTimeMs(Math.max(applied.getLogTimeMs(), entry.getBatch().getLogTimeMs()))
                .setWallTimeMs(Longs.max(
                        applied.getWallTimeMs(),
                        entry.getBatch().getWallTimeMs(),
                        entry.getRebuild().getWallTimeMs()));
        if (entry.hasChange()) {
            applied.setMembers(entry.getChange().getMembers());
        }
        if (entry.hasRebuild()) {
            applied.setRulesVersion(RULES_VERSION);
        }
        return new LogPosition(entry.getIndex(), applied.getLogTimeMs(), applied.getWallTimeMs());
    }

    /** What serves the group's commands and queries once its rows are at this entry. */
    public ExportingMachine around(StateMachine machine, Applied reached) {
        return new ExportingMachine(machine, checkpoints, reached.getImported());
    }

    private void moveIds(long gapMs, LogPosition position, StateMachine machine) {
        change(rows -> machine.rebuilt(Duration.ofMillis(gapMs), position, rows));
    }

    private void change(Consumer<WritableRows> step) {
        database.run(rows -> {
            step.accept(rows);
            return ByteString.EMPTY;
        });
    }

    /** Call it after each entry, once its replies are on their way. */
    public synchronized void storeIfFull() {
        if (isFull()) {
            store();
        }
    }

    /** The same, and returns what it has stored, if other replicas should {@link #take} that. */
    public synchronized Optional<RowChanges.Builder> storeAndShareIfFull() {
        if (!isFull()) {
            return Optional.empty();
        }
        Optional<RowChanges.Builder> changes = unstored.toShare(database, common(applied));
        store();
        return changes;
    }

    private boolean isFull() {
        return !closed && (database.isFull() || unstored.isFull());
    }

    public synchronized RowSnapshot snapshot() {
        requireWhole();
        use();
        return database.snapshot(this::release);
    }

    /** A snapshot, and the last entry that it shows. */
    public record Moment(RowSnapshot rows, Applied applied) {}

    public synchronized Moment moment() {
        return new Moment(snapshot(), applied);
    }

    /** Live files and write buffers. */
    public long sizeBytes() {
        use();
        try {
            return database.sizeBytes();
        } finally {
            release();
        }
    }

    /** See {@link Database#hasUnwritten}. */
    public boolean hasUnwritten() {
        return database.hasUnwritten();
    }

    /** Waits until the rows are on disk, then reports an index that they have reached. */
    public void flush(LongConsumer flushedThrough) {
        use();
        try {
            long index = store();
            database.flush();
            flushedThrough.accept(index);
        } finally {
            release();
        }
    }

    /** Rows that were never purged count from the first time that this is asked. */
    public synchronized long lastPurgeMs(long nowMs) {
        if (applied.getPurgedAtMs() == 0) {
            recordPurge(nowMs);
        }
        return applied.getPurgedAtMs();
    }

    /** A moment up to which the next purge erases. It is not stored, so after a restart that purge has more to do. */
    public record Mark(long write, long atMs) {}

    /** The first call after a purge sets it. */
    public synchronized Mark markForPurge(long nowMs) {
        if (mark == null) {
            use();
            try {
                store();
                mark = new Mark(database.mark(), nowMs);
            } finally {
                release();
            }
        }
        return mark;
    }

    public boolean needsPurge(Mark through) {
        use();
        try {
            return database.needsPurge(through.write());
        } finally {
            release();
        }
    }

    /** Waits until no file holds anything that was deleted before the mark, unless a query still reads it. */
    public void purge(Mark through) {
        use();
        try {
            database.purge(through.write());
            recordPurge(through.atMs());
            flush(_ -> {});
        } finally {
            release();
        }
    }

    private synchronized void recordPurge(long atMs) {
        applied = applied.toBuilder().setPurgedAtMs(atMs).build();
        mark = null;
    }

    /** Why a read has failed, if one has. The other rows go on serving. */
    public Optional<Throwable> damage() {
        return Optional.ofNullable(damage);
    }

    public void setDamage(@Nullable Throwable cause) {
        damage = cause;
    }

    /** Reads every stored block against its checksum, while the rows serve. It gives way to {@link #close}. */
    public void verify() {
        use();
        try {
            database.verify(() -> {
                if (closing) {
                    throw Failure.UNAVAILABLE.because("the replica has stopped");
                }
            });
        } finally {
            release();
        }
    }

    /** Links the files of a consistent copy into a new directory, and returns an index that it has reached. */
    public long checkpoint(Path directory) {
        use();
        try {
            long index = store();
            database.checkpoint(directory);
            return index;
        } finally {
            release();
        }
    }

    /** Flushes and closes on {@code disk}, once the snapshots, flushes and copies under way are done. */
    public CompletableFuture<Void> close(Executor disk) {
        closing = true;
        checkpoints.close();
        database.cancelPurges();
        release();
        return unused.thenRunAsync(this::closeNow, disk);
    }

    /** For a store that no other thread has seen. */
    public synchronized void closeNow() {
        closed = true;
        checkpoints.close();
        try {
            store();
        } finally {
            database.close();
        }
    }

    private Applied readApplied(Path directory) {
        byte[] row = database.stored(APPLIED_KEY);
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
        unstored = new UnstoredRun(found.getIndex());
    }

    /** Brings the database up to the last applied entry, if it can be, and returns the index that it is at. */
    private synchronized long store() {
        if (!broken && !stored.equals(applied)) {
            try {
                database.store(APPLIED_KEY, applied.toByteArray());
                stored = applied;
                unstored = new UnstoredRun(stored.getIndex());
            } catch (RuntimeException problem) {
                broken = true;
                storeFailure = problem;
                throw problem;
            }
        }
        return stored.getIndex();
    }

    private void requireWhole() {
        if (storeFailure != null) {
            throw storeFailure;
        }
        if (broken || closed) {
            throw Failure.UNAVAILABLE.because("the replica has stopped");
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
