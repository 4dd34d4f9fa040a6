package io.tallyhouse.data.columns;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.catalog.BoundOrder;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.store.Receipt;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;

/** Compares the statistics that a commit states for a file with its footer's, since wrong ones would hide its rows from filters. */
public final class StatedMetrics {
    /** Iceberg's writers measure this many columns by default, and cut text to this length. */
    private static final int USUAL_COLUMNS = 100;

    private static final int USUAL_CHARACTERS = 16;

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
        List<Integer> digests = receipt.getColumnDigestsList();
        return file.getColumnsList().stream()
                .allMatch(stated -> digests.contains(digest(stated))
                        || digests.contains(digest(ColumnMetrics.newBuilder()
                                .setFieldId(stated.getFieldId())
                                .build())));
    }

    /** For each column, the digest of what a usual writer states for it, or of its bare id if the footer shows nothing. */
    static List<Integer> digests(Footers.Stored footer) {
        return footer.metrics().byId(footer.root()).values().stream()
                .sorted(Comparator.comparingInt(ColumnMetrics::getFieldId))
                .limit(USUAL_COLUMNS)
                .map(shown -> digest(cutShort(shown)))
                .toList();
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

    private static ColumnMetrics cutShort(ColumnMetrics shown) {
        if (Math.max(shown.getLower().size(), shown.getUpper().size()) <= USUAL_CHARACTERS
                || shown.getOrder() != BoundOrder.UNSIGNED_BYTES
                || !shown.getLower().isValidUtf8()
                || !shown.getUpper().isValidUtf8()) {
            return shown;
        }
        String lower = UnicodeUtil.truncateStringMin(shown.getLower().toStringUtf8(), USUAL_CHARACTERS);
        String upper = shown.getUpper().toStringUtf8();
        return shown.toBuilder()
                .setLower(ByteString.copyFromUtf8(lower))
                .setUpper(ByteString.copyFromUtf8(
                        Objects.requireNonNullElse(UnicodeUtil.truncateStringMax(upper, USUAL_CHARACTERS), upper)))
                .build();
    }

    private static int digest(ColumnMetrics column) {
        Hasher digest = Hashing.murmur3_32_fixed()
                .newHasher()
                .putInt(column.getFieldId())
                .putBoolean(column.hasNullCount())
                .putBoolean(hasNoNulls(column));
        if (column.hasLower() && column.hasUpper()) {
            digest.putBoolean(hasOnlyNullsAndNans(column));
            for (ByteString bound : List.of(column.getLower(), column.getUpper())) {
                switch (column.getOrder()) {
                    case LITTLE_ENDIAN_INTEGER -> digest.putLong(Bounds.integer(bound));
                    // Adding zero takes the sign off a zero.
                    case FLOATING_POINT -> digest.putDouble(Bounds.floating(bound) + 0.0);
                    case BIG_ENDIAN_INTEGER -> digest.putBytes(new BigInteger(bound.toByteArray()).toByteArray());
                    default -> digest.putInt(bound.size()).putBytes(bound.asReadOnlyByteBuffer());
                }
            }
        }
        return digest.hash().asInt();
    }
}
