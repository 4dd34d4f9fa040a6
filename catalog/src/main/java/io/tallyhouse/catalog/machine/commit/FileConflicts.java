package io.tallyhouse.catalog.machine.commit;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.files.ChangeCursor;
import io.tallyhouse.catalog.machine.files.Chunk;
import io.tallyhouse.catalog.machine.files.EntryKeys;
import io.tallyhouse.catalog.machine.files.KnownObjects;
import io.tallyhouse.catalog.machine.files.LiveFile;
import io.tallyhouse.catalog.machine.files.StoredEntry;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.retention.DefinitionVersions;
import io.tallyhouse.catalog.machine.retention.Leases;
import io.tallyhouse.catalog.machine.retention.SnapshotHistory;
import io.tallyhouse.catalog.machine.retention.Upgrades;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.tables.CommitHeader;
import io.tallyhouse.catalog.protocol.tables.FileChanges;
import io.tallyhouse.catalog.protocol.tables.PathRow;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.PartitionId;
import io.tallyhouse.model.catalog.Totals;
import io.tallyhouse.replication.Rows;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks one part of a commit's files against the table, and against what was committed since the writer read it. */
final class FileConflicts {
    /** Past this many later changes to look through, a conflict is assumed. */
    private static final int MAX_LATER_CHANGES = 5_000;

    private final TableView table;
    private final CommitHeader header;
    private final Commit commit;
    private final long readSnapshot;

    /** By partition, the data files whose rows the commit may carry into new files. */
    private final Map<PartitionId, Set<String>> rewritten = new LinkedHashMap<>();

    /** The partitions of position deletes that do not say which data files they name. */
    private final Set<ByteString> blindlyDeleted = new HashSet<>();

    /** The same partitions, of which any file may have had rows carried into new files. */
    private final Set<PartitionId> whollyRewritten = new HashSet<>();

    private boolean removesData;
    private int laterChanges;

    FileConflicts(TableView table, CommitHeader header) {
        this.table = table;
        this.header = header;
        this.commit = header.getCommit();
        this.readSnapshot = commit.hasReadSnapshotId()
                ? commit.getReadSnapshotId()
                : table.head().getSnapshotId();
    }

    void checkAddition(FileChanges.Addition addition) {
        FileEntry file = addition.getFile();
        PathRow known = table.path(file.getPath());
        if (addition.getRevived()) {
            if (known == null || LiveFile.find(table, file.getPath()) != null || KnownObjects.isDoomed(table, known)) {
                throw Failure.CONFLICT.because("file '%s' can no longer be restored".formatted(file.getPath()));
            }
            return;
        }
        if (known != null) {
            throw Failure.INVALID.because("file '%s' was already added to the table".formatted(file.getPath()));
        }
        KnownObjects.requireStillStored(table, file.getPath(), addition.getWrittenWallMs(), header.getCheckedAtIndex());
        long snapshotId = table.nextSnapshotId() + addition.getStep();
        if (file.getDataSequenceNumber() < 0 || file.getDataSequenceNumber() > snapshotId) {
            throw Failure.INVALID.because("file '%s' has a sequence number from the future".formatted(file.getPath()));
        }
        if (file.getKind() == FileKind.EQUALITY_DELETES
                && !file.getPartition().isEmpty()
                && table.follows(CommandRules.RELEASE_0_3)
                && rowsMayHaveMoved()) {
            throw conflict("rows that it deletes may have moved to another partition spec or partition");
        }
        if (file.getKind() == FileKind.POSITION_DELETES
                && file.getReferencedPath().isEmpty()) {
            blindlyDeleted.add(
                    ByteString.copyFrom(EntryKeys.partition(EntryKeys.DATA, file.getSpecId(), file.getPartition())
                            .bytes()));
            if (table.follows(CommandRules.RELEASE_0_3)) {
                whollyRewritten.add(partitionOf(file));
                rewritten.computeIfAbsent(partitionOf(file), _ -> new HashSet<>());
            }
        }
    }

