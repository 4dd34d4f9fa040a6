package io.tallyhouse.catalog.client.commit;

import io.tallyhouse.catalog.protocol.tables.FileChanges.Removal;
import io.tallyhouse.data.filing.MisfiledRows;
import io.tallyhouse.data.filing.StrayRows;
import io.tallyhouse.data.pruning.Filter;
import io.tallyhouse.data.pruning.PartitionFilter;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.PartitionRemoval;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.StructLike;

/** The files that a {@link PartitionRemoval} means. It holds one page of them at a time. */
record RemovedPartitions(Tables tables, TableId table, TableLayout layout, PartitionRemoval removal) {
    private static final int PAGE_FILES = 3_000;

    /** Entries with their statistics are many times as large. */
    private static final int MEASURED_PAGE_FILES = 500;

    /** A filter picks partitions, but is about rows. This comes before the stage, for which the table's writers wait. */
    void requireNoStrayRow(MisfiledRows search) {
        if (!removal.filterJson().isEmpty()) {
            StrayRows strays = new StrayRows(search, Filter.parse(filterSchema(), removal.filterJson()));
            forEachPage(FileScan.newBuilder().setLimit(MEASURED_PAGE_FILES), strays::refuseIn);
        }
    }

    void addTo(CommitParts parts) {
        forEachPage(
                FileScan.newBuilder().setWithoutStatistics(true).setLimit(PAGE_FILES),
                files -> files.forEach(file ->
                        parts.add(Removal.newBuilder().setPath(file.getPath()).build())));
    }

    private void forEachPage(FileScan.Builder scan, Consumer<List<FileEntry>> action) {
        Predicate<FileEntry> goes = removal.filterJson().isEmpty() ? _ -> true : whollyMatched();
        scan.setSnapshotId(removal.withoutFiles().getReadSnapshotId())
                .setFilterJson(removal.filterJson())
                .setFilterSchemaId(removal.filterSchemaId());
        do {
            FilePage page = tables.files(TableRef.byId(table), scan.build());
            action.accept(page.getFilesList().stream().filter(goes).toList());
            scan.setPageToken(page.getNextPageToken());
        } while (!scan.getPageToken().isEmpty());
    }

    /** Delete files stay, since they may reach other partitions. Compaction removes those that are left with no use. */
    private Predicate<FileEntry> whollyMatched() {
        Filter filter = Filter.parse(filterSchema(), removal.filterJson());
        Map<Integer, PartitionFilter> bySpec = new HashMap<>();
        return file -> {
            if (file.getKind() != FileKind.DATA) {
                return false;
            }
            PartitionFilter partitions = bySpec.computeIfAbsent(file.getSpecId(), id -> filter.partitions(layout, id));
            StructLike partition = Partitions.values(layout.spec(file.getSpecId()), file.getPartition());
            boolean isWhole = partitions.allMatch(partition);
            if (!isWhole && partitions.mayMatch(partition)) {
                throw Failure.INVALID.because("the filter may match only some rows of the partition of '%s'"
                        .formatted(TablePaths.uri(table, file.getPath())));
            }
            return isWhole;
        };
    }

    private Schema filterSchema() {
        int id = removal.filterSchemaId();
        if (id == layout.schema().schemaId()) {
            return layout.schema();
        }
        return tables.parts(table, DefinitionPart.Kind.SCHEMA, List.of(id)).stream()
                .findAny()
                .map(part -> SchemaParser.fromJson(part.getJson()))
                .orElseThrow(() -> Failure.CONFLICT.because("the table has no schema " + id));
    }
}
