package io.tallyhouse.admission;

import java.time.Duration;

/**
 * A token bucket that can go into debt, so that a cost need not be known beforehand and no request is too large to
 * pass. It counts in time: the moment at which all that was spent will have been earned. Not thread-safe.
 */
final class Bucket {
    private static final long MAX_DEBT_NANOS = 60_000_000_000L;

    private final long burstNanos;
    private long paidAtNanos;

    Bucket(Duration burst, long nowNanos) {
        burstNanos = burst.toNanos();
        paidAtNanos = nowNanos - burstNanos;
    }

    /** Zero unless it is in debt. */
    long waitNanos(long nowNanos) {
        return Math.max(0, paidAtNanos - nowNanos);
    }

    void spend(double seconds, long nowNanos) {
        double debtNanos = Math.max(-burstNanos, paidAtNanos - nowNanos) + seconds * 1e9;
        paidAtNanos = nowNanos + (long) Math.min(MAX_DEBT_NANOS, debtNanos);
    }

    void forgiveDebt(long nowNanos) {
        paidAtNanos -= waitNanos(nowNanos);
    }
}
