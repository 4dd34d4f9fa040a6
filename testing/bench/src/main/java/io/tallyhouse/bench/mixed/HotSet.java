package io.tallyhouse.bench.mixed;

import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** Which table has each rank of popularity. The busiest hundredth each move to another table once a minute. */
record HotSet(long seed, int tables) {
    /** The busiest table, which also has the longest history. */
    static final int LARGEST_TABLE = 0;
    /** The second busiest, which also takes a tenth of all backfills. */
    static final int BACKFILLED_TABLE = 1;
    /** Those two never move, since they are reported apart. */
    static final int STEADY_TABLES = 2;

    private static final long STAY_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final int FEWEST_HOT_RANKS = 8;

    int tableAt(int rank, long nanos) {
        if (rank < STEADY_TABLES || rank >= Math.max(FEWEST_HOT_RANKS, tables / 100)) {
            return rank;
        }
        SplittableRandom ofRank = new SplittableRandom(seed + rank);
        long moves = (nanos + ofRank.nextLong(STAY_NANOS)) / STAY_NANOS;
        return new SplittableRandom(ofRank.nextLong() + moves).nextInt(STEADY_TABLES, tables);
    }
}
