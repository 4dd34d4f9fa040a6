package io.tallyhouse.catalog.machine.retention;

import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.TryAgain;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.tables.CommitHeader;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;

/**
 * Holds a busy table's head still for a restore, a replacement or an engine's retry. It only helps that win: it still compares and swaps
 * the head, so a pause may lapse at any time.
 */
public final class WriterPauses {
    private WriterPauses() {}

    /** Returns the head that stays. */
    public static Head set(TableEdit table, long durationMs) {
        if (durationMs == 0) {
            table.row.clearPausedUntilMs();
        } else {
            table.requireNoLanding();
            table.row.setPausedUntilMs(Math.max(table.row.getPausedUntilMs(), table.now.logTimeMs() + durationMs));
        }
        return table.row.getHead();
    }

    public static void check(TableView table, CommitHeader header) {
        if (table.now.logTimeMs() < table.row.getPausedUntilMs()
                && header.getCommit().getSnapshotsCount() > 0
                && !passes(table, header)) {
            throw TryAgain.afterPause();
        }
        // The rows may have been put into another table since its shard's checkpoint, and would then be in neither.
        if (table.now.logTimeMs() < table.census.getDeletesPausedUntilMs()
                && header.getCommit().getSnapshotsList().stream().anyMatch(WriterPauses::mayRemoveRows)) {
            throw TryAgain.afterPause();
        }
    }

    private static boolean mayRemoveRows(SnapshotDraft draft) {
        return draft.getOperation() != Operation.APPEND && draft.getOperation() != Operation.REPLACE;
    }

    private static boolean passes(TableView table, CommitHeader header) {
        return header.getRestore()
                || header.getCommit().getPassesPause()
                || (table.follows(CommandRules.RELEASE_0_3)
                        && header.getCommit().getSnapshots(0).getView().getReplacesTable());
    }
}
