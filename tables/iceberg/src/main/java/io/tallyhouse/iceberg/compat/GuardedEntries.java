package io.tallyhouse.iceberg.compat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.catalog.BoundOrder;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;

/**
 * Spark 4.1 deletes a file unread if Iceberg 1.12 says, by its statistics, that all its rows match. Iceberg counts a null as a
 * match of {@code a <> 7}, orders -0.0 below zero, and leaves NaN out of bounds. Spark's SQL does none of that, so a guarded
 * manifest has no bounds for a column with such a value.
 */
final class GuardedEntries {
    private static final Set<ByteString> NEGATIVE_ZEROS = Set.of(
            ByteString.copyFrom(Conversions.toByteBuffer(Types.FloatType.get(), -0.0f)),
            ByteString.copyFrom(Conversions.toByteBuffer(Types.DoubleType.get(), -0.0)));

    private GuardedEntries() {}

    static FileEntry of(FileEntry file, int edition, Schema schema) {
        if (file.getKind() != FileKind.DATA) {
            return UncachedDeletes.of(file, edition, schema);
        }
        return file.getColumnsList().stream().noneMatch(GuardedEntries::misleads)
                ? file
                : file.toBuilder()
                        .clearColumns()
                        .addAllColumns(Lists.transform(file.getColumnsList(), GuardedEntries::guarded))
                        .build();
    }

    /** Whether a file's statistics tell of nulls in a way that a guarded manifest would not. */
    static boolean showsNulls(ContentFile<?> file) {
        Map<Integer, Long> nulls = Objects.requireNonNullElse(file.nullValueCounts(), Map.of());
        Map<Integer, Long> values = Objects.requireNonNullElse(file.valueCounts(), Map.of());
        Map<Integer, ByteBuffer> bounds = Objects.requireNonNullElse(file.lowerBounds(), Map.of());
        return nulls.entrySet().stream()
                .filter(column -> column.getValue() > 0)
                .anyMatch(column ->
                        bounds.containsKey(column.getKey()) || column.getValue().equals(values.get(column.getKey())));
    }

    private static boolean misleads(ColumnMetrics column) {
        return column.getNullCount() > 0
                || column.getNanCount() > 0
                || (column.getOrder() == BoundOrder.FLOATING_POINT && NEGATIVE_ZEROS.contains(column.getUpper()));
    }

    /** The counts alone mislead only if they say that every value is null. */
    private static ColumnMetrics guarded(ColumnMetrics column) {
        if (!misleads(column)) {
            return column;
        }
        ColumnMetrics.Builder shown = column.toBuilder().clearLower().clearUpper();
        return (column.getNullCount() == column.getValueCount() ? shown.clearValueCount() : shown).build();
    }
}
