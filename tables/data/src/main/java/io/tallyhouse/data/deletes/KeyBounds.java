package io.tallyhouse.data.deletes;

import io.tallyhouse.data.pruning.TrustedMetrics;
import io.tallyhouse.model.catalog.BoundOrder;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;

/** Tells from statistics alone which equality deletes match no row of a data file. In doubt, a delete may match. */
public final class KeyBounds {
    private final Schema columns;
    private final FileEntry dataFile;
    private final Map<Integer, ColumnMetrics> data = new HashMap<>();

    public KeyBounds(Schema table, FileEntry dataFile) {
        this.columns = table;
        this.dataFile = dataFile;
        dataFile.getColumnsList().forEach(column -> data.put(column.getFieldId(), column));
    }

    public boolean mayMatch(FileEntry delete) {
        return delete.getColumnsList().stream()
                .noneMatch(keys -> delete.getEqualityIdsList().contains(keys.getFieldId()) && rulesOut(delete, keys));
    }

    private boolean rulesOut(FileEntry delete, ColumnMetrics stated) {
        Type type = columns.findType(stated.getFieldId());
        ColumnMetrics statedRows = data.get(stated.getFieldId());
        // Bounds leave NaN out.
        if (type == null || statedRows == null || Bounds.orderOf(type) == BoundOrder.FLOATING_POINT) {
            return false;
        }
        ColumnMetrics keys = TrustedMetrics.of(delete, stated, type);
        ColumnMetrics rows = TrustedMetrics.of(dataFile, statedRows, type);
        BoundOrder order = Bounds.orderOf(type);
        return (hasNoNulls(keys) || hasNoNulls(rows)) && (isBelow(order, keys, rows) || isBelow(order, rows, keys));
    }

    private static boolean hasNoNulls(ColumnMetrics column) {
        return column.hasNullCount() && column.getNullCount() == 0;
    }

    private static boolean isBelow(BoundOrder order, ColumnMetrics low, ColumnMetrics high) {
        return low.hasUpper() && high.hasLower() && Bounds.compare(order, low.getUpper(), high.getLower()) < 0;
    }
}
