package io.tallyhouse.catalog.machine.dispatch;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.machine.commit.EventIds;
import io.tallyhouse.catalog.machine.commit.HeadRemovals;
import io.tallyhouse.catalog.machine.commit.StagedCommitRows;
import io.tallyhouse.catalog.machine.commit.TableNaming;
import io.tallyhouse.catalog.machine.files.Emptyings;
import io.tallyhouse.catalog.machine.files.Narrowing;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.Tail;
import io.tallyhouse.catalog.machine.retention.Arrears;
import io.tallyhouse.catalog.machine.retention.DroppedTables;
import io.tallyhouse.catalog.machine.retention.Expiry;
import io.tallyhouse.catalog.machine.retention.Garbage;
import io.tallyhouse.catalog.machine.retention.Leases;
import io.tallyhouse.catalog.machine.retention.OldReceipts;
import io.tallyhouse.catalog.machine.retention.RequestKeys;
import io.tallyhouse.catalog.machine.retention.Schemas;
import io.tallyhouse.catalog.machine.retention.Sweeps;
import io.tallyhouse.catalog.machine.retention.TableTimers;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.StepBudget;

/** All the upkeep of a table that needs nothing but its rows. Each part plans the next tidying that it needs. */
public final class Tidying {
    private static final int TABLE_COST = 8;

    private Tidying() {}

    public static void step(TableEdit table, StepBudget budget) {
        table.row.clearTidyDueMs();
        if (table.row.getLandingStage() != 0) {
            // Whoever began this commit may have died.
            StagedCommitRows.advance(table, table.row.getLandingStage());
            budget.spend(budget.left());
        } else if (DroppedTables.isErasing(table)) {
            DroppedTables.erase(table, budget);
        } else if (HeadRemovals.isDue(table)) {
            HeadRemovals.supersede(table);
        } else {
            tidy(table, budget);
        }
        if (budget.isSpent()) {
            table.tidySoon();
        }
        budget.spend(TABLE_COST);
    }

    private static void tidy(TableEdit table, StepBudget budget) {
        if (table.tenant.getDeleted()) {
            TableNaming.drop(table);
            budget.spend(StepBudget.FILE * Leases.releaseAll(table, budget.filesLeft()));
        }
        TableTimers.fire(table, budget, (action, subject) -> runTimer(table, action, subject, budget));
        // A dropped table's files are retired only if this leaves some of the budget, and so none of the tail.
        new Tail(table).tidy(budget);
        if (table.isDropped()) {
            DroppedTables.tidy(table, budget);
        } else {
            Expiry.expire(table);
            HeadRemovals.dueMs(table).ifPresent(table::tidyBy);
        }
        Garbage.judge(table, budget);
        Expiry.purge(table, budget);
        if (!budget.isSpent()) {
            Arrears.expiryHasCaughtUp(table);
        }
        if (!table.isDropped()) {
            Narrowing.step(table, budget);
            table.paths.tidy(table, budget);
            EventIds.tidy(table, budget);
            // Last, since it may take the whole budget for minutes.
            Emptyings.mark(table, budget);
        }
        Sweeps.planLastSweep(table);
    }

    private static void runTimer(TableEdit table, TableTimers.Action action, byte[] subject, StepBudget budget) {
        switch (action) {
            case END_PIN -> Leases.release(table, Longs.fromByteArray(subject));
            case DELETE_ROW ->
                table.delete(Key.ofTable(table.id.tenant(), table.id.serial()).add(subject));
            case FORGET_KEY -> RequestKeys.forget(table, Key.textAt(subject, 0));
            case FADE_REPLY -> RequestKeys.fadeReply(table, Key.textAt(subject, 0));
            case FADE_OLD_RECEIPTS -> OldReceipts.fade(table, subject, budget);
            case END_STAGE -> StagedCommitRows.discard(table, Longs.fromByteArray(subject), budget);
            case JUDGE_SCHEMA -> Schemas.judge(table, Ints.fromByteArray(subject), 0);
            case CHECK_VERSION -> Garbage.checkVersion(table, subject);
            case DROP_IF_UNNAMED -> TableNaming.dropIfUnnamed(table);
        }
    }
}
