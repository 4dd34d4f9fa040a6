package io.tallyhouse.bench.load;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A run's time, which starts on a tick of the wall clock, so that separate generators burst together. */
public record RunClock(Instant start, long startNanos) {
    public static RunClock startingSoon(Workload workload) {
        long tickMs = Math.max(1, workload.tickMs());
        return startingAt(Instant.ofEpochMilli((System.currentTimeMillis() + 100) / tickMs * tickMs + tickMs));
    }

    public static RunClock startingAt(Instant start) {
        return new RunClock(
                start,
                System.nanoTime() + Duration.between(Instant.now(), start).toNanos());
    }

    public long elapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    /** Runs a task at that moment of the run, on a thread of its own. */
    public Executor at(long runNanos) {
        return CompletableFuture.delayedExecutor(
                runNanos - elapsedNanos(), TimeUnit.NANOSECONDS, Thread::startVirtualThread);
    }

    /** Returns that moment of the run as a {@link System#nanoTime}. */
    public long awaitUnlessPast(long runNanos) throws InterruptedException {
        for (long leftNanos; (leftNanos = runNanos - elapsedNanos()) > 0; ) {
            LockSupport.parkNanos(leftNanos);
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
        }
        return startNanos + runNanos;
    }
}
