package io.tallyhouse.catalog.machine.files;

import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.StepBudget;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.RunEntries;
import io.tallyhouse.catalog.protocol.tables.RunRow;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.replication.Rows;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A run is the files that one replace took out of the {@link Tail}. They are removed, judged and doomed together, in a
 * few rows for them all. A run is at most {@link Tail#SPAN} snapshots newer than its files, so only those within that
 * distance of a snapshot can hold files of it.
 */
public final class Runs {
    /** Fewer are as cheap one by one, and many small runs would slow the search for one. */
    private static final int MIN_FILES = 4;

    /** How many files are doomed for one unit of a {@link StepBudget}. */
    private static final int FILES_A_UNIT = 4;

    public static final class Run {
        private final TableView table;
        private final long removedSnapshot;
        private final RunRow row;

        private Run(TableView table, long removedSnapshot, RunRow row) {
            this.table = table;
            this.removedSnapshot = removedSnapshot;
            this.row = row;
        }

        public long firstAdded() {
            return EntryKeys.addedSnapshot(row.getEntryKeys(0).toByteArray());
        }

        public List<StoredEntry> addedThrough(long snapshotId) {
            if (firstAdded() > snapshotId) {
                return List.of();
            }
            RunEntries entries = table.require(key(table, RowKind.RUN_ENTRIES, removedSnapshot), RunEntries.parser());
            return IntStream.range(0, entries.getFilesCount())
                    .mapToObj(index -> new StoredEntry(
                            row.getEntryKeys(index).toByteArray(), entries.getFiles(index), removedSnapshot))
                    .takeWhile(entry -> entry.addedSnapshot() <= snapshotId)
                    .toList();
        }
    }

    private Runs() {}

    /** @param removed a file of the tail, and one of so many that the commit removes */
    static boolean suits(Commit commit, int removals, StoredEntry removed) {
        return commit.getSnapshotsCount() == 1
                && commit.getSnapshots(0).getOperation() == Operation.REPLACE
                && removals >= MIN_FILES
                && removed.removedSnapshot() - removed.addedSnapshot() <= Tail.SPAN;
    }

    /** The files must still be in the tail. */
    static void make(TableEdit table, Collection<StoredEntry> files, long snapshotId) {
        List<StoredEntry> ordered = files.stream().sorted(StoredEntry.AS_ADDED).toList();
        ordered.forEach(entry -> table.delete(table.key(RowKind.LIVE).add(entry.key())));
        store(
                table,
                snapshotId,
                RunRow.newBuilder().setNewest(table.row.getTailOrBuilder().getNewest()),
                ordered);
        table.row.setLastRun(snapshotId);
        ChunkRows.countRemoved(table, ordered.size(), snapshotId);
        RetiredQueue.retireRun(table, snapshotId);
    }

    public static Run find(TableView table, long removedSnapshot) {
        return new Run(
                table, removedSnapshot, table.require(key(table, RowKind.RUN, removedSnapshot), RunRow.parser()));
    }

    /** Over the runs of the snapshots {@code [from, through]}. */
    public static Rows.Cursor scan(TableView table, long from, long through) {
        return table.scan(
                key(table, RowKind.RUN, from).bytes(),
                key(table, RowKind.RUN, through + 1).bytes());
    }

    public static Run at(TableView table, Rows.Cursor runs) {
        return new Run(table, removedSnapshot(runs), StoredMessages.parse(RunRow.parser(), runs.value()));
    }

    public static long removedSnapshot(Rows.Cursor runs) {
        return Key.longAt(runs.key(), Key.TABLE_PREFIX_BYTES);
    }

    /** The snapshot's files that runs have removed since. */
    public static List<StoredEntry> filesOf(TableView table, long snapshotId) {
        List<StoredEntry> files = new ArrayList<>();
        if (table.row.getLastRun() > snapshotId) {
            try (Rows.Cursor runs = scan(table, snapshotId + 1, snapshotId + Tail.SPAN)) {
                for (; runs.valid(); runs.next()) {
                    files.addAll(at(table, runs).addedThrough(snapshotId));
                }
            }
        }

        return files;
    }

    public static boolean holds(TableView table, byte[] entryKey) {
        long added = EntryKeys.addedSnapshot(entryKey);
        if (table.row.getLastRun() <= added) {
            return false;
        }
        try (Rows.Cursor runs = scan(table, added + 1, added + Tail.SPAN)) {
            for (; runs.valid(); runs.next()) {
                if (at(table, runs).row.getEntryKeysList().contains(UnsafeByteOperations.unsafeWrap(entryKey))) {
                    return true;
                }
            }
        }
        return false;
    }

    /**
     * Discards the files that were added after a snapshot, and says what that cost.
     *
     * @param heldSnapshot the newest that holds any of them, or zero
     */
    public static int discard(TableEdit table, Run run, long heldSnapshot) {
        List<StoredEntry> all = run.addedThrough(Long.MAX_VALUE);
        int kept = (int) all.stream()
                .filter(entry -> entry.addedSnapshot() <= heldSnapshot)
                .count();
        if (kept == all.size()) {
            return 0;
        }
        if (kept == 0) {
            table.delete(key(table, RowKind.RUN, run.removedSnapshot));
            table.delete(key(table, RowKind.RUN_ENTRIES, run.removedSnapshot));
        } else {
            store(table, run.removedSnapshot, run.row.toBuilder().clearEntryKeys(), all.subList(0, kept));
        }
        List<StoredEntry> gone = all.subList(kept, all.size());
        table.row.setRemovedFiles(table.row.getRemovedFiles() - gone.size());
        if (table.row.getLastUndelete() < run.removedSnapshot) {
            DoomedBatches.add(table, run.removedSnapshot, gone, run.row.getNewest());
            return all.size() / FILES_A_UNIT;
        }
        // A restore may have given some of them another entry.
        gone.forEach(entry -> KnownObjects.dropEntry(table, entry));
        return gone.size() * StepBudget.FILE;
    }

    private static void store(TableEdit table, long removedSnapshot, RunRow.Builder row, List<StoredEntry> files) {
        RunEntries.Builder entries = RunEntries.newBuilder();
        for (StoredEntry file : files) {
            row.addEntryKeys(UnsafeByteOperations.unsafeWrap(file.key()));
            entries.addFiles(file.encoded());
        }
        table.put(key(table, RowKind.RUN, removedSnapshot), row.build());
        table.put(key(table, RowKind.RUN_ENTRIES, removedSnapshot), entries.build());
    }

    private static Key key(TableView table, RowKind kind, long removedSnapshot) {
        return table.key(kind).addLong(removedSnapshot);
    }
}
