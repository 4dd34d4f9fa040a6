package io.tallyhouse.catalog.table.state;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.table.proto.ColumnSumsRow;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.ColumnStatistics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/** A table's statistics by column, as a commit changes them. */
final class ColumnSums {
    private static final int HAS_LOWER = 1;
    private static final int HAS_UPPER = 2;

    private ColumnSumsRow.Builder row;
    /** Files list their columns in one order, so the next one wanted is nearly always here. */
    private int nextPlace;

    ColumnSums(ColumnSumsRow start) {
        row = start.toBuilder();
    }

    static ColumnSumsRow stored(TableView table) {
        return Objects.requireNonNullElse(
                table.find(table.key(RowKind.STATISTICS), ColumnSumsRow.parser()), ColumnSumsRow.getDefaultInstance());
    }

    void add(FileEntry file) {
        if (file.getKind() != FileKind.DATA) {
            return;
        }
        for (ColumnMetrics metrics : file.getColumnsList()) {
            int place = placeOf(metrics.getFieldId());
            if (place < 0) {
                place = row.getFieldIdsCount();
                row.addFieldIds(metrics.getFieldId())
                        .addOrders(metrics.getOrder())
                        .addNullCounts(0)
                        .addCountedFiles(0)
                        .addBoundsKnown(0)
                        .addLowers(ByteString.EMPTY)
                        .addUppers(ByteString.EMPTY);
            } else if (!isSameType(place, metrics)) {
                // Replacing a table can give a field id to a column of another type.
                row.setOrders(place, metrics.getOrder()).setNullCounts(place, 0).setCountedFiles(place, 0);
                clearBounds(place);
            }
            count(place, metrics, 1);
            widen(place, metrics);
        }
    }

    /** For a file that has been counted already. */
    void widen(List<ColumnMetrics> file) {
        for (ColumnMetrics metrics : file) {
            int place = placeOf(metrics.getFieldId());
            if (isSameType(place, metrics)) {
                widen(place, metrics);
            }
        }
    }

    void subtract(FileEntry file) {
        if (file.getKind() != FileKind.DATA) {
            return;
        }
        for (ColumnMetrics metrics : file.getColumnsList()) {
            int place = placeOf(metrics.getFieldId());
            if (isSameType(place, metrics)) {
                count(place, metrics, -1);
            }
        }
    }

    void clearBounds() {
        places().forEach(this::clearBounds);
    }

    /** An empty list keeps them all. */
    void keepOnly(List<Integer> fieldIds) {
        if (fieldIds.isEmpty()) {
            return;
        }
        Set<Integer> wanted = Set.copyOf(fieldIds);
        ColumnSumsRow.Builder kept = ColumnSumsRow.newBuilder();
        places().filter(place -> wanted.contains(row.getFieldIds(place)))
                .forEach(place -> kept.addFieldIds(row.getFieldIds(place))
                        .addOrders(row.getOrders(place))
                        .addNullCounts(row.getNullCounts(place))
                        .addCountedFiles(row.getCountedFiles(place))
                        .addBoundsKnown(row.getBoundsKnown(place))
                        .addLowers(row.getLowers(place))
                        .addUppers(row.getUppers(place)));
        row = kept;
    }

    ColumnSumsRow toRow() {
        return row.build();
    }

    List<ColumnStatistics> toList() {
        return places().mapToObj(this::describe).toList();
    }

    void store(TableEdit table) {
        if (row.getFieldIdsCount() > 0 || table.get(table.key(RowKind.STATISTICS)) != null) {
            table.put(table.key(RowKind.STATISTICS), toRow());
        }
    }

    private IntStream places() {
        return IntStream.range(0, row.getFieldIdsCount());
    }

    /** Negative if the column has no statistics yet. */
    private int placeOf(int fieldId) {
        int columns = row.getFieldIdsCount();
        for (int tried = 0; tried < columns; tried++) {
            int place = nextPlace < columns ? nextPlace : 0;
            nextPlace = place + 1;
            if (row.getFieldIds(place) == fieldId) {
                return place;
            }
        }
        return -1;
    }

    private boolean isSameType(int place, ColumnMetrics metrics) {
        return place >= 0 && row.getOrdersValue(place) == metrics.getOrderValue();
    }

    private boolean has(int place, int bound) {
        return (row.getBoundsKnown(place) & bound) != 0;
    }

    private void count(int place, ColumnMetrics metrics, int sign) {
        if (metrics.hasNullCount()) {
            row.setNullCounts(place, row.getNullCounts(place) + sign * metrics.getNullCount())
                    .setCountedFiles(place, row.getCountedFiles(place) + sign);
        }
    }

    private void widen(int place, ColumnMetrics metrics) {
        if (metrics.hasLower()
                && (!has(place, HAS_LOWER)
                        || Bounds.compare(metrics.getOrder(), metrics.getLower(), row.getLowers(place)) < 0)) {
            row.setLowers(place, metrics.getLower()).setBoundsKnown(place, row.getBoundsKnown(place) | HAS_LOWER);
        }
        if (metrics.hasUpper()
                && (!has(place, HAS_UPPER)
                        || Bounds.compare(metrics.getOrder(), metrics.getUpper(), row.getUppers(place)) > 0)) {
            row.setUppers(place, metrics.getUpper()).setBoundsKnown(place, row.getBoundsKnown(place) | HAS_UPPER);
        }
    }

    private void clearBounds(int place) {
        row.setBoundsKnown(place, 0).setLowers(place, ByteString.EMPTY).setUppers(place, ByteString.EMPTY);
    }

    private ColumnStatistics describe(int place) {
        ColumnStatistics.Builder column = ColumnStatistics.newBuilder()
                .setFieldId(row.getFieldIds(place))
                .setOrder(row.getOrders(place))
                .setNullCount(row.getNullCounts(place))
                .setCountedFiles(row.getCountedFiles(place));
        if (has(place, HAS_LOWER)) {
            column.setLower(row.getLowers(place));
        }
        if (has(place, HAS_UPPER)) {
            column.setUpper(row.getUppers(place));
        }
        return column.build();
    }
}
