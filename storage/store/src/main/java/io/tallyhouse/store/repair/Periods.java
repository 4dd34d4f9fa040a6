package io.tallyhouse.store.repair;

import java.time.Duration;

/** Tells when work that is timed by a stored wall time is due. */
public final class Periods {
    private Periods() {}

    /** A start in the future was read from a wrong clock, and must not put the work off until then. */
    public static boolean isOver(Duration period, long startMs, long nowMs) {
        return startMs > nowMs || nowMs - startMs >= period.toMillis();
    }
}
