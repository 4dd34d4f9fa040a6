package io.tallyhouse.ingest.rows;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.math.IntMath;
import io.tallyhouse.model.ZoneOffsets;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.util.DateTimeUtil;
import org.jspecify.annotations.Nullable;

/**
 * A date, with the time and the offset from UTC if they were written.
 *
 * @param isTruncated the time was finer than a microsecond, and has been cut toward the past
 */
record Moment(
        LocalDate date, @Nullable LocalTime time, @Nullable ZoneOffset offset, boolean isTruncated) {
    /** After the offset, Go writes the zone's abbreviation, Java its id and JavaScript its name. */
    private static final String TIME = "(?:(?:T|,? | at )(?<hour>\\d\\d?):(?<minute>\\d\\d)"
            + "(?::(?<second>\\d\\d)(?:[.,](?<micros>\\d{1,6}+)(?<finer>\\d*+))?)?(?:\\h?(?<half>[AP])M)?"
            + " ?(?:(?<utc>Z|UTC|GMT)|(?:UTC|GMT)?(?<offset>[-+]\\d\\d(?::?\\d\\d)?)(?: [A-Z]{3,5}| \\([^()]++\\))?)?"
            + "(?:(?<=Z|[-+]\\d\\d:\\d\\d)\\[[\\w/+:-]++\\])?)?";

    private static final String WEEKDAY =
            "(?:(?:Mon|Tue|Wed|Thu|Fri|Sat|Sun|(?:Mon|Tues|Wednes|Thurs|Fri|Satur|Sun)day),? )?";
    private static final List<String> MONTHS =
            Stream.of(Month.values()).map(month -> month.name().substring(0, 3)).toList();
    private static final String MONTH_NAME =
            "(?<month>%s|%s|SEPT)\\.?".formatted(Joiner.on('|').join(Month.values()), String.join("|", MONTHS));
    private static final String DAY = "(?<day>\\d\\d?)(?:st|nd|rd|th)?";

    private static final List<Pattern> UNAMBIGUOUS = List.of(
            spelling("(?<year>\\d{4}|[-+]\\d{4,7})[-/](?<month>\\d\\d?)[-/](?<day>\\d\\d?)"),
            spelling(WEEKDAY + DAY + "[- /]" + MONTH_NAME + ",?[- /](?<year>\\d{4})"),
            spelling(WEEKDAY + MONTH_NAME + " " + DAY + ",? (?<year>\\d{4})"));
    private static final Pattern DAY_FIRST = spelling("(?<day>\\d\\d?)[-/.](?<month>\\d\\d?)[-/.](?<year>\\d{4})");
    private static final Pattern MONTH_FIRST = spelling("(?<month>\\d\\d?)[-/.](?<day>\\d\\d?)[-/.](?<year>\\d{4})");

    private static final String DAY_AND_MONTH =
            "(?:%1$s[-/.]%2$s|%2$s[-/.]%1$s)".formatted("(?:0?[1-9]|[12]\\d|3[01])", "(?:0?[1-9]|1[0-2])");
    private static final Pattern YEAR_FIRST = Pattern.compile("[-+]?\\d{4}");
    private static final Pattern YEAR_LAST = Pattern.compile(DAY_AND_MONTH + "[-/.](19|20)\\d\\d(,? \\d.*)?");
    private static final Pattern SHORT_YEAR =
            spelling("(?:(?=\\d++/)" + DAY_AND_MONTH + "/|\\d\\d?-" + MONTH_NAME + "-)\\d\\d");

    /** Empty if it is not spelt as a date; throws if it is, but there is no such date. */
    static Optional<Moment> find(String text, Optional<Boolean> dayFirst) {
        return Optional.ofNullable(IsoMoments.find(text)).or(() -> findByPatterns(text, dayFirst));
    }

    static Optional<Moment> findByPatterns(String text, Optional<Boolean> dayFirst) {
        for (Pattern spelling : UNAMBIGUOUS) {
            Matcher parts = spelling.matcher(text);
            if (parts.matches()) {
                return Optional.of(of(parts));
            }
        }
        return dayFirst.map(isDayFirst -> (isDayFirst ? DAY_FIRST : MONTH_FIRST).matcher(text))
                .filter(Matcher::matches)
                .map(Moment::of);
    }

    static Moment parse(String text, Optional<Boolean> dayFirst) {
        return find(text, dayFirst).orElseThrow(() -> new IllegalArgumentException(advice(text)));
    }

    /** Whether it is a date whose text does not say which. */
    static boolean isAmbiguous(String text) {
        return YEAR_LAST.matcher(text).matches() || SHORT_YEAR.matcher(text).matches();
    }

    static boolean startsWithYear(String text) {
        return YEAR_FIRST.matcher(text).lookingAt();
    }

    int days() {
        checkArgument(
                offset == null && !isTruncated && (time == null || time.equals(LocalTime.MIDNIGHT)),
                "its time would be lost");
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
        List<ZoneOffset> offsets = ZoneOffsets.validFor(otherwise.get(), local());
        checkArgument(
                offsets.size() == 1, "a change of clocks in %s skips or repeats it; add an offset", otherwise.get());
        return DateTimeUtil.microsFromTimestamptz(local().atOffset(offsets.getFirst()));
    }

    private LocalDateTime local() {
        return time == null ? date.atStartOfDay() : date.atTime(time);
    }

    private static Pattern spelling(String date) {
        return Pattern.compile(date + TIME, Pattern.CASE_INSENSITIVE);
    }

    private static String advice(String text) {
        return DAY_FIRST.matcher(text).matches()
                ? "the order of day and month is ambiguous; set date-order to dmy or mdy"
                : "write it as 2027-01-05, or with a time as 2027-01-05T12:00:00Z";
    }

    private static Moment of(Matcher parts) {
        String month = parts.group("month");
        LocalDate date = LocalDate.of(
                number(parts, "year"),
                month.length() > 2
                        ? MONTHS.indexOf(Ascii.toUpperCase(month.substring(0, 3))) + 1
                        : Integer.parseInt(month),
                number(parts, "day"));
        if (parts.start("hour") < 0) {
            return new Moment(date, null, null, false);
        }
        String micros = parts.group("micros");
        int nanos = micros == null ? 0 : Integer.parseInt(micros) * IntMath.pow(10, 9 - micros.length());
        String offset = parts.start("utc") < 0 ? parts.group("offset") : "Z";
        return new Moment(
                date,
                LocalTime.of(hour(parts), number(parts, "minute"), number(parts, "second"), nanos),
                offset == null ? null : ZoneOffset.of(offset),
                micros != null && !CharMatcher.is('0').matchesAllOf(parts.group("finer")));
    }

    private static int hour(Matcher parts) {
        int hour = number(parts, "hour");
        String half = parts.group("half");
        if (half == null) {
            return hour;
        }
        return ChronoField.CLOCK_HOUR_OF_AMPM.checkValidIntValue(hour) % 12 + (half.equalsIgnoreCase("P") ? 12 : 0);
    }

    private static int number(Matcher parts, String group) {
        String digits = parts.group(group);
        return digits == null ? 0 : Integer.parseInt(digits);
    }
}
