package io.tallyhouse.iceberg.compat;

import io.tallyhouse.data.columns.Footers;
import io.tallyhouse.data.columns.StatedMetrics;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.data.pruning.TrustedMetrics;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileMetrics;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;

/**
 * An engine drops a file unread if its bounds match a filter. Before level 7, a commit kept PyIceberg's bounds although they left
 * out a row group, and manifests show those until compaction has rewritten the file. See journal/design/proved-bounds.md.
 */
final class UnprovedDrops {
    private static final int FOOTERS_AT_ONCE = 8;

    private final ObjectStore store;
    private final TableId table;
    private final TableLayout layout;
    private final Map<String, FileEntry> doubtfulByPath = new HashMap<>();

    UnprovedDrops(ObjectStore store, TableId table, TableLayout layout) {
        this.store = store;
        this.table = table;
        this.layout = layout;
    }

    /** Takes a file that the commit may drop, with the statistics by which the sender judged it. */
    void note(ContentFile<?> file) {
        if (file.content() != FileContent.DATA
                || file.format() != FileFormat.PARQUET
                || file.splitOffsets() == null
                || file.splitOffsets().size() < 2) {
            return;
        }
        FileEntry entry = FileEntry.newBuilder()
                .setPath(file.location().substring(TablePaths.uri(table, "").length()))
                .setRecordCount(file.recordCount())
                .build();
        List<ColumnMetrics> doubtful = FileMetrics.of(file, layout.measuredColumns()).stream()
                .filter(column -> TrustedMetrics.mayLeaveOutARowGroup(entry, column))
                .toList();
        if (!doubtful.isEmpty() && !entry.getPath().startsWith(TablePaths.COMPACTED)) {
            doubtfulByPath.put(
                    entry.getPath(), entry.toBuilder().addAllColumns(doubtful).build());
        }
    }

    /** @param mayDropUnread whether the snapshot at an index may have judged files by their bounds */
    void refuse(List<SnapshotDraft> drafts, IntPredicate mayDropUnread) {
        if (doubtfulByPath.isEmpty()) {
            return;
        }
        TableColumns columns = TableColumns.of(layout);
        IntStream.range(0, drafts.size())
                .filter(mayDropUnread)
                .boxed()
                .flatMap(index -> drafts.get(index).getRemoveList().stream())
                .map(doubtfulByPath::get)
                .filter(Objects::nonNull)
                .gather(Gatherers.mapConcurrent(
                        FOOTERS_AT_ONCE, file -> Optional.of(file).filter(_ -> mayMislead(file, columns))))
                .flatMap(Optional::stream)
                .findFirst()
                .ifPresent(file -> {
                    throw Failure.UNSUPPORTED.because(("this commit drops '%s', whose bounds may leave out some of its"
                                    + " rows: make this change in SQL, or after compaction has rewritten that file")
                            .formatted(TablePaths.uri(table, file.getPath())));
                });
    }

    private boolean mayMislead(FileEntry file, TableColumns columns) {
        return store.find(TablePaths.key(table, file.getPath()))
                .flatMap(object -> Footers.schema(store, object, () -> {}))
                .filter(footer -> StatedMetrics.mayMislead(file, footer, columns, layout.schema()))
                .isPresent();
    }
}
