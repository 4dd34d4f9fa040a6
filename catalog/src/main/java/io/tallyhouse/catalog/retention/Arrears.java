package io.tallyhouse.catalog.retention;

import io.tallyhouse.catalog.CommandRules;
import io.tallyhouse.catalog.table.TableEdit;
import io.tallyhouse.catalog.table.proto.CommitHeader;
import io.tallyhouse.catalog.table.proto.Debt;
import io.tallyhouse.catalog.table.proto.TableRow;
import io.tallyhouse.catalog.table.proto.TableRowOrBuilder;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.IdLine;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TotalsOrBuilder;
import java.time.Duration;

/**
 * Slows a table's writers to the pace of a chore that has fallen behind them. A debt is capped, so writers never wait for
 * all of a large backlog to be worked off.
 */
public final class Arrears {
    private static final int LIMIT = 4096;
    private static final int MOST_OWED = 2 * LIMIT;
    /** Bursts and short outages slow nobody. */
    private static final long GRACE_MS = Duration.ofMinutes(5).toMillis();
    /** A chore that has stopped altogether must not stop the writers too. */
    private static final long SLOWEST_PACE_MS = 10_000;

    private Arrears() {}

    /** Refuses a commit for now, if it may add to a backlog that is over its limit. */
    public static void admit(TableEdit table, CommitHeader header) {
        TableRow.Builder row = table.row;
        long nowMs = table.now.logTimeMs();
        if ((isOverdue(row.getCompactionDebt(), nowMs)
                        || isOverdue(row.getCollectionDebt(), nowMs)
                        || isOverdue(row.getExpiryDebt(), nowMs))
                && isWriters(header)) {
            if (nowMs < row.getSlowedCommitMs() + SLOWEST_PACE_MS) {
                throw Failure.UNAVAILABLE.because(
                        "the table's cleanup has fallen behind its writers: commit less often, or fewer files");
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
        if (row.getDoomedObjects() < LIMIT) {
            row.clearCollectionDebt();
        } else {
            row.setCollectionDebt(
                    grown(row.getCollectionDebt(), row.getDoomedObjects() - before.getDoomedObjects(), table));
        }
        if (DueQueues.isDue(row.getTidyDueMs(), table.now)) {
            row.setExpiryDebt(grown(row.getExpiryDebt(), history(table, row) - history(table, before), table));
        } else {
            row.clearExpiryDebt();
        }
    }

    private static Debt grown(Debt debt, long growth, TableEdit table) {
        int owed = Math.clamp(debt.getOwed() + growth, 0, MOST_OWED);
        long sinceMs = owed < LIMIT ? debt.getSinceMs() : DueQueues.sooner(debt.getSinceMs(), table.now.logTimeMs());
        return Debt.newBuilder().setOwed(owed).setSinceMs(sinceMs).build();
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
