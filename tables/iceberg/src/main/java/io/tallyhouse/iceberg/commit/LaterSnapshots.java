package io.tallyhouse.iceberg.commit;

import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.util.List;
import java.util.function.Predicate;

/** What the commits that overtook an engine did, up to this head. One that has expired may have done anything. */
record LaterSnapshots(Tables tables, TableListing head) {
    private static final int PAGE_SIZE = 1000;

    boolean mayHaveChangedRows(long afterId) {
        return mayInclude(afterId, snapshot -> switch (snapshot.getOperation()) {
            case REPLACE -> false;
            case APPEND -> snapshot.getAdded().getDataFiles() > 0;
            default -> true;
        });
    }

    /** Compaction commits a native replace, which keeps the table's rows as they are. */
    boolean areAllCompactions(long afterId) {
        return !mayInclude(
                afterId, snapshot -> snapshot.getOperation() != Operation.REPLACE || snapshot.getAlias() != 0);
    }

    boolean mayHaveReplacedTable(long afterId) {
        return mayInclude(afterId, snapshot -> snapshot.getView().getReplacesTable());
    }

    private boolean mayInclude(long afterId, Predicate<Snapshot> wanted) {
        for (long lastId = afterId; lastId < head.snapshotId(); ) {
            List<Snapshot> page = tables.snapshots(TableRef.byId(head.table()), lastId, PAGE_SIZE);
            if (page.isEmpty()) {
                return true;
            }
            for (Snapshot snapshot : page) {
                long parentId = snapshot.getId() - snapshot.getSkippedIds() - 1;
                if (parentId > lastId || wanted.test(snapshot)) {
                    return true;
                }
                lastId = snapshot.getId();
            }
        }
        return false;
    }
}
