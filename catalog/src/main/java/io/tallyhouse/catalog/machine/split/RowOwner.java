package io.tallyhouse.catalog.machine.split;

import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.ShardRowKind;
import io.tallyhouse.catalog.machine.rows.ShardTenants;
import io.tallyhouse.model.catalog.ShardSplits;
import io.tallyhouse.replication.Rows;
import java.util.Arrays;

/** Whose row a key names, as far as a split must know. */
sealed interface RowOwner {
    int KIND_OFFSET = Integer.BYTES;

    /** @param end the first key past the table's rows */
    @SuppressWarnings("ArrayRecordComponent")
    record OneTable(int hash, byte[] end) implements RowOwner {}

    /** Both shards of a split need it. */
    record Everyone() implements RowOwner {}

    /** @param end the first key that may be of another sort */
    @SuppressWarnings("ArrayRecordComponent")
    record ThisShard(byte[] end) implements RowOwner {}

    /** Nothing says what a split should do with it, so no split can end. */
    record Unknown() implements RowOwner {}

    static RowOwner of(byte[] key) {
        int start = key[0] == Rows.BULKY ? 1 : 0;
        if (key.length <= start + KIND_OFFSET) {
            return new ThisShard(Arrays.copyOf(key, key.length + 1));
        }
        int tenant = Key.intAt(key, start);
        byte marker = key[start + KIND_OFFSET];
        if (marker < 0) {
            // See ShardSection.
            return new ThisShard(endOf(key, start + KIND_OFFSET));
        } else if (tenant == 0) {
            return ofWholeShard(marker, endOf(key, start + KIND_OFFSET + 1));
        } else if (marker >= ShardTenants.MARKER) {
            return marker == ShardTenants.MARKER ? new Everyone() : new Unknown();
        }
        return new OneTable(
                ShardSplits.hash(tenant, Key.longAt(key, start + KIND_OFFSET)),
                endOf(key, start + KIND_OFFSET + Long.BYTES));
    }

    private static RowOwner ofWholeShard(byte marker, byte[] end) {
        for (ShardRowKind kind : ShardRowKind.values()) {
            if (kind.marker() == marker) {
                return kind.fate() == ShardRowKind.Fate.COPIED ? new Everyone() : new ThisShard(end);
            }
        }
        return new Unknown();
    }

    private static byte[] endOf(byte[] key, int prefixBytes) {
        return Key.after(Arrays.copyOf(key, prefixBytes));
    }
}
