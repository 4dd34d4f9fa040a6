package io.tallyhouse.runtime;

import java.util.Map;

/** The settings that an operator gave, as text. Reading parses, so read each once, at start. */
public record Settings(Map<String, String> given) {
    public static final Settings DEFAULTS = new Settings(Map.of());

    public Settings {
        given = Map.copyOf(given);
    }

    public <T> T get(Setting<T> setting) {
        String text = given.getOrDefault(setting.key(), setting.defaultText()).strip();
        try {
            return setting.parser().apply(text);
        } catch (IllegalArgumentException | ArithmeticException problem) {
            throw new IllegalArgumentException(
                    "setting %s cannot be '%s': %s".formatted(setting.key(), text, problem.getMessage()), problem);
        }
    }
}
