package io.tallyhouse.runtime.priority;

import io.tallyhouse.runtime.ThreadTimes;
import java.time.Duration;

/** Decides whether long work can afford a low priority, by how long it waits for cores. It has no clock, and is not thread-safe. */
final class StarvationGuard {
    static final Duration PERIOD = Duration.ofMillis(500);

    /** Beside one busy thread, a low one waits nine times as long as it runs. */
    private static final int TOLERATED_WAIT_PER_RUN = 4;
    /** Summed over threads. A burst of writers leaves less, and is made up for before the next. */
    private static final long MOST_ARREARS_NANOS = Duration.ofSeconds(2).toNanos();
    /** However many threads wait, one burst of writers is not enough. */
    private static final long MOST_OF_ONE_PERIOD_NANOS = MOST_ARREARS_NANOS * 3 / 4;
    /** An idle node's threads run for microseconds, and take about as long to wake. */
    private static final long NEGLIGIBLE_WAIT_NANOS = Duration.ofMillis(2).toNanos();

    private static final long LEAST_CALM_PERIODS = Duration.ofSeconds(5).dividedBy(PERIOD);
    private static final long MOST_CALM_PERIODS = Duration.ofMinutes(5).dividedBy(PERIOD);

    /** More than the tenth that the kernel leaves to low threads beside a busy one on each core. */
    private static final int CORES_PER_SPARE_CORE = 8;

    /** How long the node's cores had nothing to run, and how long any of its threads ran. */
    record CoreUse(long idleNanos, long ownNanos) {
        CoreUse since(CoreUse before) {
            return new CoreUse(Math.max(0, idleNanos - before.idleNanos), ownNanos - before.ownNanos);
        }
    }

    private final long allCoresNanos;
    private boolean yields;
    private long arrearsNanos;
    private long calmPeriods;
    private long calmPeriodsNeeded = LEAST_CALM_PERIODS;

    StarvationGuard(int cores) {
        allCoresNanos = PERIOD.toNanos() * cores;
    }

    /**
     * Takes one period's times of the threads that do long work, and says whether it should now yield. Their waits alone
     * prove nothing, since many threads that share ample cores wait long too, as do all during a burst of writers.
     */
    boolean after(ThreadTimes.Count period, CoreUse cores) {
        boolean hadEnough = period.ranNanos() + cores.idleNanos() >= allCoresNanos / CORES_PER_SPARE_CORE;
        if (yields) {
            long excessNanos = period.waitedNanos() - TOLERATED_WAIT_PER_RUN * period.ranNanos();
            arrearsNanos = hadEnough ? 0 : Math.max(0, arrearsNanos + Math.min(excessNanos, MOST_OF_ONE_PERIOD_NANOS));
            yields = arrearsNanos <= MOST_ARREARS_NANOS;
            // Each try on a machine that is often full costs long work a few seconds, so tries grow rarer.
            // A node's own peaks soon pass.
            int growth = cores.ownNanos() > allCoresNanos / 2 ? 1 : 4;
            calmPeriodsNeeded = Math.clamp(
                    yields ? calmPeriodsNeeded - 1 : growth * calmPeriodsNeeded, LEAST_CALM_PERIODS, MOST_CALM_PERIODS);
        } else {
            boolean isCalm = hadEnough || period.waitedNanos() <= period.ranNanos() + NEGLIGIBLE_WAIT_NANOS;
            calmPeriods = isCalm ? calmPeriods + 1 : Math.max(0, calmPeriods - 2);
            if (calmPeriods >= calmPeriodsNeeded) {
                yields = true;
                calmPeriods = 0;
                arrearsNanos = 0;
            }
        }
        return yields;
    }
}
