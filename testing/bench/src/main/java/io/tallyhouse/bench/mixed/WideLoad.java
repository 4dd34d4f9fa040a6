package io.tallyhouse.bench.mixed;

import static com.google.common.base.Preconditions.checkArgument;

import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Two tenants. The first one's first table takes commits of many files from many writers, and all tables take small commits.
 *
 * @param columns of each of the wide table's files
 * @param changingColumns optional ones that the table has besides, of which one changes each second
 * @param days over which the files of large commits are scattered
 */
public record WideLoad(
        int writers, int columns, int changingColumns, int days, int seconds, int warmUpSeconds, long seed) {
    static final int WIDE_TABLE = 0;
    /** Enough for the other tenant to have some in the wide table's shard. */
    static final int TABLES_EACH = 48;

    static final int TENS = 10;
    static final int HUNDREDS = 100;

    private static final int SMALL_COLUMNS = 10;
    private static final int SMALL_COMMITS_PER_SECOND = 60;
    private static final double MEAN_GAP_NANOS = 3e9;
    private static final double SHARE_OF_HUNDREDS = 0.05;
    /** Tens go up to 80, and hundreds to 800. */
    private static final double SPREAD = 8;

    public WideLoad {
        checkArgument(writers > 0 && days > 0, "there must be a writer and a day");
        checkArgument(changingColumns >= 0, "the changing columns cannot be negative");
    }

    public Workload workload() {
        int rate = SMALL_COMMITS_PER_SECOND + (int) (writers * 1e9 / MEAN_GAP_NANOS);
        return new Workload(
                rate, seconds, warmUpSeconds, 2, 2 * TABLES_EACH, 0, columns, columns, 1, 0, 1, 0, 86_400, seed);
    }

    int columnsOf(int table) {
        return table == WIDE_TABLE ? columns : SMALL_COLUMNS;
    }

    /** Writers join one by one, over the first two thirds of the warm-up. */
    Plan plan() {
        Workload workload = workload();
        SplittableRandom random = new SplittableRandom(seed);
        List<Plan.Entry> drawn = new ArrayList<>();
        for (int writer = 0; writer < writers; writer++) {
            double nanos = workload.warmUpNanos() * 2.0 / 3 * writer / writers + random.nextDouble(MEAN_GAP_NANOS);
            for (; nanos < workload.endNanos(); nanos += MEAN_GAP_NANOS * random.nextDouble(0.5, 1.5)) {
                int least = random.nextDouble() < SHARE_OF_HUNDREDS ? HUNDREDS : TENS;
                int files = (int) (least * Math.pow(SPREAD, random.nextDouble()));
                drawn.add(new Plan.Entry((long) nanos, WIDE_TABLE, 0, files));
            }
        }
        for (double nanos = 0; nanos < workload.endNanos(); ) {
            int table = random.nextInt(3) == 0 ? WIDE_TABLE : random.nextInt(1, 2 * TABLES_EACH);
            drawn.add(new Plan.Entry((long) nanos, table, 0, 1));
            nanos += 1e9 * random.nextExponential() / SMALL_COMMITS_PER_SECOND;
        }
        drawn.sort(Comparator.comparingLong(Plan.Entry::dueNanos));
        List<Plan.Entry> commits = new ArrayList<>();
        int files = 0;
        for (Plan.Entry commit : drawn) {
            commits.add(new Plan.Entry(commit.dueNanos(), commit.table(), files, commit.files()));
            files += commit.files();
        }
        return new Plan(workload, commits, this::file);
    }

    private EventFile file(Plan.Entry commit, int ordinal) {
        int serial = commit.firstFile() + ordinal;
        int daysAgo = commit.files() == 1 ? 0 : new SplittableRandom(seed + serial).nextInt(1, days + 1);
        long timeMicros = Plan.startOfDayMicros(-daysAgo) + TimeUnit.NANOSECONDS.toMicros(commit.dueNanos());
        return new EventFile(serial, timeMicros, columnsOf(commit.table()), 1);
    }
}
