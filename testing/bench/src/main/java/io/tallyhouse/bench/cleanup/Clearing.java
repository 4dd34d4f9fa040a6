package io.tallyhouse.bench.cleanup;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.TimedRun;
import java.time.Duration;

/** How a backlog went, from its release until 99% of it was gone, or the time was up. */
public record Clearing(String name, long size, long cleared, long fromNanos, long toNanos) {
    private static final double DONE_SHARE = 0.99;
    private static final Duration POLL = Duration.ofMillis(250);

    /** Scrapes from now on, so that the quiet time before the release bears the same cost of watching. */
    public static Clearing watch(Backlog backlog, TimedRun beside, RunClock clock, long releaseNanos, long limitNanos) {
        double before;
        do {
            before = poll(backlog, beside);
        } while (clock.elapsedNanos() < releaseNanos);
        long fromNanos = clock.elapsedNanos();
        backlog.release();
        long cleared;
        do {
            cleared = Math.round(poll(backlog, beside) - before);
        } while (cleared < DONE_SHARE * backlog.size() && clock.elapsedNanos() < limitNanos);
        return new Clearing(
                backlog.name(),
                backlog.size(),
                Math.clamp(cleared, 0, backlog.size()),
                fromNanos,
                clock.elapsedNanos());
    }

    public boolean finished() {
        return cleared >= DONE_SHARE * size;
    }

    public double seconds() {
        return (toNanos - fromNanos) / 1e9;
    }

    private static double poll(Backlog backlog, TimedRun beside) {
        Uninterruptibles.sleepUninterruptibly(POLL);
        return backlog.progress(
                beside.target().metrics(), beside.writers().ledger().acknowledged());
    }
}
