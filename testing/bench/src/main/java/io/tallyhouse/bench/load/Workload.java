package io.tallyhouse.bench.load;

import com.google.common.base.Preconditions;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Who commits what, and when.
 *
 * @param rate commits a second, after the warm-up
 * @param skew the exponent of Zipf's law over tables: 0 spreads commits evenly
 * @param largeShare the share of commits that add {@link #LARGE_COMMIT_FILES} files
 * @param tickMs if not 0, commits go together, whenever the wall clock is at a multiple of it
 * @param daySeconds how long event time takes to cross a day, which is a partition
 */
public record Workload(
        int rate,
        int seconds,
        int warmUpSeconds,
        int tenants,
        int tables,
        double skew,
        int minColumns,
        int maxColumns,
        int filesPerCommit,
        double largeShare,
        int rowsPerFile,
        int tickMs,
        int daySeconds,
        long seed) {
    public static final int LARGE_COMMIT_FILES = 200;

    /** Each takes about 150 bytes of the generator's memory. */
    private static final long MAX_FILES = 50_000_000;

    public Workload {
        Preconditions.checkArgument(rate > 0 && seconds > 0, "the rate and the duration must be positive");
        Preconditions.checkArgument(warmUpSeconds >= 0 && tickMs >= 0, "the warm-up and the tick cannot be negative");
        Preconditions.checkArgument(tenants > 0 && tables >= tenants, "there must be a tenant, and a table for each");
        Preconditions.checkArgument(minColumns >= 2 && maxColumns >= minColumns, "a table needs at least 2 columns");
        Preconditions.checkArgument(
                filesPerCommit >= 0 && rowsPerFile > 0, "files cannot be negative, and each needs a row");
        Preconditions.checkArgument(
                skew >= 0 && largeShare >= 0 && largeShare <= 1, "the skew or the share is out of range");
        Preconditions.checkArgument(daySeconds > 0, "a day must last");
        double files = rate
                * ((double) seconds + warmUpSeconds)
                * (Math.max(1, filesPerCommit) + largeShare * LARGE_COMMIT_FILES);
        Preconditions.checkArgument(files <= MAX_FILES, "a run can have at most %s commits or files", MAX_FILES);
    }

    /** What a machine can be expected to hold, with the cluster and the generator both on it. */
    public static int peakRateFor(int cores) {
        return Math.clamp(400L * (cores - 2), 100, 10_000);
    }

    /** The tenants, tables and rate that fall to one generator. */
    public Workload shareOf(Part part) {
        Preconditions.checkArgument(
                Math.min(tenants, rate) >= part.of(), "each part needs a tenant and a commit a second");
        return new Workload(
                part.share(rate),
                seconds,
                warmUpSeconds,
                part.share(tenants),
                part.share(tables),
                skew,
                minColumns,
                maxColumns,
                filesPerCommit,
                largeShare,
                rowsPerFile,
                tickMs,
                daySeconds,
                seed);
    }

    public int columnsOf(int table) {
        return new SplittableRandom(seed + table).nextInt(minColumns, maxColumns + 1);
    }

    public long warmUpNanos() {
        return TimeUnit.SECONDS.toNanos(warmUpSeconds);
    }

    public long endNanos() {
        return warmUpNanos() + TimeUnit.SECONDS.toNanos(seconds);
    }
}
