package io.tallyhouse.catalog.client.commit;

import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.Tables;

/** Reads what was removed after a snapshot, which may be far more than the command that empties it could look through. */
record LaterRemovals(Tables tables, TableId table, long readSnapshot) {
    private static final int PAGE_FILES = 3_000;
    private static final int MOST_ROUNDS = 4;

    /** A snapshot up to which none of the read one's files has gone. The shard judges the rest. */
    long harmlessThrough() {
        long checked = readSnapshot;
        boolean tookLong = true;
        for (int round = 0; round < MOST_ROUNDS && tookLong; round++) {
            ChangeScan.Builder scan = ChangeScan.newBuilder()
                    .setDirection(ChangeScan.Direction.REMOVED)
                    .setAfterSnapshot(checked)
                    .setThroughSnapshot(Long.MAX_VALUE)
                    .setWithoutStatistics(true)
                    .setLimit(PAGE_FILES);
            do {
                tookLong = !scan.getPageToken().isEmpty();
                FilePage page = tables.changes(table, scan.build());
                for (FileEntry file : page.getFilesList()) {
                    if (file.getAddedSnapshot() <= readSnapshot) {
                        return file.getRemovedSnapshot() - 1;
                    }
                }
                scan.setThroughSnapshot(page.getSnapshotId()).setPageToken(page.getNextPageToken());
            } while (!scan.getPageToken().isEmpty());
            checked = scan.getThroughSnapshot();
        }
        return checked;
    }
}
