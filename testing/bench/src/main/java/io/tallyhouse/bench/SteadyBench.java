package io.tallyhouse.bench;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Preconditions;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.bench.steady.Everyday;
import io.tallyhouse.bench.steady.Levels;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "steady",
        sortOptions = false,
        description = {
            "Run the everyday load, with a shortened retention, and see whether everything levels off.",
            "Tables have 20 to 100 columns, and one commit in 500 has 200 files. Uploads, pinned queries, Iceberg readers and deletes of old days run beside the commits. By default it runs for 8 retention periods at 1,000 commits/s (less under 27 cores)."
        },
        footerHeading = "%nExample:%n",
        footer = "  tallyhouse bench steady --json steady.json")
final class SteadyBench extends Benchmark {
    private static final int DEFAULT_PERIODS = 8;
    private static final int FEWEST_PERIODS = 3;
    private static final int MAX_FILES_IN_A_PARTITION = 500;
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);

    @Mixin
    LoadOptions load;

    @Option(
            names = "--retention",
            paramLabel = "S",
            description =
                    "Seconds that snapshots, holds and request keys last (default: 30). A day of events takes half of it.")
    int retentionSeconds = 30;

    record SteadyReport(
            @JsonUnwrapped Everyday.Result everyday,
            Map<String, Levels.Trend> trends,
            long mostFilesInAPartition,
            List<Levels.Sample> samples)
            implements Report {
        @Override
        public boolean passed() {
            return everyday.passed()
                    && trends.values().stream().allMatch(Levels.Trend::level)
                    && mostFilesInAPartition < MAX_FILES_IN_A_PARTITION;
        }

        @Override
        public void print(PrintWriter out) {
            everyday.print(out);
            trends.forEach((name, trend) -> WriterReport.line(out, name, trend));
            WriterReport.line(
                    out,
                    "partition",
                    "at most %d live files in the busiest table; the limit is %d"
                            .formatted(mostFilesInAPartition, MAX_FILES_IN_A_PARTITION));
        }
    }

    @Override
    Workload workload() {
        int rate = load.rateOr(Workload.peakRateFor(CORES) / 10);
        int tables = load.tablesOr(Math.max(1, rate * 3 / 10));
        int seconds = load.secondsOr(DEFAULT_PERIODS * retentionSeconds);
        Preconditions.checkArgument(retentionSeconds >= 4, "the retention must be at least 4 seconds");
        Preconditions.checkArgument(
                seconds >= FEWEST_PERIODS * retentionSeconds,
                "the run must last at least %s retention periods",
                FEWEST_PERIODS);
        return new Workload(
                rate,
                seconds,
                load.warmUpSeconds,
                load.tenantsFor(tables),
                tables,
                load.skew,
                20,
                100,
                1,
                0.002,
                load.rowsPerFile,
                0,
                retentionSeconds / 2,
                load.seed);
    }

    @Override
    Map<String, String> defaultSettings() {
        String period = Integer.toString(retentionSeconds);
        return Map.of(
                "iceberg.hold-seconds",
                period,
                "request-key.seconds",
                period,
                // The catalog's bytes include its dead rows until they are purged, which by default takes half a day.
                "store.erase-seconds",
                period,
                "orphan.grace-seconds",
                Integer.toString(2 * retentionSeconds),
                "compaction.quiet-seconds",
                Integer.toString(retentionSeconds / 4));
    }

    /** The live heap is known only after a major collection, and left alone a node may have none for minutes. */
    @Override
    List<String> jvmOptions() {
        return List.of("-XX:ZCollectionIntervalMajor=" + Math.max(2, retentionSeconds / 3));
    }

    @Override
    Report run(Target target, Workload workload) throws InterruptedException {
        Everyday everyday = Everyday.start(target, workload, Duration.ofSeconds(retentionSeconds));
        Levels levels =
                new Levels(target, everyday.run().fleet().tables().getFirst().table(), everyday.clock());
        everyday.background().repeat("samples", 1, () -> {
            levels.sample();
            everyday.background().pause(SAMPLE_INTERVAL);
        });
        Everyday.Result result = everyday.measure();
        List<Levels.Sample> samples = levels.samples();
        return new SteadyReport(
                result,
                Levels.trends(samples),
                samples.stream()
                        .mapToLong(Levels.Sample::mostFilesInAPartition)
                        .max()
                        .orElse(0),
                samples);
    }
}
