package io.tallyhouse.catalog.machine.rows;

import com.google.common.collect.Iterables;
import io.tallyhouse.catalog.protocol.Metered;
import io.tallyhouse.catalog.protocol.metering.Amounts;
import io.tallyhouse.catalog.protocol.metering.HourAmounts;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.catalog.protocol.tables.TableRow;
import io.tallyhouse.catalog.protocol.tables.TableRowOrBuilder;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.model.TableId;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.ArrayList;
import java.util.List;

/**
 * A commit is counted by the command that lands it, so no crash or resend can set the two apart. A busy table keeps its
 * counts in its own row, which it writes anyway, until they are <em>settled</em> into its tenant's meter before a report.
 */
public final class TableMeters {
    /** Settling a table costs as much as three commits that each write to the meter. */
    private static final long BUSY_WITHIN_MS = 10_000;

    private static final int TABLES_PER_STEP = 64;

    private TableMeters() {}

    /** By how much the table's live files differ from what has been counted of them. */
    public static long uncountedBytes(TableRowOrBuilder table) {
        long live = table.hasTombstone()
                ? 0
                : table.getHeadOrBuilder().getTotalsOrBuilder().getSizeBytes();
        return live - table.getMeteredBytes();
    }

    public static void count(TableRows table, TableRow before, Amounts used, WritableRows rows) {
        TableRow.Builder row = table.row;
        boolean wasUnsettled = row.hasUnsettled();
        int hour = Metered.hour(table.now.wallTimeMs());
        if (wasUnsettled && row.getUnsettled().getHour() != hour) {
            ShardMeters.add(rows, table.id.tenant(), row.getUnsettled());
            row.clearUnsettled();
        }
        row.setMeteredBytes(row.getMeteredBytes() + used.getGrowthBytes())
                .setUnsettled(HourAmounts.newBuilder()
                        .setHour(hour)
                        .setAmounts(Metered.plus(row.getUnsettled().getAmounts(), used)));
        if (row.hasTombstone() || table.now.wallTimeMs() - before.getHead().getUpdatedAtMs() > BUSY_WITHIN_MS) {
            ShardMeters.add(rows, table.id.tenant(), row.getUnsettled());
            row.clearUnsettled();
        }
        index(rows, table.id, wasUnsettled, row.hasUnsettled());
    }

    public static void index(WritableRows rows, TableId table, boolean wasUnsettled, boolean isUnsettled) {
        if (isUnsettled && !wasUnsettled) {
            rows.put(key(table.tenant(), table.serial()), TableRows.NO_VALUE);
        } else if (wasUnsettled && !isUnsettled) {
            rows.delete(key(table.tenant(), table.serial()));
        }
    }

    /** One step. The reply names the table at which the next begins, if there is one. */
    public static TableReply.Builder settle(Target from, WritableRows rows) {
        List<Target> tables = new ArrayList<>();
        try (Rows.Cursor cursor = rows.scan(
                key(from.getTenant(), from.getSerial()),
                ShardRowKind.UNSETTLED_TABLE.key().end())) {
            for (; cursor.valid() && tables.size() <= TABLES_PER_STEP; cursor.next()) {
                int serialAt = cursor.key().length - Long.BYTES;
                tables.add(Target.newBuilder()
                        .setTenant(Key.intAt(cursor.key(), serialAt - Integer.BYTES))
                        .setSerial(Key.longAt(cursor.key(), serialAt))
                        .build());
            }
        }
        for (Target table : Iterables.limit(tables, TABLES_PER_STEP)) {
            TableRow row = TableRows.stored(table, rows);
            if (row != null && row.hasUnsettled()) {
                ShardMeters.add(rows, table.getTenant(), row.getUnsettled());
                rows.put(
                        TableRows.key(table.getTenant(), table.getSerial(), RowKind.TABLE)
                                .bytes(),
                        row.toBuilder().clearUnsettled().build());
            }
            rows.delete(key(table.getTenant(), table.getSerial()));
        }
        return TableReply.newBuilder().addAllUnfinished(Iterables.skip(tables, TABLES_PER_STEP));
    }

    static boolean areAnyUnsettled(Rows rows) {
        try (Rows.Cursor cursor =
                rows.scan(key(0, 0), ShardRowKind.UNSETTLED_TABLE.key().end())) {
            return cursor.valid();
        }
    }

    private static byte[] key(int tenant, long serial) {
        return ShardRowKind.UNSETTLED_TABLE.key().addInt(tenant).addLong(serial).bytes();
    }
}
