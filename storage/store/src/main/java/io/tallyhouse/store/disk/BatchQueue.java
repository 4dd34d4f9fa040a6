package io.tallyhouse.store.disk;

import io.tallyhouse.runtime.WallTicks;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the writer's next batch begins. A sync costs the CPU of many uploads, so a busy writer's batches begin just
 * after the {@link WallTicks} on which its partners send. A change that nobody waits for rides with the next that somebody
 * does. One thread takes.
 */
final class BatchQueue<T> {
    private static final int MAX_BATCH = 1_024;
    private static final long IDLE_NANOS = Duration.ofHours(1).toNanos();

    /** Time for what the partners send on a tick to arrive. */
    private static final long AFTER_TICK_NANOS = 400_000;

    /** A change that has missed its batch by less than this does not wait for the next tick. */
    private static final long STRAGGLER_NANOS = 700_000;

    /** A writer counts as busy for so many ticks after a batch that several callers waited for. */
    private static final int BUSY_TICKS = 4;

    private final long spacingNanos;
    private final long rideNanos;
    private final Queue<T> waiting = new ArrayDeque<>();
    private long busyUntilNanos = System.nanoTime();
    private long tickNanos = System.nanoTime();
    private int awaited;
    private long dueNanos;
    private long wakeNanos;
    private @Nullable Thread sleeper;

    /** @param ride how long an unhurried change waits for another */
    BatchQueue(Duration spacing, Duration ride) {
        this.spacingNanos = spacing.toNanos();
        this.rideNanos = ride.toNanos();
    }

    void add(T change, boolean unhurried) {
        Thread toWake = null;
        synchronized (this) {
            long nowNanos = System.nanoTime();
            long wantedNanos = wantedNanos(nowNanos, unhurried);
            awaited += unhurried ? 0 : 1;
            if (waiting.isEmpty() || wantedNanos - dueNanos < 0) {
                dueNanos = wantedNanos;
            }
            waiting.add(change);
            if (dueNanos - wakeNanos < 0) {
                toWake = sleeper;
                sleeper = null;
            }
        }
        LockSupport.unpark(toWake);
    }

    /** Blocks until a batch is due. */
    List<T> take() {
        // The first sleep is no longer than a ride, so that an unhurried change that follows a batch wakes nobody.
        for (long idleNanos = rideNanos; ; idleNanos = IDLE_NANOS) {
            long sleepNanos;
            synchronized (this) {
                long nowNanos = System.nanoTime();
                long ifEmptyNanos = isBusy(nowNanos) ? nextTickNanos(nowNanos) - nowNanos : idleNanos;
                sleepNanos = waiting.isEmpty() ? ifEmptyNanos : dueNanos - nowNanos;
                if (sleepNanos <= 0 && !waiting.isEmpty()) {
                    sleeper = null;
                    return takeDue(nowNanos);
                }
                sleeper = Thread.currentThread();
                wakeNanos = nowNanos + sleepNanos;
            }
            LockSupport.parkNanos(sleepNanos);
        }
    }

    private long wantedNanos(long nowNanos, boolean unhurried) {
        if (!isBusy(nowNanos)) {
            return nowNanos + (unhurried ? rideNanos : 0);
        }
        long nextNanos = nextTickNanos(nowNanos);
        return !unhurried && nowNanos - (nextNanos - spacingNanos) < STRAGGLER_NANOS ? nowNanos : nextNanos;
    }

    private boolean isBusy(long nowNanos) {
        return nowNanos - busyUntilNanos < 0;
    }

    /** The same answer throughout a tick, so that a writer who sleeps until then is not woken. */
    private long nextTickNanos(long nowNanos) {
        if (tickNanos - nowNanos <= 0) {
            tickNanos = nowNanos + WallTicks.untilNext(WallTicks.nowNanos() - AFTER_TICK_NANOS, spacingNanos);
        }
        return tickNanos;
    }

    private List<T> takeDue(long nowNanos) {
        List<T> batch = new ArrayList<>();
        while (batch.size() < MAX_BATCH && !waiting.isEmpty()) {
            batch.add(waiting.remove());
        }
        // A lone caller has nobody to share a sync with, and is not held up.
        if (awaited > 1) {
            busyUntilNanos = nowNanos + BUSY_TICKS * spacingNanos;
        }
        awaited = 0;
        return batch;
    }
}
