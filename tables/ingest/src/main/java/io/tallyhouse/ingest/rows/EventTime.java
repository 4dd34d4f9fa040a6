package io.tallyhouse.ingest.rows;

import com.google.common.base.CharMatcher;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** Finds the field that says when an event happened, whose day partitions a new table. */
public final class EventTime {
    /** As {@code partition-by}, it asks for no partitions. */
    public static final String NONE = "none";

    /** Whatever a field of such a name holds is meant as a time. */
    private static final List<String> SURE_NAMES =
            List.of("eventtime", "eventtimestamp", "timestamp", "ts", "occurredat");
    /** Of several times in an event, the first that has one of these names counts. */
    private static final List<String> NAMES =
            List.of("eventtime", "eventtimestamp", "timestamp", "ts", "time", "occurredat", "at");

    private static final Pattern UNIT_SUFFIX = Pattern.compile(
            "(?:[-_ ]|(?<=[a-z])(?=[A-Z]))(?i:[mun]?s(ec)?|(milli|micro|nano)(second)?s|secs|seconds|unix|epoch|utc)$");
    private static final Pattern TIME_NAME = Pattern.compile(
            "(?i:t|when|(.*[^a-z])?(time|timestamp|datetime|unixtime|epoch|date|dt|at|ts|created))|.*[a-z](Time|Timestamp|Date|At)");
    /** Seconds or a finer unit since 1970, a date such as 20270105, or a text with a year in it. */
    private static final Pattern TIME_VALUE =
            Pattern.compile("\\d{9,}+(\\.\\d++)?|20\\d\\d[01]\\d[0-3]\\d|(?![-\\d.]*+$).*(19|20)\\d\\d.*");

    /** A year and a time of day, with no word that a sentence would have. */
    private static final Pattern YEAR_AND_CLOCK =
            Pattern.compile("(?=.{0,60}$)(?!.*(\\p{Ll}{3}|\\b\\p{Ll}))(?=.*\\b20\\d\\d).*\\d:\\d\\d.*");

    private EventTime() {}

    /** @param named the sender's choice */
    public static String in(Schema schema, Optional<String> named) {
        List<String> times = schema.columns().stream()
                .filter(column -> isTime(column.type()))
                .map(NestedField::name)
                .toList();
        Optional<String> found = named.isEmpty()
                ? byName(times).or(() -> only(times))
                : times.stream()
                        .filter(time -> Columns.fold(time).equals(Columns.fold(named.get())))
                        .findFirst();
        return found.orElseThrow(() -> undecided(times));
    }

    /**
     * A time that is not read as one is a candidate too, or some other date would take its place unnoticed.
     *
     * @param empty the fields that had only nulls
     */
    static Optional<String> among(Collection<Guess> fields, Collection<String> empty) {
        boolean onlyDates = fields.stream().filter(Guess::isTime).noneMatch(Guess::hasTimeOfDay);
        List<String> all = names(
                fields,
                field -> field.isTime()
                        || field.isOtherWith(text -> isMeant(field.name, text)
                                || (onlyDates && YEAR_AND_CLOCK.matcher(text).matches())));
        Stream<String> missing = empty.stream().filter(name -> !all.isEmpty() && SURE_NAMES.contains(bare(name)));
        return byName(names(fields, Guess::isTime))
                .or(() -> byName(all))
                .or(() -> only(Stream.concat(all.stream(), missing).toList()));
    }

    static boolean isTime(Type type) {
        return type instanceof Types.TimestampType || type instanceof Types.DateType;
    }

    private static boolean isMeant(String name, String text) {
        return SURE_NAMES.contains(bare(name))
                || (TIME_NAME.matcher(withoutUnit(name)).matches()
                        && (TIME_VALUE.matcher(text).matches() || Moment.isAmbiguous(text)));
    }

    private static List<String> names(Collection<Guess> fields, Predicate<Guess> wanted) {
        return fields.stream().filter(wanted).map(field -> field.name).toList();
    }

    private static Optional<String> byName(List<String> times) {
        return NAMES.stream()
                .flatMap(name -> times.stream().filter(time -> bare(time).equals(name)))
                .findFirst();
    }

    private static Optional<String> only(List<String> times) {
        if (times.size() > 1) {
            throw undecided(times);
        }
        return times.stream().findFirst();
    }

    /** The same for {@code event_time} and {@code eventTime}, or {@code timestamp} with and without an at sign or a unit. */
    private static String bare(String name) {
        return CharMatcher.anyOf("_-@$").removeFrom(Columns.fold(withoutUnit(name)));
    }

    private static String withoutUnit(String name) {
        return UNIT_SUFFIX.matcher(name).replaceFirst("");
    }

    private static RequestException undecided(List<String> times) {
        return Failure.INVALID.because(
                "set partition-by to the field that says when an event happened, or to none; these look like times: "
                        + times);
    }
}
