package io.tallyhouse.iceberg.render;

import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.SnapshotDraft;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A small append that lands on one known head or not at all, so that its rows are known before it is committed. */
record PendingAppend(long snapshotId, SnapshotDraft draft) implements Changes {
    /** Rendering more would give other writers time to overtake the commit. */
    private static final int MAX_BYTES = 128 << 10;

    static Optional<PendingAppend> of(Commit commit, long snapshotId) {
        if (commit.getSnapshotsCount() != 1 || !commit.hasBaseSnapshotId() || commit.hasDefinitionChange()) {
            return Optional.empty();
        }
        SnapshotDraft draft = commit.getSnapshots(0);
        return draft.getOperation() == Operation.APPEND
                        && draft.getRemoveCount() == 0
                        && draft.getSerializedSize() <= MAX_BYTES
                ? Optional.of(new PendingAppend(snapshotId, draft))
                : Optional.empty();
    }

    /** As much of it as a rendering needs. */
    Snapshot snapshot(long parentId, long shownParentId, int currentSchemaId) {
        return Snapshot.newBuilder()
                .setId(snapshotId)
                .setSkippedIds(snapshotId - parentId - 1)
                .setSchemaId(draft.hasSchemaId() ? draft.getSchemaId() : currentSchemaId)
                .setAlias(draft.getAlias())
                .setParentAlias(shownParentId)
                .build();
    }

    @Override
    public boolean visit(
            ChangeScan.Direction direction, long afterSnapshot, long throughSnapshot, Predicate<FileEntry> visitor) {
        return direction != ChangeScan.Direction.ADDED
                || IntStream.range(0, draft.getAddCount()).mapToObj(this::entry).allMatch(visitor);
    }

    private FileEntry entry(int ordinal) {
        FileEntry file = draft.getAdd(ordinal);
        return file.toBuilder()
                .setAddedSnapshot(snapshotId)
                .setAddedAlias(draft.getAlias())
                .setOrdinal(ordinal)
                .setDataSequenceNumber(file.getDataSequenceNumber() == 0 ? snapshotId : file.getDataSequenceNumber())
                .build();
    }
}
