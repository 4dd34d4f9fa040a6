package io.tallyhouse.catalog;

import io.tallyhouse.model.Failure;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How long request keys are kept, and how one that has been forgotten is told from a new one. */
public final class KeyLifetimes {
    private static final Pattern UUID_V7 =
            Pattern.compile("(\\p{XDigit}{8})-(\\p{XDigit}{4})-7\\p{XDigit}{3}-\\p{XDigit}{4}-\\p{XDigit}{12}");

    private KeyLifetimes() {}

    /** Longer than promised, so that a forgotten key looks too old even from a client whose clock runs ahead. */
    public static long keptMs(long lifetimeMs) {
        return lifetimeMs + lifetimeMs / 10;
    }

    /** Refuses an unknown key that carries its own time, if it could have been used and forgotten since. */
    public static void requireRecent(String key, long wallTimeMs, long lifetimeMs) {
        Matcher uuid = UUID_V7.matcher(key);
        if (uuid.matches() && Long.parseLong(uuid.group(1) + uuid.group(2), 16) < wallTimeMs - lifetimeMs) {
            throw Failure.EXPIRED.because(
                    "key '%s' is too old to tell whether its request was applied; check its effect".formatted(key));
        }
    }
}
