package io.tallyhouse.catalog.files;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.catalog.retention.DoomedRuns;
import io.tallyhouse.catalog.retention.Garbage;
import io.tallyhouse.catalog.retention.StepBudget;
import io.tallyhouse.catalog.table.Key;
import io.tallyhouse.catalog.table.RowKind;
import io.tallyhouse.catalog.table.StoredMessages;
import io.tallyhouse.catalog.table.TableEdit;
import io.tallyhouse.catalog.table.TableView;
import io.tallyhouse.catalog.table.proto.FileChanges;
import io.tallyhouse.catalog.table.proto.RunEntries;
import io.tallyhouse.catalog.table.proto.RunRow;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.replication.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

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

    /** Its entries are read when one is first wanted. */
    public static final class Run {
        final long removedSnapshot;
        private final RunRow row;
        private final Supplier<RunEntries> entries;
        private final ByteString removal;

        private Run(TableView table, long removedSnapshot, RunRow row) {
            this.removedSnapshot = removedSnapshot;
            this.row = row;
            this.entries = Suppliers.memoize(
                    () -> table.require(key(table, RowKind.RUN_ENTRIES, removedSnapshot), RunEntries.parser()));
            this.removal = FileEntry.newBuilder()
                    .setRemovedSnapshot(removedSnapshot)
                    .build()
                    .toByteString();
        }

        int size() {
            return row.getEntryKeysCount();
        }

        public long firstAdded() {
            return EntryKeys.addedSnapshot(entryKey(0));
        }

        byte[] entryKey(int index) {
            return row.getEntryKeys(index).toByteArray();
        }

        /** Two messages end to end are read as one with the fields of both. */
        ByteString removedEntry(int index) {
            return UnsafeByteOperations.unsafeWrap(
                    entries.get().getFiles(index).concat(removal).toByteArray());
        }

        private StoredEntry liveEntry(int index) {
            return new StoredEntry(entryKey(index), entries.get().getFiles(index));
        }
    }

    private Runs() {}

    /** Only a replace makes a run, so those who look for edits need not know of them. */
    public static boolean suits(Commit commit, FileChanges changes) {
        return commit.getSnapshotsCount() == 1
                && commit.getSnapshots(0).getOperation() == Operation.REPLACE
                && changes.getRemovalsCount() >= MIN_FILES;
    }

    /** The files must still be in the tail. */
    public static void make(TableEdit table, Collection<StoredEntry> files, long snapshotId) {
        List<StoredEntry> ordered = files.stream().sorted(StoredEntry.AS_ADDED).toList();
        ordered.forEach(entry -> table.delete(table.key(RowKind.LIVE).add(entry.key())));
        store(
                table,
                snapshotId,
                RunRow.newBuilder().setNewest(table.row.getTailOrBuilder().getNewest()),
                ordered);
        table.row.setLastRun(snapshotId);
        Entries.countRemoved(table, ordered.size(), snapshotId);
        Garbage.retireRun(table, snapshotId);
    }

    public static Run find(TableView table, long removedSnapshot) {
        return new Run(
                table, removedSnapshot, table.require(key(table, RowKind.RUN, removedSnapshot), RunRow.parser()));
    }

    /** Over the runs of the snapshots {@code [from, through]}. */
    static Rows.Cursor scan(TableView table, long from, long through) {
        return table.scan(
                key(table, RowKind.RUN, from).bytes(),
                key(table, RowKind.RUN, through + 1).bytes());
    }

    static Run at(TableView table, Rows.Cursor runs) {
        return new Run(table, removedSnapshot(runs), StoredMessages.parse(RunRow.parser(), runs.value()));
    }

    public static long removedSnapshot(Rows.Cursor runs) {
        return Key.longAt(runs.key(), Key.TABLE_PREFIX_BYTES);
    }

    /** The snapshot's files that runs have removed since, in the order of their keys. */
    static List<StoredEntry> filesOf(TableView table, long snapshotId) {
        List<StoredEntry> files = new ArrayList<>();
        if (table.row.getLastRun() > snapshotId) {
            try (Rows.Cursor runs = scan(table, snapshotId + 1, snapshotId + Tail.SPAN)) {
                for (; runs.valid(); runs.next()) {
                    Run run = at(table, runs);
                    for (int index = 0, count = countAddedThrough(run, snapshotId); index < count; index++) {
                        files.add(new StoredEntry(run.entryKey(index), run.removedEntry(index)));
                    }
                }
            }
        }
        files.sort(Comparator.comparing(StoredEntry::key, Arrays::compareUnsigned));
        return files;
    }

    static boolean holds(TableView table, byte[] entryKey) {
        long added = EntryKeys.addedSnapshot(entryKey);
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
        int kept = countAddedThrough(run, heldSnapshot);
        if (kept == run.size()) {
            return 0;
        }
        List<StoredEntry> all = new ArrayList<>();
        for (int index = 0; index < run.size(); index++) {
            all.add(run.liveEntry(index));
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
            DoomedRuns.add(table, run.removedSnapshot, gone, run.row.getNewest());
            return all.size() / FILES_A_UNIT;
        }
        // A restore may have given some of them another entry.
        for (StoredEntry entry : gone) {
            String path = entry.sketch().getPath();
            KnownObjects.dropEntry(table, path, Objects.requireNonNull(table.path(path)));
        }
        return gone.size() * StepBudget.FILE;
    }

    private static int countAddedThrough(Run run, long snapshotId) {
        int count = 0;
        while (count < run.size() && EntryKeys.addedSnapshot(run.entryKey(count)) <= snapshotId) {
            count++;
        }
        return count;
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
