package io.tallyhouse.catalog.retention;

import io.tallyhouse.catalog.CommandRules;
import io.tallyhouse.catalog.table.Censuses;
import io.tallyhouse.catalog.table.TableEdit;
import io.tallyhouse.catalog.table.TableView;
import io.tallyhouse.catalog.table.proto.Census;
import io.tallyhouse.catalog.table.proto.TableCommand;
import io.tallyhouse.catalog.table.proto.TableReply;
import io.tallyhouse.catalog.table.proto.TableRow;
import io.tallyhouse.catalog.table.proto.Target;
import io.tallyhouse.catalog.tenants.ShardTenants;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.WritableRows;
import java.util.List;
import java.util.Objects;

/** Visits each of a shard's tables once, since an earlier release left idle ones in no queue although they now have work due. */
public final class UpgradeWalk {
    private static final int TABLES_PER_STEP = 32;

    private UpgradeWalk() {}

    static boolean isDue(Census census) {
        return census.getTables() > 0 && census.getWalkedForRules() < CommandRules.RELEASE_0_5;
    }

    public static TableReply.Builder step(TableCommand command, LogPosition now, WritableRows rows) {
        Census before = Censuses.read(rows);
        // Tenant 0 has the rows of the whole shard.
        Target from = command.getTarget().toBuilder()
                .setTenant(Math.max(1, before.getWalkTenant()))
                .setSerial(before.getWalkSerial())
                .build();
        List<Target> tables = ShardTenants.allTables(rows, from, TABLES_PER_STEP);
        for (Target each : tables) {
            TableRow stored = Objects.requireNonNull(TableView.stored(each, rows));
            if (HeadRemovals.dueMs(new TableView(each, stored, command.getPolicy(), now, rows))
                    .isPresent()) {
                TableEdit table = new TableEdit(each, stored, command.getPolicy(), now, rows);
                table.tidySoon();
                table.save();
            }
        }

        Census.Builder census = Censuses.read(rows).toBuilder();
        boolean hasEnded = tables.size() < TABLES_PER_STEP;
        if (hasEnded) {
            census.clearWalkTenant()
                    .clearWalkSerial()
                    .setWalkedForRules(command.getPolicy().getRules());
        } else {
            census.setWalkTenant(tables.getLast().getTenant())
                    .setWalkSerial(tables.getLast().getSerial() + 1);
        }
        Censuses.write(rows, census);
        return TableReply.newBuilder().setTold(hasEnded);
    }
}
