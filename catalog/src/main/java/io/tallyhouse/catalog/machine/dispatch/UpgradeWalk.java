package io.tallyhouse.catalog.machine.dispatch;

import io.tallyhouse.catalog.machine.commit.HeadRemovals;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.retention.Chores;
import io.tallyhouse.catalog.machine.retention.OldReceipts;
import io.tallyhouse.catalog.machine.rows.Censuses;
import io.tallyhouse.catalog.machine.rows.ShardLevel;
import io.tallyhouse.catalog.machine.rows.ShardTenants;
import io.tallyhouse.catalog.machine.rows.TableMeters;
import io.tallyhouse.catalog.machine.rows.TableRows;
import io.tallyhouse.catalog.protocol.tables.Census;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.catalog.protocol.tables.TableRow;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.WritableRows;
import java.util.List;
import java.util.Objects;

/** Visits each of a shard's tables once, since an earlier release left idle ones in no queue although they now have work due, and metered none. */
public final class UpgradeWalk {
    private static final int TABLES_PER_STEP = 32;

    private UpgradeWalk() {}

    public static TableReply.Builder step(TableCommand command, LogPosition now, WritableRows rows) {
        boolean fadesReceipts = ShardLevel.of(rows).has(Change.OLD_RECEIPTS_FADE);
        int rules = fadesReceipts ? command.getPolicy().getRules() : 0;
        Census latest = Censuses.read(rows);
        // A walk that began at another level starts again.
        Census before = latest.getWalkRules() == rules ? latest : Census.getDefaultInstance();
        // Tenant 0 has the rows of the whole shard.
        Target from = command.getTarget().toBuilder()
                .setTenant(Math.max(1, before.getWalkTenant()))
                .setSerial(before.getWalkSerial())
                .build();
        List<Target> tables = ShardTenants.allTables(rows, from, TABLES_PER_STEP);
        for (Target each : tables) {
            TableRow stored = Objects.requireNonNull(TableRows.stored(each, rows));
            TableView view = new TableView(each, stored, command.getPolicy(), now, rows);
            boolean mayHaveReceipts = fadesReceipts && OldReceipts.mayExist(view);
            if (view.has(Change.METERING) && TableMeters.uncountedBytes(stored) != 0) {
                TableEdits.save(TableEdits.open(each, stored, command.getPolicy(), now, rows));
                stored = Objects.requireNonNull(TableRows.stored(each, rows));
            }
            if (Chores.mayHaveUnprovedFiles(view)
                    && !view.isDropped()
                    && view.head().getTotals().getDataFiles() > 0) {
                TableEdit table = TableEdits.open(each, stored, command.getPolicy(), now, rows);
                Chores.noteUnprovedFiles(table);
                Chores.planCompaction(table);
                TableEdits.save(table);
                stored = Objects.requireNonNull(TableRows.stored(each, rows));
            }
            if (mayHaveReceipts || HeadRemovals.dueMs(view).isPresent()) {
                TableEdit table = TableEdits.open(each, stored, command.getPolicy(), now, rows);
                table.tidySoon();
                if (mayHaveReceipts) {
                    OldReceipts.plan(table);
                }
                TableEdits.save(table);
            }
        }

        Census.Builder census = Censuses.read(rows).toBuilder();
        boolean hasEnded = tables.size() < TABLES_PER_STEP;
        if (hasEnded) {
            census.clearWalkTenant()
                    .clearWalkSerial()
                    .clearWalkRules()
                    .setWalkedForRules(command.getPolicy().getRules());
        } else {
            census.setWalkTenant(tables.getLast().getTenant())
                    .setWalkSerial(tables.getLast().getSerial() + 1)
                    .setWalkRules(rules);
        }
        Censuses.write(rows, census);
        return TableReply.newBuilder().setTold(hasEnded);
    }
}
