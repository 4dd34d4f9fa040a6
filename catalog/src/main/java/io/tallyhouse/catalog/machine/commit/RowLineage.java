package io.tallyhouse.catalog.machine.commit;

import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.protocol.tables.CommitHeader;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.Offsets;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.RowNumbers;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.upgrade.Change;

/** What a commit does to the {@link RowNumbers} by which others consume its table, and to the table's own {@link Offsets}. */
final class RowLineage {
    private RowLineage() {}

    static void checkOffsets(TableView table, Commit commit) {
        String present = table.head().getOffsets();
        for (SnapshotDraft draft : commit.getSnapshotsList()) {
            if (setsOffsets(table, draft)) {
                if (!draft.getSummaryOrDefault(Offsets.EXPECTED, present).equals(present)) {
                    throw Failure.CONFLICT.because("the commit conflicts: another has moved the table's offsets");
                }
                present = Offsets.format(Offsets.parse(draft.getSummaryOrThrow(Offsets.SET)));
            }
        }
    }

    static void passOnOffsets(TableEdit table, SnapshotDraft draft, Snapshot.Builder snapshot) {
        if (setsOffsets(table, draft)) {
            table.editHead().setOffsets(Offsets.format(Offsets.parse(draft.getSummaryOrThrow(Offsets.SET))));
        }
        if (!table.head().getOffsets().isEmpty()) {
            snapshot.setOffsets(table.head().getOffsets());
        }
    }

    /** Whether it only compacts files, and loses their rows' numbers. Those then all get the highest among them. */
    static boolean mixesNumbers(TableView table, Commit commit) {
        return commit.getSnapshotsCount() == 1
                && commit.getSnapshots(0).getOperation() == Operation.REPLACE
                && !commit.getKeepsRowNumbers()
                && table.has(Change.BOUNDED_RENUMBERING);
    }

    /**
     * An entry that comes from a backup or from before a restore has numbers of another history.
     *
     * @param newestMixed zero unless the commit mixes numbers
     */
    static void forgetForeignNumbers(Commit commit, FileEntry.Builder file, long newestMixed) {
        if (!commit.getKeepsRowNumbers()) {
            file.clearStoredNumbers().setNewestRowNumber(file.getKind() == FileKind.DATA ? newestMixed : 0);
        }
    }

    /** @param mayCopy whether the commit has removed data files by this snapshot, which adds some */
    static void noteRenumbering(
            TableEdit table, CommitHeader header, long snapshotId, boolean mayCopy, long newestMixed) {
        if ((header.getRestore() || (mayCopy && !header.getCommit().getKeepsRowNumbers()))
                && table.has(Change.ROW_NUMBERS)) {
            table.row.setLastRenumbering(
                    newestMixed == 0 ? snapshotId : Math.max(table.row.getLastRenumbering(), newestMixed));
        }
    }

    private static boolean setsOffsets(TableView table, SnapshotDraft draft) {
        return draft.getSummaryCount() > 0 && draft.containsSummary(Offsets.SET) && table.has(Change.ROW_NUMBERS);
    }
}
