package io.tallyhouse.bench.scale;

import com.google.common.base.Preconditions;
import java.util.stream.IntStream;

/** How much to seed. Each snapshot adds one file, so there are as many live files as snapshots. */
public record Size(int tenants, int tables, int droppedTables) {
    private static final double MAX_FACTOR = 100;

    /** Histories follow Zipf's law in each run of 30 tables, which makes 67 snapshots a table. */
    private static final int HISTORY_RANKS = 30;

    private static final int LONGEST_HISTORY = 500;

    /** At 1, the size that the product is designed for. */
    public static Size times(double factor) {
        Preconditions.checkArgument(
                factor > 0 && factor <= MAX_FACTOR, "the factor must be above 0, and at most %s", MAX_FACTOR);
        return new Size(scaled(4_000, factor), scaled(300_000, factor), scaled(1_000_000, factor));
    }

    static int scaled(int full, double factor) {
        return Math.clamp(Math.round(full * factor), 1, Integer.MAX_VALUE);
    }

    static int snapshotsOf(int table) {
        return Math.ceilDiv(LONGEST_HISTORY, table % HISTORY_RANKS + 1);
    }

    public long snapshots() {
        return IntStream.range(0, tables).mapToLong(Size::snapshotsOf).sum();
    }
}
