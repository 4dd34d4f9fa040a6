package io.tallyhouse.model.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableBiMap;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import io.tallyhouse.model.Failure;
import java.nio.charset.Charset;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * What a sender says about its events, where their text alone could mean two things.
 *
 * @param thousands the mark that groups the digits of numbers
 * @param units such as {@code $}, which are left off numbers
 * @param timezone of the times that name none
 * @param epochUnit of the times that are numbers
 * @param ignored fields to leave out, in lower case
 * @param quoted whether a quote at the start of a cell opens a quoted cell
 * @param skippedLines how many lines come before the header, or before the first event of JSON
 * @param keepsTotalRow whether a last line that looks like a spreadsheet's totals is an event
 * @param nullMarkers texts that stand for no value, besides {@link #NULL_MARKER}
 * @param dayFirst whether a date that ends with its year starts with its day
 * @param types of the columns that fields get if they have none yet
 * @param dropsLeadingZeros whether a column of numbers takes what looks like a code
 * @param exact refuses a value that would otherwise be cut, replaced or read as another type of JSON
 * @param skipsBadEvents whether the good events land without those that cannot
 * @param eventsPath the fields that lead from an envelope to its array of events; empty if there is no envelope
 * @param dedupes false if the table's {@code dedupe.key} is to neither check these rows' ids nor remember them
 */
public record EventOptions(
        Format format,
        Charset charset,
        Optional<Character> delimiter,
        Optional<Character> decimalMark,
        Optional<Character> thousands,
        Set<String> units,
        Optional<ZoneId> timezone,
        Optional<TimeUnit> epochUnit,
        Set<String> ignored,
        Optional<Boolean> quoted,
        int skippedLines,
        Optional<Boolean> keepsTotalRow,
        Set<String> nullMarkers,
        Optional<Boolean> dayFirst,
        Map<String, Type> types,
        boolean dropsLeadingZeros,
        boolean exact,
        boolean skipsBadEvents,
        List<String> eventsPath,
        boolean dedupes) {
    /** Reads a text as these options do, but never asks which of two readings was meant. */
    public EventOptions withoutDoubts() {
        return new EventOptions(
                format,
                charset,
                delimiter,
                decimalMark,
                thousands,
                units,
                timezone,
                epochUnit,
                ignored,
                Optional.of(quoted.orElse(true)),
                skippedLines,
                Optional.of(keepsTotalRow.orElse(true)),
                nullMarkers,
                dayFirst,
                types,
                dropsLeadingZeros,
                exact,
                skipsBadEvents,
                eventsPath,
                dedupes);
    }

    /** As a URL has them. */
    public static final Set<String> NAMES = Set.of(
            "format",
            "charset",
            "delimiter",
            "decimal-mark",
            "thousands",
            "unit",
            "timezone",
            "epoch-unit",
            "ignore",
            "quote",
            "skip-lines",
            "total-row",
            "null",
            "date-order",
            "types",
            "leading-zeros",
            "exact",
            "on-error",
            "dedupe",
            "events-path");

    /** How MySQL, PostgreSQL, ClickHouse and Hive export a null. */
    public static final String NULL_MARKER = "\\N";

    public static final ImmutableBiMap<String, Character> DELIMITERS =
            ImmutableBiMap.of("comma", ',', "semicolon", ';', "tab", '\t', "pipe", '|');

    public static final ImmutableBiMap<String, Character> THOUSANDS =
            ImmutableBiMap.of("comma", ',', "point", '.', "space", ' ', "apostrophe", '\'');

    private static final Pattern TYPED_FIELD = Pattern.compile(
            "(.+):\\s*(string|boolean|int|long|float|double|date|time|timestamp|timestamptz|uuid|decimal\\(([1-9]\\d?), ?(\\d\\d?)\\))");
    /** Any comma but the one in a decimal type. */
    private static final Splitter TYPED_FIELDS =
            Splitter.onPattern(",(?! ?\\d\\d?\\))").trimResults().omitEmptyStrings();

    private static final int MAX_SKIPPED_LINES = 1000;

    public enum Format {
        /** JSON if it starts with a bracket or brace, and otherwise CSV. */
        AUTO,
        JSON,
        CSV
    }

    /** @param given finds an option's text by its name in a URL */
    public static EventOptions parse(Function<String, Optional<String>> given) {
        Optional<Character> thousands = choice(given, "thousands", THOUSANDS);
        Optional<Character> decimalMark = choice(given, "decimal-mark", Map.of("point", '.', "comma", ','))
                .or(() -> thousands.map(Map.of(',', '.', '.', ',')::get));
        if (thousands.isPresent() && thousands.equals(decimalMark)) {
            throw Failure.INVALID.because("thousands and decimal-mark must differ");
        }
        return new EventOptions(
                choice(given, "format", Map.of("auto", Format.AUTO, "json", Format.JSON, "csv", Format.CSV))
                        .orElse(Format.AUTO),
                named(given, "charset", Charset::forName).orElse(UTF_8),
                choice(given, "delimiter", DELIMITERS),
                decimalMark,
                thousands,
                words(given, "unit"),
                named(given, "timezone", ZoneId::of),
                choice(
                        given,
                        "epoch-unit",
                        Map.of(
                                "s",
                                TimeUnit.SECONDS,
                                "ms",
                                TimeUnit.MILLISECONDS,
                                "us",
                                TimeUnit.MICROSECONDS,
                                "ns",
                                TimeUnit.NANOSECONDS)),
                given.apply("ignore").stream()
                        .flatMap(names -> Splitter.on(',').trimResults().splitToStream(names.toLowerCase(Locale.ROOT)))
                        .collect(Collectors.toUnmodifiableSet()),
                choice(given, "quote", Map.of("double", true, "none", false)),
                given.apply("skip-lines").map(EventOptions::lineCount).orElse(0),
                choice(given, "total-row", Map.of("keep", true, "skip", false)),
                words(given, "null"),
                choice(given, "date-order", Map.of("dmy", true, "mdy", false)),
                named(given, "types", EventOptions::typedFields).orElse(Map.of()),
                choice(given, "leading-zeros", Map.of("drop", true, "refuse", false))
                        .orElse(false),
                choice(given, "exact", Map.of("true", true, "false", false)).orElse(false),
                choice(given, "on-error", Map.of("skip", true, "refuse", false)).orElse(false),
                Splitter.on('.')
                        .omitEmptyStrings()
                        .splitToList(given.apply("events-path").orElse("")),
                choice(given, "dedupe", Map.of("true", true, "false", false)).orElse(true));
    }

    public boolean isNullMarker(String text) {
        return text.equals(NULL_MARKER) || (!nullMarkers.isEmpty() && nullMarkers.contains(text));
    }

    /**
     * The same bytes are other rows under other options. Those that only decide between one reading and a refusal, such as
     * the format, are left out. The rare ones count only if one is set, so that a key outlasts the upgrade that brought them.
     */
    public long fingerprint(byte[] body) {
        List<Object> meaning = new ArrayList<>(List.of(
                charset, delimiter, decimalMark, timezone.map(ZoneId::normalized), epochUnit, new TreeSet<>(ignored)));
        List<?> rare = List.of(
                quoted.orElse(true),
                skippedLines,
                keepsTotalRow.orElse(true),
                new TreeSet<>(nullMarkers),
                dayFirst,
                new TreeMap<>(types));
        if (!rare.equals(List.of(true, 0, true, Set.of(), Optional.empty(), Map.of()))) {
            meaning.add(rare);
        }
        if (skipsBadEvents || !eventsPath.isEmpty()) {
            meaning.add(List.of(skipsBadEvents, eventsPath));
        }
        if (thousands.isPresent() || !units.isEmpty()) {
            meaning.add(List.of(thousands, new TreeSet<>(units)));
        }
        HashFunction hash = Hashing.farmHashFingerprint64();
        return hash.hashBytes(body).asLong()
                ^ hash.hashString(meaning.toString(), UTF_8).asLong();
    }

    private static Set<String> words(Function<String, Optional<String>> given, String name) {
        return Set.copyOf(Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToList(given.apply(name).orElse("")));
    }

    private static int lineCount(String text) {
        Integer count = Ints.tryParse(text);
        if (count == null || count < 0 || count > MAX_SKIPPED_LINES) {
            throw Failure.INVALID.because("skip-lines must be a number from 0 to " + MAX_SKIPPED_LINES);
        }
        return count;
    }

    private static Map<String, Type> typedFields(String text) {
        Map<String, Type> types = new HashMap<>();
        for (String each : TYPED_FIELDS.split(text.toLowerCase(Locale.ROOT))) {
            Matcher field = TYPED_FIELD.matcher(each);
            if (!field.matches()
                    || (field.group(3) != null
                            && Integer.parseInt(field.group(4)) > Integer.parseInt(field.group(3)))) {
                throw Failure.INVALID.because(
                        "'%s' is not a field with a type; write types=zip:string,seats:long,price:decimal(9,2)"
                                .formatted(each));
            }
            types.put(field.group(1), Types.fromPrimitiveString(field.group(2)));
        }
        return Map.copyOf(types);
    }

    private static <T> Optional<T> choice(
            Function<String, Optional<String>> given, String name, Map<String, T> choices) {
        return given.apply(name)
                .map(text -> Optional.ofNullable(choices.get(text))
                        .orElseThrow(() ->
                                Failure.INVALID.because(name + " must be one of " + new TreeSet<>(choices.keySet()))));
    }

    private static <T> Optional<T> named(
            Function<String, Optional<String>> given, String name, Function<String, T> lookUp) {
        try {
            return given.apply(name).map(lookUp);
        } catch (IllegalArgumentException | DateTimeException unknown) {
            throw Failure.INVALID.because(
                    "unknown %s '%s'".formatted(name, given.apply(name).orElse("")), unknown);
        }
    }
}
