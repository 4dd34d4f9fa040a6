package io.tallyhouse.catalog.machine.commit;

import io.tallyhouse.catalog.protocol.Metered;
import io.tallyhouse.catalog.protocol.tables.CommitHeader;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Totals;
import java.util.List;

/**
 * A tenant that has reached its quota may change and remove rows, but not gain any. The shard judges this, since only it
 * knows what a commit removes, and whether the commit is the resend of one that landed before.
 */
final class StorageQuota {
    private StorageQuota() {}

    static void check(CommitHeader header, List<Totals.Builder> added, List<Totals.Builder> removed) {
        if (header.getReachedQuotaBytes() == 0 || header.getRestore()) {
            return;
        }
        long gained = 0;
        for (int step = 0; step < added.size(); step++) {
            if (header.getCommit().getSnapshots(step).getOperation() != Operation.REPLACE) {
                gained += added.get(step).getRecords()
                        - added.get(step).getPositionDeletes()
                        - removed.get(step).getRecords();
            }
        }
        if (gained > 0) {
            throw Metered.storageRefusal(header.getReachedQuotaBytes());
        }
    }
}
