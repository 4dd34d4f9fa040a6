package io.tallyhouse.tests.random.model;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;

/** Dates as days and times as microseconds, from the start of 1970. */
public final class Times {
    public static final long HOUR = 3_600_000_000L;
    public static final long DAY = 24 * HOUR;

    private Times() {}

    public static LocalDateTime dateTime(long micros) {
        return LocalDate.ofEpochDay(Math.floorDiv(micros, DAY)).atTime(time(Math.floorMod(micros, DAY)));
    }

    public static LocalTime time(long micros) {
        return LocalTime.ofNanoOfDay(micros * 1000);
    }

    /** The product may overflow on its way to the least timestamp, and the sum brings it back. */
    public static long micros(LocalDateTime time) {
        return time.toLocalDate().toEpochDay() * DAY + micros(time.toLocalTime());
    }

    public static long micros(LocalTime time) {
        return time.toNanoOfDay() / 1000;
    }

    /** The date of a date or timestamp. */
    public static LocalDate date(Kind kind, long value) {
        return LocalDate.ofEpochDay(kind == Kind.DATE ? value : Math.floorDiv(value, DAY));
    }

    /** The greatest date or timestamp, which SQL calls infinity, as it does its negative. */
    public static long infinity(Kind kind) {
        return kind == Kind.DATE ? Integer.MAX_VALUE : Long.MAX_VALUE;
    }

    public static boolean isDated(Kind kind) {
        return kind == Kind.DATE || kind.isTimestamp();
    }

    public static boolean isInfinite(Kind kind, Object value) {
        return isDated(kind) && Math.abs((Long) value) == infinity(kind);
    }

    /** SQL has the time 24:00:00, and Iceberg does not. */
    public static boolean isEndOfDay(Type type, Object value) {
        return type.kind() == Kind.TIME && value.equals(DAY);
    }
}
