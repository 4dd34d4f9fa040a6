package io.tallyhouse.admission;

import io.tallyhouse.runtime.ThreadTimes;

/**
 * How long the threads that do short work wait for a core once they can run, as Linux counts it. On other systems they
 * never seem to wait.
 */
final class CoreWaits {
    /** Waking an idle core takes tens of microseconds, and waiting behind another thread takes milliseconds. */
    private static final long CROWDED_NANOS_PER_WAKE = 250_000;
    /** With fewer wake-ups, one unlucky wait would decide. */
    private static final int FEWEST_WAKES = 16;

    /** Reading a thread's count costs microseconds, and a few threads speak for all. */
    private static final int MOST_THREADS = 8;

    private final ThreadTimes times = new ThreadTimes();

    @SuppressWarnings("ThreadLocalUsage") // A node has one of these.
    private final ThreadLocal<Boolean> isWatched =
            ThreadLocal.withInitial(() -> times.threads() < MOST_THREADS && times.addThisThread());

    private volatile ThreadTimes.Count total = ThreadTimes.Count.ZERO;

    void watchThisThread() {
        if (!Thread.currentThread().isVirtual()) {
            var _ = isWatched.get();
        }
    }

    /** Whether they have waited long since the last call. One thread at a time calls it. */
    boolean wereLong() {
        ThreadTimes.Count lately = times.take();
        total = total.plus(lately);
        return lately.waitedNanos() > CROWDED_NANOS_PER_WAKE * Math.max(FEWEST_WAKES, lately.wakes());
    }

    double waitedNanos() {
        return (double) total.waitedNanos();
    }

    long wakes() {
        return total.wakes();
    }
}
