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
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;

/** Compares the statistics that a commit states for a file with its footer's, since wrong ones would hide its rows from filters. */
public final class StatedMetrics {
    private StatedMetrics() {}

    /**
     * The file's statistics, less those of each column that the footer does not bear out. That is no reason to refuse the
     * file, since a footer's bounds may be loose or missing.
     *
     * @param identified the footer's columns, with the table's field ids
     */
    public static List<ColumnMetrics> proved(FileEntry file, FooterMetrics footer, StoredColumn identified) {
        Map<Integer, ColumnMetrics> shown = footer.byId(identified);
        Set<Integer> repeated = footer.repeatedIds(identified);
        return file.getColumnsList().stream()
                .filter(stated -> repeated.contains(stated.getFieldId())
                        || isProved(
                                stated,
                                shown.getOrDefault(stated.getFieldId(), ColumnMetrics.getDefaultInstance()),
                                file))
                .toList();
    }

    /** Whether the footer leaves any of the file's statistics unproved. Engines are shown no bounds of UUIDs. */
    public static boolean mayMislead(FileEntry file, Footers.Stored footer, TableColumns columns, Schema schema) {
        FileEntry.Builder shown = file.toBuilder().clearColumns();
        for (ColumnMetrics column : file.getColumnsList()) {
            Type type = schema.findType(column.getFieldId());
            if (type != null && type.typeId() != Type.TypeID.UUID) {
                shown.addColumns(column);
            }
        }
        return columns.identifyIfReadable(footer.root())
                .filter(root -> proved(shown.build(), footer.metrics(), root).size() < shown.getColumnsCount())
                .isPresent();
    }

    /** Whether the receipt shows that all are {@link #proved}. If not, only the footer can tell. */
    public static boolean areConfirmed(FileEntry file, Receipt receipt) {
        int[] shown = new int[receipt.getColumnDigestsCount()];
        Arrays.setAll(shown, receipt::getColumnDigests);
        Arrays.sort(shown);
        ColumnDigests digests = new ColumnDigests();
        for (ColumnMetrics stated : file.getColumnsList()) {
            boolean isShown =
                    stated.hasLower() == stated.hasUpper() && Arrays.binarySearch(shown, digest(stated, digests)) >= 0;
            if (!isShown
                    && Arrays.binarySearch(shown, digests.ofUnfiltered(stated.getFieldId())) < 0
                    && !isProved(stated, ColumnMetrics.getDefaultInstance(), file)) {
                return false;
            }
        }
        return true;
    }

    private static boolean isProved(ColumnMetrics stated, ColumnMetrics shown, FileEntry file) {
        // Nobody believes the counts of a writer that left out the rows in which a struct is null.
        long uncounted = stated.hasValueCount() ? Math.max(0, file.getRecordCount() - stated.getValueCount()) : 0;
        if (stated.hasNullCount()
                && !(shown.hasNullCount() && stated.getNullCount() + uncounted == shown.getNullCount())) {
            return false;
        }
        if (hasOnlyNullsAndNans(shown)) {
            return true;
        }
        BoundOrder order = shown.getOrder();
        boolean isComparable = shown.hasLower() && stated.getOrder() == order;
        return !hasOnlyNullsAndNans(stated)
                && (!stated.hasLower() || (isComparable && !isBelow(order, shown.getLower(), stated.getLower())))
                && (!stated.hasUpper() || (isComparable && !isBelow(order, stated.getUpper(), shown.getUpper())));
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
        digests.begin(
                column.getFieldId(),
                column.hasNullCount() ? column.getNullCount() : ColumnDigests.UNCOUNTED,
                hasOnlyNullsAndNans(column));
        if (column.hasLower() && column.hasUpper()) {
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
