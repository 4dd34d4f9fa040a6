package io.tallyhouse.iceberg.compat;

import com.google.common.collect.Sets;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.Schema;

/**
 * PyIceberg before 0.12 takes {@code s != 'keep'} to be true of a whole file that has one null or NaN in {@code s}, and drops
 * it unread. A commit does not carry its condition, so this refuses each drop that may have come about in that way. See
 * journal/bugs/pyiceberg-delete-drops-a-file-with-a-null.md.
 */
final class UnreadDrops {
    /** The snapshot property by which a writer says that its condition has no inequality, or rules nulls out. */
    private static final String VOUCHED = "tallyhouse.null-safe-filter";

    private final Schema schema;
    private final boolean isAtRisk;
    private final Map<String, String> doubtfulColumnByLocation = new HashMap<>();

    UnreadDrops(Optional<PyIceberg> sender, Schema schema) {
        this.schema = schema;
        this.isAtRisk = sender.filter(PyIceberg::dropsFilesForOneNull).isPresent();
    }

    /** Takes a file that the commit may drop, with the statistics by which the sender judged it. */
    void note(ContentFile<?> file) {
        if (!isAtRisk) {
            return;
        }
        Map<Integer, Long> nulls = Objects.requireNonNullElse(file.nullValueCounts(), Map.of());
        Map<Integer, Long> nans = Objects.requireNonNullElse(file.nanValueCounts(), Map.of());
        for (int fieldId : Sets.union(nulls.keySet(), nans.keySet())) {
            long incomparable = nulls.getOrDefault(fieldId, 0L) + nans.getOrDefault(fieldId, 0L);
            // A condition cannot name a field in a list or a map, and those have no accessor.
            if (incomparable > 0 && incomparable < file.recordCount() && schema.accessorForField(fieldId) != null) {
                doubtfulColumnByLocation.put(file.location(), schema.findColumnName(fieldId));
                return;
            }
        }
    }

    void refuse(List<SnapshotDraft> drafts, Tables tables, TableId table) {
        for (int index = 0; isAtRisk && index < drafts.size(); index++) {
            SnapshotDraft draft = drafts.get(index);
            // The files that it has read go in a snapshot of another kind.
            if (draft.getOperation() != Operation.DELETE
                    || Boolean.parseBoolean(draft.getSummaryMap().get(VOUCHED))) {
                continue;
            }
            Optional<String> column = draft.getRemoveList().stream()
                    .map(path -> doubtfulColumnByLocation.get(TablePaths.uri(table, path)))
                    .filter(Objects::nonNull)
                    .findFirst();
            if (column.isPresent() && !replacesAllRows(drafts, index, tables.head(TableRef.byId(table)))) {
                throw Failure.UNSUPPORTED.because(
                        ("this commit drops, unread, a file that has some nulls or NaNs in '%s'. For a filter with != or"
                                        + " 'not in', PyIceberg before 0.12 does so even if other rows should stay. Upgrade PyIceberg, or use SQL."
                                        + " If the filter has no such test, pass snapshot_properties={\"%s\": \"true\"}")
                                .formatted(column.get(), VOUCHED));
            }
        }
    }

    /** As an overwrite with no filter does, which is too common to refuse. */
    static boolean replacesAllRows(List<SnapshotDraft> drafts, int deleting, Head head) {
        long growth = drafts.subList(0, deleting + 1).stream()
                .mapToLong(draft -> draft.getAddCount() - draft.getRemoveCount())
                .sum();
        return head.getTotals().getDataFiles() + growth == 0
                && deleting + 1 < drafts.size()
                && drafts.get(deleting + 1).getOperation() == Operation.APPEND;
    }
}
