package io.tallyhouse.catalog.retention;

import static java.util.Objects.requireNonNull;

import io.tallyhouse.catalog.table.Key;
import io.tallyhouse.catalog.table.RowKind;
import io.tallyhouse.catalog.table.TableView;
import io.tallyhouse.catalog.table.proto.ListedPin;
import io.tallyhouse.catalog.table.proto.PinRow;
import io.tallyhouse.catalog.table.proto.TableQuery;
import io.tallyhouse.catalog.table.proto.Target;
import io.tallyhouse.replication.Rows;
import java.util.ArrayList;
import java.util.List;

/** The shard's pins and holds by tenant, so that listing them costs nothing for the tables that have none. */
public final class PinIndex {
    private static final int MARKER = 0x10;
    private static final int SERIAL_OFFSET = Integer.BYTES + 1 + Integer.BYTES;

    private PinIndex() {}

    static Key key(int tenant, long serial, long number) {
        return prefix(tenant).addLong(serial).addLong(number);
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
                        TableView.key(tenant, serial, RowKind.PIN)
                                .addLong(number)
                                .bytes(),
                        PinRow.parser()));
                pins.add(ListedPin.newBuilder()
                        .setSerial(serial)
                        .setNumber(number)
                        .setName(requireNonNull(TableView.stored(table, rows))
                                .getHead()
                                .getName())
                        .setSnapshotId(pin.getSnapshotId())
                        .setExpiresAtMs(pin.getLeaseEndWallMs())
                        .build());
            }
        }
        return pins;
    }

    private static Key prefix(int tenant) {
        return new Key().addInt(0).addByte(MARKER).addInt(tenant);
    }
}
