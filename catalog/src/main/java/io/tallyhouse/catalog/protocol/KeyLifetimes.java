package io.tallyhouse.catalog.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.model.Failure;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;
import java.util.UUID;

/** How long request keys are kept, and how one that has been forgotten is told from a new one. */
public final class KeyLifetimes {
    public static final String REUSED = "was already used for a different request";

    private static final String UUID_V7 = "xxxxxxxx-xxxx-7xxx-xxxx-xxxxxxxxxxxx";
    /** A key dated later than this is kept no longer than any other, or a client could store rows for ever. */
    private static final long MOST_AHEAD_MS = Duration.ofDays(1).toMillis();

    /** No header can hold it, so no client's key does. */
    private static final char DERIVED_FROM = '\n';

    private static final String STATEMENT_SUFFIX = ".tallyhouse-sql";

    private KeyLifetimes() {}

    /**
     * The key of a SQL statement's change, which must be usable after an outage of any length. Its age alone does not
     * refuse it, because a shard that is down forgets nothing while wall time runs on.
     */
    public static String forStatement(UUID dated) {
        return dated + STATEMENT_SUFFIX;
    }

    /** Another UUIDv7 of the same date, which this key alone gives. Empty unless that date is well within a lifetime of now. */
    public static Optional<UUID> twin(String clientsKey, long wallTimeMs, long lifetimeMs) {
        long timeMs = timeMs(origin(clientsKey));
        if (timeMs == 0 || Math.abs(timeMs - wallTimeMs) > lifetimeMs / 2) {
            return Optional.empty();
        }
        UUID hash = UUID.nameUUIDFromBytes(clientsKey.getBytes(UTF_8));
        return Optional.of(new UUID(
                timeMs << Short.SIZE | 0x7000 | (hash.getMostSignificantBits() & 0xFFF),
                hash.getLeastSignificantBits()));
    }

    public static boolean isForStatement(String key) {
        return key.length() == UUID_V7.length() + STATEMENT_SUFFIX.length() && key.endsWith(STATEMENT_SUFFIX);
    }

    /** The date to record when this key is forgotten, or zero if none is needed. */
    public static long forgottenStatementMs(String key, long wallTimeMs) {
        long timeMs = isForStatement(key) ? timeMs(key) : 0;
        return timeMs <= wallTimeMs ? timeMs : 0;
    }

    /** Whether an unknown key is a statement's, and later than each such key that has been forgotten. */
    public static boolean isSurelyUnused(String key, long forgottenStatementMs) {
        return isForStatement(key) && timeMs(key) > forgottenStatementMs;
    }

    /** Longer than promised, so that a forgotten key looks too old even from a client whose clock runs ahead. */
    public static long keptMs(long lifetimeMs) {
        return lifetimeMs + lifetimeMs / 10;
    }

    /** The time that a UUIDv7 or a statement's key carries, or zero for any other key. */
    public static long timeMs(String key) {
        if (key.length() != UUID_V7.length() && !isForStatement(key)) {
            return 0;
        }
        for (int at = 0; at < UUID_V7.length(); at++) {
            char wanted = UUID_V7.charAt(at);
            if (wanted == 'x' ? !HexFormat.isHexDigit(key.charAt(at)) : key.charAt(at) != wanted) {
                return 0;
            }
        }
        return Math.max(1, HexFormat.fromHexDigitsToLong(key, 0, 8) << 16 | HexFormat.fromHexDigitsToLong(key, 9, 13));
    }

    /**
     * How much longer a key must be kept before {@link #requireRecent} would refuse it. Log time alone cannot tell,
     * because wall time stands still after a clock has stepped back.
     */
    public static long untilRefusedMs(String key, long wallTimeMs, long lifetimeMs) {
        long aheadMs = timeMs(key) - wallTimeMs;
        return aheadMs > MOST_AHEAD_MS || aheadMs < -lifetimeMs ? 0 : aheadMs + keptMs(lifetimeMs) + 1;
    }

    /** A key that the server makes from a client's, and that must last until the client's would be refused. */
    public static String derived(String name, String clientsKey) {
        return timeMs(clientsKey) == 0 ? name : name + DERIVED_FROM + clientsKey;
    }

    /** The dated key that this one was {@linkplain #derived derived} from, or else itself. */
    public static String origin(String key) {
        return key.substring(key.lastIndexOf(DERIVED_FROM) + 1);
    }

    /** Refuses an unknown key that carries its own time, if it could have been used and forgotten since. */
    public static void requireRecent(String key, long wallTimeMs, long lifetimeMs) {
        long timeMs = timeMs(key);
        if (timeMs != 0 && timeMs < wallTimeMs - lifetimeMs) {
            throw Failure.EXPIRED.because(
                    "key '%s' is too old to tell whether its request was applied; check its effect".formatted(key));
        }
    }
}
