package io.tallyhouse.data.columns;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.parquet.format.SchemaElement._Fields.CONVERTED_TYPE;
import static org.apache.parquet.format.SchemaElement._Fields.TYPE;
import static org.apache.parquet.format.Statistics._Fields.MAX;
import static org.apache.parquet.format.Statistics._Fields.MAX_VALUE;
import static org.apache.parquet.format.Statistics._Fields.MIN;
import static org.apache.parquet.format.Statistics._Fields.MIN_VALUE;
import static org.apache.parquet.format.Statistics._Fields.NULL_COUNT;

import com.google.common.base.Utf8;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import io.tallyhouse.data.thrift.ThriftStruct;
import io.tallyhouse.model.catalog.BoundOrder;
import io.tallyhouse.model.catalog.ColumnMetrics;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Objects;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.UnicodeUtil;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * The values and nulls that a footer's row groups show one column to have. A bound is one number: an integer, a double's
 * bits, or the range of a string in the footer. One row group that does not say leaves the whole column unknown.
 */
final class ShownColumn {
    /** Iceberg's writers cut text to this length by default. */
    private static final int USUAL_CHARACTERS = 16;

    private static final int THOUSAND = 1_000;

    private final byte[] footer;
    private final ThriftStruct leaf;
    private final Type type;
    private final BoundOrder order;
    private boolean countsNulls = true;
    private boolean hasGap;
    private long values;
    private long nulls;
    private boolean isBounded;
    private long lower;
    private long upper;

    ShownColumn(ThriftStruct leaf) {
        this.footer = leaf.bytes();
        this.leaf = leaf;
        this.type = Type.findByValue((int) leaf.number(TYPE));
        boolean isDecimal = leaf.is(CONVERTED_TYPE, ConvertedType.DECIMAL)
                || FooterSchema.logical(leaf, LogicalType._Fields.DECIMAL) != null;
        if (isDecimal) {
            this.order = BoundOrder.BIG_ENDIAN_INTEGER;
        } else if (isWhole()) {
            this.order = BoundOrder.LITTLE_ENDIAN_INTEGER;
        } else {
            this.order = isFloating() ? BoundOrder.FLOATING_POINT : BoundOrder.UNSIGNED_BYTES;
        }
    }

    /** @param count of the row group's values, with its nulls */
    void add(long count, @Nullable ThriftStruct statistics) {
        if (count == 0) {
            return;
        }
        values += count;
        countsNulls &= statistics != null && statistics.has(NULL_COUNT);
        long absent = statistics == null ? 0 : statistics.number(NULL_COUNT);
        nulls += absent;
        hasGap |= statistics == null || (absent != count && !addBounds(statistics));
    }

    ColumnMetrics toMetrics(int fieldId) {
        ColumnMetrics.Builder shown =
                ColumnMetrics.newBuilder().setFieldId(fieldId).setOrder(order).setValueCount(values);
        if (countsNulls) {
            shown.setNullCount(nulls);
        }
        return (isBounded && !hasGap ? shown.setLower(encode(lower)).setUpper(encode(upper)) : shown).build();
    }

    /** Of what a usual writer states for the column, if the footer bears that out. */
    int digest(int fieldId, ColumnDigests digests) {
        digests.begin(fieldId, countsNulls ? nulls : ColumnDigests.UNCOUNTED, countsNulls && nulls == values);
        if (!isBounded || hasGap) {
            return digests.end();
        }
        switch (order) {
            case LITTLE_ENDIAN_INTEGER -> digests.addInteger(lower).addInteger(upper);
            case FLOATING_POINT ->
                digests.addFloating(Double.longBitsToDouble(lower)).addFloating(Double.longBitsToDouble(upper));
            case BIG_ENDIAN_INTEGER -> digests.addDecimal(decimal(lower)).addDecimal(decimal(upper));
            default -> addCutShort(digests);
        }
        return digests.end();
    }

    private void addCutShort(ColumnDigests digests) {
        if (Math.max(length(lower), length(upper)) <= USUAL_CHARACTERS || !isText(lower) || !isText(upper)) {
            digests.addBytes(footer, start(lower), length(lower)).addBytes(footer, start(upper), length(upper));
            return;
        }
        String greatest = text(upper);
        digests.addText(UnicodeUtil.truncateStringMin(text(lower), USUAL_CHARACTERS))
                .addText(Objects.requireNonNullElse(
                        UnicodeUtil.truncateStringMax(greatest, USUAL_CHARACTERS), greatest));
    }

    /** False unless the row group has two bounds, in the order in which tables compare its values. */
    private boolean addBounds(ThriftStruct statistics) {
        boolean isOlderPair = !statistics.has(MIN_VALUE) && !statistics.has(MAX_VALUE);
        Statistics._Fields min = isOlderPair ? MIN : MIN_VALUE;
        Statistics._Fields max = isOlderPair ? MAX : MAX_VALUE;
        if (!isValue(statistics, min) || !isValue(statistics, max)) {
            return false;
        }
        long least = value(statistics, min);
        long greatest = value(statistics, max);
        int side = compare(least, greatest);
        // The older pair was chosen by comparing signed bytes.
        boolean isMisordered = isOlderPair && (type == Type.BYTE_ARRAY || type == Type.FIXED_LEN_BYTE_ARRAY);
        if (side > 0 || (isMisordered && side != 0) || (least < 0 && isUnsigned())) {
            return false;
        }
        lower = !isBounded || compare(least, lower) < 0 ? least : lower;
        upper = !isBounded || compare(greatest, upper) > 0 ? greatest : upper;
        isBounded = true;
        return true;
    }

