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
        boolean changesRows = snapshot.getOperation() != Operation.REPLACE;
        boolean takesBackDeletes =
                changesRows && snapshot.getAlias() == 0 && snapshot.getRemoved().getDeleteFiles() > 0;
        boolean bringsBackRows = takesBackDeletes
                || (restoredId.isPresent() && snapshot.getAdded().getDataFiles() > 0);
        if (restoredId.isPresent() && escapesConflictChecks(snapshot)) {
            // As after Iceberg's own rollback, a job that began in between then fails to find where it began.
            return new Lineage(restoredId.getAsLong(), restoredId, true, hasWriterMarker, bringsBackRows);
        }
        // Its record of removed files goes with its parent, and a changelog would then have only what it added.
        boolean removesRows = changesRows && snapshot.getRemoved().getDataFiles() > 0;
        long parentId = snapshot.getView().getReplacesTable() ? 0 : SnapshotIds.parent(snapshot);
        return new Lineage(parentId, restoredId, removesRows, hasWriterMarker, bringsBackRows);
    }

    /** Engines look only for new deletes, not for those that went, or came back with their old numbers. */
    private static boolean escapesConflictChecks(Snapshot restore) {
        boolean changesDeletes =
                restore.getRemoved().getDeleteFiles() + restore.getAdded().getDeleteFiles() > 0;
        return changesDeletes
                && restore.getTotals().getDataFiles() > restore.getAdded().getDataFiles();
    }
}
