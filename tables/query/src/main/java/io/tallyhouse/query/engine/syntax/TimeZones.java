package io.tallyhouse.query.engine.syntax;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import io.tallyhouse.model.Failure;
import java.time.ZoneId;
import java.util.Map;
import java.util.regex.Pattern;

/** The names of time zones that mean the same to Java and to DuckDB, which would guess at any other. */
public final class TimeZones {
    public static final String UTC = "UTC";

    private static final Pattern OFFSET = Pattern.compile("GMT[+-](0\\d|1[0-5]):[0-5]\\d");
    private static final Map<String, String> BY_LOWER_CASE =
            Maps.uniqueIndex(ZoneId.getAvailableZoneIds(), Ascii::toLowerCase);

    private TimeZones() {}

    /** @param name in any case, or empty for UTC */
    public static String canonical(String name) {
        String known = OFFSET.matcher(name).matches()
                ? name
                : BY_LOWER_CASE.get(Ascii.toLowerCase(name.isEmpty() ? UTC : name));
        if (known == null) {
            throw Failure.INVALID.because(
                    "there is no time zone %s; use a name such as UTC or Europe/Berlin".formatted(name));
        }
        return known;
    }
}