    /** A restore undoes a move by reviving the rows' former file, or only by removing the deletes that hid them there. */
    private boolean rowsMayHaveMoved() {
        return Math.max(table.row.getLastMove(), Upgrades.lastEarlierSnapshot(table)) > readSnapshot
                || (table.row.getLastUndelete() > readSnapshot
                        && (table.row.getLastMove() > 0 || DefinitionVersions.hasHadSeveralSpecs(table)));
    }

    /** @param live the head's file at that path, if it has one */
    FileEntry checkRemoval(String path, @Nullable FileEntry live) {
        FileEntry file = requireLive(path, live, "remove");
        if (isReplace() && file.getAddedSnapshot() <= Leases.reservedThrough(table)) {
            throw Failure.CONFLICT.because("cannot replace '%s': a running write has reserved it".formatted(path));
        }
        if (file.getKind() == FileKind.DATA) {
            removesData = true;
            noteRewritten(file);
        }
        return file;
    }

    void checkReference(FileChanges.Reference reference) {
        LiveFile live = LiveFile.find(table, reference.getPath());
        FileEntry file = requireLive(reference.getPath(), live == null ? null : live.sketch(), "delete rows from");
        if (file.getKind() != FileKind.DATA || !partitionOf(file).equals(reference.getPartition())) {
            throw Failure.INVALID.because("position deletes name '%s', which is not a data file in their partition"
                    .formatted(file.getPath()));
        }
        noteRewritten(file);
    }

    /** For a commit that removes all the files of its read snapshot. Returns their totals. */
    Totals checkEmptying(long removalsCheckedThrough) {
        SnapshotHistory.require(table, readSnapshot, true);
        // A snapshot that a rebuild has lost says nothing of those that took its place.
        long checked = removalsCheckedThrough > table.head().getSnapshotId()
                        || table.snapshotIds().isSkipped(removalsCheckedThrough)
                ? readSnapshot
                : Math.max(readSnapshot, removalsCheckedThrough);
        if (table.row.getLastRemoval() > checked && anyRemovedAfter(checked, _ -> true)) {
            throw conflict("a file that it removes was removed");
        }
        Totals all = SnapshotHistory.snapshot(table, readSnapshot).getTotals();
        removesData = all.getDataFiles() > 0;
        checkLaterCommits();
        return all;
    }

    /** Call last. */
    void checkLaterCommits() {
        if (readSnapshot == table.head().getSnapshotId()) {
            return;
        }
        if (!blindlyDeleted.isEmpty() && table.row.getLastDataRemoval() > readSnapshot) {
            checkLaterRemovals();
        }
        if (commit.getSnapshotsCount() == 1
                && table.row.getLastUndelete() > readSnapshot
                && (isReplace() || carriesRows() || (removesData && table.follows(CommandRules.RELEASE_0_3)))) {
            throw conflict("deleted rows were brought back");
        }
        if (carriesRows()) {
            Set<String> all = new HashSet<>();
            rewritten.forEach((partition, paths) -> {
                all.addAll(paths);
                if (!partition.getPartition().isEmpty()) {
                    checkLaterDeletes(
                            partition, path -> whollyRewritten.contains(partition) || paths.contains(path), true);
                }
            });
            boolean allUnpartitioned = anyUnpartitioned(whollyRewritten);
            checkLaterDeletes(
                    PartitionId.getDefaultInstance(),
                    path -> allUnpartitioned || all.contains(path),
                    anyUnpartitioned(rewritten.keySet()));
        }
    }

    private static boolean anyUnpartitioned(Set<PartitionId> partitions) {
        return partitions.stream().anyMatch(each -> each.getPartition().isEmpty());
    }

    private boolean carriesRows() {
        return !rewritten.isEmpty() && header.getAddedDataSpecsCount() > 0;
    }

    private boolean isReplace() {
        return commit.getSnapshots(0).getOperation() == Operation.REPLACE;
    }

    private void checkLaterRemovals() {
        if (!SnapshotHistory.isReadable(table, readSnapshot)) {
            throw conflict("files were removed, and that snapshot has expired,");
        }
        if (anyRemovedAfter(
                readSnapshot,
                entry -> blindlyDeleted.contains(ByteString.copyFrom(EntryKeys.partitionPrefix(entry.key()))))) {
            throw conflict("a file that its position deletes may name was removed");
        }
    }

