package io.tallyhouse.data.parquet;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.data.thrift.ThriftStruct;
import io.tallyhouse.model.catalog.BoundOrder;
import io.tallyhouse.model.catalog.Bounds;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.HashMap;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.BinaryUtil;
import org.apache.iceberg.util.NaNUtil;
import org.apache.iceberg.util.UnicodeUtil;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * What a footer proves of a column that is outside lists and maps. A bound may lie outside the values, as a shortened
 * string does, and says nothing of NaNs.
 *
 * @param nulls negative if a row group does not count them
 * @param lower in Iceberg's binary form. Both are null unless every row group that may have a value bounds it
 */
public record FooterColumn(
        long bytes,
        long nulls,
        @Nullable ByteString lower,
        @Nullable ByteString upper) {

    /** Takes the column's chunks one at a time, and keeps none of them. */
    public static final class Builder {
        private final Type type;
        private final boolean mayBeNull;
        private boolean isBounded = true;
        private long bytes;
        private long nulls;
        private @Nullable ByteString lower;
        private @Nullable ByteString upper;

        /** @param mayBeNull by the file's schema */
        public Builder(Type type, boolean mayBeNull) {
            this.type = type;
            this.mayBeNull = mayBeNull;
        }

        public void add(ColumnMetaData chunk) {
            Statistics statistics = chunk.isSetStatistics() ? chunk.statistics : new Statistics();
            add(
                    chunk.type,
                    chunk.num_values,
                    chunk.total_compressed_size,
                    statistics.isSetNull_count() ? statistics.null_count : -1,
                    wrap(statistics.min_value),
                    wrap(statistics.max_value));
        }

        private void add(ThriftStruct chunk) {
            ThriftStruct statistics = chunk.struct(ColumnMetaData._Fields.STATISTICS);
            add(
                    org.apache.parquet.format.Type.findByValue((int) chunk.number(ColumnMetaData._Fields.TYPE)),
                    chunk.number(ColumnMetaData._Fields.NUM_VALUES),
                    chunk.number(ColumnMetaData._Fields.TOTAL_COMPRESSED_SIZE),
                    statistics != null && statistics.has(Statistics._Fields.NULL_COUNT)
                            ? statistics.number(Statistics._Fields.NULL_COUNT)
                            : -1,
                    statistics == null ? null : statistics.binary(Statistics._Fields.MIN_VALUE),
                    statistics == null ? null : statistics.binary(Statistics._Fields.MAX_VALUE));
        }

        /** The older fields min and max are in an order that depends on the writer, and so are not given. */
        private void add(
                org.apache.parquet.format.Type stored,
                long values,
                long chunkBytes,
                long statedNulls,
                @Nullable ByteString minValue,
                @Nullable ByteString maxValue) {
            long possibleNulls = statedNulls <= values ? statedNulls : -1;
            long nullsHere = mayBeNull ? possibleNulls : 0;
            bytes += chunkBytes;
            nulls = nulls < 0 || nullsHere < 0 ? -1 : nulls + nullsHere;
            if (nullsHere == values) {
                return;
            }
            BoundOrder order = Bounds.orderOf(type);
            ByteString least = bound(minValue, stored, type, -0.0);
            ByteString greatest = bound(maxValue, stored, type, 0.0);
            if (least == null || greatest == null || Bounds.compare(order, least, greatest) > 0) {
                isBounded = false;
            } else {
                lower = lower == null || Bounds.compare(order, least, lower) < 0 ? least : lower;
                upper = upper == null || Bounds.compare(order, greatest, upper) > 0 ? greatest : upper;
            }
        }

        public FooterColumn build() {
            return isBounded
                    ? new FooterColumn(bytes, nulls, lower, upper)
                    : new FooterColumn(bytes, nulls, null, null);
        }
    }

    static FooterColumn of(PostedFooter footer, int leaf, Type type, boolean mayBeNull) {
        Builder column = new Builder(type, mayBeNull);
        column.isBounded = footer.isOrderedByType(leaf);
        for (ThriftStruct group : footer.groups()) {
            column.add(PostedFooter.chunk(group, leaf));
        }
        return column.build();
    }

    /** A file's statistics with no column yet, for {@link #addTo}. */
    public static Metrics emptyMetrics(long rows, int columns) {
        return new Metrics(
                rows,
                HashMap.newHashMap(columns),
                HashMap.newHashMap(columns),
                HashMap.newHashMap(columns),
                new HashMap<>(),
                HashMap.newHashMap(columns),
                HashMap.newHashMap(columns));
    }

    /** Adds as much as the mode asks for to a file's statistics. */
    public void addTo(Metrics file, int fieldId, Type type, MetricsModes.MetricsMode mode) {
        if (mode instanceof MetricsModes.None) {
            return;
        }
        file.columnSizes().put(fieldId, bytes);
        file.valueCounts().put(fieldId, file.recordCount());
        if (nulls >= 0) {
            file.nullValueCounts().put(fieldId, nulls);
        }
        if (lower != null && upper != null && !(mode instanceof MetricsModes.Counts)) {
            file.lowerBounds().put(fieldId, shortened(lower, type, mode, false));
            // A null leaves the bound out.
            file.upperBounds().computeIfAbsent(fieldId, _ -> shortened(upper, type, mode, true));
        }
    }

    /** Null if no shorter value lies above an upper bound. */
    private static @Nullable ByteBuffer shortened(
            ByteString bound, Type type, MetricsModes.MetricsMode mode, boolean isUpper) {
        ByteBuffer bytes = bound.asReadOnlyByteBuffer();
        if (!(mode instanceof MetricsModes.Truncate cut) || bound.size() <= cut.length()) {
            return bytes;
        }
        return switch (type.typeId()) {
            case STRING ->
                Conversions.toByteBuffer(
                        type,
                        isUpper
                                ? UnicodeUtil.truncateStringMax(bound.toStringUtf8(), cut.length())
                                : UnicodeUtil.truncateStringMin(bound.toStringUtf8(), cut.length()));
            case BINARY ->
                isUpper
                        ? BinaryUtil.truncateBinaryMax(bytes, cut.length())
                        : BinaryUtil.truncateBinaryMin(bytes, cut.length());
            default -> bytes;
        };
    }

    static Object value(ByteString bound, Type type) {
        return type.typeId() == Type.TypeID.STRING
                ? bound.toStringUtf8()
                : Conversions.fromByteBuffer(type, ByteBuffer.wrap(bound.toByteArray()));
    }

    private static @Nullable ByteString wrap(@Nullable ByteBuffer bytes) {
        return bytes == null ? null : UnsafeByteOperations.unsafeWrap(bytes);
    }

    /** @param zero stands for either zero, since writers do not tell them apart and Iceberg does */
    private static @Nullable ByteString bound(
            @Nullable ByteString stored, org.apache.parquet.format.Type physical, Type type, double zero) {
        if (stored == null) {
            return null;
        }
        int width = switch (physical) {
            case INT32, FLOAT -> Integer.BYTES;
            case INT64, DOUBLE -> Long.BYTES;
            default -> -1;
        };
        if (width > 0 && stored.size() != width) {
            return null;
        }
        ByteString bound = type instanceof Types.DecimalType && width > 0
                ? ByteString.copyFrom(BigInteger.valueOf(Bounds.integer(stored)).toByteArray())
                : stored;
        if (!Bounds.fits(type, bound)) {
            return null;
        }
        return switch (type) {
            case Types.FloatType _, Types.DoubleType _ -> floating(Bounds.widened(type, bound), type, zero);
            case Types.DecimalType _ -> ByteString.copyFrom(new BigInteger(bound.toByteArray()).toByteArray());
            case Types.FixedType fixed -> bound.size() == fixed.length() ? bound : null;
            default -> Bounds.widened(type, bound);
        };
    }

    private static @Nullable ByteString floating(ByteString bound, Type type, double zero) {
        Number number = (Number) value(bound, type);
        if (number.doubleValue() != 0) {
            return NaNUtil.isNaN(number) ? null : bound;
        }
        return ByteString.copyFrom(
                type.typeId() == Type.TypeID.FLOAT
                        ? Conversions.toByteBuffer(type, (float) zero)
                        : Conversions.toByteBuffer(type, zero));
    }
}
