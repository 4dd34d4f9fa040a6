package io.tallyhouse.iceberg.metadata;

import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.Summaries;
import java.util.OptionalLong;

/**
 * What decides a snapshot's place in the {@link Ancestry}. The ids are ours.
 *
 * @param parentId the snapshot that it is shown to follow if that is listed, or zero
 * @param restoredId empty unless it is a restore
 * @param needsListedParent whether no engine may walk to it from a parent that is not listed
 * @param hasWriterMarker whether a streaming writer made it
 * @param bringsBackRows whether it revives files, or takes deletes back
 */
public record Lineage(
        long parentId,
        OptionalLong restoredId,
        boolean needsListedParent,
        boolean hasWriterMarker,
        boolean bringsBackRows) {
    static Lineage of(Snapshot snapshot) {
        OptionalLong restoredId = Summaries.restoredId(snapshot);
        boolean hasWriterMarker = snapshot.getSummaryMap().keySet().stream().anyMatch(WriterKeys::isOne);
        boolean bringsBackRows = takesBackDeletes(snapshot)
                || (restoredId.isPresent() && snapshot.getAdded().getDataFiles() > 0);
        // Its record of removed files goes with its parent, and a changelog or a job would then see only what it added.
        boolean removesRows = snapshot.getOperation() != Operation.REPLACE
                && snapshot.getRemoved().getDataFiles() > 0;
        long parentId = snapshot.getView().getReplacesTable() ? 0 : SnapshotIds.parent(snapshot);
        return new Lineage(
                parentId, restoredId, removesRows || changesDeletesUnseen(snapshot), hasWriterMarker, bringsBackRows);
    }

    /** Whether deletes went, or came back with their old numbers, while a data file that a job may have read stayed. */
    public static boolean changesDeletesUnseen(Snapshot snapshot) {
        boolean revivesDeletes = Summaries.restoredId(snapshot).isPresent()
                && snapshot.getAdded().getDeleteFiles() > 0;
        return (takesBackDeletes(snapshot) || revivesDeletes)
                && snapshot.getTotals().getDataFiles() > snapshot.getAdded().getDataFiles();
    }

    /** An engine's commit drops only delete files that it replaces, or that apply to nothing. */
    private static boolean takesBackDeletes(Snapshot snapshot) {
        return snapshot.getOperation() != Operation.REPLACE
                && snapshot.getAlias() == 0
                && snapshot.getRemoved().getDeleteFiles() > 0;
    }
}
