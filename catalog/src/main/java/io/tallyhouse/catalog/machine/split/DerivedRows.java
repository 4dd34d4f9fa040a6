package io.tallyhouse.catalog.machine.split;

import io.tallyhouse.catalog.machine.retention.PinIndex;
import io.tallyhouse.catalog.machine.rows.Censuses;
import io.tallyhouse.catalog.machine.rows.DueQueues;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ShardRowKind;
import io.tallyhouse.catalog.machine.rows.TableMeters;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.PinRow;
import io.tallyhouse.catalog.protocol.tables.TableRow;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ShardSplits;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** Keeps the shard's own rows in line with the rows of tables that come and go in a split. */
final class DerivedRows {
    private static final int TENANT_OFFSET = Integer.BYTES + 1;

    private DerivedRows() {}

    /** @param value null to delete the row */
    static void replace(WritableRows rows, byte[] key, byte @Nullable [] value) {
        if (key[0] != Rows.BULKY && RowOwner.of(key) instanceof RowOwner.OneTable) {
            // Of the family, these rows' keys say nothing.
            TableId table = new TableId(Key.intAt(key, 0), 1, Key.longAt(key, Integer.BYTES));
            byte kind = key[Key.TABLE_PREFIX_BYTES - 1];
            if (kind == RowKind.TABLE.marker()) {
                TableRow before = table(rows.get(key));
                TableRow after = table(value);
                DueQueues.move(rows, table, before, after);
                TableMeters.index(rows, table, before.hasUnsettled(), after.hasUnsettled());
                Censuses.adjust(rows, Censuses.read(rows), before, after);
            } else if (kind == RowKind.PIN.marker()) {
                PinIndex.replace(rows, table, Key.longAt(key, Key.TABLE_PREFIX_BYTES), pin(rows.get(key)), pin(value));
            }
        }
        if (value == null) {
            rows.delete(key);
        } else {
            rows.put(key, value);
        }
    }

    /** The hash of the table that a row of the whole shard points to, if it points to one. */
    static OptionalInt hashIn(byte[] key) {
        if (key.length <= TENANT_OFFSET || Key.intAt(key, 0) != 0) {
            return OptionalInt.empty();
        } else if (key[Integer.BYTES] == ShardRowKind.DUE_QUEUE.marker()) {
            DueQueues.Entry entry = DueQueues.entry(key);
            return OptionalInt.of(ShardSplits.hash(entry.tenant(), entry.serial()));
        } else if (key[Integer.BYTES] == ShardRowKind.PIN_INDEX.marker()
                || key[Integer.BYTES] == ShardRowKind.UNSETTLED_TABLE.marker()) {
            return OptionalInt.of(
                    ShardSplits.hash(Key.intAt(key, TENANT_OFFSET), Key.longAt(key, TENANT_OFFSET + Integer.BYTES)));
        }
        return OptionalInt.empty();
    }

    private static TableRow table(byte @Nullable [] row) {
        return row == null ? TableRow.getDefaultInstance() : StoredMessages.parse(TableRow.parser(), row);
    }

    private static @Nullable PinRow pin(byte @Nullable [] row) {
        return row == null ? null : StoredMessages.parse(PinRow.parser(), row);
    }
}
