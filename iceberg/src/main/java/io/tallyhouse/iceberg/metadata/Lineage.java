package io.tallyhouse.iceberg.metadata;

import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.Summaries;

/**
 * What decides a snapshot's place in the {@link Ancestry}. The ids are ours.
 *
 * @param parentId the snapshot that it is shown to follow if that is listed, or zero
 * @param restoredId zero unless it is a restore
 * @param needsListedParent whether no engine may walk to it from a parent that is not listed
 * @param hasWriterMarker whether a streaming writer made it
 */
public record Lineage(long parentId, long restoredId, boolean needsListedParent, boolean hasWriterMarker) {
    static Lineage of(Snapshot snapshot) {
        long restoredId = Summaries.restoredId(snapshot);
        boolean hasWriterMarker = snapshot.getSummaryMap().keySet().stream().anyMatch(WriterKeys::isOne);
        if (escapesConflictChecks(snapshot, restoredId != 0)) {
            // As after Iceberg's own rollback, a job that began in between then fails to find where it began.
            return new Lineage(restoredId, restoredId, true, hasWriterMarker);
        }
        // Its record of removed files goes with its parent, and a changelog would then have only what it added.
        boolean removesRows = snapshot.getOperation() != Operation.REPLACE
                && snapshot.getRemoved().getDataFiles() > 0;
        long parentId = snapshot.getView().getReplacesTable() ? 0 : SnapshotIds.parent(snapshot);
        return new Lineage(parentId, restoredId, removesRows, hasWriterMarker);
    }

    /** Engines look only for new deletes, not for those that we took back, or brought back with their old numbers. */
    private static boolean escapesConflictChecks(Snapshot snapshot, boolean isRestore) {
        boolean takesBackDeletes = snapshot.getAlias() == 0
                && snapshot.getOperation() != Operation.REPLACE
                && snapshot.getRemoved().getDeleteFiles() > 0;
        boolean bringsBackDeletes = isRestore && snapshot.getAdded().getDeleteFiles() > 0;
        boolean keepsDataFiles =
                snapshot.getTotals().getDataFiles() > snapshot.getAdded().getDataFiles();
        return (takesBackDeletes || bringsBackDeletes) && keepsDataFiles;
    }
}
