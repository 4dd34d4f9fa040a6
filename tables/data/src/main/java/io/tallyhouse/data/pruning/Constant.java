package io.tallyhouse.data.pruning;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.data.partition.Derivation;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** A filter's constant, as the nearest values of a type at or below it and at or above it. Either may not exist. */
record Constant(@Nullable Object floor, @Nullable Object ceiling) {
    private static final Set<String> INFINITIES = Set.of("Infinity", "-Infinity");

    /** More than any double has. Parsing and rounding take quadratic time. */
    private static final int MAX_DIGITS = 400;

    static Constant of(Type type, Object value) {
        return switch (type.typeId()) {
            case INTEGER, DATE ->
                between(whole(type, value), Integer.MIN_VALUE, Integer.MAX_VALUE, BigDecimal::intValue);
            case LONG, TIMESTAMP -> between(whole(type, value), Long.MIN_VALUE, Long.MAX_VALUE, BigDecimal::longValue);
            case TIME -> between(whole(type, value), 0, Derivation.DAY_MICROS - 1, BigDecimal::longValue);
            case DECIMAL -> decimal((Types.DecimalType) type, value);
            case DOUBLE -> exact(floating(type, value).doubleValue());
            case FLOAT -> nearestFloat(floating(type, value));
            case STRING -> {
                // Half of a surrogate pair has no place in the order of UTF-8.
                require(value instanceof CharSequence text && UTF_8.newEncoder().canEncode(text), type, value);
                yield exact(value.toString());
            }
            default -> {
                Literal<Object> converted = Expressions.lit(value).to(type);
                require(converted != null, type, value);
                yield exact(converted.value());
            }
        };
    }

    boolean isExact() {
        return Objects.equals(floor, ceiling);
    }

    private static Constant exact(Object value) {
        return new Constant(value, value);
    }

    /** A date or time is a count of days or microseconds, or is spelled out. */
    private static BigDecimal whole(Type type, Object value) {
        if (value instanceof Integer || value instanceof Long) {
            return BigDecimal.valueOf(((Number) value).longValue());
        }
        require(value instanceof CharSequence, type, value);
        String text = value.toString();
        return switch (type) {
            case Types.DateType _ -> BigDecimal.valueOf(LocalDate.parse(text).toEpochDay());
            case Types.TimeType _ -> BigDecimal.valueOf(LocalTime.parse(text).toNanoOfDay(), 3);
            case Types.TimestampType time -> {
                Instant instant = time.shouldAdjustToUTC()
                        ? OffsetDateTime.parse(text).toInstant()
                        : LocalDateTime.parse(text).toInstant(ZoneOffset.UTC);
                yield BigDecimal.valueOf(instant.getEpochSecond(), -6).add(BigDecimal.valueOf(instant.getNano(), 3));
            }
            default -> throw notA(type, value);
        };
    }

    private static Constant decimal(Types.DecimalType type, Object value) {
        require(value instanceof Number || value instanceof CharSequence, type, value);
        require(value.toString().length() <= MAX_DIGITS, type, value);
        BigDecimal number = new BigDecimal(value.toString());
        require(Math.abs((long) number.scale()) <= MAX_DIGITS, type, value);
        return new Constant(
                number.setScale(type.scale(), RoundingMode.FLOOR), number.setScale(type.scale(), RoundingMode.CEILING));
    }

    private static Constant between(BigDecimal number, long min, long max, Function<BigDecimal, Object> typed) {
        BigDecimal least = BigDecimal.valueOf(min);
        BigDecimal greatest = BigDecimal.valueOf(max);
        BigDecimal floor = number.setScale(0, RoundingMode.FLOOR).min(greatest);
        BigDecimal ceiling = number.setScale(0, RoundingMode.CEILING).max(least);
        return new Constant(
                floor.compareTo(least) < 0 ? null : typed.apply(floor),
                ceiling.compareTo(greatest) > 0 ? null : typed.apply(ceiling));
    }

    /** JSON can spell an infinity only as a string. */
    private static Number floating(Type type, Object value) {
        require(value instanceof Number || INFINITIES.contains(value.toString()), type, value);
        return value instanceof Number number ? number : Double.valueOf(value.toString());
    }

    /** By way of its digits, so that 0.1 finds the float that is shown as 0.1. */
    private static Constant nearestFloat(Number number) {
        float nearest = Float.parseFloat(number.toString());
        if (Float.isFinite(nearest) || Double.isInfinite(number.doubleValue())) {
            return exact(nearest);
        }
        return nearest > 0 ? new Constant(Float.MAX_VALUE, nearest) : new Constant(nearest, -Float.MAX_VALUE);
    }

    private static void require(boolean fits, Type type, Object value) {
        if (!fits) {
            throw notA(type, value);
        }
    }

    private static IllegalArgumentException notA(Type type, Object value) {
        return new IllegalArgumentException("%.100s is not a value of type %s".formatted(value, type));
    }
}
