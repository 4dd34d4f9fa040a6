package io.tallyhouse.catalog.machine.files;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.rows.PageBudget;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.EncodedFilePage;

/** Lists what a range of snapshots added or removed, at the cost of those files alone. */
public final class ChangeListing {
    private ChangeListing() {}

    public static EncodedFilePage changes(TableView table, ChangeScan scan) {
        long through = Math.min(scan.getThroughSnapshot(), table.head().getSnapshotId());
        EncodedFilePage.Builder page = EncodedFilePage.newBuilder().setSnapshotId(through);
        if (scan.getAfterSnapshot() >= through) {
            return page.build();
        }
        byte[] from = scan.getPageToken().isEmpty()
                ? Longs.toByteArray(Math.max(0, scan.getAfterSnapshot() + 1))
                : scan.getPageToken().toByteArray();
        if (from.length < Long.BYTES) {
            throw Failure.INVALID.because("the page token is not from this listing");
        }
        PageBudget budget = new PageBudget(scan.getLimit());
        try (ChangeCursor changes = new ChangeCursor(table, scan.getDirection(), from, through)) {
            ChangeCursor.Change change = changes.next();
            for (; change != null && budget.hasRoom(); change = changes.next()) {
                if (scan.getOnlyLive()
                        && !change.entry().isLive()
                        && change.entry().removedSnapshot() <= through) {
                    budget.skip(1);
                    continue;
                }
                ByteString file = change.entry().listed();
                page.addFiles(scan.getWithoutStatistics() ? EntrySketch.withoutStatistics(file) : file);
                budget.take(file.size());
            }
            byte[] next = change == null ? changes.pausedAt() : change.position();
            if (next != null) {
                page.setNextPageToken(ByteString.copyFrom(next));
            }
        }
        return page.build();
    }
}
