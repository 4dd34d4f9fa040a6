package io.tallyhouse.bench;

import io.tallyhouse.bench.load.Workload;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The size of a run. Each benchmark has defaults of its own, which shrink to fit the machine. */
final class LoadOptions {
    @Option(names = "--rate", paramLabel = "N", description = "Commits a second.")
    @Nullable
    Integer rate;

    @Option(names = "--seconds", paramLabel = "S", description = "How long the timed part lasts.")
    @Nullable
    Integer seconds;

    @Option(names = "--warm-up", paramLabel = "S", description = "Seconds of rising load before it (default: 20).")
    int warmUpSeconds = 20;

    @Option(names = "--tables", paramLabel = "N")
    @Nullable
    Integer tables;

    @Option(names = "--tenants", paramLabel = "N", description = "Default: one for every 8 tables, up to 4,000.")
    @Nullable
    Integer tenants;

    @Option(names = "--skew", paramLabel = "X", description = "Zipf's exponent for commits over tables (default: 0.8).")
    double skew = 0.8;

    @Option(names = "--rows", paramLabel = "N", description = "Rows in a file (default: 4).")
    int rowsPerFile = 4;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Fixes when commits are due, and on which tables (default: 1).")
    long seed = 1;

    int rateOr(int fallback) {
        return Objects.requireNonNullElse(rate, fallback);
    }

    int secondsOr(int fallback) {
        return Objects.requireNonNullElse(seconds, fallback);
    }

    int tablesOr(int fallback) {
        return Objects.requireNonNullElse(tables, Math.max(fallback, Objects.requireNonNullElse(tenants, 1)));
    }

    /** The shape of the peak load: one file of ten columns a commit. */
    Workload oneFileEach(int commitsPerSecond, int timedSeconds, int tableCount) {
        return new Workload(
                commitsPerSecond,
                timedSeconds,
                warmUpSeconds,
                tenantsFor(tableCount),
                tableCount,
                skew,
                10,
                10,
                1,
                0,
                rowsPerFile,
                0,
                86_400,
                seed);
    }

    int tenantsFor(int tableCount) {
        return Objects.requireNonNullElse(tenants, Math.clamp(tableCount / 8, 1, 4000));
    }
}
