package io.tallyhouse.tests.random.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;

/** A partition transform, as Iceberg's specification defines it, in arithmetic that cannot overflow. */
public record Transform(Name name, int width) {
    public enum Name {
        IDENTITY,
        BUCKET,
        TRUNCATE,
        YEAR,
        MONTH,
        DAY,
        HOUR,
        VOID;

        public boolean takes(Kind kind) {
            return switch (this) {
                case IDENTITY, VOID -> !kind.isNested();
                case BUCKET -> !kind.isNested() && !kind.isFloating() && kind != Kind.BOOLEAN;
                case TRUNCATE ->
                    List.of(Kind.INT, Kind.LONG, Kind.DECIMAL, Kind.STRING, Kind.BINARY)
                            .contains(kind);
                case YEAR, MONTH, DAY -> Times.isDated(kind);
                case HOUR -> kind.isTimestamp();
            };
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public static Transform parse(String text) {
        String[] words = text.toUpperCase(Locale.ROOT).split("[\\[\\]]");
        return new Transform(Name.valueOf(words[0]), words.length > 1 ? Integer.parseInt(words[1]) : 0);
    }

    public Type resultType(Type source) {
        return switch (name) {
            case IDENTITY, TRUNCATE, VOID -> source;
            case DAY -> Type.of(Kind.DATE);
            case BUCKET, YEAR, MONTH, HOUR -> Type.of(Kind.INT);
        };
    }

    /** Whether the specification's result is within its type. */
    public boolean fits(Type source, Object value) {
        Object exact = exact(source, value);
        return switch (exact) {
            case BigInteger whole -> whole.bitLength() < bits(source);
            case BigDecimal decimal -> decimal.precision() <= source.size();
            case null, default -> true;
        };
    }

    /** A whole number that does not fit becomes the nearest that does. */
    public Object apply(Type source, Object value) {
        Object exact = exact(source, value);
        if (exact instanceof BigInteger whole) {
            BigInteger least = BigInteger.TWO.pow(bits(source) - 1).negate();
            return whole.max(least).min(least.not()).longValueExact();
        }
        return exact;
    }

    private int bits(Type source) {
        return resultType(source).kind() == Kind.LONG ? Long.SIZE : Integer.SIZE;
    }

    /** A result that may overflow is a {@code BigInteger}. */
    private Object exact(Type source, Object value) {
        if (value == null) {
            return null;
        }
        return switch (name) {
            case IDENTITY -> value;
            case VOID -> null;
            case BUCKET -> (long) ((Murmur.hash(hashed(value)) & Integer.MAX_VALUE) % width);
            case TRUNCATE -> truncated(value);
            case YEAR -> Times.date(source.kind(), (Long) value).getYear() - 1970L;
            case MONTH -> {
                LocalDate date = Times.date(source.kind(), (Long) value);
                yield (date.getYear() - 1970L) * 12 + date.getMonthValue() - 1;
            }
            case DAY -> Times.date(source.kind(), (Long) value).toEpochDay();
            case HOUR -> BigInteger.valueOf(Math.floorDiv((Long) value, Times.HOUR));
        };
    }

    private Object truncated(Object value) {
        return switch (value) {
            case Long whole -> floor(BigInteger.valueOf(whole));
            case BigDecimal decimal -> new BigDecimal(floor(decimal.unscaledValue()), decimal.scale());
            case String text ->
                text.codePoints().limit(width).mapToObj(Character::toString).collect(joining());
            case Bytes(String hex) -> new Bytes(hex.substring(0, Math.min(hex.length(), 2 * width)));
            default -> throw new IllegalArgumentException(value + " cannot be truncated");
        };
    }

    private BigInteger floor(BigInteger value) {
        return value.subtract(value.mod(BigInteger.valueOf(width)));
    }

    private static byte[] hashed(Object value) {
        return switch (value) {
            case Long whole ->
                ByteBuffer.allocate(Long.BYTES)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putLong(whole)
                        .array();
            case BigDecimal decimal -> decimal.unscaledValue().toByteArray();
            case String text -> text.getBytes(UTF_8);
            case Bytes bytes -> bytes.toArray();
            default -> throw new IllegalArgumentException(value + " has no bucket");
        };
    }

    /** As Iceberg's JSON spells it. */
    @Override
    public String toString() {
        return width == 0 ? name.toString() : name + "[" + width + "]";
    }
}
