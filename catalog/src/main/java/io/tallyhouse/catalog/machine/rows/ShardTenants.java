package io.tallyhouse.catalog.machine.rows;

import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.catalog.protocol.tables.TenantRow;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** What a table shard knows of a tenant: its default retention, and whether it is deleted. */
public final class ShardTenants {
    /** Above the first byte of every serial, so the row sorts after the tenant's tables. */
    public static final int MARKER = 0x40;

    private ShardTenants() {}

    public static TenantRow read(Rows rows, int tenant) {
        return Objects.requireNonNullElse(rows.get(key(tenant), TenantRow.parser()), TenantRow.getDefaultInstance());
    }

    public static boolean isKey(byte[] key) {
        return key.length == Integer.BYTES + 1 && Key.intAt(key, 0) > 0 && key[Integer.BYTES] == MARKER;
    }

    public static void write(WritableRows rows, int tenant, TenantRow row) {
        rows.put(key(tenant), row.toByteArray());
    }

    /** The shard's tables from this one on, whoever's they are. */
    public static List<Target> allTables(Rows rows, Target from, int limit) {
        return walk(
                rows, from, new Key().addInt(Integer.MAX_VALUE).addByte(MARKER).bytes(), limit);
    }

    public static List<Target> tablesOf(Rows rows, Target from, int limit) {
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
