package io.tallyhouse.store;

import java.time.Duration;

/** Tells when work that is timed by a stored wall time is due. */
final class Periods {
    private Periods() {}

    /** A start in the future was read from a wrong clock, and must not put the work off until then. */
    static boolean isOver(Duration period, long startMs, long nowMs) {
        return startMs > nowMs || nowMs - startMs >= period.toMillis();
    }
}
