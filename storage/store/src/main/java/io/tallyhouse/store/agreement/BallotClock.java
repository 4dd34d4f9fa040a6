package io.tallyhouse.store.agreement;

import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Numbers that only rise: wall time in nanoseconds, or more than any number seen. They order proposals and feeds. A
 * wrong wall clock costs a retry, since a refusal carries the number to beat.
 */
public final class BallotClock {
    public static final long SECOND = 1_000_000_000;

    private final InstantSource clock;
    private final AtomicLong latest = new AtomicLong();

    public BallotClock(InstantSource clock) {
        this.clock = clock;
    }

    public long next() {
        Instant time = clock.instant();
        long now = Math.addExact(Math.multiplyExact(time.getEpochSecond(), SECOND), time.getNano());
        return latest.updateAndGet(last -> Math.max(last + 1, now));
    }

    public void observe(long number) {
        if (number > latest.get()) {
            latest.accumulateAndGet(number, Math::max);
        }
    }
}
