package io.tallyhouse.catalog.machine.commit;

import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.retention.Chores;
import io.tallyhouse.catalog.machine.retention.DefinitionVersions;
import io.tallyhouse.catalog.machine.retention.Leases;
import io.tallyhouse.catalog.machine.retention.TableTimers;
import io.tallyhouse.catalog.machine.rows.Rebuilds;
import io.tallyhouse.catalog.machine.rows.TableRows;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.DropTerms;
import io.tallyhouse.catalog.protocol.Retentions;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DropProtection;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TableState;
import io.tallyhouse.model.upgrade.Change;

/** The moments at which a table is created, renamed and dropped. */
public final class TableNaming {
    private TableNaming() {}

    public static void create(TableEdit table, TableCommand.Create create) {
        requireInTime(table, create.getDeadlineMs());
        if (table.row.hasHead()) {
            throw Failure.CONFLICT.because("a table with this id was already created");
        }
        table.requireNotDropped();
        if (table.follows(CommandRules.RELEASE_0_3)) {
            Retentions.requireNoNewTagAge(
                    Definition.getDefaultInstance(), create.getDefinition().getNext());
        }
        table.editHead().setIsView(create.getView()).setUpdatedAtMs(table.now.wallTimeMs());
        table.row.setNameDeadlineMs(create.getDeadlineMs()).setHasOnlyProvedFiles(table.has(Change.MENDED_STATISTICS));
        DefinitionVersions.write(table, create.getDefinition(), create.getOptions());
        if (create.getDefinition().getSkipsIdsThrough() > 0 && table.has(Change.COPIED_HISTORY)) {
            Rebuilds.skipIds(create.getDefinition().getSkipsIdsThrough(), table.row);
        }
        if (create.hasName()) {
            name(table, create.getName());
        } else {
            table.editHead().setState(TableState.STAGED);
            if (create.hasStagedName()) {
                table.editHead().setStagedName(create.getStagedName());
            }
            long endMs = table.now.logTimeMs() + Math.max(table.policy.getHoldMs(), table.policy.getKeyLifetimeMs());
            TableTimers.set(table, endMs, TableTimers.Action.DROP_IF_UNNAMED, TableRows.NO_VALUE);
        }
    }

    public static void renameOrDrop(TableEdit table, TableCommand.Rename rename) {
        requireInTime(table, rename.getDeadlineMs());
        table.requireNoLanding();
        if (table.head().getNameVersion() != rename.getNameVersion()) {
            throw Failure.CONFLICT.because("the table was renamed or dropped meanwhile");
        }
        table.requireNotDropped();
        if (rename.hasUnchangedSince()) {
            DropTerms.requireUnchanged(table.head().getSnapshotId(), rename.getUnchangedSince());
        }
        if (table.follows(CommandRules.RELEASE_0_4)
                && table.row.getDropDisabled()
                && !rename.hasTo()
                && !rename.getAgain()) {
            throw DropProtection.refusal(table.head().getName().getName());
        }
        table.row.setNameDeadlineMs(Math.max(table.row.getNameDeadlineMs(), rename.getDeadlineMs()));
        if (rename.hasTo()) {
            name(table, rename.getTo());
        } else {
            if (rename.getKeepsRows()) {
                Leases.keepPastDrop(table, rename.getKeptMs() > 0 ? rename.getKeptMs() : table.policy.getHoldMs());
            }
            drop(table);
        }
    }

    public static void dropIfUnnamed(TableEdit table) {
        if (table.head().getState() == TableState.STAGED) {
            drop(table);
        }
    }

    /** One tombstone, whatever the table holds. */
    public static void drop(TableEdit table) {
        if (!table.isDropped()) {
            if (table.follows(CommandRules.RELEASE_0_5)) {
                table.editHead().setDroppedName(Grants.nameOf(table.head()));
            }
            table.editHead()
                    .setState(TableState.DROPPED)
                    .clearName()
                    .clearStagedName()
                    .setNameVersion(table.head().getNameVersion() + 1);
            table.row.getTombstoneBuilder().setDroppedAtMs(table.now.logTimeMs());
            Chores.planCompaction(table);
            table.tidySoon();
        }
    }

    private static void name(TableEdit table, TableName name) {
        table.editHead()
                .setState(TableState.LIVE)
                .setName(name)
                .clearStagedName()
                .setNameVersion(table.head().getNameVersion() + 1);
        Chores.planCompaction(table);
    }

    private static void requireInTime(TableView table, long deadlineMs) {
        if (table.now.logTimeMs() > deadlineMs) {
            throw Failure.CONFLICT.because("the change of name missed its deadline");
        }
    }
}
