package io.tallyhouse.catalog.machine.split;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.ShardRowKind;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.model.catalog.ShardSplits;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.Arrays;

/** The keys of the moving rows that have been written since their copying began, numbered from zero. */
final class ChangedKeys {
    private ChangedKeys() {}

    static void note(WritableRows rows, ShardSplit split, byte[] key) {
        boolean isNeeded = switch (RowOwner.of(key)) {
            case RowOwner.OneTable table -> ShardSplits.covers(split, table.hash());
            case RowOwner.Everyone _, RowOwner.Unknown _ -> true;
            case RowOwner.ThisShard _ -> false;
        };
        if (isNeeded) {
            long number = count(rows);
            rows.put(prefix().addLong(number).bytes(), key.clone());
            rows.put(prefix().bytes(), Longs.toByteArray(number + 1));
        }
    }

    static long count(Rows rows) {
        byte[] count = rows.get(prefix().bytes());
        return count == null ? 0 : Longs.fromByteArray(count);
    }

    static Rows.Cursor from(Rows rows, long number) {
        return rows.scan(prefix().addLong(number).bytes(), prefix().end());
    }

    static boolean isOne(byte[] key) {
        byte[] prefix = prefix().bytes();
        return key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
    }

    private static Key prefix() {
        return ShardRowKind.CHANGED_KEY.key();
    }
}
