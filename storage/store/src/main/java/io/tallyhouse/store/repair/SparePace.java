package io.tallyhouse.store.repair;

import com.google.common.util.concurrent.RateLimiter;
import io.tallyhouse.runtime.Setting;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Paces background I/O at the rate that an operator has set. With none, the default is only the least: the pace rises
 * while the nodes concerned stay prompt, and halves when one does not. Thread-safe.
 */
public final class SparePace {
    /** As often as nodes say how prompt they are. */
    private static final long STEP_NANOS = Duration.ofMillis(500).toNanos();

    /** Against halving, this settles where about one look in eight finds some probe late. */
    private static final double RISE = 1.1;

    private static final int MOST_TIMES_DEFAULT = 32;

    private final double least;
    private final double most;
    private final BooleanSupplier strained;
    private final LongSupplier nanoTime;
    private final RateLimiter limiter;
    private long steppedNanos;
    private long bytesSinceStep;

    public SparePace(Settings settings, Setting<Long> bytesPerSecond, BooleanSupplier strained, LongSupplier nanoTime) {
        this.least = settings.get(bytesPerSecond).doubleValue();
        this.most = settings.given().containsKey(bytesPerSecond.key()) ? least : MOST_TIMES_DEFAULT * least;
        this.strained = strained;
        this.nanoTime = nanoTime;
        this.limiter = RateLimiter.create(least);
        this.steppedNanos = nanoTime.getAsLong();
    }

    void acquire(int bytes) {
        count(bytes);
        limiter.acquire(bytes);
    }

    /** Returns the pace. It stays within twice what is used, or halving it would slow nothing. */
    synchronized double count(long bytes) {
        bytesSinceStep += bytes;
        long sinceNanos = nanoTime.getAsLong() - steppedNanos;
        if (sinceNanos >= STEP_NANOS) {
            double factor = strained.getAsBoolean() ? 0.5 : RISE;
            double used = bytesSinceStep * 1e9 / sinceNanos;
            limiter.setRate(Math.clamp(Math.min(factor * limiter.getRate(), 2 * used), least, most));
            steppedNanos += sinceNanos;
            bytesSinceStep = 0;
        }
        return limiter.getRate();
    }
}
