package io.tallyhouse.catalog.machine.retention;

import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.rows.DueQueues;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.TenantRefusals;
import io.tallyhouse.catalog.protocol.tables.CommitHeader;
import io.tallyhouse.catalog.protocol.tables.Debt;
import io.tallyhouse.catalog.protocol.tables.TableRow;
import io.tallyhouse.catalog.protocol.tables.TableRowOrBuilder;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.IdLine;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TotalsOrBuilder;
import io.tallyhouse.model.upgrade.Change;
import java.time.Duration;

/**
 * Slows a table's writers to the pace of a chore that has fallen behind them. A debt is capped, so writers never wait for
 * all of a large backlog to be worked off. It is forgiven while its chore cannot pay it, since slower writers would not help.
 */
public final class Arrears {
    private static final int LIMIT = 4096;
    private static final int MOST_OWED = 2 * LIMIT;
    /** Bursts and short outages slow nobody. */
    private static final long GRACE_MS = Duration.ofMinutes(5).toMillis();
    /** However slow a chore is, it must not stop the writers. */
    private static final long SLOWEST_PACE_MS = 10_000;

    private Arrears() {}

    /** Refuses a commit for now, if it may add to a backlog that is over its limit. */
    public static void admit(TableEdit table, CommitHeader header) {
        TableRow.Builder row = table.row;
        long nowMs = table.now.logTimeMs();
        if (table.has(Change.PAYABLE_ARREARS)) {
            forgiveStoppedChores(table);
        }
        if ((isOverdue(row.getCompactionDebt(), nowMs)
                        || isOverdue(row.getCollectionDebt(), nowMs)
                        || isOverdue(row.getExpiryDebt(), nowMs))
                && isWriters(header)) {
            if (nowMs < row.getSlowedCommitMs() + SLOWEST_PACE_MS) {
                throw Failure.UNAVAILABLE.because(TenantRefusals.CLEANUP_IS_BEHIND);
            }
            row.setSlowedCommitMs(nowMs);
        }
    }

    /** Call at the end of each command. */
    public static void reckon(TableEdit table, TableRow before) {
        if (!table.follows(CommandRules.RELEASE_0_5)) {
            return;
        }
        TableRow.Builder row = table.row;
        // Turns that are lost are not short of time, so slower writers would not help.
        if (row.getCompactDueMs() == 0 || row.getLostTurns() > 0) {
            row.clearCompactionDebt();
        } else {
            row.setCompactionDebt(grown(row.getCompactionDebt(), liveFiles(row) - liveFiles(before), table));
        }
        if (collectable(row) < LIMIT) {
            row.clearCollectionDebt();
        } else {
            row.setCollectionDebt(grown(row.getCollectionDebt(), collectable(row) - collectable(before), table));
        }
        if (DueQueues.isDue(row.getTidyDueMs(), table.now)) {
            row.setExpiryDebt(grown(row.getExpiryDebt(), history(table, row) - history(table, before), table));
        } else {
            row.clearExpiryDebt();
        }
        if (table.has(Change.PAYABLE_ARREARS)) {
            noteProgress(table, before);
            followCollector(table, before);
            forgiveStoppedChores(table);
        }
    }

    /** What is left of the history is retained, pinned or kept for its request keys, whatever else tidying has to do. */
    public static void expiryHasCaughtUp(TableEdit table) {
        if (table.has(Change.PAYABLE_ARREARS)) {
            table.row.clearExpiryDebt();
        }
    }

    private static void noteProgress(TableEdit table, TableRow before) {
        if (before.getCompacting() && liveFiles(table.row) < liveFiles(before)) {
            ChoreProgress.COMPACTION.note(table);
        }
        if (table.row.getDoomedObjects() < before.getDoomedObjects()) {
            ChoreProgress.COLLECTION.note(table);
        }
    }

    /** A claim moves the due time ahead, and a turn's end brings it back. A turn that was refused has no end. */
    private static void followCollector(TableEdit table, TableRow before) {
        TableRow.Builder row = table.row;
        if (row.hasCollectionDebt() && row.getCollectDueMs() != before.getCollectDueMs()) {
            boolean claimed = !DueQueues.isDue(row.getCollectDueMs(), table.now);
            Debt debt = claimed && row.getCollectionDebt().getTurnOpen()
                    ? Debt.getDefaultInstance()
                    : row.getCollectionDebt();
            row.setCollectionDebt(debt.toBuilder().setTurnOpen(claimed));
        }
    }

    private static void forgiveStoppedChores(TableEdit table) {
        if (isUnpayable(table.row.getCompactionDebt(), ChoreProgress.COMPACTION, table)) {
            table.row.clearCompactionDebt();
        }
        if (isUnpayable(table.row.getCollectionDebt(), ChoreProgress.COLLECTION, table)) {
            table.row.clearCollectionDebt();
        }
    }

    private static boolean isUnpayable(Debt debt, ChoreProgress progress, TableEdit table) {
        return debt.getOwed() >= LIMIT && !progress.isRecent(table::get, table.now);
    }

    private static Debt grown(Debt debt, long growth, TableEdit table) {
        int owed = Math.clamp(debt.getOwed() + growth, 0, MOST_OWED);
        long sinceMs = owed < LIMIT ? debt.getSinceMs() : DueQueues.sooner(debt.getSinceMs(), table.now.logTimeMs());
        return debt.toBuilder().setOwed(owed).setSinceMs(sinceMs).build();
    }

    private static boolean isOverdue(Debt debt, long nowMs) {
        return debt.getOwed() >= LIMIT && nowMs >= debt.getSinceMs() + GRACE_MS;
    }

    private static boolean isWriters(CommitHeader header) {
        return !header.getRestore()
                && header.getCommit().getSnapshotsList().stream()
                        .anyMatch(draft -> draft.getOperation() != Operation.REPLACE
                                && !draft.getView().getReplacesTable());
    }

    /** What has piled up for a backup is not the writers' doing. */
    private static long collectable(TableRowOrBuilder row) {
        return row.getDoomedObjects() - row.getParkedObjects();
    }

    private static long liveFiles(TableRowOrBuilder row) {
        TotalsOrBuilder totals = row.getHeadOrBuilder().getTotalsOrBuilder();
        return totals.getDataFiles() + totals.getDeleteFiles();
    }

    private static long history(TableEdit table, TableRowOrBuilder row) {
        IdLine ids = table.snapshotIds();
        return ids.position(row.getHeadOrBuilder().getSnapshotId())
                - ids.position(row.getPurgedBelow())
                + row.getRemovedFiles();
    }
}
