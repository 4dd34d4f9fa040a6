package io.tallyhouse.catalog.machine.commit;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ScannedRow;
import java.util.List;

/** Which snapshots the head still builds on, by rows that lead from each restore to the snapshot that it restored. */
final class RestoreLinks {
    private RestoreLinks() {}

    static Key key(TableView table, RowKind links, long restoreId) {
        return table.key(links).addLong(~restoreId);
    }

    static void link(TableEdit table, RowKind links, long restoreId, long restoredId) {
        table.put(key(table, links, restoreId), Longs.toByteArray(restoredId));
    }

    /** The last snapshot up to this one on which the head builds. */
    static long baseUpTo(TableView table, RowKind links, long snapshotId) {
        long base = table.head().getSnapshotId();
        while (base > snapshotId) {
            List<ScannedRow> newest = table.take(
                    key(table, links, base).bytes(),
                    key(table, links, snapshotId).bytes(),
                    1);
            base = newest.isEmpty()
                    ? snapshotId
                    : Longs.fromByteArray(newest.getFirst().value());
        }
        return base;
    }
}
