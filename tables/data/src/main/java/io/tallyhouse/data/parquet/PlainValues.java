package io.tallyhouse.data.parquet;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.UUID;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.UUIDUtil;
import org.apache.parquet.format.SchemaElement;

/** One column's values in Parquet's plain encoding, which is how its bounds hold them and its bloom filters hash them. */
record PlainValues(SchemaElement stored, Type type) {
    private static final VarHandle INTS = MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** @param value as it is read for the table's type, which may be wider than the stored one */
    ByteBuffer of(Object value) {
        return switch (stored.type) {
            case BOOLEAN -> ByteBuffer.wrap(new byte[] {(byte) ((Boolean) value ? 1 : 0)});
            case INT32 -> number(Integer.BYTES).putInt(0, (int) whole(value));
            case INT64 -> number(Long.BYTES).putLong(0, whole(value));
            case FLOAT -> number(Float.BYTES).putFloat(0, ((Number) value).floatValue());
            case DOUBLE -> number(Double.BYTES).putDouble(0, (Double) value);
            default ->
                switch (value) {
                    case BigDecimal decimal -> padded(decimal.unscaledValue());
                    case UUID uuid -> UUIDUtil.convertToByteBuffer(uuid);
                    default -> (ByteBuffer) value;
                };
        };
    }

    boolean isFloating() {
        return type instanceof Types.FloatType || type instanceof Types.DoubleType;
    }

    /** As {@link FileShape#isInRange}. A time must be stored in microseconds. */
    boolean isInRange(ByteBuffer plain) {
        return switch (type) {
            case Types.TimeType _ -> FileShape.isInRange(longIn(plain), type);
            case Types.DecimalType _ -> FileShape.isInRange(new BigDecimal(unscaled(plain)), type);
            default -> true;
        };
    }

    /** Whether {@link #compare} takes it. */
    boolean isValue(ByteBuffer bound) {
        return switch (stored.type) {
            case BOOLEAN -> bound.remaining() == 1;
            case INT32, FLOAT -> bound.remaining() == Integer.BYTES;
            case INT64, DOUBLE -> bound.remaining() == Long.BYTES;
            default -> bound.hasRemaining() || !(type instanceof Types.DecimalType);
        };
    }

    /** @param bound of a float or a double */
    boolean isNan(ByteBuffer bound) {
        return isValue(bound)
                && Double.isNaN(
                        bound.remaining() == Float.BYTES
                                ? Float.intBitsToFloat(intIn(bound))
                                : Double.longBitsToDouble(longIn(bound)));
    }

    /** The two zeros are equal. So is a NaN to anything, since readers take it for no bound. */
    int compare(ByteBuffer left, ByteBuffer right) {
        return switch (stored.type) {
            case INT32 -> Integer.compare(intIn(left), intIn(right));
            case INT64 -> Long.compare(longIn(left), longIn(right));
            case FLOAT -> compare(Float.intBitsToFloat(intIn(left)), Float.intBitsToFloat(intIn(right)));
            case DOUBLE -> compare(Double.longBitsToDouble(longIn(left)), Double.longBitsToDouble(longIn(right)));
            default ->
                type instanceof Types.DecimalType
                        ? unscaled(left).compareTo(unscaled(right))
                        : compareUnsigned(left, right);
        };
    }

    private static int compare(double left, double right) {
        return left < right ? -1 : left > right ? 1 : 0;
    }

    private BigInteger unscaled(ByteBuffer decimal) {
        return switch (stored.type) {
            case INT32 -> BigInteger.valueOf(intIn(decimal));
            case INT64 -> BigInteger.valueOf(longIn(decimal));
            default -> new BigInteger(bytes(decimal).toByteArray());
        };
    }

    private ByteBuffer padded(BigInteger unscaled) {
        byte[] shortest = unscaled.toByteArray();
        byte[] all = new byte[Math.max(shortest.length, isFixed() ? stored.type_length : 0)];
        Arrays.fill(all, (byte) (unscaled.signum() < 0 ? -1 : 0));
        return ByteBuffer.wrap(all).put(all.length - shortest.length, shortest);
    }

    private boolean isFixed() {
        return stored.type == org.apache.parquet.format.Type.FIXED_LEN_BYTE_ARRAY;
    }

    private static long whole(Object value) {
        return value instanceof BigDecimal decimal ? decimal.unscaledValue().longValue() : ((Number) value).longValue();
    }

    private static ByteBuffer number(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    private static int intIn(ByteBuffer bytes) {
        return (int) INTS.get(bytes, bytes.position());
    }

    private static long longIn(ByteBuffer bytes) {
        return (long) LONGS.get(bytes, bytes.position());
    }

    private static int compareUnsigned(ByteBuffer left, ByteBuffer right) {
        int at = left.mismatch(right);
        return at < 0 || at == Math.min(left.remaining(), right.remaining())
                ? left.remaining() - right.remaining()
                : Byte.compareUnsigned(left.get(left.position() + at), right.get(right.position() + at));
    }

    private static ByteString bytes(ByteBuffer buffer) {
        return UnsafeByteOperations.unsafeWrap(buffer);
    }
}
