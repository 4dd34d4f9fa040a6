package io.tallyhouse.catalog.table.state;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.replication.Rows;

/** Lists what a range of snapshots added or removed, at the cost of those files alone. */
final class ChangeListing {
    private ChangeListing() {}

    static FilePage changes(TableView table, ChangeScan scan) {
        long through = Math.min(scan.getThroughSnapshot(), table.head().getSnapshotId());
        FilePage.Builder page = FilePage.newBuilder().setSnapshotId(through);
        if (scan.getAfterSnapshot() >= through) {
            return page.build();
        }
        RowKind index = scan.getDirection() == ChangeScan.Direction.ADDED ? RowKind.ADDITION : RowKind.REMOVAL;
        Key from = scan.getPageToken().isEmpty()
                ? table.key(index).addLong(Math.max(0, scan.getAfterSnapshot() + 1))
                : table.key(index).add(scan.getPageToken().toByteArray());
        PageBudget budget = new PageBudget(scan.getLimit());
        try (Rows.Cursor cursor =
                table.scan(from.bytes(), table.key(index).addLong(through + 1).bytes())) {
            for (; cursor.valid() && budget.hasRoom(); cursor.next()) {
                page.addFiles(budget.take(Entries.byKey(table, cursor.value())));
            }
            if (cursor.valid()) {
                page.setNextPageToken(ByteString.copyFrom(Key.tail(cursor.key(), Key.TABLE_PREFIX_BYTES)));
            }
        }
        return page.build();
    }
}
