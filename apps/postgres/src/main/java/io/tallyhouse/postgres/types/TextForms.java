package io.tallyhouse.postgres.types;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import io.tallyhouse.model.ZoneOffsets;
import io.tallyhouse.postgres.wire.SqlState;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** PostgreSQL's text format for values. */
final class TextForms {
    private static final int MAX_NESTED_CHARS = 8 << 20;
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final Pattern NEEDS_QUOTES = Pattern.compile("(?i)^$|^null$|[\\s{},\"\\\\]");
    private static final Pattern ELEMENT =
            Pattern.compile("(?s)\\G\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"\\s*+|([^\"\\\\{},]++))(?:,(?!\\z)|\\z)");

    private TextForms() {}

    static String write(PgType type, Object value, ZoneId zone) {
        if (!(value instanceof List<?> elements)) {
            return scalar(type.scalar(), value, zone);
        }
        return elements.stream()
                .map(element -> element == null ? "NULL" : quoted(scalar(type.scalar(), element, zone)))
                .collect(Collectors.joining(",", "{", "}"));
    }

    static String scalar(PgScalar type, Object value, ZoneId zone) {
        return switch (type) {
            case BOOL -> (Boolean) value ? "t" : "f";
            case BYTEA -> "\\x" + HexFormat.of().formatHex((byte[]) value);
            case FLOAT4, FLOAT8 -> floating((Number) value);
            case NUMERIC -> ((BigDecimal) value).toPlainString();
            case DATE ->
                Math.abs((Long) value) == Integer.MAX_VALUE
                        ? infinity((Long) value)
                        : dated(LocalDate.ofEpochDay((Long) value), "");
            case TIME -> clock((Long) value);
            case TIMESTAMP -> timestamp((Long) value, Optional.empty());
            case TIMESTAMPTZ -> timestamp((Long) value, Optional.of(zone));
            case INTERVAL -> interval((PgInterval) value);
            default -> value.toString();
        };
    }

    /** The elements of an array such as {@code {1,"a b",NULL}}. */
    static List<Optional<String>> elements(String array) {
        boolean isBraced = array.startsWith("{") && array.endsWith("}");
        String inside = isBraced ? array.substring(1, array.length() - 1) : "";
        List<Optional<String>> elements = new ArrayList<>();
        int end = 0;
        for (Matcher next = ELEMENT.matcher(inside); next.find(); end = next.end()) {
            elements.add(
                    next.group(1) != null
                            ? Optional.of(next.group(1).replaceAll("(?s)\\\\(.)", "$1"))
                            : Optional.of(CharMatcher.anyOf(" \t\n\r\f\013").trimFrom(next.group(2)))
                                    .filter(word -> !word.equalsIgnoreCase("NULL")));
        }
        if (!isBraced || end < inside.length()) {
            throw SqlState.INVALID_TEXT_REPRESENTATION.because("a parameter is not an array of one dimension");
        }
        return elements;
    }

    /** A nested value can take far more as text than in Arrow, which has each field's name once and a boolean in a bit. */
    static void requireShort(long chars) {
        if (chars > MAX_NESTED_CHARS) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.because(
                    "a nested value takes over 8 MiB, or has over a million elements; unnest it");
        }
    }

    private static String quoted(String element) {
        return NEEDS_QUOTES.matcher(element).find()
                ? '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"'
                : element;
    }

    private static String floating(Number number) {
        double size = Math.abs(number.doubleValue());
        return size >= 1e-4 && size < 1e15
                ? new BigDecimal(number.toString()).stripTrailingZeros().toPlainString()
                : number.toString()
                        .replaceFirst("\\.0(?=E|$)", "")
                        .replace("E-", "e-")
                        .replace("E", "e+");
    }

    private static String timestamp(long micros, Optional<ZoneId> zone) {
        if (Math.abs(micros) == Long.MAX_VALUE) {
            return infinity(micros);
        }
        Instant instant = Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
        ZonedDateTime time = instant.atZone(ZoneOffsets.at(zone.orElse(ZoneOffset.UTC), instant));
        String offset = zone.isEmpty() ? "" : time.getOffset().getId().replace("Z", "+00");
        return dated(
                time.toLocalDate(),
                " " + clock(time.toLocalTime().toNanoOfDay() / 1000)
                        + (offset.endsWith(":00") ? offset.substring(0, 3) : offset));
    }

    private static String dated(LocalDate day, String time) {
        int year = day.getYear();
        return padded(year > 0 ? year : 1L - year, 4) + "-" + padded(day.getMonthValue(), 2) + "-"
                + padded(day.getDayOfMonth(), 2) + time + (year > 0 ? "" : " BC");
    }

    private static String clock(long micros) {
        long seconds = Math.abs(micros / MICROS_PER_SECOND);
        long fraction = Math.abs(micros % MICROS_PER_SECOND);
        return (micros < 0 ? "-" : "") + padded(seconds / 3600, 2) + ":" + padded(seconds / 60 % 60, 2) + ":"
                + padded(seconds % 60, 2)
                + (fraction == 0 ? "" : "." + CharMatcher.is('0').trimTrailingFrom(padded(fraction, 6)));
    }

    private static String interval(PgInterval span) {
        String calendar =
                counted(span.months() / 12, "year") + counted(span.months() % 12, "mon") + counted(span.days(), "day");
        return span.micros() == 0 && !calendar.isEmpty() ? calendar.strip() : calendar + clock(span.micros());
    }

    private static String counted(int count, String unit) {
        return count == 0 ? "" : count + " " + unit + (count == 1 ? " " : "s ");
    }

    private static String padded(long number, int digits) {
        return Strings.padStart(Long.toString(number), digits, '0');
    }

    private static String infinity(long sign) {
        return sign > 0 ? "infinity" : "-infinity";
    }
}
