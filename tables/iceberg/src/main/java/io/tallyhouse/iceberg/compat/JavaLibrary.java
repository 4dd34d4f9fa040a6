package io.tallyhouse.iceberg.compat;

import java.util.Optional;
import java.util.function.Function;

/** Tells the requests of Iceberg's Java library from others. */
public final class JavaLibrary {
    private JavaLibrary() {}

    public static boolean isNamedIn(Function<String, Optional<String>> headers) {
        return headers.apply("X-Client-Version").orElse("").startsWith("Apache Iceberg");
    }

    /**
     * Up to 1.11 it writes a space in a path as a plus sign, and every version escapes a real one. For other clients, such as
     * PyIceberg 0.10, a plus sign stands for itself.
     */
    public static String withoutPlusSigns(String pathSegment, Function<String, Optional<String>> headers) {
        return pathSegment.contains("+") ? pathSegment.replace("+", isNamedIn(headers) ? "%20" : "%2B") : pathSegment;
    }
}
