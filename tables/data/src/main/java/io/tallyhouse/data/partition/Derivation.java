package io.tallyhouse.data.partition;

import com.google.common.primitives.Ints;
import io.tallyhouse.model.Failure;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.Locale;
import java.util.function.Function;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.transforms.UnknownTransform;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/**
 * A partition transform on one type, as Iceberg's specification defines it. Where the result does not fit its type, it is
 * the nearest value that does, so every transform but a bucket keeps the order. Iceberg's library wraps around there,
 * and is a period early for some times before 1970. Values are in Iceberg's internal types.
 */
public final class Derivation {
    public enum Kind {
        IDENTITY,
        BUCKET,
        TRUNCATE,
        YEAR,
        MONTH,
        DAY,
        HOUR,
        VOID
    }

    public static final long HOUR_MICROS = 3_600_000_000L;
    public static final long DAY_MICROS = 24 * HOUR_MICROS;
    public static final int EPOCH_YEAR = 1970;

    private final Kind kind;
    private final int width;
    private final Type source;
    private final Function<Object, Object> icebergs;

    @SuppressWarnings("unchecked")
    public Derivation(Transform<?, ?> transform, Type source) {
        if (transform instanceof UnknownTransform) {
            throw Failure.INVALID.because("there is no transform " + transform);
        }
        // Iceberg shows a transform's kind and width only in its name, such as bucket[16].
        String name = transform.toString();
        int bracket = name.indexOf('[');
        this.kind = Kind.valueOf((bracket < 0 ? name : name.substring(0, bracket)).toUpperCase(Locale.ROOT));
        this.width = bracket < 0 ? 0 : Integer.parseInt(name, bracket + 1, name.length() - 1, 10);
        this.source = source;
        this.icebergs = (Function<Object, Object>) transform.bind(source);
    }

    public Kind kind() {
        return kind;
    }

    /** Of a truncation, or the number of buckets. */
    public int width() {
        return width;
    }

    public Type source() {
        return source;
    }

    public boolean isSame(Derivation other) {
        return kind == other.kind && width == other.width;
    }

    public @Nullable Object apply(@Nullable Object value) {
        if (value == null) {
            return null;
        }
        return switch (kind) {
            case VOID -> null;
            case IDENTITY -> value;
            case BUCKET -> icebergs.apply(value);
            case TRUNCATE -> truncate(value);
            case YEAR, MONTH, DAY, HOUR -> period(((Number) value).longValue());
        };
    }

    /** The year, month, day or hour of a date or timestamp, counted from 1970. */
    public int period(long time) {
        long day = isDate() ? time : Math.floorDiv(time, DAY_MICROS);
        return switch (kind) {
            case YEAR -> LocalDate.ofEpochDay(day).getYear() - EPOCH_YEAR;
            case MONTH -> {
                LocalDate date = LocalDate.ofEpochDay(day);
                yield (date.getYear() - EPOCH_YEAR) * 12 + date.getMonthValue() - 1;
            }
            case DAY -> (int) day;
            default -> Ints.saturatedCast(Math.floorDiv(time, HOUR_MICROS));
        };
    }

    /** The first day or microsecond of a period, which must lie within the range of timestamps. */
    public long startOf(long period) {
        if (kind == Kind.HOUR) {
            return Math.multiplyExact(period, HOUR_MICROS);
        }
        long day = switch (kind) {
            case YEAR -> LocalDate.EPOCH.plusYears(period).toEpochDay();
            case MONTH -> LocalDate.EPOCH.plusMonths(period).toEpochDay();
            default -> period;
        };
        return isDate() ? day : Math.multiplyExact(day, DAY_MICROS);
    }

    public boolean isPeriod() {
        return switch (kind) {
            case YEAR, MONTH, DAY, HOUR -> true;
            default -> false;
        };
    }

    public boolean isDate() {
        return source.typeId() == Type.TypeID.DATE;
    }

    private Object truncate(Object value) {
        return switch (value) {
            case BigDecimal number ->
                number.subtract(new BigDecimal(number.unscaledValue().mod(BigInteger.valueOf(width)), number.scale()));
            case Number number
            when source.typeId() == Type.TypeID.INTEGER -> (Object) Ints.saturatedCast(floor(number.longValue()));
            case Number number -> (Object) floor(number.longValue());
            default -> icebergs.apply(value);
        };
    }

    private long floor(long number) {
        long floor = number - Math.floorMod(number, width);
        return floor > number ? Long.MIN_VALUE : floor;
    }
}
