package io.tallyhouse.model.catalog;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    /** What a file says of its columns, by field id. A bound is in Iceberg's binary form, and not yet checked. */
    public interface Source {
        long UNCOUNTED = -1;

        long values(int fieldId);

        long nulls(int fieldId);

        long nans(int fieldId);

        long bytes(int fieldId);

        @Nullable
        ByteString lower(int fieldId);

        @Nullable
        ByteString upper(int fieldId);

        /** Whether it counts the values of, or has a lower bound for, a column with an id strictly between these. */
        boolean namesColumnBetween(int above, int below);
    }

    private FileMetrics() {}

    /** Those of the given columns that the file says anything about. */
    public static List<ColumnMetrics> of(ContentFile<?> file, Map<Integer, Type> columns) {
        return of(new IcebergMetrics(file), columns);
    }

    static List<ColumnMetrics> of(Source file, Map<Integer, Type> columns) {
        List<ColumnMetrics> all = new ArrayList<>(columns.size());
        ColumnMetrics.Builder column = ColumnMetrics.newBuilder();
        columns.forEach((fieldId, type) -> {
            if (describe(file, fieldId, type, column.clear())) {
                all.add(column.build());
            }
        });
        return all;
    }

    /** False if the file says nothing about the column. */
    private static boolean describe(Source file, int fieldId, Type type, ColumnMetrics.Builder column) {
        long values = file.values(fieldId);
        long nulls = file.nulls(fieldId);
        long nans = file.nans(fieldId);
        long bytes = file.bytes(fieldId);
        ByteString lower = bound(file.lower(fieldId), fieldId, type);
        ByteString upper = bound(file.upper(fieldId), fieldId, type);
        if (values != Source.UNCOUNTED) {
            column.setValueCount(values);
        }
        if (nulls != Source.UNCOUNTED) {
            column.setNullCount(nulls);
        }
        if (nans != Source.UNCOUNTED) {
            column.setNanCount(nans);
        }
        if (bytes != Source.UNCOUNTED) {
            column.setSizeBytes(bytes);
        }
        if (lower != null) {
            column.setLower(lower);
        }
        if (upper != null) {
            column.setUpper(upper);
        }
        column.setFieldId(fieldId).setOrder(Bounds.orderOf(type));
        return (values & nulls & nans & bytes) != Source.UNCOUNTED || lower != null || upper != null;
    }

    /** Whether the file has statistics of a column that the table has never had. */
    static boolean namesUnknownColumn(Source file, int lastColumnId) {
        return file.namesColumnBetween(lastColumnId, FIRST_RESERVED_ID);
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

    private static @Nullable ByteString bound(@Nullable ByteString stated, int fieldId, Type type) {
        if (stated == null || stated.size() > MAX_BOUND_BYTES) {
            return null;
        }
        ByteString bound = Bounds.narrowed(type, stated);
        if (!Bounds.fits(type, bound)) {
            throw Failure.INVALID.because("a bound for column %d is not a value of type %s".formatted(fieldId, type));
        }
        return Bounds.isNan(Bounds.orderOf(type), bound) ? null : bound;
    }

    private static <V> @Nullable Map<Integer, V> orNull(Map<Integer, V> map) {
        return map.isEmpty() ? null : map;
    }
}
