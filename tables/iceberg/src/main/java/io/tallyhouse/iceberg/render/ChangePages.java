package io.tallyhouse.iceberg.render;

import io.tallyhouse.iceberg.DeleteTargets;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.runtime.LargeWork;
import io.tallyhouse.runtime.OutageRetries;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads one rendering's changes page by page. Few renderings at once may read many, which bounds their memory. */
final class ChangePages implements AutoCloseable {
    static final int FEW_FILES = 5000;

    private static final int PAGE_FILES = 2000;

    private final Tables tables;
    private final TableId table;
    private final LargeWork.Place place;
    private final AtomicLong files = new AtomicLong();

    ChangePages(Tables tables, TableId table, LargeWork largeRenderings) {
        this.tables = tables;
        this.table = table;
        this.place = largeRenderings.placeFor(table.tenant());
    }

    /** For a rendering that is known to be large, which then has nothing in memory while it waits. */
    void awaitPlace(BooleanSupplier isAwaited) {
        if (!place.tryTake()) {
            place.take();
            if (!isAwaited.getAsBoolean()) {
                throw Failure.UNAVAILABLE.because("the rendering's readers left before its turn came");
            }
        }
    }

    /** A large rendering repeats a step that meets a passing fault, since starting again might never end. */
    <T> T step(OutageRetries.Transfer<T> step) {
        try {
            return files.get() > FEW_FILES ? OutageRetries.run(step) : step.run();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw Failure.UNAVAILABLE.because("the rendering was interrupted", interrupted);
        }
    }

    void forEach(ChangeScan.Direction direction, long afterSnapshot, long throughSnapshot, Consumer<FileEntry> action) {
        visit(direction, afterSnapshot, throughSnapshot, entry -> {
            action.accept(entry);
            return true;
        });
    }

    /**
     * In the order in which the table gained the files. Of those added, it passes only the ones that the last snapshot still has.
     * Stops, and returns false, if the visitor does.
     */
    boolean visit(
            ChangeScan.Direction direction, long afterSnapshot, long throughSnapshot, Predicate<FileEntry> visitor) {
        ChangeScan.Builder scan = ChangeScan.newBuilder()
                .setDirection(direction)
                .setAfterSnapshot(afterSnapshot)
                .setThroughSnapshot(throughSnapshot)
                .setOnlyLive(direction == ChangeScan.Direction.ADDED)
                .setLimit(PAGE_FILES);
        do {
            FilePage page = page(() -> tables.changes(table, scan.build()));
            if (!page.getFilesList().stream().allMatch(visitor)) {
                return false;
            }
            scan.setPageToken(page.getNextPageToken());
        } while (!scan.getPageToken().isEmpty());
        return true;
    }

    DeleteTargets targetsIn(long snapshotId) {
        return new DeleteTargets(scan -> page(() -> tables.files(TableRef.byId(table), scan)), snapshotId);
    }

    private FilePage page(OutageRetries.Transfer<FilePage> read) {
        if (files.get() > FEW_FILES) {
            place.take();
        }
        FilePage page = step(read);
        files.addAndGet(page.getFilesCount());
        return page;
    }

    @Override
    public void close() {
        place.close();
    }
}
