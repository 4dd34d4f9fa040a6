package io.tallyhouse.store.agreement;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** How long one call keeps trying. Used by one thread. */
public final class Deadline {
    private static final long FIRST_PAUSE_NANOS = 1_000_000;
    private static final long LONGEST_PAUSE_NANOS = 100_000_000;

    private final long timeoutNanos;
    private final LongSupplier nanoTime;
    private long endNanos;
    private long pauseNanos;
    private @Nullable RequestException earlierReason;

    public Deadline(Duration timeout) {
        this(timeout, System::nanoTime);
    }

    Deadline(Duration timeout, LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        timeoutNanos = timeout.toNanos();
        renew();
    }

    /** Starts the time again, after progress. */
    void renew() {
        endNanos = nanoTime.getAsLong() + timeoutNanos;
        pauseNanos = FIRST_PAUSE_NANOS;
        earlierReason = null;
    }

    public long remainingNanos() {
        return endNanos - nanoTime.getAsLong();
    }

    /** Waits a random and growing time, so that rivals fall out of step; throws {@code reason} if time is up. */
    public void pauseOrThrow(RequestException reason) {
        // An attempt with no time left to hear answers would hide the real reason behind silence.
        if (remainingNanos() <= 2 * pauseNanos || Thread.currentThread().isInterrupted()) {
            throw remainingNanos() <= 0 ? withEarlier(reason) : reason;
        }
        earlierReason = reason;
        Uninterruptibles.sleepUninterruptibly(ThreadLocalRandom.current().nextLong(pauseNanos), NANOSECONDS);
        pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
    }

    /** A short stall can still leave the last attempt no time. A failure with a cause has not merely met silence. */
    private RequestException withEarlier(RequestException last) {
        if (earlierReason == null
                || last.getCause() != null
                || last.getMessage().equals(earlierReason.getMessage())) {
            return last;
        }
        return last.failure().because(last.getMessage() + "; before that, " + earlierReason.getMessage());
    }
}
