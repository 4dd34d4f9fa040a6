package io.tallyhouse.catalog.table.state;

import io.tallyhouse.catalog.table.proto.CommitHeader;
import io.tallyhouse.catalog.table.proto.CommitSums;
import io.tallyhouse.catalog.table.proto.FileChanges;
import io.tallyhouse.catalog.table.proto.PathRow;
import io.tallyhouse.catalog.table.proto.SnapshotRow;
import io.tallyhouse.catalog.table.proto.TableRow;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileTotals;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.Totals;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One commit on its way into a table: the terms are checked, then each part of its files, and only then is anything
 * written. New rows carry snapshot ids above the head, so no reader sees them until {@link #publish} moves it.
 */
final class Landing {
    private final TableEdit table;
    private final CommitHeader header;
    private final Commit commit;
    private final long firstSnapshot;
    private final List<Totals.Builder> added = new ArrayList<>();
    private final List<Totals.Builder> removed = new ArrayList<>();
    private final ColumnSums columns;
    /** What the checks have read. A staged part is written by a later command, which reads it again. */
    private final Map<String, Entries.Live> checkedRemovals = new HashMap<>();

    Landing(TableEdit table, CommitHeader header, CommitSums sums) {
        this.table = table;
        this.header = header;
        this.commit = header.getCommit();
        this.firstSnapshot = table.nextSnapshotId();
        sums.getAddedList().forEach(totals -> added.add(totals.toBuilder()));
        sums.getRemovedList().forEach(totals -> removed.add(totals.toBuilder()));
        this.columns = new ColumnSums(sums.getColumnsList());
    }

    static Landing begin(TableEdit table, CommitHeader header) {
        CommitTerms.check(table, header);
        List<Totals> zeroes = Collections.nCopies(header.getCommit().getSnapshotsCount(), Totals.getDefaultInstance());
        return new Landing(
                table,
                header,
                CommitSums.newBuilder()
                        .addAllAdded(zeroes)
                        .addAllRemoved(zeroes)
                        .addAllColumns(ColumnSums.stored(table))
                        .build());
    }

    CommitSums sums() {
        CommitSums.Builder sums = CommitSums.newBuilder().addAllColumns(columns.toList());
        added.forEach(sums::addAdded);
        removed.forEach(sums::addRemoved);
        return sums.build();
    }

    /** Refuses the part, or counts it. It writes nothing. */
    void check(FileChanges part) {
        FileConflicts conflicts = new FileConflicts(table, header);
        for (FileChanges.Addition addition : part.getAdditionsList()) {
            conflicts.checkAddition(addition);
            FileTotals.add(added.get(addition.getStep()), addition.getFile());
            if (addition.hasRemovedInStep()) {
                FileTotals.add(removed.get(addition.getRemovedInStep()), addition.getFile());
            } else {
                columns.add(addition.getFile());
            }
        }
        for (FileChanges.Removal removal : part.getRemovalsList()) {
            Entries.Live live = conflicts.checkRemoval(removal.getPath());
            FileTotals.add(removed.get(removal.getStep()), live.file());
            columns.subtract(live.file());
            checkedRemovals.put(removal.getPath(), live);
        }
        part.getReferencesList().forEach(conflicts::checkReference);
        conflicts.checkLaterCommits();
    }

    /** The last check, once every part has been counted. */
    void checkSums() {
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
        for (FileChanges.Removal removal : part.getRemovalsList()) {
            Entries.Live live = Objects.requireNonNullElseGet(
                    checkedRemovals.get(removal.getPath()), () -> Entries.findLive(table, removal.getPath()));
            Entries.remove(table, live, firstSnapshot + removal.getStep());
        }
        for (FileChanges.Addition addition : part.getAdditionsList()) {
            FileEntry file = entryFor(addition);
            PathRow.Builder object = addition.getRevived()
                    ? Objects.requireNonNull(table.path(file.getPath())).toBuilder()
                    : PathRow.newBuilder().setWriteId(file.getWriteId()).setWrittenWallMs(addition.getWrittenWallMs());
            Entries.add(table, file, object);
            if (addition.hasRemovedInStep()) {
                Entries.remove(table, file, firstSnapshot + addition.getRemovedInStep());
            }
            if (addition.getRevived()) {
                table.row.setLastUndelete(file.getAddedSnapshot());
            }
        }
    }

    /** Swaps the pointer. */
    CommitResult publish() {
        table.editHead().setUpdatedAtMs(Math.max(table.head().getUpdatedAtMs(), table.now.wallTimeMs()));
        for (int step = 0; step < added.size(); step++) {
            publishSnapshot(step);
        }
        if (commit.hasDefinitionChange()) {
            DefinitionVersions.write(table, commit.getDefinitionChange(), header.getOptions());
            columns.keepOnly(header.getOptions().getMeasuredColumnsList());
        }
        columns.store(table);
        RequestKeys.remember(table, commit.getKeysList(), !added.isEmpty());
        commit.getRenderingsList().forEach(draft -> Renderings.write(table, draft));
        Expiry.raiseFloor(table, Math.min(commit.getRaiseFloorTo(), table.head().getSnapshotId()));
        Expiry.afterCommit(table);
        Chores.planCompaction(table);
        return CommitResult.newBuilder()
                .setSnapshotId(table.head().getSnapshotId())
                .build();
    }

    private FileEntry entryFor(FileChanges.Addition addition) {
        long snapshotId = firstSnapshot + addition.getStep();
        long sequenceNumber = addition.getFile().getDataSequenceNumber();
        return addition.getFile().toBuilder()
                .setAddedSnapshot(snapshotId)
                .setAddedAlias(commit.getSnapshots(addition.getStep()).getAlias())
                .setRemovedSnapshot(0)
                .setDataSequenceNumber(sequenceNumber == 0 ? snapshotId : sequenceNumber)
                .build();
    }

    private void publishSnapshot(int step) {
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
                .putAllSummary(draft.getSummaryMap())
                .setAlias(draft.getAlias())
                .setParentAlias(head.getAlias())
                .setView(draft.getView());
        SnapshotRow.Builder row = SnapshotRow.newBuilder().setSnapshot(snapshot).setTimeMs(table.now.logTimeMs());
        if (step == added.size() - 1) {
            commit.getKeysList().forEach(key -> row.addRequestKeys(key.getKey()));
        }
        if (Edits.isEdit(commit, draft)) {
            row.setPreviousEdit(table.row.getLastEdit());
            table.row.setLastEdit(snapshot.getId());
        }
        table.put(table.key(RowKind.SNAPSHOT).addLong(snapshot.getId()), row.build());
        head.setSnapshotId(snapshot.getId())
                .setAlias(snapshot.getAlias())
                .setTotals(snapshot.getTotals())
                .setMetadataVersion(head.getMetadataVersion() + 1);
        noteEffects(row.getSnapshot());
        Schemas.use(table, row.getSnapshot());
        Narrowing.afterSnapshot(table, row.getSnapshot());
        if (!draft.getWriterId().isEmpty()) {
            StreamingWriters.mark(table, draft.getWriterId(), row.getSnapshot());
        }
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
