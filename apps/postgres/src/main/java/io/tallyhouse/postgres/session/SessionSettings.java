package io.tallyhouse.postgres.session;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import io.tallyhouse.postgres.wire.BackendWriter;
import io.tallyhouse.postgres.wire.SqlState;
import io.tallyhouse.query.engine.syntax.SettingChange;
import io.tallyhouse.query.engine.syntax.TimeZones;
import java.time.Duration;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A connection's settings. One that would change an answer is either obeyed or refused. */
final class SessionSettings {
    /** What a rollback puts back. */
    record Saved(Map<String, String> lasting, Map<String, String> local) {}

    /** @param check gives the value to keep, or refuses it */
    private record Known(String name, String initial, boolean isReported, UnaryOperator<String> check) {}

    static final String READ_ONLY = "transaction_read_only";
    static final String DEFAULT_READ_ONLY = "default_" + READ_ONLY;
    static final String ISOLATION = "transaction_isolation";

    /** A client that asks for a weaker level gets the only one there is, as the standard allows. */
    private static final String ISOLATION_LEVELS = "read\\s+(un)?committed|repeatable\\s+read";

    private static final String TIMEOUT = "statement_timeout";
    private static final int MAX_VALUE_CHARS = 1024;
    private static final Pattern TIME_SPAN = Pattern.compile("(\\d{1,10}) *(|ms|s|min|h|d)");
    private static final Map<String, Long> MS_PER_UNIT =
            Map.of("s", 1_000L, "min", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

    private static final Map<String, Known> KNOWN = Maps.uniqueIndex(
            List.of(
                    new Known("TimeZone", TimeZones.UTC, true, TimeZones::canonical),
                    new Known(SettingChange.NAMESPACE, "", false, text -> text),
                    new Known(TIMEOUT, "0", false, text -> timeSpan(text).isZero() ? "0" : text),
                    new Known(READ_ONLY, "", false, SessionSettings::onOrOff),
                    new Known(DEFAULT_READ_ONLY, "off", true, SessionSettings::onOrOff),
                    new Known("application_name", "", true, text -> text),
                    new Known("extra_float_digits", "1", false, text -> text),
                    new Known("client_min_messages", "notice", false, text -> text),
                    fixed("server_version", "15.0", true, "15\\.0"),
                    fixed("server_version_num", "150000", false, "150000"),
                    fixed("server_encoding", "UTF8", true, "UTF8"),
                    fixed("client_encoding", "UTF8", true, "'?(UTF-?8|UNICODE|SQL_ASCII)'?"),
                    fixed("DateStyle", "ISO, MDY", true, "ISO(, ?[DMY]{3})?"),
                    fixed("IntervalStyle", "postgres", true, "postgres"),
                    fixed("integer_datetimes", "on", true, "on"),
                    fixed("in_hot_standby", "off", true, "off"),
                    fixed("standard_conforming_strings", "on", true, "on|true"),
                    fixed("bytea_output", "hex", false, "hex"),
                    fixed("max_identifier_length", "63", false, "63"),
                    fixed(ISOLATION, "repeatable read", false, ISOLATION_LEVELS),
                    fixed("default_" + ISOLATION, "repeatable read", false, ISOLATION_LEVELS)),
            known -> Ascii.toLowerCase(known.name()));

    private final Map<String, String> initial = new HashMap<>();
    private final Map<String, String> reported = new HashMap<>();
    private Map<String, String> lasting = new HashMap<>();
    /** These end with the transaction. */
    private Map<String, String> local = new HashMap<>();

    private boolean hasQueried;

    /** @param given by the client as it connects; RESET goes back to these */
    SessionSettings(Map<String, String> given) {
        given.forEach((name, value) -> initial.put(known(name).name(), checked(name, value)));
    }

    String get(String name) {
        Known known = known(name);
        String key = known.name();
        String value = local.getOrDefault(key, lasting.getOrDefault(key, initial.getOrDefault(key, known.initial())));
        return key.equals(READ_ONLY) && value.isEmpty() ? get(DEFAULT_READ_ONLY) : value;
    }

    void set(SettingChange change, boolean isLocal) {
        Known known = known(change.name());
        String key = known.name();
        String value =
                change.value().map(text -> checked(key, text)).orElse(initial.getOrDefault(key, known.initial()));
        if (hasQueried && key.equals(READ_ONLY) && get(READ_ONLY).equals("on") && !value.equals("on")) {
            throw SqlState.ACTIVE_SQL_TRANSACTION.because(
                    "a transaction can become READ WRITE only before its first query");
        }
        local.remove(key);
        (isLocal || key.equals(READ_ONLY) ? local : lasting).put(key, value);
    }

    void resetAll() {
        lasting.clear();
        local.keySet().retainAll(Set.of(READ_ONLY));
    }

    /** A later change of the default is for later transactions. */
    void beginTransaction() {
        local.put(READ_ONLY, get(READ_ONLY));
    }

    void noteQuery() {
        hasQueried = true;
    }

    void endTransaction() {
        hasQueried = false;
        local.clear();
    }

    Saved save() {
        return new Saved(Map.copyOf(lasting), Map.copyOf(local));
    }

    void restore(Saved saved) {
        lasting = new HashMap<>(saved.lasting());
        local = new HashMap<>(saved.local());
    }

    /** PostgreSQL counts an offset after GMT westwards, and Java and DuckDB eastwards. */
    ZoneId timeZone() {
        String name = get(SettingChange.TIME_ZONE);
        return ZoneId.of(name.startsWith("GMT+") ? name.replace('+', '-') : name.replaceFirst("^GMT-", "GMT+"));
    }

    /** Zero for none. */
    Duration timeout() {
        return timeSpan(get(TIMEOUT));
    }

    /** Tells the client of those that it follows, and that have changed since it was last told. */
    void report(BackendWriter out) {
        for (Known known : KNOWN.values()) {
            String value = get(known.name());
            if (known.isReported() && !value.equals(reported.put(known.name(), value))) {
                out.parameterStatus(known.name(), value);
            }
        }
    }

    private static String checked(String name, String value) {
        if (value.length() > MAX_VALUE_CHARS) {
            throw SqlState.INVALID_PARAMETER_VALUE.because(
                    "a setting has at most %d characters".formatted(MAX_VALUE_CHARS));
        }
        return known(name).check().apply(value);
    }

    private static Known known(String name) {
        return Optional.ofNullable(KNOWN.get(Ascii.toLowerCase(name)))
                .orElseThrow(() -> SqlState.UNDEFINED_OBJECT.because("there is no setting " + name));
    }

    private static Known fixed(String name, String value, boolean isReported, String spellings) {
        return new Known(name, value, isReported, text -> {
            if (!text.matches("(?i)" + spellings)) {
                throw SqlState.FEATURE_NOT_SUPPORTED.because("%s is always %s".formatted(name, value));
            }
            return value;
        });
    }

    private static String onOrOff(String text) {
        return switch (Ascii.toLowerCase(text)) {
            case "on", "true", "yes", "1" -> "on";
            case "off", "false", "no", "0" -> "off";
            default -> throw SqlState.INVALID_PARAMETER_VALUE.because("expected on or off, not " + text);
        };
    }

    private static Duration timeSpan(String text) {
        Matcher span = TIME_SPAN.matcher(text);
        if (!span.matches()) {
            throw SqlState.INVALID_PARAMETER_VALUE.because(
                    "expected milliseconds, or a time such as '30s', not " + text);
        }
        return Duration.ofMillis(Long.parseLong(span.group(1)) * MS_PER_UNIT.getOrDefault(span.group(2), 1L));
    }
}