    private long value(ThriftStruct statistics, Statistics._Fields field) {
        int start = statistics.start(field);
        int length = statistics.length(field);
        if (isWhole()) {
            return order == BoundOrder.BIG_ENDIAN_INTEGER ? integer(start, length) : inMicros(integer(start, length));
        }
        return order == BoundOrder.FLOATING_POINT
                ? Double.doubleToRawLongBits(floating(start, length))
                : (long) start << Integer.SIZE | length;
    }

    private boolean isUnsigned() {
        ThriftStruct integer = FooterSchema.logical(leaf, LogicalType._Fields.INTEGER);
        return leaf.is(CONVERTED_TYPE, ConvertedType.UINT_32)
                || leaf.is(CONVERTED_TYPE, ConvertedType.UINT_64)
                || (integer != null && integer.number(IntType._Fields.IS_SIGNED) == 0);
    }

    private boolean isValue(ThriftStruct statistics, Statistics._Fields field) {
        if (!statistics.has(field)) {
            return false;
        }
        int start = statistics.start(field);
        int length = statistics.length(field);
        boolean isNumber = length == Integer.BYTES || length == Long.BYTES;
        return switch (type) {
            case INT96 -> false;
            case INT32, INT64 -> isNumber;
            case FLOAT, DOUBLE -> isNumber && !Double.isNaN(floating(start, length));
            default -> length > 0 || order == BoundOrder.UNSIGNED_BYTES;
        };
    }

    private int compare(long left, long right) {
        if (isWhole()) {
            return Long.compare(left, right);
        }
        return switch (order) {
            case FLOATING_POINT -> Double.compare(Double.longBitsToDouble(left), Double.longBitsToDouble(right));
            case BIG_ENDIAN_INTEGER -> decimal(left).compareTo(decimal(right));
            default ->
                Arrays.compareUnsigned(
                        footer,
                        start(left),
                        start(left) + length(left),
                        footer,
                        start(right),
                        start(right) + length(right));
        };
    }

    private ByteString encode(long bound) {
        return switch (order) {
            case LITTLE_ENDIAN_INTEGER, FLOATING_POINT ->
                ByteString.copyFrom(Conversions.toByteBuffer(Types.LongType.get(), bound));
            case BIG_ENDIAN_INTEGER -> ByteString.copyFrom(decimal(bound).toByteArray());
            default -> ByteString.copyFrom(footer, start(bound), length(bound));
        };
    }

    /** Tables count times in microseconds. Any other number stays as it is. */
    private long inMicros(long value) {
        ThriftStruct timestamp = FooterSchema.logical(leaf, LogicalType._Fields.TIMESTAMP);
        ThriftStruct time = FooterSchema.logical(leaf, LogicalType._Fields.TIME);
        ThriftStruct unit = time == null ? null : time.struct(TimeType._Fields.UNIT);
        unit = timestamp == null ? unit : timestamp.struct(TimestampType._Fields.UNIT);
        if ((unit != null && unit.has(TimeUnit._Fields.MILLIS))
                || leaf.is(CONVERTED_TYPE, ConvertedType.TIMESTAMP_MILLIS)
                || leaf.is(CONVERTED_TYPE, ConvertedType.TIME_MILLIS)) {
            return LongMath.saturatedMultiply(value, THOUSAND);
        }
        return unit != null && unit.has(TimeUnit._Fields.NANOS) ? Math.floorDiv(value, THOUSAND) : value;
    }

    private boolean isWhole() {
        return type == Type.INT32 || type == Type.INT64;
    }

    private boolean isFloating() {
        return type == Type.FLOAT || type == Type.DOUBLE;
    }

    private long integer(int start, int length) {
        long value = footer[start + length - 1];
        for (int position = start + length - 2; position >= start; position--) {
            value = value << Byte.SIZE | Byte.toUnsignedLong(footer[position]);
        }
        return value;
    }

    private double floating(int start, int length) {
        long bits = integer(start, length);
        return length == Float.BYTES ? Float.intBitsToFloat((int) bits) : Double.longBitsToDouble(bits);
    }

    private BigInteger decimal(long bound) {
        return isWhole() ? BigInteger.valueOf(bound) : new BigInteger(footer, start(bound), length(bound));
    }

    private boolean isText(long range) {
        return Utf8.isWellFormed(footer, start(range), length(range));
    }

    private String text(long range) {
        return new String(footer, start(range), length(range), UTF_8);
    }

    private static int start(long range) {
        return (int) (range >>> Integer.SIZE);
    }

    private static int length(long range) {
        return (int) range;
    }
}
