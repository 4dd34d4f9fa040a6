package io.tallyhouse.store.disk;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the writer's next batch begins. A sync costs the CPU of many uploads, so a busy writer's batches keep a
 * least spacing, and a change that nobody waits for rides with the next that somebody does. One thread takes.
 */
final class BatchQueue<T> {
    private static final int MAX_BATCH = 1_024;

    /** So many pay for a sync, and need not wait for more. */
    private static final int ENOUGH_AWAITED = 24;

    private static final long IDLE_NANOS = Duration.ofHours(1).toNanos();

    private final long spacingNanos;
    private final long rideNanos;
    private final Queue<T> waiting = new ArrayDeque<>();
    private long earliestNanos = System.nanoTime();
    private int awaitedWrites;
    private long dueNanos;
    private long wakeNanos;
    private @Nullable Thread sleeper;

    /** @param ride how long an unhurried change waits for another */
    BatchQueue(Duration spacing, Duration ride) {
        this.spacingNanos = spacing.toNanos();
        this.rideNanos = ride.toNanos();
    }

    /** @param awaited how many writes in the change somebody waits for */
    void add(T change, int awaited) {
        Thread toWake = null;
        synchronized (this) {
            long nowNanos = System.nanoTime();
            awaitedWrites += awaited;
            long spaceNanos = awaitedWrites >= ENOUGH_AWAITED ? 0 : earliestNanos - nowNanos;
            long wantedNanos = nowNanos + Math.max(awaited == 0 ? rideNanos : 0, spaceNanos);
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
        // The first sleep is no longer than a ride, so that a busy writer is never woken for an unhurried change.
        for (long idleNanos = rideNanos; ; idleNanos = IDLE_NANOS) {
            long sleepNanos;
            synchronized (this) {
                long nowNanos = System.nanoTime();
                sleepNanos = waiting.isEmpty() ? idleNanos : dueNanos - nowNanos;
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

    private List<T> takeDue(long nowNanos) {
        List<T> batch = new ArrayList<>();
        while (batch.size() < MAX_BATCH && !waiting.isEmpty()) {
            batch.add(waiting.remove());
        }
        awaitedWrites = 0;
        // A lone caller has nobody to share a sync with, and is not held up.
        earliestNanos = nowNanos + (batch.size() > 1 ? spacingNanos : 0);
        return batch;
    }
}
