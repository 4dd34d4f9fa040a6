package io.tallyhouse.runtime;

import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * Ticks at whole multiples of a period on the machine's clock. Nodes that send on them send together, so one wake-up and
 * one sync serve all that a node gets. Nothing but that saving depends on their clocks' agreeing.
 */
public final class WallTicks {
    private WallTicks() {}

    public static long nowNanos() {
        Instant now = Instant.now();
        return TimeUnit.SECONDS.toNanos(now.getEpochSecond()) + now.getNano();
    }

    /** More than zero, and at most the period. */
    public static long untilNext(long nowNanos, long periodNanos) {
        return periodNanos - Math.floorMod(nowNanos, periodNanos);
    }

    /** For whoever has just done a tick's work, perhaps a little early: it passes over a tick that is very near. */
    public static long untilFollowing(long nowNanos, long periodNanos) {
        long marginNanos = periodNanos / 8;
        return marginNanos + untilNext(nowNanos + marginNanos, periodNanos);
    }
}
