package io.tallyhouse.catalog.machine.retention;

import static java.util.Objects.requireNonNull;

import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ShardRowKind;
import io.tallyhouse.catalog.machine.rows.TableRows;
import io.tallyhouse.catalog.protocol.tables.ListedPin;
import io.tallyhouse.catalog.protocol.tables.PinRow;
import io.tallyhouse.catalog.protocol.tables.TableQuery;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.model.TableId;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The shard's pins and holds by tenant, so that listing them costs nothing for the tables that have none. */
public final class PinIndex {
    private static final int SERIAL_OFFSET = Integer.BYTES + 1 + Integer.BYTES;

    private PinIndex() {}

    static Key key(int tenant, long serial, long number) {
        return prefix(tenant).addLong(serial).addLong(number);
    }

    /** Lists and counts a pin whose row is copied from another shard, or deleted since another has it. */
    public static void replace(
            WritableRows rows, TableId table, long number, @Nullable PinRow before, @Nullable PinRow after) {
        byte[] key = key(table.tenant(), table.serial(), number).bytes();
        if (after == null) {
            rows.delete(key);
        } else {
            rows.put(key, TableRows.NO_VALUE);
        }
        PinCounts.adjust(rows, table.tenant(), counted(after) - counted(before));
    }

    /** Those from the target's table and the page's pin number on. */
    public static List<ListedPin> page(Target from, TableQuery.Page page, Rows rows) {
        List<ListedPin> pins = new ArrayList<>();
        int tenant = from.getTenant();
        try (Rows.Cursor cursor = rows.scan(
                key(tenant, from.getSerial(), page.getFrom()).bytes(),
                prefix(tenant).end())) {
            for (; cursor.valid() && pins.size() < page.getLimit(); cursor.next()) {
                long serial = Key.longAt(cursor.key(), SERIAL_OFFSET);
                long number = Key.longAt(cursor.key(), SERIAL_OFFSET + Long.BYTES);
                Target table = from.toBuilder().setSerial(serial).build();
                PinRow pin = requireNonNull(rows.get(
                        TableRows.key(tenant, serial, RowKind.PIN)
                                .addLong(number)
                                .bytes(),
                        PinRow.parser()));
                pins.add(ListedPin.newBuilder()
                        .setSerial(serial)
                        .setNumber(number)
                        .setName(requireNonNull(TableRows.stored(table, rows))
                                .getHead()
                                .getName())
                        .setSnapshotId(pin.getSnapshotId())
                        .setExpiresAtMs(pin.getLeaseEndWallMs())
                        .build());
            }
        }
        return pins;
    }

    private static int counted(@Nullable PinRow pin) {
        return pin == null || pin.getHolder().isEmpty() ? 0 : 1;
    }

    private static Key prefix(int tenant) {
        return ShardRowKind.PIN_INDEX.key().addInt(tenant);
    }
}
