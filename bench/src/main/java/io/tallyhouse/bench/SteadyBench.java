package io.tallyhouse.bench;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Preconditions;
import io.tallyhouse.bench.load.Background;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.Verdict;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.bench.load.Writers;
import io.tallyhouse.bench.steady.Janitor;
import io.tallyhouse.bench.steady.Levels;
import io.tallyhouse.bench.steady.Readers;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.TableProperties;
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
            @JsonUnwrapped WriterReport writers,
            Verdict check,
            Map<String, Background.Tally> background,
            Map<String, Levels.Trend> trends,
            long mostFilesInAPartition,
            List<Levels.Sample> samples)
            implements Report {
        @Override
        public boolean passed() {
            return check.passed()
                    && background.values().stream().allMatch(tally -> tally.failed() == 0)
                    && trends.values().stream().allMatch(Levels.Trend::level)
                    && mostFilesInAPartition < MAX_FILES_IN_A_PARTITION;
        }

        @Override
        public void print(PrintWriter out) {
            writers.print(out);
            background.forEach((name, tally) -> WriterReport.line(out, name, tally));
            trends.forEach((name, trend) -> WriterReport.line(out, name, trend));
            WriterReport.line(
                    out,
                    "partition",
                    "at most %d live files in the busiest table; the limit is %d"
                            .formatted(mostFilesInAPartition, MAX_FILES_IN_A_PARTITION));
            WriterReport.line(out, "check", check);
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
        Duration retention = Duration.ofSeconds(retentionSeconds);
        TimedRun run = TimedRun.prepare(
                target,
                workload,
                Map.of(TableProperties.MAX_SNAPSHOT_AGE_MS, Long.toString(retention.toMillis())),
                new Writers.Style(true, false));
        RunClock clock = RunClock.startingSoon(workload);
        Background background = new Background();
        Readers readers = new Readers(run.fleet(), background, retention);
        Janitor janitor = new Janitor(run.fleet(), clock, Duration.ofSeconds(workload.daySeconds()), background);
        Levels levels = new Levels(target, run.fleet().tables().getFirst().table(), clock);
        background.repeat("pinned-reads", Math.max(3, workload.rate() / 50), readers::readPinned);
        background.repeat("iceberg-reads", Math.max(1, workload.rate() / 500), readers::readThroughIceberg);
        background.repeat("holds", Math.max(2, workload.rate() / 100), readers::checkHold);
        background.repeat("deletes", Math.max(1, workload.tables() / 30), janitor::visitNextTable);
        background.repeat("samples", 1, () -> {
            levels.sample();
            background.pause(SAMPLE_INTERVAL);
        });
        WriterReport writers;
        Map<String, Background.Tally> tallies;
        try {
            writers = run.measure(clock);
        } finally {
            tallies = background.stop();
        }
        List<Levels.Sample> samples = levels.samples();
        return new SteadyReport(
                writers,
                run.check(janitor.keptFromMicros()),
                tallies,
                Levels.trends(samples),
                samples.stream()
                        .mapToLong(Levels.Sample::mostFilesInAPartition)
                        .max()
                        .orElse(0),
                samples);
    }
}
