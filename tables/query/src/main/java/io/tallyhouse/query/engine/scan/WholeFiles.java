package io.tallyhouse.query.engine.scan;

import com.google.common.collect.Iterables;
import io.tallyhouse.client.FileListing;
import io.tallyhouse.client.ListedFile;
import io.tallyhouse.data.columns.Footers;
import io.tallyhouse.data.columns.StatedMetrics;
import io.tallyhouse.data.pruning.Filter;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.iceberg.expressions.Expression;

/**
 * Finds the files of which a DELETE takes every row. Only a file's own statistics count, since a writer may have put it in the
 * wrong partition. If its commit did not prove them, its footer must.
 */
final class WholeFiles {
    private static final int FOOTERS_AT_ONCE = 16;

    private final PinnedTable table;
    private final Predicate<FileEntry> mayKeepARow;

    /** @param kept passes at least the rows that stay */
    WholeFiles(PinnedTable table, Expression kept) {
        this.table = table;
        this.mayKeepARow = Filter.of(table.schema(), kept).files();
    }

    /** Their locations. */
    Set<String> among(Iterable<ListedFile> measured) {
        Set<String> whole = new HashSet<>();
        for (List<ListedFile> some : Iterables.partition(measured, FileListing.LEAN_PAGE_FILES)) {
            List<ListedFile> unproved = new ArrayList<>();
            for (ListedFile file : some) {
                if (!keepsNoRow(file.entry(), file.entry().getColumnsList())) {
                    continue;
                }
                if (file.entry().getStatisticsProved()) {
                    whole.add(file.file().location());
                } else {
                    unproved.add(file);
                }
            }
            ParallelSteps.map(
                            unproved, FOOTERS_AT_ONCE, file -> Optional.of(file).filter(this::isWholeByFooter))
                    .forEach(found ->
                            found.ifPresent(file -> whole.add(file.file().location())));
        }
        return whole;
    }

    private boolean isWholeByFooter(ListedFile file) {
        FileEntry entry = file.entry();
        Footers.Content content =
                (offset, length) -> table.storage().read(file.file().location(), offset, length);
        return Footers.hasTableColumns(entry)
                && Footers.schema(content, entry.getSizeBytes(), () -> {})
                        .flatMap(footer -> table.columns()
                                .identifyIfReadable(footer.root())
                                .map(root -> StatedMetrics.proved(entry, footer.metrics(), root)))
                        .filter(proved -> keepsNoRow(entry, proved))
                        .isPresent();
    }

    private boolean keepsNoRow(FileEntry file, List<ColumnMetrics> statistics) {
        return file.getKind() == FileKind.DATA
                && file.getRecordCount() > 0
                && !mayKeepARow.test(file.toBuilder()
                        .clearColumns()
                        .addAllColumns(statistics)
                        .setStatisticsProved(true)
                        .build());
    }
}
