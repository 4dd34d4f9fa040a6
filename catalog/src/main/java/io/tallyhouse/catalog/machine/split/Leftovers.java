package io.tallyhouse.catalog.machine.split;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.protocol.Shares;
import io.tallyhouse.catalog.protocol.tables.Share;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.ArrayList;
import java.util.List;

/** Deletes the rows of tables that are not the shard's, as mere rows: their objects are another shard's now. */
final class Leftovers {
    private Leftovers() {}

    /** Looks at up to {@code limit} keys. */
    static void discard(Share.Builder share, int limit, WritableRows rows) {
        Share before = share.build();
        if (!Shares.canDiscard(before)) {
            return;
        }
        List<byte[]> unneeded = new ArrayList<>();
        try (Rows.Cursor cursor = rows.scan(before.getDiscardFrom().toByteArray(), CopyPage.END_OF_ROWS)) {
            for (int looks = 0; cursor.valid() && looks < limit; looks++) {
                byte[] key = cursor.key();
                switch (RowOwner.of(key)) {
                    case RowOwner.ThisShard own when !ChangedKeys.isOne(key) -> cursor.seek(own.end());
                    case RowOwner.OneTable table when Shares.owns(before, table.hash()) -> cursor.seek(table.end());
                    case RowOwner.ThisShard _, RowOwner.OneTable _ -> {
                        unneeded.add(key);
                        cursor.next();
                    }
                    case RowOwner.Everyone _, RowOwner.Unknown _ -> cursor.next();
                }
            }
            if (cursor.valid()) {
                share.setDiscardFrom(ByteString.copyFrom(cursor.key()));
            } else {
                share.clearDiscardFrom();
            }
        }
        unneeded.forEach(key -> DerivedRows.replace(rows, key, null));
    }
}
