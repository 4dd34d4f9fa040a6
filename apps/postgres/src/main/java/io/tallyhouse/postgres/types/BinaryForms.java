package io.tallyhouse.postgres.types;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.common.primitives.Shorts;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tallyhouse.postgres.wire.FrontendParser;
import io.tallyhouse.postgres.wire.SqlState;
import io.tallyhouse.postgres.wire.SqlStateException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/** PostgreSQL's binary format for values. */
final class BinaryForms {
    /** PostgreSQL counts from the start of the year 2000. */
    private static final int EPOCH_DAYS = 10_957;

    private static final long EPOCH_MICROS = EPOCH_DAYS * 86_400_000_000L;
    /** A decimal is sent in digits of this base, which each stand for four of ours. */
    private static final BigInteger BASE = BigInteger.valueOf(10_000);

    private static final int NEGATIVE = 0x4000;
    private static final int MAX_DECIMAL_DIGITS = 100;

    private BinaryForms() {}

    static byte[] write(PgType type, Object value) {
        if (!(value instanceof List<?> elements)) {
            return writeScalar(type.scalar(), value);
        }
        ByteBuf out = Unpooled.buffer()
                .writeInt(elements.isEmpty() ? 0 : 1)
                .writeInt(elements.stream().anyMatch(Objects::isNull) ? 1 : 0)
                .writeInt(type.scalar().oid);
        if (!elements.isEmpty()) {
            out.writeInt(elements.size()).writeInt(1);
        }
        for (Object element : elements) {
            byte[] bytes = element == null ? new byte[0] : writeScalar(type.scalar(), element);
            out.writeInt(element == null ? -1 : bytes.length).writeBytes(bytes);
        }
        return ByteBufUtil.getBytes(out);
    }

    static Object read(PgScalar type, ByteString bytes) {
        return whole(bytes, in -> readScalar(type, in));
    }

    static List<Optional<ByteString>> elements(PgScalar type, ByteString array) {
        return whole(array, in -> {
            int dimensions = in.getInt();
            var _ = in.getInt();
            require(in.getInt() == type.oid && (dimensions == 0 || dimensions == 1));
            int length = dimensions == 0 ? 0 : in.getInt();
            require(length >= 0 && (dimensions == 0 || in.getInt() == 1));
            return Stream.generate(() -> FrontendParser.value(in)).limit(length).toList();
        });
    }

    private static byte[] writeScalar(PgScalar type, Object value) {
        return switch (type) {
            case BOOL -> new byte[] {(byte) ((Boolean) value ? 1 : 0)};
            case BYTEA -> (byte[]) value;
            case INT2 -> Shorts.toByteArray(((Long) value).shortValue());
            case INT4 -> Ints.toByteArray(((Long) value).intValue());
            case INT8, TIME -> Longs.toByteArray((Long) value);
            case FLOAT4 -> Ints.toByteArray(Float.floatToIntBits((Float) value));
            case FLOAT8 -> Longs.toByteArray(Double.doubleToLongBits((Double) value));
            case NUMERIC -> writeDecimal((BigDecimal) value);
            case DATE -> Ints.toByteArray((int) since2000((Long) value, Integer.MAX_VALUE, EPOCH_DAYS));
            case TIMESTAMP, TIMESTAMPTZ -> Longs.toByteArray(since2000((Long) value, Long.MAX_VALUE, EPOCH_MICROS));
            case INTERVAL -> {
                PgInterval span = (PgInterval) value;
                yield ByteBuffer.allocate(type.length)
                        .putLong(span.micros())
                        .putInt(span.days())
                        .putInt(span.months())
                        .array();
            }
            case TEXT, JSON -> ((String) value).getBytes(UTF_8);
            default -> throw new IllegalArgumentException("no result has the type " + type);
        };
    }

