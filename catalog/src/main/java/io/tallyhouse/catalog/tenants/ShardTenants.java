package io.tallyhouse.catalog.tenants;

import io.tallyhouse.catalog.table.Key;
import io.tallyhouse.catalog.table.TableEdit;
import io.tallyhouse.catalog.table.TableView;
import io.tallyhouse.catalog.table.proto.TableCommand;
import io.tallyhouse.catalog.table.proto.TableReply;
import io.tallyhouse.catalog.table.proto.Target;
import io.tallyhouse.catalog.table.proto.TenantRow;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** What a table shard knows of a tenant: its default retention, and whether it is deleted. */
public final class ShardTenants {
    /** Above the first byte of every serial, so the row sorts after the tenant's tables. */
    private static final int MARKER = 0x40;

    private static final int TABLES_PER_STEP = 128;

    private ShardTenants() {}

    public static TenantRow read(Rows rows, int tenant) {
        return Objects.requireNonNullElse(rows.get(key(tenant), TenantRow.parser()), TenantRow.getDefaultInstance());
    }

    /** Records the change, then has a few more of the tenant's tables tidied. It is resent until all have been told. */
    public static TableReply.Builder change(TableCommand command, LogPosition now, WritableRows rows) {
        Target target = command.getTarget();
        TenantRow change = command.getChangeTenant();
        TenantRow.Builder tenant = read(rows, target.getTenant()).toBuilder();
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
            List<Target> tables = tablesOf(rows, from, TABLES_PER_STEP);
            for (Target each : tables) {
                TableEdit table = new TableEdit(
                        each, Objects.requireNonNull(TableView.stored(each, rows)), command.getPolicy(), now, rows);
                table.tidySoon();
                table.save();
                tenant.setWakeFromSerial(each.getSerial() + 1);
            }
            if (tables.size() < TABLES_PER_STEP) {
                tenant.clearWakeFromSerial();
            }
        }
        rows.put(key(target.getTenant()), tenant.build().toByteArray());
        return TableReply.newBuilder()
                .setOtherRetentionVersion(
                        tenant.getRetention().equals(change.getRetention()) ? 0 : tenant.getRetentionVersion())
                .setOtherRetention(tenant.getRetention())
                .setTold(!tenant.hasWakeFromSerial())
                .setEmpty(tablesOf(rows, target.toBuilder().setSerial(0).build(), 1)
                        .isEmpty());
    }

    /** The shard's tables from this one on, whoever's they are. */
    public static List<Target> allTables(Rows rows, Target from, int limit) {
        return walk(
                rows, from, new Key().addInt(Integer.MAX_VALUE).addByte(MARKER).bytes(), limit);
    }

    private static List<Target> tablesOf(Rows rows, Target from, int limit) {
        return walk(rows, from, key(from.getTenant()), limit);
    }

    private static List<Target> walk(Rows rows, Target from, byte[] end, int limit) {
        List<Target> tables = new ArrayList<>();
        try (Rows.Cursor cursor =
                rows.scan(Key.ofTable(from.getTenant(), from.getSerial()).bytes(), end)) {
            while (cursor.valid() && tables.size() < limit) {
                byte[] key = cursor.key();
                int tenant = Key.intAt(key, 0);
                if (Byte.toUnsignedInt(key[Integer.BYTES]) >= MARKER) {
                    cursor.seek(new Key().addInt(tenant).end());
                } else {
                    long serial = Key.longAt(key, Integer.BYTES);
                    tables.add(
                            from.toBuilder().setTenant(tenant).setSerial(serial).build());
                    cursor.seek(Key.ofTable(tenant, serial).end());
                }
            }
        }
        return tables;
    }

    private static byte[] key(int tenant) {
        return new Key().addInt(tenant).addByte(MARKER).bytes();
    }
}
