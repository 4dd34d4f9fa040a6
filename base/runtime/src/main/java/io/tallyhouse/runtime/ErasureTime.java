package io.tallyhouse.runtime;

import java.time.Duration;

/** The one limit by which both the store and the catalog erase deleted bytes. */
public final class ErasureTime {
    public static final Setting<Duration> LIMIT = Setting.seconds(
            "store.erase-seconds",
            86_400,
            "The longest that the bytes of a deleted small object or catalog row stay on a disk");

    private ErasureTime() {}

    /** A stored time far in the future counts too, so that one start with a fast clock does not put erasure off. */
    public static boolean hasPassed(Duration period, long sinceMs, long nowMs) {
        return Duration.ofMillis(nowMs - sinceMs).abs().compareTo(period) >= 0;
    }
}
