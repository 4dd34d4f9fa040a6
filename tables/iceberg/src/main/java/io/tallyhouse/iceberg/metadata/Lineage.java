package io.tallyhouse.iceberg.metadata;

import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.Summaries;
import io.tallyhouse.model.catalog.Totals;
import java.util.OptionalLong;

/**
 * What decides a snapshot's place in the {@link Ancestry}. The ids are ours.
 *
 * @param restoredId empty unless it is a restore
 * @param needsListedParent whether no engine may walk to it from a parent that is not listed
 * @param hasWriterMarker whether a streaming writer made it
 */
public record Lineage(
        Operation shownOperation, OptionalLong restoredId, boolean needsListedParent, boolean hasWriterMarker) {
    private static final Lineage APPEND = of(Snapshot.getDefaultInstance(), false);
    private static final Lineage STREAMED_APPEND = of(Snapshot.getDefaultInstance(), true);

    /** Of an append that removes nothing, and has an empty view. */
    static Lineage ofPlainAppend(boolean hasWriterMarker) {
        return hasWriterMarker ? STREAMED_APPEND : APPEND;
    }

    static Lineage of(Snapshot snapshot, boolean hasWriterMarker) {
        // Its record of removed files goes with its parent, and a changelog or a job would then see only what it added.
        boolean removesRows = snapshot.getOperation() != Operation.REPLACE
                && snapshot.getRemoved().getDataFiles() > 0;
        return new Lineage(
                shownOperation(snapshot),
                Summaries.restoredId(snapshot),
                removesRows
                        || changesDeletesUnseen(snapshot)
                        || snapshot.getView().getHidesHistory(),
                hasWriterMarker);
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
    private static Operation shownOperation(Snapshot snapshot) {
        return changesDeletesUnseen(snapshot) && !snapshot.getView().getDeletesWentWithTheirFiles()
                ? Operation.OVERWRITE
                : snapshot.getOperation();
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
