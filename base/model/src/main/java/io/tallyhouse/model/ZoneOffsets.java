package io.tallyhouse.model;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import org.joda.time.DateTimeZone;

/**
 * The offsets of time zones, as SQL has them. The installed JDK may not know recent changes, so those come from Joda-Time,
 * whose version is chosen to match DuckDB's. The past comes from the JDK, since Joda-Time's differs from DuckDB's before 1970.
 */
public final class ZoneOffsets {
    private static final Instant KNOWN_TO_EVERY_JDK = Instant.parse("2025-01-01T00:00:00Z");

    private ZoneOffsets() {}

    public static ZoneOffset at(ZoneId zone, Instant instant) {
        // The past of names such as EST5EDT has also been changed lately.
        return (instant.isAfter(KNOWN_TO_EVERY_JDK) || zone.getId().endsWith("DT"))
                        && DateTimeZone.getAvailableIDs().contains(zone.getId())
                ? ZoneOffset.ofTotalSeconds(DateTimeZone.forID(zone.getId()).getOffset(instant.toEpochMilli()) / 1000)
                : zone.getRules().getOffset(instant);
    }

    /** None if a change of clocks skips that time, and two if one repeats it. */
    public static List<ZoneOffset> validFor(ZoneId zone, LocalDateTime local) {
        ZoneOffset before = at(zone, local.toInstant(ZoneOffset.MAX));
        ZoneOffset after = at(zone, local.toInstant(ZoneOffset.MIN));
        return before.equals(after)
                ? List.of(before)
                : Stream.of(before, after)
                        .filter(offset -> at(zone, local.toInstant(offset)).equals(offset))
                        .toList();
    }
}
