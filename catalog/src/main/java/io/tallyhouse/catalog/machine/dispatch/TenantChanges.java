package io.tallyhouse.catalog.machine.dispatch;

import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.rows.ShardTenants;
import io.tallyhouse.catalog.machine.rows.TableRows;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.catalog.protocol.tables.TenantRow;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.WritableRows;
import java.util.List;
import java.util.Objects;

/** Tells a shard's tables that their tenant has a new retention, or is deleted. */
final class TenantChanges {
    private static final int TABLES_PER_STEP = 128;

    private TenantChanges() {}

    /** Records the change, then has a few more of the tenant's tables tidied. It is resent until all have been told. */
    static TableReply.Builder apply(TableCommand command, LogPosition now, WritableRows rows) {
        Target target = command.getTarget();
        TenantRow change = command.getChangeTenant();
        TenantRow.Builder tenant = ShardTenants.read(rows, target.getTenant()).toBuilder();
        if (change.getDeleted() && !tenant.getDeleted()) {
            tenant.clear().setDeleted(true).setWakeFromSerial(0);
        } else if (!tenant.getDeleted() && change.getRetentionVersion() > tenant.getRetentionVersion()) {
            tenant.setRetention(change.getRetention())
                    .setRetentionVersion(change.getRetentionVersion())
                    .setWakeFromSerial(0);
        }
        if (tenant.hasWakeFromSerial()) {
            Target from =
                    target.toBuilder().setSerial(tenant.getWakeFromSerial()).build();
            List<Target> tables = ShardTenants.tablesOf(rows, from, TABLES_PER_STEP);
            for (Target each : tables) {
                TableEdit table = TableEdits.open(
                        each, Objects.requireNonNull(TableRows.stored(each, rows)), command.getPolicy(), now, rows);
                table.tidySoon();
                TableEdits.save(table);
                tenant.setWakeFromSerial(each.getSerial() + 1);
            }
            if (tables.size() < TABLES_PER_STEP) {
                tenant.clearWakeFromSerial();
            }
        }
        ShardTenants.write(rows, target.getTenant(), tenant.build());
        return TableReply.newBuilder()
                .setOtherRetentionVersion(
                        tenant.getRetention().equals(change.getRetention()) ? 0 : tenant.getRetentionVersion())
                .setOtherRetention(tenant.getRetention())
                .setTold(!tenant.hasWakeFromSerial())
                .setEmpty(ShardTenants.tablesOf(
                                rows, target.toBuilder().setSerial(0).build(), 1)
                        .isEmpty());
    }
}
