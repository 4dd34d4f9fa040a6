package io.tallyhouse.model;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Spaces background work evenly over any number of threads. Idle time earns no credit, since commits feel a burst. */
public final class Pace {
    private final long unitsPerSecond;
    private final AtomicLong freeAtNanos = new AtomicLong(System.nanoTime());

    public Pace(long unitsPerSecond) {
        this.unitsPerSecond = unitsPerSecond;
    }

    /** Blocks until that much work may begin, or the thread is interrupted. */
    public void await(int units) {
        long nowNanos = System.nanoTime();
        long costNanos = TimeUnit.SECONDS.toNanos(units) / unitsPerSecond;
        long turnNanos =
                freeAtNanos.updateAndGet(free -> nowNanos + Math.max(0, free - nowNanos) + costNanos) - costNanos;
        while (turnNanos - System.nanoTime() > 0 && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(turnNanos - System.nanoTime());
        }
    }
}
