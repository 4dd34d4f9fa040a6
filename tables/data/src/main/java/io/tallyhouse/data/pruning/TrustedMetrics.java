package io.tallyhouse.data.pruning;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.catalog.BoundOrder;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import java.util.function.Predicate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;

/** A column's statistics without what stock writers get wrong. */
public final class TrustedMetrics {
    private TrustedMetrics() {}

    /** @param type the column's type now */
    public static ColumnMetrics of(FileEntry file, ColumnMetrics column, Type type) {
        return mayLeaveOutARowGroup(file, column)
                ? asStated(file, column.toBuilder().clearLower().clearUpper().build(), type)
                : asStated(file, column, type);
    }

    /**
     * Writers give a row group no bounds for very long text or beside a NaN, and PyIceberg then states those of the others as
     * the file's. Commits before level 7 let that pass.
     */
    public static boolean mayLeaveOutARowGroup(FileEntry file, ColumnMetrics column) {
        return !file.getStatisticsProved()
                && file.getSplitOffsetsCount() != 1
                && (column.hasLower() || column.hasUpper())
                && (column.getOrder() == BoundOrder.UNSIGNED_BYTES || column.getOrder() == BoundOrder.FLOATING_POINT);
    }

    /** For a caller that has proved them, or is checking them. */
    public static ColumnMetrics asStated(FileEntry file, ColumnMetrics column, Type type) {
        ColumnMetrics trusted = column;
        if ((column.hasLower() || column.hasUpper()) && !hasSoundBounds(file, column, type)) {
            trusted = trusted.toBuilder().clearLower().clearUpper().build();
        }
        // Iceberg's Java writer does not count a float or double at all where the struct around it is null.
        if (isUndercounted(file, column)) {
            trusted = trusted.toBuilder().clearValueCount().clearNullCount().build();
        }
        return trusted;
    }

    /**
     * The file as an engine may see it. Engines take a column whose nulls or NaNs are not counted for one with none, and would
     * delete the whole file, or give its greatest value, by bounds that leave them out. They also skip an equality delete
     * by the bounds of a key that has NaNs, or for having nothing else, so such a key shows neither bounds nor that count.
     */
    public static FileEntry withoutMisleadingBounds(FileEntry file, Schema schema) {
        Predicate<ColumnMetrics> misleads =
                column -> hidesNans(column) || hidesNulls(file, column, schema) || deletesNans(file, column);
        if (file.getColumnsList().stream().noneMatch(misleads)) {
            return file;
        }
        FileEntry.Builder shown = file.toBuilder().clearColumns();
        file.getColumnsList()
                .forEach(column -> shown.addColumns(misleads.test(column) ? unbounded(file, column) : column));
        return shown.build();
    }

    private static ColumnMetrics unbounded(FileEntry file, ColumnMetrics column) {
        ColumnMetrics.Builder shown = column.toBuilder().clearLower().clearUpper();
        return (deletesNans(file, column) ? shown.clearNanCount() : shown).build();
    }

    private static boolean deletesNans(FileEntry file, ColumnMetrics column) {
        return file.getKind() == FileKind.EQUALITY_DELETES && column.getNanCount() > 0;
    }

    private static boolean hidesNans(ColumnMetrics column) {
        return column.getOrder() == BoundOrder.FLOATING_POINT && !column.hasNanCount();
    }

    private static boolean hidesNulls(FileEntry file, ColumnMetrics column, Schema schema) {
        NestedField topLevel = schema.asStruct().field(column.getFieldId());
        return file.getKind() == FileKind.DATA
                && (topLevel == null || topLevel.isOptional())
                && (!column.hasNullCount() || isUndercounted(file, column));
    }

    private static boolean isUndercounted(FileEntry file, ColumnMetrics column) {
        return column.hasValueCount() && column.getValueCount() < file.getRecordCount();
    }

    private static boolean hasSoundBounds(FileEntry file, ColumnMetrics column, Type type) {
        BoundOrder order = column.getOrder();
        // Replacing a table can give a field id to a column of another type.
        if (order != Bounds.orderOf(type)
                || !fits(column.hasLower(), column.getLower(), type)
                || !fits(column.hasUpper(), column.getUpper(), type)) {
            return false;
        }
        if (!column.hasLower() || !column.hasUpper()) {
            // A NaN is never stored as a bound, and a writer that gave one has compared the rest with it.
            return order != BoundOrder.FLOATING_POINT && type.typeId() != Type.TypeID.UUID;
        }
        // Parquet bounds each row group's UUIDs as unsigned, and Java's writer then joins those bounds as signed.
        return Bounds.compare(order, column.getLower(), column.getUpper()) <= 0
                && (type.typeId() != Type.TypeID.UUID || file.getSplitOffsetsCount() == 1);
    }

    private static boolean fits(boolean isPresent, ByteString bound, Type type) {
        return !isPresent || Bounds.fits(type, bound);
    }
}
