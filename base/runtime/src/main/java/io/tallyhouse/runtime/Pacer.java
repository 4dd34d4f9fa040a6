package io.tallyhouse.runtime;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Spaces background work evenly over any number of threads. Idle time earns no credit, since commits feel a burst. */
public final class Pacer {
    private final long unitsPerSecond;
    private final BooleanSupplier yielding;
    private final AtomicLong freeAtNanos = new AtomicLong(System.nanoTime());

    /** @param yielding while it is true, the work goes at half that rate */
    public Pacer(long unitsPerSecond, BooleanSupplier yielding) {
        this.yielding = yielding;
        this.unitsPerSecond = unitsPerSecond;
    }

    /** Blocks until that much work may begin, or the thread is interrupted. */
    public void await(int units) {
        long turnNanos = reserve(units, System.nanoTime());
        while (turnNanos - System.nanoTime() > 0 && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(turnNanos - System.nanoTime());
        }
    }

    /** When that much work may begin. */
    long reserve(int units, long nowNanos) {
        long costNanos = TimeUnit.SECONDS.toNanos(units) * (yielding.getAsBoolean() ? 2 : 1) / unitsPerSecond;
        return freeAtNanos.updateAndGet(free -> nowNanos + Math.max(0, free - nowNanos) + costNanos) - costNanos;
    }
}
