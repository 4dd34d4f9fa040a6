package io.tallyhouse.runtime;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Measures how long a task that falls due at any moment waits for one thread. */
public final class ThreadProbe implements AutoCloseable {
    /** Raft's timers fall on the same moments, so the probe wakes no thread of itself. */
    private static final long TICK_NANOS = Duration.ofMillis(50).toNanos();

    private final ScheduledExecutorService thread;
    private long dueNanos = Math.ceilDiv(System.nanoTime(), TICK_NANOS) * TICK_NANOS;
    private long waitedNanos;
    private long ticks;
    private volatile boolean closed;

    public ThreadProbe(ScheduledExecutorService thread) {
        this.thread = thread;
        scheduleTick();
    }

    /** The mean wait since the last call, or the present one if the thread has not run since. */
    public synchronized Duration takeLateness() {
        long nanos = ticks == 0 ? Math.max(0, System.nanoTime() - dueNanos) : waitedNanos / ticks;
        waitedNanos = 0;
        ticks = 0;
        return Duration.ofNanos(nanos);
    }

    @Override
    public void close() {
        closed = true;
    }

    /** The ticks that a stall swallowed count too, since requests would have arrived at those moments. */
    private synchronized void tick() {
        for (long nowNanos = System.nanoTime(); dueNanos - nowNanos <= 0; dueNanos += TICK_NANOS) {
            waitedNanos += nowNanos - dueNanos;
            ticks++;
        }
        if (!closed) {
            scheduleTick();
        }
    }

    private synchronized void scheduleTick() {
        var _ = thread.schedule(this::tick, dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
}
