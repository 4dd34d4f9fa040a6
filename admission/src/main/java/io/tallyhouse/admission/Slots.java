package io.tallyhouse.admission;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The turns that are running. One that takes far longer than is usual waits for something of its own, such as a shard
 * with no leader or a slow client, so its slots lapse and go to others. Not thread-safe.
 */
final class Slots {
    private static final long LEASE_NANOS_PER_SLOT = 50_000_000;
    private static final int USUAL_TIMES_PER_LEASE = 4;
    private static final int ESTIMATE_STEPS = 16;
    private static final long MIN_USUAL_NANOS = 1_000_000;

    private final Set<Turn> running = new LinkedHashSet<>();
    private final long longestLeaseNanos;
    private long usualNanos = MIN_USUAL_NANOS;
    private int held;

    Slots(long longestLeaseNanos) {
        this.longestLeaseNanos = longestLeaseNanos;
    }

    int held() {
        return held;
    }

    void take(Turn turn, long nowNanos) {
        turn.sinceNanos = nowNanos;
        running.add(turn);
        held += turn.slots();
    }

    /** Tracks the median time by small steps, which a minority of stalled turns cannot move. */
    void giveBack(Turn turn, boolean succeeded, long nowNanos) {
        if (running.remove(turn)) {
            held -= turn.slots();
        }
        if (succeeded) {
            long step = Long.signum(nowNanos - turn.sinceNanos - usualNanos) * usualNanos / ESTIMATE_STEPS;
            usualNanos = Math.clamp(usualNanos + step, MIN_USUAL_NANOS, longestLeaseNanos);
        }
    }

    void lapse(long nowNanos) {
        for (Iterator<Turn> turns = running.iterator(); turns.hasNext(); ) {
            Turn turn = turns.next();
            long leaseNanos = Math.max(LEASE_NANOS_PER_SLOT * turn.slots(), USUAL_TIMES_PER_LEASE * usualNanos);
            if (nowNanos - turn.sinceNanos > Math.min(leaseNanos, longestLeaseNanos)) {
                turns.remove();
                held -= turn.slots();
            }
        }
    }
}
