package io.tallyhouse.runtime;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.function.Function;

/** One named, typed option. The module that reads a setting declares it; the node refuses keys that none declares. */
public record Setting<T>(String key, String defaultText, String description, Function<String, T> parser) {
    public static Setting<Integer> count(String key, int defaultValue, String description) {
        return new Setting<>(key, Integer.toString(defaultValue), description, text -> Math.toIntExact(positive(text)));
    }

    public static Setting<Long> bytes(String key, long defaultValue, String description) {
        return new Setting<>(key, Long.toString(defaultValue), description, Setting::positive);
    }

    public static Setting<Duration> seconds(String key, long defaultValue, String description) {
        return new Setting<>(key, Long.toString(defaultValue), description, text -> Duration.ofSeconds(positive(text)));
    }

    public static Setting<Duration> millis(String key, long defaultValue, String description) {
        return new Setting<>(key, Long.toString(defaultValue), description, text -> Duration.ofMillis(positive(text)));
    }

    public static Setting<Duration> micros(String key, long defaultValue, String description) {
        return new Setting<>(
                key, Long.toString(defaultValue), description, text -> Duration.of(positive(text), ChronoUnit.MICROS));
    }

    public static Setting<Boolean> flag(String key, boolean defaultValue, String description) {
        return new Setting<>(key, Boolean.toString(defaultValue), description, text -> switch (text) {
            case "true" -> true;
            case "false" -> false;
            default -> throw new IllegalArgumentException("expected true or false");
        });
    }

    public static Setting<String> text(String key, String defaultValue, String description) {
        return new Setting<>(key, defaultValue, description, Function.identity());
    }

    private static long positive(String text) {
        long value = Long.parseLong(text);
        if (value <= 0) {
            throw new IllegalArgumentException("expected a number above zero");
        }
        return value;
    }
}
