package io.tallyhouse.runtime;

import java.time.Duration;

/**
 * Monotonic time without this node's own stalls, which say nothing about its peers. A loop ticks it, and a gap between
 * two ticks counts only up to a limit. Not thread-safe.
 */
public final class WakingTime {
    private final long longestGapNanos;
    private long tickedNanos;
    private long stalledNanos;

    public WakingTime(Duration longestGap, long nowNanos) {
        this.longestGapNanos = longestGap.toNanos();
        this.tickedNanos = nowNanos;
    }

    public long tick(long nowNanos) {
        stalledNanos = nowNanos - at(nowNanos);
        tickedNanos = nowNanos;
        return at(nowNanos);
    }

    /** It leaves out a stall at once, whether or not the loop has run since. */
    public long at(long nowNanos) {
        return nowNanos - stalledNanos - Math.max(0, nowNanos - tickedNanos - longestGapNanos);
    }
}
