package io.tallyhouse.data.filing;

import com.google.common.collect.Lists;
import io.tallyhouse.data.columns.Footers;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.data.decoder.UnreadableFileException;
import io.tallyhouse.data.pruning.Filter;
import io.tallyhouse.data.pruning.PartitionFit;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.StoredObject;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Refuses to let a filter remove a file by its partition, unless its rows are in that partition. Proved statistics mostly show
 * that. Otherwise the footer does, or at last the rows.
 */
public final class StrayRows {
    private static final int FOOTERS_AT_ONCE = 16;

    private final MisfiledRows search;
    private final Filter filter;
    private final TableColumns columns;
    private final Map<Integer, PartitionFit> bySpec = new ConcurrentHashMap<>();
    private final Semaphore largeFooter = new Semaphore(1);

    public StrayRows(MisfiledRows search, Filter filter) {
        this.search = search;
        this.filter = filter;
        this.columns = TableColumns.of(search.layout());
    }

    public void refuseIn(List<FileEntry> files) {
        List<FileEntry> unproved = files.stream()
                .filter(file -> file.getKeyMetadata().isEmpty() && !fit(file).isAlwaysRight())
                .filter(file -> !(file.getStatisticsProved() && fit(file).isStatedBy(file)))
                .toList();
        if (unproved.isEmpty()) {
            return;
        }
        List<Optional<StoredObject>> objects = search.store()
                .findAll(Lists.transform(unproved, file -> TablePaths.key(search.table(), file.getPath())));
        // A file that the store has lost has no row left to lose.
        List<Optional<FileEntry>> toRead = IntStream.range(0, unproved.size())
                .filter(index -> objects.get(index).isPresent())
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        FOOTERS_AT_ONCE,
                        index -> Optional.of(unproved.get(index))
                                .filter(file -> !isShownByFooter(
                                        file, objects.get(index).orElseThrow()))))
                .toList();
        toRead.forEach(file -> file.ifPresent(this::refuseByRows));
    }

    private boolean isShownByFooter(FileEntry file, StoredObject object) {
        if (!Footers.hasTableColumns(file)) {
            return false;
        }
        AtomicBoolean isLarge = new AtomicBoolean();
        try {
            // Without a footer, no reader shows any of its rows.
            return Footers.schema(search.store(), object, () -> {
                        largeFooter.acquireUninterruptibly();
                        isLarge.set(true);
                    })
                    .map(footer -> columns.identifyIfReadable(footer.root())
                            .filter(root -> fit(file).isShownBy(footer.metrics().byId(root), file))
                            .isPresent())
                    .orElse(true);
        } finally {
            largeFooter.release(isLarge.get() ? 1 : 0);
        }
    }

    private void refuseByRows(FileEntry file) {
        Optional<String> problem;
        try {
            problem = search.firstIn(file, fit(file));
        } catch (UnreadableFileException unreadable) {
            problem = Optional.of("the rows of file '%s' cannot be checked against its partition: %s"
                    .formatted(TablePaths.uri(search.table(), file.getPath()), unreadable.getMessage()));
        }
        if (problem.isPresent()) {
            throw Failure.INVALID.because(problem.get()
                    + "; delete fewer files at a time in SQL, or remove the file by its path in a commit");
        }
    }

    private PartitionFit fit(FileEntry file) {
        return bySpec.computeIfAbsent(file.getSpecId(), id -> new PartitionFit(search.layout(), id, filter));
    }
}
