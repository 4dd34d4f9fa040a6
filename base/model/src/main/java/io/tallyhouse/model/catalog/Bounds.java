package io.tallyhouse.model.catalog;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;

/** Column bounds in Iceberg's binary form. A bound written before a column was widened stays valid after. */
public final class Bounds {
    private Bounds() {}

    public static BoundOrder orderOf(Type type) {
        return switch (type.typeId()) {
            case INTEGER, LONG, DATE, TIME, TIMESTAMP, TIMESTAMP_NANO -> BoundOrder.LITTLE_ENDIAN_INTEGER;
            case FLOAT, DOUBLE -> BoundOrder.FLOATING_POINT;
            case DECIMAL -> BoundOrder.BIG_ENDIAN_INTEGER;
            default -> BoundOrder.UNSIGNED_BYTES;
        };
    }

    /** Whether a reader could decode it as this type. */
    public static boolean fits(Type type, ByteString bound) {
        int size = bound.size();
        return switch (type.typeId()) {
            case BOOLEAN -> size == 1;
            case INTEGER, DATE, FLOAT -> size == Integer.BYTES;
            case LONG, DOUBLE -> size == Integer.BYTES || size == Long.BYTES;
            case TIME, TIMESTAMP, TIMESTAMP_NANO -> size == Long.BYTES;
            case UUID -> size == 2 * Long.BYTES;
            case DECIMAL -> size > 0 && size <= 2 * Long.BYTES;
            case STRING -> bound.isValidUtf8();
            default -> true;
        };
    }

    public static int compare(BoundOrder order, ByteString left, ByteString right) {
        return switch (order) {
            case LITTLE_ENDIAN_INTEGER -> Long.compare(integer(left), integer(right));
            case FLOATING_POINT -> Double.compare(floating(left), floating(right));
            case BIG_ENDIAN_INTEGER ->
                new BigInteger(left.toByteArray()).compareTo(new BigInteger(right.toByteArray()));
            case UNSIGNED_BYTES, UNRECOGNIZED ->
                ByteString.unsignedLexicographicalComparator().compare(left, right);
        };
    }

    /** DuckDB also has the time 24:00:00, which Iceberg has not. */
    public static boolean isTimeOfDay(long micros) {
        return micros >= 0 && micros < TimeUnit.DAYS.toMicros(1);
    }

    /** ClickHouse writes an int's bound in eight bytes. This gives it in four, and any other bound as it is. */
    static ByteString narrowed(Type type, ByteString bound) {
        boolean isWideInt = type.typeId() == Type.TypeID.INTEGER && bound.size() == Long.BYTES;
        return isWideInt && integer(bound) == (int) integer(bound) ? bound.substring(0, Integer.BYTES) : bound;
    }

    /** The same bound in eight bytes, if it was written before its int or float column was widened. */
    public static ByteString widened(Type type, ByteString bound) {
        if (bound.size() != Integer.BYTES) {
            return bound;
        }
        return switch (type.typeId()) {
            case LONG -> ByteString.copyFrom(Conversions.toByteBuffer(type, integer(bound)));
            case DOUBLE -> ByteString.copyFrom(Conversions.toByteBuffer(type, floating(bound)));
            default -> bound;
        };
    }

    public static ColumnMetrics widened(Type type, ColumnMetrics column) {
        ByteString lower = widened(type, column.getLower());
        ByteString upper = widened(type, column.getUpper());
        ColumnMetrics wide = column;
        if (lower.size() != column.getLower().size()) {
            wide = wide.toBuilder().setLower(lower).build();
        }
        return upper.size() == column.getUpper().size()
                ? wide
                : wide.toBuilder().setUpper(upper).build();
    }

    public static boolean isNan(BoundOrder order, ByteString bound) {
        return order == BoundOrder.FLOATING_POINT && Double.isNaN(floating(bound));
    }

    public static long integer(ByteString bound) {
        long value = bound.byteAt(bound.size() - 1);
        for (int position = bound.size() - 2; position >= 0; position--) {
            value = value << Byte.SIZE | Byte.toUnsignedLong(bound.byteAt(position));
        }
        return value;
    }

    public static double floating(ByteString bound) {
        long bits = integer(bound);
        return bound.size() == Float.BYTES ? Float.intBitsToFloat((int) bits) : Double.longBitsToDouble(bits);
    }
}
