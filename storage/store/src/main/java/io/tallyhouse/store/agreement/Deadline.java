package io.tallyhouse.store.agreement;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** How long one call keeps trying. Used by one thread. */
public final class Deadline {
    private static final long FIRST_PAUSE_NANOS = 1_000_000;
    private static final long LONGEST_PAUSE_NANOS = 100_000_000;

    private final long timeoutNanos;
    private long endNanos;
    private long pauseNanos;

    public Deadline(Duration timeout) {
        timeoutNanos = timeout.toNanos();
        renew();
    }

    /** Starts the time again, after progress. */
    void renew() {
        endNanos = System.nanoTime() + timeoutNanos;
        pauseNanos = FIRST_PAUSE_NANOS;
    }

    public long remainingNanos() {
        return endNanos - System.nanoTime();
    }

    /** Waits a random and growing time, so that rivals fall out of step; throws {@code reason} if time is up. */
    public void pauseOrThrow(RequestException reason) {
        // An attempt with no time left to hear answers would hide the real reason behind silence.
        if (remainingNanos() <= 2 * pauseNanos || Thread.currentThread().isInterrupted()) {
            throw reason;
        }
        Uninterruptibles.sleepUninterruptibly(ThreadLocalRandom.current().nextLong(pauseNanos), NANOSECONDS);
        pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
    }
}
