package io.tallyhouse.iceberg.metadata;

import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.Summaries;
import io.tallyhouse.model.catalog.Totals;
import java.util.OptionalLong;
import org.apache.iceberg.DataOperations;

/**
 * What decides a snapshot's place in the {@link Ancestry}. The ids are ours.
 *
 * @param parentId the snapshot that it is shown to follow if that is listed, or zero
 * @param restoredId empty unless it is a restore
 * @param needsListedParent whether no engine may walk to it from a parent that is not listed
 * @param hasWriterMarker whether a streaming writer made it
 */
public record Lineage(long parentId, OptionalLong restoredId, boolean needsListedParent, boolean hasWriterMarker) {
    static Lineage of(Snapshot snapshot) {
        OptionalLong restoredId = Summaries.restoredId(snapshot);
        boolean hasWriterMarker = snapshot.getSummaryMap().keySet().stream().anyMatch(WriterKeys::isOne);
        // Its record of removed files goes with its parent, and a changelog or a job would then see only what it added.
        boolean removesRows = snapshot.getOperation() != Operation.REPLACE
                && snapshot.getRemoved().getDataFiles() > 0;
        long parentId = snapshot.getView().getReplacesTable() ? 0 : SnapshotIds.parent(snapshot);
        return new Lineage(parentId, restoredId, removesRows || changesDeletesUnseen(snapshot), hasWriterMarker);
    }

    /** Whether a data file that a job may have read has other deletes now, and no new delete file shows it. */
    public static boolean changesDeletesUnseen(Snapshot snapshot) {
        boolean revivesDeletes = Summaries.restoredId(snapshot).isPresent()
                && snapshot.getAdded().getDeleteFiles() > 0;
        boolean keepsData =
                snapshot.getTotals().getDataFiles() > snapshot.getAdded().getDataFiles();
        return snapshot.getView().getRevivesWithOtherDeletes()
                || ((takesBackDeletes(snapshot) || revivesDeletes) && keepsData);
    }

    /** Some jobs do not look at a delete, since they take it that one cannot bring rows back. */
    static String shownOperation(Snapshot snapshot) {
        return changesDeletesUnseen(snapshot) && !snapshot.getView().getDeletesWentWithTheirFiles()
                ? DataOperations.OVERWRITE
                : Summaries.operation(snapshot);
    }

    /** An engine's commit often drops delete files that it replaces, or that apply to nothing. */
    private static boolean takesBackDeletes(Snapshot snapshot) {
        return snapshot.getAlias() == 0
                ? snapshot.getOperation() != Operation.REPLACE
                        && snapshot.getRemoved().getDeleteFiles() > 0
                : snapshot.getOperation() == Operation.OVERWRITE
                        && deletes(snapshot.getRemoved()) > deletes(snapshot.getAdded());
    }

    private static long deletes(Totals totals) {
        return totals.getPositionDeletes() + totals.getEqualityDeletes();
    }
}
