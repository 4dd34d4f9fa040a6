package io.tallyhouse.iceberg.render;

import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.Tables;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads one rendering's changes page by page. Few renderings at once may read many, which bounds their memory. */
final class Changes implements AutoCloseable {
    private static final int PAGE_FILES = 2000;
    private static final int FEW_FILES = 5000;

    private final Tables tables;
    private final TableId table;
    private final Semaphore largeRenderings;
    private long files;
    private boolean large;

    Changes(Tables tables, TableId table, Semaphore largeRenderings) {
        this.tables = tables;
        this.table = table;
        this.largeRenderings = largeRenderings;
    }

    void forEach(ChangeScan.Direction direction, long afterSnapshot, long throughSnapshot, Consumer<FileEntry> action) {
        visit(direction, afterSnapshot, throughSnapshot, entry -> {
            action.accept(entry);
            return true;
        });
    }

    /** In the order in which the table gained the files. Stops, and returns false, if the visitor does. */
    boolean visit(
            ChangeScan.Direction direction, long afterSnapshot, long throughSnapshot, Predicate<FileEntry> visitor) {
        ChangeScan.Builder scan = ChangeScan.newBuilder()
                .setDirection(direction)
                .setAfterSnapshot(afterSnapshot)
                .setThroughSnapshot(throughSnapshot)
                .setLimit(PAGE_FILES);
        do {
            if (files > FEW_FILES && !large) {
                largeRenderings.acquireUninterruptibly();
                large = true;
            }
            FilePage page = tables.changes(table, scan.build());
            files += page.getFilesCount();
            if (!page.getFilesList().stream().allMatch(visitor)) {
                return false;
            }
            scan.setPageToken(page.getNextPageToken());
        } while (!scan.getPageToken().isEmpty());
        return true;
    }

    @Override
    public void close() {
        if (large) {
            largeRenderings.release();
        }
    }
}
