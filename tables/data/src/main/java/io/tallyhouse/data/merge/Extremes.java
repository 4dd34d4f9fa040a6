package io.tallyhouse.data.merge;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/** A column's least and greatest values, leaving out NaNs. */
final class Extremes {
    private static final int NONE = -1;

    private final ColumnValues column;
    private final PrimitiveTypeName stored;
    private final boolean isDecimal;
    private int least = NONE;
    private int greatest = NONE;
    private long nans;

    Extremes(ColumnValues column) {
        this.column = column;
        this.stored = column.type.getPrimitiveTypeName();
        this.isDecimal = column.type.getLogicalTypeAnnotation() instanceof DecimalLogicalTypeAnnotation;
        for (int at = 0; at < column.size(); at = column.end(at)) {
            if (isFloating() && Double.isNaN(floating(at))) {
                nans++;
            } else if (least == NONE) {
                least = at;
                greatest = at;
            } else if (compare(at, least) < 0) {
                least = at;
            } else if (compare(at, greatest) > 0) {
                greatest = at;
            }
        }
    }

    boolean exist() {
        return least != NONE;
    }

    boolean isFloating() {
        return stored == PrimitiveTypeName.FLOAT || stored == PrimitiveTypeName.DOUBLE;
    }

    long nans() {
        return nans;
    }

    /** As Parquet's statistics have it, where a zero stands for both. */
    byte[] inFooter(boolean isUpper) {
        int at = isUpper ? greatest : least;
        byte[] value = bytes(at);
        if (isFloating() && floating(at) == 0) {
            value[value.length - 1] = isUpper ? 0 : Byte.MIN_VALUE;
        }
        return value;
    }

    /** In Iceberg's binary form. Throws for a decimal that has more digits than its type. */
    ByteString inEntry(boolean isUpper, Type type) {
        int at = isUpper ? greatest : least;
        if (!(type instanceof Types.DecimalType decimal)) {
            return ByteString.copyFrom(bytes(at));
        }
        BigInteger unscaled = switch (stored) {
            case INT32 -> BigInteger.valueOf(column.intAt(at));
            case INT64 -> BigInteger.valueOf(column.longAt(at));
            default -> new BigInteger(bytes(at));
        };
        checkArgument(new BigDecimal(unscaled).precision() <= decimal.precision());
        return ByteString.copyFrom(unscaled.toByteArray());
    }

    private byte[] bytes(int at) {
        return Arrays.copyOfRange(column.bytes(), column.content(at), column.end(at));
    }

    private double floating(int at) {
        return stored == PrimitiveTypeName.FLOAT
                ? Float.intBitsToFloat(column.intAt(at))
                : Double.longBitsToDouble(column.longAt(at));
    }

    private int compare(int left, int right) {
        byte[] bytes = column.bytes();
        return switch (stored) {
            case INT32 -> Integer.compare(column.intAt(left), column.intAt(right));
            case INT64 -> Long.compare(column.longAt(left), column.longAt(right));
            case FLOAT, DOUBLE -> Double.compare(floating(left), floating(right));
            default ->
                isDecimal && (bytes[left] ^ bytes[right]) < 0
                        ? Byte.compare(bytes[left], bytes[right])
                        : Arrays.compareUnsigned(
                                bytes,
                                column.content(left),
                                column.end(left),
                                bytes,
                                column.content(right),
                                column.end(right));
        };
    }
}
