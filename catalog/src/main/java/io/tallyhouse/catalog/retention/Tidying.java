package io.tallyhouse.catalog.retention;

import io.tallyhouse.catalog.commit.StagedCommitRows;
import io.tallyhouse.catalog.files.Narrowing;
import io.tallyhouse.catalog.legacy.Tail;
import io.tallyhouse.catalog.names.TableNaming;
import io.tallyhouse.catalog.table.TableEdit;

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
        TableTimers.fire(table, budget);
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
        if (!table.isDropped()) {
            Narrowing.step(table, budget);
            table.paths.tidy(table, budget);
        }
        Sweeps.planLastSweep(table);
    }
}