    /** Whether the read snapshot has a file that passes the test, and that was removed after this one. */
    private boolean anyRemovedAfter(long snapshotId, Predicate<StoredEntry> test) {
        try (ChangeCursor removals = new ChangeCursor(
                table,
                ChangeScan.Direction.REMOVED,
                Longs.toByteArray(snapshotId + 1),
                table.head().getSnapshotId())) {
            for (ChangeCursor.Change removal = removals.next(); removal != null; removal = removals.next()) {
                countLater(1);
                if (removal.entry().addedSnapshot() <= readSnapshot && test.test(removal.entry())) {
                    return true;
                }
            }
            if (removals.pausedAt() != null) {
                throw conflict("too much has changed");
            }
            return false;
        }
    }

    /** @param samePartition whether position deletes here could name one of the files without saying so */
    private void checkLaterDeletes(PartitionId partition, Predicate<String> isRewritten, boolean samePartition) {
        byte[] prefix = EntryKeys.partition(EntryKeys.DELETES, partition.getSpecId(), partition.getPartition())
                .bytes();
        byte[] from =
                table.key(RowKind.LIVE).add(prefix).addLong(readSnapshot + 1).bytes();
        for (StoredEntry entry : later(from, table.key(RowKind.LIVE).add(prefix).end())) {
            FileEntry deletes = entry.sketch();
            boolean lost;
            if (deletes.getKind() == FileKind.EQUALITY_DELETES) {
                lost = !stillApplies(deletes);
            } else {
                lost = deletes.getReferencedPath().isEmpty()
                        ? samePartition
                        : isRewritten.test(deletes.getReferencedPath());
            }
            if (lost) {
                throw conflict("rows of a file that it rewrites were deleted");
            }
        }
    }

    /** A replace keeps the sequence number that it read at, so later equality deletes reach its output too. */
    private boolean stillApplies(FileEntry equalityDeletes) {
        return isReplace()
                && (equalityDeletes.getPartition().isEmpty()
                        || header.getAddedDataSpecsList().equals(List.of(equalityDeletes.getSpecId())));
    }

    private List<StoredEntry> later(byte[] from, byte[] to) {
        List<StoredEntry> files = new ArrayList<>();
        try (Rows.Cursor rows = table.scan(from, to)) {
            for (; rows.valid(); rows.next()) {
                List<StoredEntry> more = Chunk.liveAt(rows).live().stream()
                        .filter(entry -> entry.addedSnapshot() > readSnapshot)
                        .toList();
                countLater(more.size());
                files.addAll(more);
            }
        }
        return files;
    }

    private void countLater(int changes) {
        laterChanges += changes;
        if (laterChanges > MAX_LATER_CHANGES) {
            throw conflict("too much has changed");
        }
    }

    private FileEntry requireLive(String path, @Nullable FileEntry live, String verb) {
        if (live != null && live.getAddedSnapshot() <= readSnapshot) {
            return live;
        }
        // With nothing removed since, the file was never in the snapshot, and a retry would not help.
        boolean mayHaveLostRace = live != null || table.row.getLastRemoval() > readSnapshot || table.path(path) != null;
        throw (mayHaveLostRace ? Failure.CONFLICT : Failure.INVALID)
                .because("cannot %s '%s': it is not in the table, or has not been there since snapshot %d"
                        .formatted(verb, path, readSnapshot));
    }

    private void noteRewritten(FileEntry file) {
        rewritten
                .computeIfAbsent(partitionOf(file), partition -> new HashSet<>())
                .add(file.getPath());
    }

    private RequestException conflict(String what) {
        return Failure.CONFLICT.because("the commit conflicts: %s after snapshot %d".formatted(what, readSnapshot));
    }

    private static PartitionId partitionOf(FileEntry file) {
        return PartitionId.newBuilder()
                .setSpecId(file.getSpecId())
                .setPartition(file.getPartition())
                .build();
    }
}
