package io.tallyhouse.catalog.files;

import io.tallyhouse.catalog.legacy.Tail;
import io.tallyhouse.catalog.table.RowKind;
import io.tallyhouse.catalog.table.TableEdit;
import io.tallyhouse.catalog.table.TableView;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.ColumnStatistics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.TableStatistics;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A table's statistics by column, as a commit changes them. */
public final class ColumnSums {
    /** Stands for the columns of files that measured none, so that a column that is first measured later is unbounded. */
    private static final int UNMEASURED = -1;

    private final Map<Integer, ColumnStatistics.Builder> columns = new LinkedHashMap<>();
    private boolean changed;

    public ColumnSums(List<ColumnStatistics> start) {
        start.forEach(column -> columns.put(column.getFieldId(), column.toBuilder()));
        changed = !start.isEmpty();
    }

    public static List<ColumnStatistics> stored(TableView table) {
        TableStatistics statistics = table.find(table.key(RowKind.STATISTICS), TableStatistics.parser());
        return statistics == null ? List.of() : statistics.getColumnsList();
    }

    /** The stored row leaves {@link EntryWriter young} files out. */
    public static ColumnSums withYoungFiles(TableView table) {
        ColumnSums sums = new ColumnSums(stored(table));
        Tail.read(table, 0, Long.MAX_VALUE).forEach(entry -> sums.add(entry.parse()));
        table.openChunk.entries(0, Long.MAX_VALUE).forEach(entry -> sums.add(entry.parse()));
        return sums;
    }

    public void add(FileEntry file) {
        if (file.getKind() != FileKind.DATA) {
            return;
        }
        changed = true;
        boolean othersCameFirst = !columns.isEmpty();
        for (ColumnMetrics metrics : file.getColumnsList()) {
            ColumnStatistics.Builder column = columns.get(metrics.getFieldId());
            // Replacing a table can give a field id to a column of another type.
            if (column == null || column.getOrder() != metrics.getOrder()) {
                column = ColumnStatistics.newBuilder()
                        .setFieldId(metrics.getFieldId())
                        .setOrder(metrics.getOrder())
                        .setUnbounded(othersCameFirst);
                columns.put(metrics.getFieldId(), column);
            }
            count(column, metrics, 1);
        }
        widen(file);
        keepATrace();
    }

    /** For a data file that has been counted already. */
    void widen(FileEntry file) {
        Set<Integer> bounded = new HashSet<>();
        for (ColumnMetrics metrics : file.getColumnsList()) {
            ColumnStatistics.Builder column = columns.get(metrics.getFieldId());
            if (column != null && column.getOrder() == metrics.getOrder() && boundsItsValues(metrics, file)) {
                bounded.add(metrics.getFieldId());
                widen(column, metrics);
            }
        }
        if (bounded.size() < columns.size() && file.getRecordCount() > 0) {
            columns.values().stream()
                    .filter(column -> !bounded.contains(column.getFieldId()))
                    .forEach(column -> column.setUnbounded(true));
        }
    }

    /** By the sums of files that have been counted already. */
    void widen(List<ColumnStatistics> others) {
        for (ColumnStatistics other : others) {
            ColumnStatistics.Builder column = columns.get(other.getFieldId());
            if (column != null && column.getOrder() == other.getOrder()) {
                ColumnMetrics.Builder bounds = ColumnMetrics.newBuilder();
                if (other.hasLower()) {
                    bounds.setLower(other.getLower());
                }
                if (other.hasUpper()) {
                    bounds.setUpper(other.getUpper());
                }
                widen(column.setUnbounded(column.getUnbounded() || other.getUnbounded()), bounds.build());
            }
        }
    }

    private static boolean boundsItsValues(ColumnMetrics metrics, FileEntry file) {
        if (metrics.hasLower() && metrics.hasUpper()) {
            return Bounds.compare(metrics.getOrder(), metrics.getLower(), metrics.getUpper()) <= 0;
        }
        long values = metrics.hasValueCount() ? metrics.getValueCount() : file.getRecordCount();
        return metrics.getNullCount() + metrics.getNanCount() == values;
    }

    private void keepATrace() {
        if (columns.isEmpty()) {
            columns.put(UNMEASURED, ColumnStatistics.newBuilder().setFieldId(UNMEASURED));
        }
    }

    private static void widen(ColumnStatistics.Builder column, ColumnMetrics metrics) {
        if (metrics.hasLower()
                && (!column.hasLower()
                        || Bounds.compare(column.getOrder(), metrics.getLower(), column.getLower()) < 0)) {
            column.setLower(metrics.getLower());
        }
        if (metrics.hasUpper()
                && (!column.hasUpper()
                        || Bounds.compare(column.getOrder(), metrics.getUpper(), column.getUpper()) > 0)) {
            column.setUpper(metrics.getUpper());
        }
    }

    void clearBounds() {
        columns.values().forEach(column -> column.clearLower().clearUpper().clearUnbounded());
    }

    public void subtract(FileEntry file) {
        if (file.getKind() != FileKind.DATA) {
            return;
        }
        for (ColumnMetrics metrics : file.getColumnsList()) {
            ColumnStatistics.Builder column = columns.get(metrics.getFieldId());
            if (column != null && column.getOrder() == metrics.getOrder()) {
                count(column, metrics, -1);
            }
        }
    }

    /** An empty list keeps them all. */
    public void keepOnly(List<Integer> fieldIds) {
        if (!fieldIds.isEmpty() && columns.keySet().retainAll(Set.copyOf(fieldIds))) {
            keepATrace();
        }
    }

    public List<ColumnStatistics> toList() {
        List<ColumnStatistics> built = new ArrayList<>(columns.size());
        columns.values().forEach(column -> built.add(column.build()));
        return built;
    }

    /** With only the bounds that hold every file's values. */
    List<ColumnStatistics> shown() {
        return toList().stream()
                .filter(column -> column.getFieldId() != UNMEASURED)
                .map(column -> column.getUnbounded()
                        ? column.toBuilder().clearLower().clearUpper().build()
                        : column)
                .toList();
    }

    public void store(TableEdit table) {
        if (changed) {
            table.put(
                    table.key(RowKind.STATISTICS),
                    TableStatistics.newBuilder().addAllColumns(toList()).build());
        }
    }

    private static void count(ColumnStatistics.Builder column, ColumnMetrics metrics, int sign) {
        if (metrics.hasNullCount()) {
            column.setNullCount(column.getNullCount() + sign * metrics.getNullCount())
                    .setCountedFiles(column.getCountedFiles() + sign);
        }
    }
}
