package io.tallyhouse.data.filing;

import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.data.decoder.RowFile;
import io.tallyhouse.data.decoder.RowFiles;
import io.tallyhouse.data.decoder.UnreadableFileException;
import io.tallyhouse.data.pruning.PartitionFit;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.apache.iceberg.StructLike;

/** Reads the rows of files whose footers cannot show that they fit their partitions, in a child process. */
public record MisfiledRows(ReaderProcesses readers, ObjectStore store, TableId table, TableLayout layout) {
    /**
     * Describes the file's first row that is outside its partition.
     *
     * @throws UnreadableFileException if none was found before the reading failed
     */
    public Optional<String> firstIn(FileEntry file, PartitionFit fit) {
        Function<StructLike, Optional<String>> misplaced = fit.misplacedColumn(file);
        List<String> found = new ArrayList<>();
        RowFile rows = new RowFiles(store, table, layout, readers, () -> {})
                .open(List.of(file))
                .iterator()
                .next();
        try {
            rows.forEachRow(fit.columns(), (row, position) -> {
                if (found.isEmpty()) {
                    misplaced
                            .apply(row)
                            .ifPresent(column ->
                                    found.add("file '%s', row %d: the value of '%s' is not in the file's partition"
                                            .formatted(TablePaths.uri(table, file.getPath()), position + 1, column)));
                }
            });
        } catch (UnreadableFileException problem) {
            if (found.isEmpty()) {
                throw problem;
            }
        }
        return found.stream().findFirst();
    }
}
