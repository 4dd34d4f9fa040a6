package io.tallyhouse.catalog.machine.commit;

import io.tallyhouse.catalog.machine.files.ColumnSums;
import io.tallyhouse.catalog.machine.files.Emptyings;
import io.tallyhouse.catalog.machine.files.EntryKeys;
import io.tallyhouse.catalog.machine.files.EntryWriter;
import io.tallyhouse.catalog.machine.files.IncomingFile;
import io.tallyhouse.catalog.machine.files.LiveFile;
import io.tallyhouse.catalog.machine.files.Narrowing;
import io.tallyhouse.catalog.machine.files.StoredEntry;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.retention.Chores;
import io.tallyhouse.catalog.machine.retention.DefinitionVersions;
import io.tallyhouse.catalog.machine.retention.Expiry;
import io.tallyhouse.catalog.machine.retention.RenderingRows;
import io.tallyhouse.catalog.machine.retention.RequestKeys;
import io.tallyhouse.catalog.machine.retention.Schemas;
import io.tallyhouse.catalog.machine.retention.UndoPoints;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.tables.CommitHeader;
import io.tallyhouse.catalog.protocol.tables.CommitSums;
import io.tallyhouse.catalog.protocol.tables.FileChanges;
import io.tallyhouse.catalog.protocol.tables.SnapshotRow;
import io.tallyhouse.catalog.protocol.tables.TableRow;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.AttachedName;
import io.tallyhouse.model.catalog.ColumnStatistics;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FileTotals;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.PartitionId;
import io.tallyhouse.model.catalog.RowNumbers;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.Totals;
import io.tallyhouse.model.upgrade.Change;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One commit on its way into a table: the terms are checked, then each part of its files, and only then is anything
 * written. New rows carry snapshot ids above the head, so no reader sees them until {@link #publish} moves it.
 */
public final class CommitApplier {
    /** What the commit does with the table's {@link EntryWriter young} files. */
    private enum YoungFiles {
        /** Its own files join them. */
        JOIN,
        /** It may remove some, which the statistics then never count. */
        MAY_REMOVE,
        /** They are settled before the first write, so that a commit of many steps or new columns need not know of them. */
        SETTLE
    }

    private final TableEdit table;
    private final CommitHeader header;
    private final Commit commit;
    private final long firstSnapshot;
    private final List<Totals.Builder> added = new ArrayList<>();
    private final List<Totals.Builder> removed = new ArrayList<>();
    private final ColumnSums columns;
    private final EntryWriter writer;
    private final YoungFiles young;
    /** What the checks have read. A staged part is written by a later command, which reads it again. */
    private final Map<String, LiveFile> checkedRemovals = new HashMap<>();

    private boolean hasRemovedData;
    private long newestMixedNumber;

    private CommitApplier(TableEdit table, CommitHeader header, CommitSums sums, EntryWriter writer, YoungFiles young) {
        this.table = table;
        this.header = header;
        this.commit = header.getCommit();
        this.firstSnapshot = table.nextSnapshotId();
        sums.getAddedList().forEach(totals -> added.add(totals.toBuilder()));
        sums.getRemovedList().forEach(totals -> removed.add(totals.toBuilder()));
        this.columns = new ColumnSums(sums.getColumnsList());
        this.newestMixedNumber = sums.getNewestMixedNumber();
        this.writer = writer;
        this.young = young;
    }

    /** Lands a commit of one part. */
    public static CommitResult whole(TableEdit table, CommitHeader header, FileChanges changes) {
        EntryWriter writer = EntryWriter.of(table, header);
        YoungFiles young = writer.admits(header, changes) ? YoungFiles.JOIN : YoungFiles.MAY_REMOVE;
        if (header.getCommit().hasDefinitionChange() || writer.mustSettle()) {
            young = YoungFiles.SETTLE;
        }
        CommitApplier landing = new CommitApplier(table, header, begin(table, header, young), writer, young);
        landing.check(changes);
        landing.checkSums();
        landing.write(changes);
        return landing.publish();
    }

    /** Lands a commit that removes all the files of the snapshot that it read, at a cost that does not depend on them. */
    public static CommitResult emptying(TableEdit table, CommitHeader header, long removalsCheckedThrough) {
        Commit commit = header.getCommit();
        if (commit.getSnapshotsCount() != 1
                || commit.getSnapshots(0).getOperation() != Operation.DELETE
                || !commit.hasReadSnapshotId()) {
            throw Failure.INVALID.because("an emptying is one delete, and names the snapshot that it read");
        }
        CommitApplier landing = resume(table, header, begin(table, header));
        Totals all = new FileConflicts(table, header).checkEmptying(removalsCheckedThrough);
        Emptyings.requireRoom(table);
        landing.removed.getFirst().mergeFrom(all);
        landing.checkSums();
        landing.write(FileChanges.getDefaultInstance());
        Emptyings.begin(
                table, landing.firstSnapshot, commit.getReadSnapshotId(), all.getDataFiles() + all.getDeleteFiles());
        return landing.publish();
    }

    /** Checks the terms of a commit of several parts, and returns the sums to {@link #resume} it with. */
    static CommitSums begin(TableEdit table, CommitHeader header) {
        return begin(table, header, YoungFiles.SETTLE);
    }

    static CommitApplier resume(TableEdit table, CommitHeader header, CommitSums sums) {
        return new CommitApplier(table, header, sums, EntryWriter.of(table, header), YoungFiles.SETTLE);
    }

    private static CommitSums begin(TableEdit table, CommitHeader header, YoungFiles young) {
        CommitTerms.check(table, header);
        List<Totals> zeroes = Collections.nCopies(header.getCommit().getSnapshotsCount(), Totals.getDefaultInstance());
        List<ColumnStatistics> columns = switch (young) {
            case JOIN -> List.of();
            case MAY_REMOVE -> ColumnSums.stored(table);
            case SETTLE -> ColumnSums.withYoungFiles(table).toList();
        };
        return CommitSums.newBuilder()
                .addAllAdded(zeroes)
                .addAllRemoved(zeroes)
                .addAllColumns(columns)
                .build();
    }

    CommitSums sums() {
        CommitSums.Builder sums =
                CommitSums.newBuilder().addAllColumns(columns.toList()).setNewestMixedNumber(newestMixedNumber);
        added.forEach(sums::addAdded);
        removed.forEach(sums::addRemoved);
        return sums.build();
    }

    /** Refuses the part, or counts it. It writes nothing. */
    void check(FileChanges part) {
        if (part.getEventIdsCount() > 0) {
            EventIds.requireUnknown(table, part.getEventIdsList());
        }
        FileConflicts conflicts = new FileConflicts(table, header);
        for (FileChanges.Addition addition : part.getAdditionsList()) {
            if (addition.hasAttached()) {
                table.buffer.requireRoom(addition.getAttached());
            } else {
                conflicts.checkAddition(addition);
            }
            FileTotals.add(added.get(addition.getStep()), addition.getFile());
            if (addition.hasRemovedInStep()) {
                FileTotals.add(removed.get(addition.getRemovedInStep()), addition.getFile());
            } else if (young != YoungFiles.JOIN) {
                columns.add(StoredEntry.of(addition.getFile(), addition.getColumns()));
            }
        }
        for (FileChanges.Removal removal : part.getRemovalsList()) {
            FileTotals.add(
                    removed.get(removal.getStep()),
                    conflicts.checkRemoval(removal.getPath(), findRemoved(removal.getPath())));
        }
        part.getReferencesList().forEach(conflicts::checkReference);
        conflicts.checkLaterCommits();
    }

    private @Nullable FileEntry findRemoved(String path) {
        LiveFile live = LiveFile.find(table, path);
        if (live == null) {
            return null;
        }
        checkedRemovals.put(path, live);
        if (live.sketch().getKind() == FileKind.DATA && RowLineage.mixesNumbers(table, commit)) {
            newestMixedNumber = Math.max(newestMixedNumber, RowNumbers.newest(live.sketch()));
        }
        if (young == YoungFiles.SETTLE || !writer.isYoung(live.entry())) {
            columns.subtract(live.entry());
        }
        return live.sketch();
    }

    /** The last check, once every part has been counted. */
    void checkSums() {
        StorageQuota.check(header, added, removed);
        for (int step = 0; step < added.size(); step++) {
            long adds = added.get(step).getRecords();
            long removes = removed.get(step).getRecords();
            if (commit.getSnapshots(step).getOperation() == Operation.REPLACE && adds > removes) {
                throw Failure.INVALID.because(
                        "a replace keeps the same rows, but this one adds %d and removes %d".formatted(adds, removes));
            }
        }
    }

    void write(FileChanges part) {
        if (part.getEventIdsCount() > 0) {
            EventIds.remember(table, part.getEventIdsList(), firstSnapshot, commit.getEventIdsWindowMs());
        }
        if (young == YoungFiles.SETTLE) {
            writer.settle();
        }
        List<StoredEntry> removals = new ArrayList<>(part.getRemovalsCount());
        part.getRemovalsList().forEach(removal -> removals.add(removing(removal)));
        List<IncomingFile> additions = new ArrayList<>(part.getAdditionsCount());
        part.getAdditionsList().forEach(addition -> additions.add(adding(addition)));
        if (young == YoungFiles.JOIN) {
            writer.addYoung(additions);
        } else if (commit.getSnapshotsCount() > 0) {
            writer.write(removals, additions, columns);
        }
    }

    private IncomingFile adding(FileChanges.Addition addition) {
        FileEntry.Builder named = entryFor(addition);
        RowLineage.forgetForeignNumbers(commit, named, newestMixedNumber);
        if (addition.hasAttached()) {
            AttachedName name = table.buffer.add(addition.getAttached());
            named.setPath(name.path(table.id)).setWriteId(name.writeId());
        }
        FileEntry file = named.build();
        StoredEntry entry = StoredEntry.of(file, addition.getColumns());
        if (addition.hasRemovedInStep()) {
            entry = entry.removedBy(firstSnapshot + addition.getRemovedInStep());
        }
        if (file.getKind() == FileKind.POSITION_DELETES
                || (file.getKind() == FileKind.EQUALITY_DELETES && table.has(Change.MOVES_BY_KEY))) {
            noteRowsLeaving(entry.key(), addition.getStep());
        }
        if (!addition.getRevived()) {
            long writtenMs = addition.hasAttached() ? table.now.wallTimeMs() : addition.getWrittenWallMs();
            return IncomingFile.uploaded(entry, file, writtenMs, table.now.index());
        }
        table.row.setLastUndelete(file.getAddedSnapshot());
        return IncomingFile.another(
                entry, file.getPath(), Objects.requireNonNull(table.path(file.getPath())).toBuilder());
    }

    private StoredEntry removing(FileChanges.Removal removal) {
        LiveFile live = Objects.requireNonNullElseGet(
                checkedRemovals.get(removal.getPath()), () -> LiveFile.find(table, removal.getPath()));
        if (live.sketch().getKind() == FileKind.DATA) {
            noteRowsLeaving(live.entry().key(), removal.getStep());
        }
        return live.entry().removedBy(firstSnapshot + removal.getStep());
    }

    /** An equality delete for the entry's partition would miss the rows that go on in another spec or partition. */
    private void noteRowsLeaving(byte[] entryKey, int step) {
        if (EntryKeys.isPartitioned(entryKey)
                && (commit.getRefilesRows()
                        || header.getAddedDataSpecsList().stream()
                                .anyMatch(spec -> spec != EntryKeys.specId(entryKey)))) {
            table.row.setLastMove(Math.max(table.row.getLastMove(), firstSnapshot + step));
        }
    }

    /** Swaps the pointer. */
    CommitResult publish() {
        table.editHead().setUpdatedAtMs(Math.max(table.head().getUpdatedAtMs(), table.now.wallTimeMs()));
        List<SnapshotRow> snapshots = new ArrayList<>(added.size());
        for (int step = 0; step < added.size(); step++) {
            snapshots.add(publishSnapshot(step));
        }
        if (!snapshots.isEmpty()) {
            writer.writeSnapshots(snapshots);
        }
        if (commit.hasDefinitionChange()) {
            DefinitionVersions.write(table, commit.getDefinitionChange(), header.getOptions());
            columns.keepOnly(header.getOptions().getMeasuredColumnsList());
            if (commit.getDefinitionChange().getWidensColumn()) {
                Chores.noteWidening(table);
            }
        }
        if (header.getRestore() && added.stream().anyMatch(files -> files.getDataFiles() > 0)) {
            Chores.noteRevival(table);
        }
        if (header.getAddsUnprovedFiles()) {
            Chores.noteUnprovedFiles(table);
        }
        DefinitionVersions.listSpecs(table, header.getAddedSpecsList());
        columns.store(table);
        if (added.isEmpty()) {
            RequestKeys.rememberAlone(table, commit.getKeysList());
            EventIds.adopt(table, commit.getCopiedEventIdsList());
        }
        commit.getRenderingsList().forEach(draft -> RenderingRows.write(table, draft));
        Expiry.afterCommit(
                table, Math.min(commit.getRaiseFloorTo(), table.head().getSnapshotId()));
        writer.finish();
        Chores.planCompaction(table);
        return CommitResult.newBuilder()
                .setSnapshotId(table.head().getSnapshotId())
                .build();
    }

    private FileEntry.Builder entryFor(FileChanges.Addition addition) {
        long snapshotId = firstSnapshot + addition.getStep();
        long sequenceNumber = addition.getFile().getDataSequenceNumber();
        return addition.getFile().toBuilder()
                .setAddedSnapshot(snapshotId)
                .setAddedAlias(commit.getSnapshots(addition.getStep()).getAlias())
                .setRemovedSnapshot(0)
                .setDataSequenceNumber(sequenceNumber == 0 ? snapshotId : sequenceNumber);
    }

    private SnapshotRow publishSnapshot(int step) {
        SnapshotDraft draft = commit.getSnapshots(step);
        Head.Builder head = table.editHead();
        Totals adds = added.get(step).build();
        Totals removes = removed.get(step).build();
        Snapshot.Builder snapshot = Snapshot.newBuilder()
                .setId(firstSnapshot + step)
                .setSkippedIds(firstSnapshot + step - head.getSnapshotId() - 1)
                .setTimestampMs(head.getUpdatedAtMs())
                .setOperation(draft.getOperation())
                .setSchemaId(draft.hasSchemaId() ? draft.getSchemaId() : schemaAfterwards())
                .setTotals(FileTotals.after(head.getTotals(), adds, removes))
                .setAdded(adds)
                .setRemoved(removes)
                .setAlias(draft.getAlias())
                .setActor(header.getActor())
                .setParentAlias(head.getAlias())
                .setView(draft.getView());
        if (draft.getSummaryCount() > 0) {
            snapshot.putAllSummary(draft.getSummaryMap());
        }
        if (deletesWentWithTheirFiles(draft, removes)) {
            snapshot.getViewBuilder().setDeletesWentWithTheirFiles(true);
        }
        RowLineage.passOnOffsets(table, draft, snapshot);
        hasRemovedData |= removes.getDataFiles() > 0;
        RowLineage.noteRenumbering(
                table, header, snapshot.getId(), hasRemovedData && adds.getDataFiles() > 0, newestMixedNumber);
        SnapshotRow.Builder row = SnapshotRow.newBuilder().setSnapshot(snapshot).setTimeMs(table.now.logTimeMs());
        RequestKeys.rememberWith(table, row, step == added.size() - 1 ? commit.getKeysList() : List.of());
        if (Commits.isEdit(commit, draft)) {
            row.setPreviousEdit(table.row.getLastEdit());
            table.row.setLastEdit(snapshot.getId());
            UndoPoints.afterSnapshot(table, head.getSnapshotId(), draft, row.getSnapshot());
        }

        head.setSnapshotId(snapshot.getId())
                .setAlias(snapshot.getAlias())
                .setTotals(snapshot.getTotals())
                .setMetadataVersion(head.getMetadataVersion() + 1);
        noteEffects(row.getSnapshot());
        table.meter(draft.getOperation(), adds);
        Schemas.use(table, row.getSnapshot());
        Discards.afterSnapshot(table, commit, row.getSnapshot(), step == added.size() - 1);
        Narrowing.afterSnapshot(table, row.getSnapshot());
        PastImports.afterSnapshot(table, row.getSnapshot(), commit.hasUnimportedSince());
        StreamingWriters.afterSnapshot(table, draft.getWriterId(), row.getSnapshot());
        return row.build();
    }

    /** False if in doubt: of a staged commit, this has not seen every removal. */
    private boolean deletesWentWithTheirFiles(SnapshotDraft draft, Totals removes) {
        if (!table.follows(CommandRules.RELEASE_0_3)
                || commit.getSnapshotsCount() != 1
                || draft.getOperation() != Operation.DELETE
                || draft.getAlias() != 0
                || removes.getDeleteFiles() == 0) {
            return false;
        }
        List<FileEntry> deletes = checkedRemovals.values().stream()
                .map(LiveFile::sketch)
                .filter(file -> file.getKind() != FileKind.DATA)
                .toList();
        return deletes.size() == removes.getDeleteFiles()
                && deletes.stream().noneMatch(DeleteScope::isTableWide)
                && deletes.stream()
                        .filter(file -> !checkedRemovals.containsKey(file.getReferencedPath()))
                        .map(DeleteScope::partitionOf)
                        .distinct()
                        .noneMatch(this::hasLiveData);
    }

    /** All unpartitioned specs count as one partition. The commit has sealed the open chunk by now. */
    private boolean hasLiveData(PartitionId partition) {
        Key files = EntryKeys.partition(EntryKeys.DATA, partition.getSpecId(), partition.getPartition());
        return !table.take(table.key(RowKind.LIVE).add(files.bytes()), 1).isEmpty();
    }

    private int schemaAfterwards() {
        return commit.hasDefinitionChange()
                ? commit.getDefinitionChange().getNext().getCurrentSchemaId()
                : table.head().getSchemaId();
    }

    /** What later commits and compaction need to know of this snapshot without reading it. */
    private void noteEffects(Snapshot snapshot) {
        TableRow.Builder row = table.row;
        if (snapshot.getRemoved().getDataFiles() > 0) {
            row.setLastDataRemoval(snapshot.getId());
        }
        if (snapshot.getOperation() != Operation.REPLACE) {
            Totals adds = snapshot.getAdded();
            // Removing data files may leave delete files that apply to nothing.
            long removals = Math.min(1, snapshot.getRemoved().getDataFiles());
            row.setUncompactedFiles(row.getUncompactedFiles() + adds.getDataFiles() + adds.getDeleteFiles() + removals);
            if (snapshot.getRemoved().getDeleteFiles() > 0) {
                row.setLastUndelete(snapshot.getId());
            }
        }
    }
}
