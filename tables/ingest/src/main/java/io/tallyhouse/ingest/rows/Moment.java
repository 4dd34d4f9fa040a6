package io.tallyhouse.ingest.rows;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.IntMath;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.util.DateTimeUtil;
import org.jspecify.annotations.Nullable;

/** A date that starts with its year, with the time and the offset from UTC if they were written. */
record Moment(
        LocalDate date, @Nullable LocalTime time, @Nullable ZoneOffset offset) {
    private static final Pattern SPELLING = Pattern.compile(
            "(\\d{4}|[-+]\\d{4,7})[-/](\\d\\d?)[-/](\\d\\d?)"
                    + "(?:[T ](\\d\\d?):(\\d\\d)(?::(\\d\\d)(?:[.,](\\d{1,9}))?)?"
                    + " ?(?:(Z|UTC|GMT)|(?:UTC|GMT)?([-+]\\d\\d(?::?\\d\\d)?)(?: UTC)?)?)?",
            Pattern.CASE_INSENSITIVE);
    private static final Pattern YEAR_LAST = Pattern.compile("\\d\\d?[-/.]\\d\\d?[-/.](19|20)\\d\\d(,? \\d.*)?");

    /** Empty if it is not spelt as a date; throws if it is, but there is no such date. */
    static Optional<Moment> find(String text) {
        Matcher parts = SPELLING.matcher(text);
        if (!parts.matches()) {
            return Optional.empty();
        }
        LocalDate date = LocalDate.of(number(parts, 1), number(parts, 2), number(parts, 3));
        if (parts.group(4) == null) {
            return Optional.of(new Moment(date, null, null));
        }
        int nanos = parts.group(7) == null
                ? 0
                : number(parts, 7) * IntMath.pow(10, 9 - parts.group(7).length());
        LocalTime time = exact(LocalTime.of(number(parts, 4), number(parts, 5), number(parts, 6), nanos));
        ZoneOffset offset = parts.group(9) == null ? null : ZoneOffset.of(parts.group(9));
        return Optional.of(new Moment(date, time, parts.group(8) == null ? offset : ZoneOffset.UTC));
    }

    static Moment parse(String text) {
        return find(text)
                .orElseThrow(() -> new IllegalArgumentException(
                        isYearLast(text)
                                ? "the order of day and month is ambiguous; write the year first, as in 2027-01-05"
                                : "write it as 2027-01-05, or with a time as 2027-01-05T12:00:00Z"));
    }

    static boolean isYearLast(String text) {
        return YEAR_LAST.matcher(text).matches();
    }

    static LocalTime exact(LocalTime time) {
        checkArgument(time.toNanoOfDay() % 1000 == 0, "it is finer than a microsecond");
        return time;
    }

    int days() {
        checkArgument(offset == null && (time == null || time.equals(LocalTime.MIDNIGHT)), "its time would be lost");
        return Math.toIntExact(date.toEpochDay());
    }

    long localMicros() {
        checkArgument(offset == null, "its time zone would be lost");
        return DateTimeUtil.microsFromTimestamp(local());
    }

    long instantMicros(Optional<ZoneId> otherwise) {
        if (offset != null) {
            return DateTimeUtil.microsFromTimestamptz(local().atOffset(offset));
        }
        checkArgument(
                otherwise.isPresent(),
                "its time zone is ambiguous; add an offset, or set timezone, such as timezone=UTC");
        List<ZoneOffset> offsets = otherwise.get().getRules().getValidOffsets(local());
        checkArgument(
                offsets.size() == 1, "a change of clocks in %s skips or repeats it; add an offset", otherwise.get());
        return DateTimeUtil.microsFromTimestamptz(local().atOffset(offsets.getFirst()));
    }

    private LocalDateTime local() {
        return time == null ? date.atStartOfDay() : date.atTime(time);
    }

    private static int number(Matcher parts, int group) {
        return parts.group(group) == null ? 0 : Integer.parseInt(parts.group(group));
    }
}
