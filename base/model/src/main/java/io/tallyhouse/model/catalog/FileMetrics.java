package io.tallyhouse.model.catalog;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/** A file's column statistics, between Iceberg's six maps and the catalog's one list. */
public final class FileMetrics {
    /** Leaving a bound out is always safe, and keeps an entry small. This much holds a whole file path. */
    private static final int MAX_BOUND_BYTES = 1100;

    /** Iceberg keeps the ids from here on for columns of its own, such as a row's position. */
    private static final int FIRST_RESERVED_ID = Integer.MAX_VALUE - 200;

    private FileMetrics() {}

    /** Those of the given columns that the file says anything about. */
    public static List<ColumnMetrics> of(ContentFile<?> file, Map<Integer, Type> columns) {
        List<ColumnMetrics> all = new ArrayList<>(columns.size());
        columns.forEach((fieldId, type) -> {
            ColumnMetrics.Builder column = ColumnMetrics.newBuilder();
            boolean counted = copyCount(file.valueCounts(), fieldId, column::setValueCount);
            counted |= copyCount(file.nullValueCounts(), fieldId, column::setNullCount);
            counted |= copyCount(file.nanValueCounts(), fieldId, column::setNanCount);
            counted |= copyCount(file.columnSizes(), fieldId, column::setSizeBytes);
            ByteString lower = bound(file.lowerBounds(), fieldId, type);
            ByteString upper = bound(file.upperBounds(), fieldId, type);
            if (lower != null) {
                column.setLower(lower);
            }
            if (upper != null) {
                column.setUpper(upper);
            }
            if (counted || lower != null || upper != null) {
                all.add(column.setFieldId(fieldId)
                        .setOrder(Bounds.orderOf(type))
                        .build());
            }
        });
        return all;
    }

    /** Whether the file has statistics of a column that the table has never had. */
    static boolean namesUnknownColumn(ContentFile<?> file, int lastColumnId) {
        return namesAbove(file.valueCounts(), lastColumnId) || namesAbove(file.lowerBounds(), lastColumnId);
    }

    private static boolean namesAbove(@Nullable Map<Integer, ?> statistic, int lastColumnId) {
        for (int fieldId : statistic == null ? Set.<Integer>of() : statistic.keySet()) {
            if (fieldId > lastColumnId && fieldId < FIRST_RESERVED_ID) {
                return true;
            }
        }
        return false;
    }

    static Metrics toIceberg(FileEntry file) {
        Map<Integer, Long> sizes = new HashMap<>();
        Map<Integer, Long> values = new HashMap<>();
        Map<Integer, Long> nulls = new HashMap<>();
        Map<Integer, Long> nans = new HashMap<>();
        Map<Integer, ByteBuffer> lower = new HashMap<>();
        Map<Integer, ByteBuffer> upper = new HashMap<>();
        for (ColumnMetrics column : file.getColumnsList()) {
            Integer fieldId = column.getFieldId();
            if (column.hasSizeBytes()) {
                sizes.put(fieldId, column.getSizeBytes());
            }
            if (column.hasValueCount()) {
                values.put(fieldId, column.getValueCount());
            }
            if (column.hasNullCount()) {
                nulls.put(fieldId, column.getNullCount());
            }
            if (column.hasNanCount()) {
                nans.put(fieldId, column.getNanCount());
            }
            if (column.hasLower()) {
                lower.put(fieldId, ByteBuffer.wrap(column.getLower().toByteArray()));
            }
            if (column.hasUpper()) {
                upper.put(fieldId, ByteBuffer.wrap(column.getUpper().toByteArray()));
            }
        }
        return new Metrics(
                file.getRecordCount(),
                orNull(sizes),
                orNull(values),
                orNull(nulls),
                orNull(nans),
                orNull(lower),
                orNull(upper));
    }

    private static boolean copyCount(@Nullable Map<Integer, Long> counts, Integer fieldId, LongConsumer target) {
        Long count = counts == null ? null : counts.get(fieldId);
        if (count == null) {
            return false;
        }
        if (count < 0) {
            throw Failure.INVALID.because("a count for column " + fieldId + " is negative");
        }
        target.accept(count);
        return true;
    }

    private static @Nullable ByteString bound(@Nullable Map<Integer, ByteBuffer> bounds, Integer fieldId, Type type) {
        ByteBuffer buffer = bounds == null ? null : bounds.get(fieldId);
        if (buffer == null || buffer.remaining() > MAX_BOUND_BYTES) {
            return null;
        }
        ByteString bound = Bounds.narrowed(type, ByteString.copyFrom(buffer.duplicate()));
        if (!Bounds.fits(type, bound)) {
            throw Failure.INVALID.because("a bound for column %d is not a value of type %s".formatted(fieldId, type));
        }
        return Bounds.isNan(Bounds.orderOf(type), bound) ? null : bound;
    }

    private static <V> @Nullable Map<Integer, V> orNull(Map<Integer, V> map) {
        return map.isEmpty() ? null : map;
    }
}
