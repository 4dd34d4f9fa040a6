package io.tallyhouse.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Gives each table the small files that it would have at a random moment between two compactions. Tables that started
 * empty together would take several cycles to spread out so.
 */
public final class Stagger {
    /** Few enough that a commit to a typical table is not limited as a large one. */
    public static final int FILES_PER_COMMIT = 16;

    // When a table gets its turn, as docs/guides/maintenance.md gives it.
    private static final int ENOUGH_FILES = 64;
    private static final int CROWD_FILES = 128;
    private static final double SHORTEST_WAIT_SECONDS = 600;
    private static final double LONGEST_WAIT_SECONDS = 900;

    /** A commit before the run. */
    record Batch(long dueNanos, int table, int files) {}

    private Stagger() {}

    /**
     * In the order in which they are due. They take some seconds, since a table that fills at once is compacted at once.
     */
    static List<Batch> batches(Workload workload, int seconds) {
        SplittableRandom random = new SplittableRandom(workload.seed()).split();
        Zipf tables = new Zipf(workload.tables(), workload.skew());
        int[] files = IntStream.range(0, workload.tables())
                .map(table -> drawFiles(tables.share(table) * workload.rate() * workload.filesPerCommit(), random))
                .toArray();
        List<Batch> batches = new ArrayList<>();
        for (int given = 0; given < CROWD_FILES; given += FILES_PER_COMMIT) {
            long dueNanos = TimeUnit.SECONDS.toNanos(seconds) / CROWD_FILES * (given - CROWD_FILES);
            for (int table = 0; table < files.length; table++) {
                if (files[table] > given) {
                    batches.add(new Batch(dueNanos, table, Math.min(FILES_PER_COMMIT, files[table] - given)));
                }
            }
        }
        return batches;
    }

    private static int drawFiles(double filesPerSecond, SplittableRandom random) {
        double fewest = Math.min(ENOUGH_FILES, SHORTEST_WAIT_SECONDS * filesPerSecond);
        double most = Math.min(CROWD_FILES, LONGEST_WAIT_SECONDS * filesPerSecond);
        // A random moment is likelier to fall in a long cycle.
        double cycle = Math.sqrt(fewest * fewest + random.nextDouble() * (most * most - fewest * fewest));
        return (int) Math.round(most - random.nextDouble() * cycle);
    }
}
