package io.tallyhouse.replication.platform;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Times one step of a command's path, finely enough to tell which step a slow tail comes from. */
public final class StepTimer {
    private static final Duration[] BUCKETS = LongStream.of(1, 2, 5, 10, 25, 100, 1000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final Timer timer;
    private final Platform platform;

    public StepTimer(String name, MeterRegistry metrics, Platform platform) {
        this.timer = Timer.builder(name).serviceLevelObjectives(BUCKETS).register(metrics);
        this.platform = platform;
    }

    /** Returns the time now, at which the next step starts. */
    public long finish(long startNanos) {
        long nowNanos = platform.nanoTime();
        timer.record(nowNanos - startNanos, TimeUnit.NANOSECONDS);
        return nowNanos;
    }
}
