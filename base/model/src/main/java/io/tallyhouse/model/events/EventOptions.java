package io.tallyhouse.model.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableBiMap;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.tallyhouse.model.Failure;
import java.nio.charset.Charset;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * What a sender says about its events, where their text alone could mean two things.
 *
 * @param timezone of the times that name none
 * @param epochUnit of the times that are numbers
 * @param ignored fields to leave out, in lower case
 */
public record EventOptions(
        Format format,
        Charset charset,
        Optional<Character> delimiter,
        Optional<Character> decimalMark,
        Optional<ZoneId> timezone,
        Optional<TimeUnit> epochUnit,
        Set<String> ignored) {
    public static final ImmutableBiMap<String, Character> DELIMITERS =
            ImmutableBiMap.of("comma", ',', "semicolon", ';', "tab", '\t', "pipe", '|');

    public enum Format {
        /** JSON if it starts with a bracket or brace, and otherwise CSV. */
        AUTO,
        JSON,
        CSV
    }

    /** @param given finds an option's text by its name in a URL */
    public static EventOptions parse(Function<String, Optional<String>> given) {
        return new EventOptions(
                choice(given, "format", Map.of("auto", Format.AUTO, "json", Format.JSON, "csv", Format.CSV))
                        .orElse(Format.AUTO),
                named(given, "charset", Charset::forName).orElse(UTF_8),
                choice(given, "delimiter", DELIMITERS),
                choice(given, "decimal-mark", Map.of("point", '.', "comma", ',')),
                named(given, "timezone", ZoneId::of),
                choice(
                        given,
                        "epoch-unit",
                        Map.of("s", TimeUnit.SECONDS, "ms", TimeUnit.MILLISECONDS, "us", TimeUnit.MICROSECONDS)),
                given.apply("ignore").stream()
                        .flatMap(names -> Splitter.on(',').trimResults().splitToStream(names.toLowerCase(Locale.ROOT)))
                        .collect(Collectors.toUnmodifiableSet()));
    }

    /** The same bytes are other rows under other options. The format is left out, since only one can read them. */
    public long fingerprint(byte[] body) {
        List<?> meaning = List.of(
                charset, delimiter, decimalMark, timezone.map(ZoneId::normalized), epochUnit, new TreeSet<>(ignored));
        HashFunction hash = Hashing.farmHashFingerprint64();
        return hash.hashBytes(body).asLong()
                ^ hash.hashString(meaning.toString(), UTF_8).asLong();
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
