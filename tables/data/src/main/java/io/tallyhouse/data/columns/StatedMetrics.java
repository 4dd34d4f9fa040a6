package io.tallyhouse.data.columns;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.catalog.BoundOrder;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.store.Receipt;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares the statistics that a commit states for a file with its footer's, since wrong ones would hide its rows from filters. */
public final class StatedMetrics {
    private StatedMetrics() {}

    /**
     * The file's statistics, less those of each column that the footer contradicts. That is no reason to refuse the file,
     * since a footer's bounds may be loose.
     *
     * @param identified the footer's columns, with the table's field ids
     */
    public static List<ColumnMetrics> credible(FileEntry file, FooterMetrics footer, StoredColumn identified) {
        Map<Integer, ColumnMetrics> shown = footer.byId(identified);
        return file.getColumnsList().stream()
                .filter(stated -> !hidesRows(stated, shown.get(stated.getFieldId()), file.getRecordCount()))
                .toList();
    }

    /** Whether the receipt shows that all are {@link #credible}. If not, only the footer can tell. */
    public static boolean areConfirmed(FileEntry file, Receipt receipt) {
        int[] shown = new int[receipt.getColumnDigestsCount()];
        Arrays.setAll(shown, receipt::getColumnDigests);
        Arrays.sort(shown);
        ColumnDigests digests = new ColumnDigests();
        for (ColumnMetrics stated : file.getColumnsList()) {
            if (Arrays.binarySearch(shown, digest(stated, digests)) < 0
                    && Arrays.binarySearch(shown, digests.ofBare(stated.getFieldId())) < 0) {
                return false;
            }
        }
        return true;
    }

    private static boolean hidesRows(ColumnMetrics stated, @Nullable ColumnMetrics shown, long rows) {
        if (shown == null) {
            return false;
        }
        // Nobody believes the counts of a writer that left out the rows in which a struct is null.
        boolean isUndercounted = stated.hasValueCount() && stated.getValueCount() < rows;
        if (!isUndercounted && hasNoNulls(stated) && shown.getNullCount() > 0) {
            return true;
        }
        BoundOrder order = shown.getOrder();
        return shown.hasLower()
                && (hasOnlyNullsAndNans(stated)
                        || (stated.getOrder() == order
                                && ((stated.hasLower() && isBelow(order, shown.getLower(), stated.getLower()))
                                        || (stated.hasUpper()
                                                && isBelow(order, stated.getUpper(), shown.getUpper())))));
    }

    private static boolean hasNoNulls(ColumnMetrics column) {
        return column.hasNullCount() && column.getNullCount() == 0;
    }

    private static boolean hasOnlyNullsAndNans(ColumnMetrics column) {
        return column.hasValueCount() && column.getNullCount() + column.getNanCount() >= column.getValueCount();
    }

    /** A footer bounds either zero by both. */
    private static boolean isBelow(BoundOrder order, ByteString left, ByteString right) {
        return order == BoundOrder.FLOATING_POINT
                ? Bounds.floating(left) < Bounds.floating(right)
                : Bounds.compare(order, left, right) < 0;
    }

    private static int digest(ColumnMetrics column, ColumnDigests digests) {
        digests.begin(column.getFieldId(), column.hasNullCount(), column.getNullCount());
        if (column.hasLower() && column.hasUpper()) {
            digests.beginBounds(hasOnlyNullsAndNans(column));
            addBound(column.getOrder(), column.getLower(), digests);
            addBound(column.getOrder(), column.getUpper(), digests);
        }
        return digests.end();
    }

    private static void addBound(BoundOrder order, ByteString bound, ColumnDigests digests) {
        switch (order) {
            case LITTLE_ENDIAN_INTEGER -> digests.addInteger(Bounds.integer(bound));
            case FLOATING_POINT -> digests.addFloating(Bounds.floating(bound));
            case BIG_ENDIAN_INTEGER -> digests.addDecimal(new BigInteger(bound.toByteArray()));
            default -> digests.addBytes(bound.toByteArray(), 0, bound.size());
        }
    }
}