    private static Object readScalar(PgScalar type, ByteBuffer in) {
        return switch (type) {
            case BOOL -> in.get() != 0;
            case BYTEA -> ByteString.copyFrom(in).toByteArray();
            case INT2 -> (long) in.getShort();
            case INT4 -> (long) in.getInt();
            case OID -> Integer.toUnsignedLong(in.getInt());
            case INT8, TIME -> in.getLong();
            case FLOAT4 -> in.getFloat();
            case FLOAT8 -> in.getDouble();
            case NUMERIC -> readDecimal(in);
            case UUID -> new UUID(in.getLong(), in.getLong());
            case DATE -> since1970(in.getInt(), Integer.MAX_VALUE, EPOCH_DAYS);
            case TIMESTAMP, TIMESTAMPTZ -> since1970(in.getLong(), Long.MAX_VALUE, EPOCH_MICROS);
            case INTERVAL -> new PgInterval(in.getLong(), in.getInt(), in.getInt());
            case TEXT, VARCHAR, BPCHAR, NAME, JSON, JSONB -> {
                require(type != PgScalar.JSONB || in.get() == 1);
                yield FrontendParser.text(in);
            }
        };
    }

    /** DuckDB's infinities are the largest number and its negative, and PostgreSQL's the largest and the smallest. */
    private static long since2000(long time, long infinity, long epoch) {
        if (time == infinity || time == -infinity) {
            return time > 0 ? time : time - 1;
        }
        if (time < epoch - infinity) {
            throw SqlState.DATA_EXCEPTION.because("a date is too early for PostgreSQL's binary format");
        }
        return time - epoch;
    }

    private static long since1970(long time, long infinity, long epoch) {
        if (time == infinity || time == -infinity - 1) {
            return Long.signum(time) * infinity;
        }
        require(time < infinity - epoch);
        return time + epoch;
    }

    private static byte[] writeDecimal(BigDecimal number) {
        int fractionDigits = Math.ceilDiv(number.scale(), 4);
        List<Integer> digits = new ArrayList<>();
        for (BigInteger rest = number.abs().setScale(4 * fractionDigits).unscaledValue();
                rest.signum() > 0;
                rest = rest.divide(BASE)) {
            digits.addFirst(rest.mod(BASE).intValue());
        }
        ByteBuf out = Unpooled.buffer()
                .writeShort(digits.size())
                .writeShort(digits.isEmpty() ? 0 : digits.size() - fractionDigits - 1)
                .writeShort(number.signum() < 0 ? NEGATIVE : 0)
                .writeShort(number.scale());
        digits.forEach(out::writeShort);
        return ByteBufUtil.getBytes(out);
    }

    private static BigDecimal readDecimal(ByteBuffer in) {
        int count = in.getChar();
        int weight = in.getShort();
        int sign = in.getChar();
        int scale = in.getChar();
        require(Ints.max(count, Math.abs(weight), scale) <= MAX_DECIMAL_DIGITS && (sign == 0 || sign == NEGATIVE));
        BigInteger digits = BigInteger.ZERO;
        for (int index = 0; index < count; index++) {
            digits = digits.multiply(BASE).add(BigInteger.valueOf(in.getChar()));
        }
        return new BigDecimal(sign == 0 ? digits : digits.negate(), 4 * (count - weight - 1))
                .setScale(scale, RoundingMode.DOWN);
    }

    private static <T> T whole(ByteString bytes, Function<ByteBuffer, T> reader) {
        ByteBuffer in = bytes.asReadOnlyByteBuffer();
        try {
            T value = reader.apply(in);
            require(!in.hasRemaining());
            return value;
        } catch (BufferUnderflowException cutShort) {
            throw malformed();
        }
    }

    private static void require(boolean isWellFormed) {
        if (!isWellFormed) {
            throw malformed();
        }
    }

    private static SqlStateException malformed() {
        return SqlState.INVALID_BINARY_REPRESENTATION.because(
                "a binary parameter is malformed, or has a value that SQL cannot hold here");
    }
}
