package io.tallyhouse.catalog.machine.files;

import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.model.catalog.BoundOrder;
import io.tallyhouse.model.catalog.ColumnStatistics;
import io.tallyhouse.model.catalog.TableStatistics;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A table's statistics by column, as a commit changes them. Only data files count. */
public final class ColumnSums {
    /** Stands for the columns of files that measured none, so that a column that is first measured later is unbounded. */
    private static final int UNMEASURED = -1;

    private static final class Column {
        final ColumnRange range;
        boolean unbounded;
        long nullCount;
        long countedFiles;

        /** The number of the last file that bounded its values. */
        long boundedBy;

        Column(BoundOrder order, boolean unbounded) {
            this.range = new ColumnRange(order);
            this.unbounded = unbounded;
        }

        void count(ColumnWalk metrics, int sign) {
            if (metrics.hasNullCount) {
                nullCount += sign * metrics.nullCount;
                countedFiles += sign;
            }
        }
    }

    private final Map<Integer, Column> columns = new LinkedHashMap<>();
    private long filesRead;
    private boolean changed;

    public ColumnSums(List<ColumnStatistics> start) {
        for (ColumnStatistics stored : start) {
            Column column = new Column(stored.getOrder(), stored.getUnbounded());
            column.range.widen(stored);
            column.nullCount = stored.getNullCount();
            column.countedFiles = stored.getCountedFiles();
            columns.put(stored.getFieldId(), column);
        }
        changed = !start.isEmpty();
    }

    public static List<ColumnStatistics> stored(TableView table) {
        byte[] row = table.get(table.key(RowKind.STATISTICS));
        return row == null
                ? List.of()
                : StoredMessages.parse(TableStatistics.parser(), row).getColumnsList();
    }

    /** The stored row leaves {@link EntryWriter young} files out. */
    public static ColumnSums withYoungFiles(TableView table) {
        ColumnSums sums = new ColumnSums(stored(table));
        Tail.read(table, 0, Long.MAX_VALUE).forEach(sums::add);
        table.openChunk.entries(0, Long.MAX_VALUE).forEach(sums::add);
        return sums;
    }

    public void add(StoredEntry file) {
        if (file.isData()) {
            changed = true;
            read(file, true);
            keepATrace();
        }
    }

    /** For a file that has been counted already. */
    void widen(StoredEntry file) {
        if (file.isData()) {
            read(file, false);
        }
    }

    /** By the sums of files that have been counted already. */
    void widen(List<ColumnStatistics> others) {
        for (ColumnStatistics other : others) {
            Column column = find(other.getFieldId(), other.getOrder());
            if (column != null) {
                column.unbounded |= other.getUnbounded();
                column.range.widen(other);
            }
        }
    }

    void clearBounds() {
        for (Column column : columns.values()) {
            column.range.clear();
            column.unbounded = false;
        }
    }

    public void subtract(StoredEntry file) {
        for (ColumnWalk metrics = new ColumnWalk(file); file.isData() && metrics.next(); ) {
            Column column = find(metrics.fieldId, metrics.order);
            if (column != null) {
                column.count(metrics, -1);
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
        columns.forEach((fieldId, column) -> {
            ColumnStatistics.Builder sums = ColumnStatistics.newBuilder()
                    .setFieldId(fieldId)
                    .setOrder(column.range.order)
                    .setUnbounded(column.unbounded)
                    .setNullCount(column.nullCount)
                    .setCountedFiles(column.countedFiles);
            column.range.lower().ifPresent(sums::setLower);
            column.range.upper().ifPresent(sums::setUpper);
            built.add(sums.build());
        });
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

    /** As bytes, since a parsed row would be cached at many times its size. */
    public void store(TableEdit table) {
        if (changed) {
            table.put(
                    table.key(RowKind.STATISTICS),
                    TableStatistics.newBuilder().addAllColumns(toList()).build().toByteArray());
        }
    }

    private void read(StoredEntry file, boolean counting) {
        boolean othersCameFirst = !columns.isEmpty();
        filesRead++;
        int bounded = 0;
        ColumnWalk metrics = new ColumnWalk(file);
        while (metrics.next()) {
            Column column = find(metrics.fieldId, metrics.order);
            if (counting) {
                if (column == null) {
                    column = new Column(metrics.order, othersCameFirst);
                    columns.put(metrics.fieldId, column);
                }
                column.count(metrics, 1);
            }
            if (column != null && metrics.boundsItsValues()) {
                column.range.widen(metrics);
                bounded += column.boundedBy == filesRead ? 0 : 1;
                column.boundedBy = filesRead;
            }
        }
        if (metrics.recordCount() > 0 && bounded < columns.size()) {
            for (Column column : columns.values()) {
                column.unbounded |= column.boundedBy != filesRead;
            }
        }
    }

    /** Replacing a table can give a field id to a column of another type. */
    private @Nullable Column find(int fieldId, BoundOrder order) {
        Column column = columns.get(fieldId);
        return column != null && column.range.order == order ? column : null;
    }

    private void keepATrace() {
        if (columns.isEmpty()) {
            columns.put(UNMEASURED, new Column(BoundOrder.UNSIGNED_BYTES, false));
        }
    }
}
