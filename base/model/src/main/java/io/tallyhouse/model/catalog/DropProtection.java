package io.tallyhouse.model.catalog;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.util.Map;

/** The table property that makes DROP fail. */
public final class DropProtection {
    public static final String PROPERTY = "drop.enabled";

    private DropProtection() {}

    public static boolean isOn(Map<String, String> properties) {
        return properties.getOrDefault(PROPERTY, "true").strip().equalsIgnoreCase("false");
    }

    public static RequestException refusal(String table) {
        return Failure.FORBIDDEN.because(
                "%s is protected; to drop it, first set its property %s to true".formatted(table, PROPERTY));
    }
}
