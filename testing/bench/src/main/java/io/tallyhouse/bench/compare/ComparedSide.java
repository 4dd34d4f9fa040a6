package io.tallyhouse.bench.compare;

import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Timings;
import io.tallyhouse.bench.load.Verdict;

/** One of two systems that are given the same writes in turn. */
public interface ComparedSide {
    String name();

    /** Used so far by all its processes and their children. */
    long cpuNanos();

    /** Call on a platform thread. Returns the time of each whole write. */
    Timings write(Plan plan, RunClock clock) throws InterruptedException;

    /** Of the last plan that was written. */
    Verdict check();
}
