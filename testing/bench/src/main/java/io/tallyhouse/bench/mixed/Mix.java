package io.tallyhouse.bench.mixed;

import com.google.common.base.Preconditions;
import io.tallyhouse.bench.load.Workload;

/**
 * The size of a mixed load. Every part of it follows from the rate.
 *
 * @param rate native commits a second, after the warm-up
 * @param staggerSeconds if not 0, tables first get their uncompacted files, over that long
 * @param historyEvery one table in this many starts with months of partitions
 * @param burstTables how many more engines' appends come together once a minute, each to another table
 * @param enginesTogether after the warm-up, the usual appends come in those bursts too
 */
public record Mix(
        int rate,
        int seconds,
        int warmUpSeconds,
        int staggerSeconds,
        int historyEvery,
        int burstTables,
        boolean enginesTogether,
        long seed) {
    static final int TICK_MS = 1000;

    private static final int FEWEST_TABLES = 32;
    private static final int MAX_TENANTS = 4000;
    private static final double SKEW = 0.8;

    public Mix {
        Preconditions.checkArgument(historyEvery > 0, "--history-every must be positive");
        Preconditions.checkArgument(burstTables >= 0, "--burst must not be negative");
    }

    /** As a report describes it. */
    public Workload workload() {
        return workload(tables(), TICK_MS);
    }

    /** Those of the native writers. */
    int tables() {
        return Math.clamp(3L * rate, FEWEST_TABLES, Integer.MAX_VALUE / 2);
    }

    /** Each takes an append every 10 s, or one a burst. They have no native writers, beside which it could not land. */
    int engineTables() {
        return Math.max(FEWEST_TABLES, enginesTogether ? tables() / 3 * 2 : tables() / 10) + burstTables;
    }

    Workload workload(int tableCount, int tickMs) {
        return new Workload(
                rate,
                seconds,
                warmUpSeconds,
                Math.min(tables() / 8, MAX_TENANTS),
                tableCount,
                SKEW,
                Shapes.FEWEST_COLUMNS,
                Shapes.MOST_COLUMNS,
                1,
                MixScheduler.BACKFILL_SHARE,
                1,
                tickMs,
                86_400,
                seed);
    }
}
