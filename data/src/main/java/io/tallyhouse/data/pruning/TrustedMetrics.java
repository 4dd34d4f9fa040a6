package io.tallyhouse.data.pruning;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.catalog.BoundOrder;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import org.apache.iceberg.types.Type;

/** A column's statistics without what stock writers get wrong. */
public final class TrustedMetrics {
    private TrustedMetrics() {}

    /** @param type the column's type now */
    public static ColumnMetrics of(FileEntry file, ColumnMetrics column, Type type) {
        ColumnMetrics trusted = column;
        if ((column.hasLower() || column.hasUpper()) && !hasSoundBounds(file, column, type)) {
            trusted = trusted.toBuilder().clearLower().clearUpper().build();
        }
        // Iceberg's Java writer does not count a float or double at all where the struct around it is null.
        long uncounted = file.getRecordCount() - column.getValueCount();
        if (column.hasValueCount() && uncounted > 0) {
            trusted = trusted.toBuilder().clearValueCount().clearNullCount().build();
        }
        return trusted;
    }

    /**
     * The file as an engine may see it. Engines take floats whose NaNs are not counted for floats with none, and would
     * delete the whole file, or give its greatest value, by bounds that leave them out.
     */
    public static FileEntry withoutBoundsThatHideNans(FileEntry file) {
        if (file.getColumnsList().stream().noneMatch(TrustedMetrics::hidesNans)) {
            return file;
        }
        FileEntry.Builder shown = file.toBuilder().clearColumns();
        file.getColumnsList()
                .forEach(column -> shown.addColumns(
                        hidesNans(column)
                                ? column.toBuilder().clearLower().clearUpper().build()
                                : column));
        return shown.build();
    }

    private static boolean hidesNans(ColumnMetrics column) {
        return column.getOrder() == BoundOrder.FLOATING_POINT && !column.hasNanCount();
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
