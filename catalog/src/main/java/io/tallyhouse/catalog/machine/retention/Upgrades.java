package io.tallyhouse.catalog.machine.retention;

import io.tallyhouse.catalog.machine.files.Narrowing;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.Retentions;
import io.tallyhouse.model.catalog.Definitions;

/** Brings a table's row up to the rules of 0.3.0, with the first command under them that reaches it. */
public final class Upgrades {
    private Upgrades() {}

    public static void apply(TableEdit table) {
        if (table.follows(CommandRules.RELEASE_0_3) && !table.row.hasUpgradedAtSnapshot()) {
            table.row.setUpgradedAtSnapshot(table.head().getSnapshotId());
            if (table.row.hasHead() && !table.isDropped()) {
                table.row.setRetention(Retentions.of(table.definition(), table.row.getRetention()));
                if (table.head().getTotals().getDataFiles() > 0) {
                    // Earlier releases did not note which files lack bounds.
                    Narrowing.plan(table);
                    planRefiling(table);
                }
            }
        }
    }

    /** A turn of compaction moves the rows that 0.1.0 misfiled, and a table that nobody writes would get none. */
    private static void planRefiling(TableEdit table) {
        if (Definitions.edition(table.definition()) > 0) {
            table.row.setUncompactedFiles(Math.max(1, table.row.getUncompactedFiles()));
            Chores.planCompaction(table);
        }
    }

    /** The snapshots up to this one may be an earlier release's. */
    public static long lastEarlierSnapshot(TableView table) {
        return table.row.hasUpgradedAtSnapshot()
                ? table.row.getUpgradedAtSnapshot()
                : table.head().getSnapshotId();
    }
}
