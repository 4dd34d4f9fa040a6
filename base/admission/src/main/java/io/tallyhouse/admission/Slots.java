package io.tallyhouse.admission;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.LinkedHashSet;
import java.util.List;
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
    private final Multiset<Integer> ownByCaller = HashMultiset.create();
    private final long longestLeaseNanos;
    private long usualNanos = MIN_USUAL_NANOS;
    private int common;

    Slots(long longestLeaseNanos) {
        this.longestLeaseNanos = longestLeaseNanos;
    }

    int common() {
        return common;
    }

    int own(int caller) {
        return ownByCaller.count(caller);
    }

    void take(Turn turn, long nowNanos) {
        turn.sinceNanos = nowNanos;
        running.add(turn);
        if (turn.isOwn) {
            ownByCaller.add(turn.caller, turn.slots());
        } else {
            common += turn.slots();
        }
    }

    /** Tracks the median time by small steps, which a minority of stalled turns cannot move. */
    void giveBack(Turn turn, boolean succeeded, long nowNanos) {
        free(turn);
        if (succeeded) {
            long step = Long.signum(nowNanos - turn.sinceNanos - usualNanos) * usualNanos / ESTIMATE_STEPS;
            usualNanos = Math.clamp(usualNanos + step, MIN_USUAL_NANOS, longestLeaseNanos);
        }
    }

    /** In slots times nanoseconds, as is {@link #use}. */
    long expectedUse(Turn turn) {
        return turn.weight * usualNanos;
    }

    long use(Turn turn, long nowNanos) {
        return turn.slots() * Math.min(nowNanos - turn.sinceNanos, longestLeaseNanos);
    }

    List<Turn> lapse(long nowNanos) {
        List<Turn> lapsed = running.stream()
                .filter(turn -> nowNanos - turn.sinceNanos > leaseNanos(turn))
                .toList();
        lapsed.forEach(this::free);
        return lapsed;
    }

    private long leaseNanos(Turn turn) {
        long shortNanos = Math.max(LEASE_NANOS_PER_SLOT * turn.slots(), USUAL_TIMES_PER_LEASE * usualNanos);
        return turn.isLong() ? longestLeaseNanos : Math.min(shortNanos, longestLeaseNanos);
    }

    private void free(Turn turn) {
        if (!running.remove(turn)) {
            return;
        }
        if (turn.isOwn) {
            ownByCaller.remove(turn.caller, turn.slots());
        } else {
            common -= turn.slots();
        }
    }
}
