package io.tallyhouse.bench.mixed;

import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.load.Part;
import io.tallyhouse.bench.load.Plan;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** How wide one generator's tables are, and how large each file is and in which day. */
final class Shapes implements Plan.Contents {
    static final int FEWEST_COLUMNS = 10;
    static final int TYPICAL_COLUMNS = 30;
    static final int MOST_COLUMNS = 500;
    static final int FEWEST_BACKFILL_FILES = 50;
    static final int BACKFILL_DAYS = 180;

    private static final int WIDE_COLUMNS = 100;
    private static final double WIDE_SHARE = 0.01;
    private static final double COLUMN_SPREAD = 0.35;
    private static final double LARGE_FILE_SHARE = 0.002;
    private static final double LARGE_FILE_BYTES = 20e3;
    private static final double LARGEST_FILE_BYTES = 1e6;
    // Of a column in an event file: what it takes with no row, and each row's value.
    private static final double COLUMN_BYTES = 125;
    private static final double VALUE_BYTES = 11;

    private final long seed;
    private final int[] columns;

    /** @param tables of all generators together */
    Shapes(long seed, Part part, int tables) {
        SplittableRandom random = new SplittableRandom(seed);
        int[] all = IntStream.range(0, tables)
                .map(table -> table < HotSet.STEADY_TABLES ? TYPICAL_COLUMNS : drawColumns(random))
                .toArray();
        this.columns = IntStream.range(0, part.share(tables))
                .map(table -> all[part.global(table)])
                .toArray();
        this.seed = random.nextLong() + ((long) part.number() << Integer.SIZE);
    }

    int tables() {
        return columns.length;
    }

    int columnsOf(int table) {
        return columns[table];
    }

    @Override
    public EventFile file(Plan.Entry commit, int ordinal) {
        int serial = commit.firstFile() + ordinal;
        SplittableRandom random = new SplittableRandom(seed + serial);
        long days = 0;
        if (commit.isOfPastDays()) {
            days = TimeUnit.NANOSECONDS.toDays(commit.dueNanos()) + ordinal;
        } else if (commit.files() >= FEWEST_BACKFILL_FILES) {
            days = -random.nextInt(1, BACKFILL_DAYS + 1);
        }
        long timeMicros =
                Plan.startOfDayMicros(0) + Math.max(0, commit.dueNanos()) / 1000 + TimeUnit.DAYS.toMicros(days);
        return new EventFile(
                serial, timeMicros, columnsOf(commit.table()), drawRows(random, columnsOf(commit.table())));
    }

    private static int drawColumns(SplittableRandom random) {
        double columns = random.nextDouble() < WIDE_SHARE
                ? logUniform(random, WIDE_COLUMNS, MOST_COLUMNS)
                : TYPICAL_COLUMNS * Math.exp(COLUMN_SPREAD * random.nextGaussian());
        return Math.clamp(Math.round(columns), FEWEST_COLUMNS, MOST_COLUMNS);
    }

    /** A typical table's footer alone is most of the 5 KB that a file has on average, so most have very few rows. */
    private static int drawRows(SplittableRandom random, int columns) {
        if (random.nextDouble() >= LARGE_FILE_SHARE) {
            return 1 + (int) (2 * random.nextExponential());
        }
        double bytes = logUniform(random, LARGE_FILE_BYTES, LARGEST_FILE_BYTES);
        return Math.max(1, (int) ((bytes / columns - COLUMN_BYTES) / VALUE_BYTES));
    }

    private static double logUniform(SplittableRandom random, double least, double most) {
        return least * Math.pow(most / least, random.nextDouble());
    }
}
