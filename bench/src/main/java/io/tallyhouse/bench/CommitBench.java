package io.tallyhouse.bench;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.Timings;
import io.tallyhouse.bench.load.Verdict;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.bench.load.Writers;
import java.io.PrintWriter;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "commit",
        sortOptions = false,
        description = {
            "Time commits in an open loop, then check that each acknowledged one is there exactly once.",
            "By default it runs for 30 s at 10,000 commits/s (less under 27 cores), with 3 tables for each commit a second."
        },
        footerHeading = "%nExamples:%n",
        footer = {
            "  tallyhouse bench commit --json commit.json",
            "  tallyhouse bench commit --rate 2000 --tick-ms 1000 --live-uploads",
            "  tallyhouse bench commit --tables 1 --rate 5000 --dir /tmp/warehouse"
        })
final class CommitBench extends Benchmark {
    private static final int MAX_DEFAULT_TABLES = 30_000;
    private static final int BUSIEST_TABLES = 10;

    @Mixin
    LoadOptions load;

    @Option(
            names = "--columns",
            paramLabel = "N",
            description = "Columns in a table, all with statistics (default: 10).")
    int columns = 10;

    @Option(names = "--files", paramLabel = "N", description = "Files in a commit (default: 1).")
    int filesPerCommit = 1;

    @Option(
            names = "--tick-ms",
            paramLabel = "MS",
            description = "Send commits in bursts, on wall-clock ticks this far apart.")
    int tickMs;

    @Option(
            names = "--live-uploads",
            description = "Upload each file just before its commit, not before the clock starts.")
    boolean liveUploads;

    @Option(names = "--via-any-node", description = "Send each commit to a random node, not to its shard's leader.")
    boolean viaAnyNode;

    @Option(names = "--no-receipts", description = "Leave out upload receipts, so each file is looked up in the store.")
    boolean noReceipts;

    @Option(names = "--property", paramLabel = "KEY=VALUE", description = "A property for every table.")
    Map<String, String> properties = new LinkedHashMap<>();

    /** @param firstCommits those that were their table's first, which find its schema and rows in no cache */
    record CommitReport(@JsonUnwrapped WriterReport writers, Latency busiestTables, Latency firstCommits, Verdict check)
            implements Report {
        @Override
        public boolean passed() {
            return check.passed();
        }

        @Override
        public void print(PrintWriter out) {
            writers.print(out);
            WriterReport.line(out, "busiest " + BUSIEST_TABLES, busiestTables);
            WriterReport.line(out, "first commits", firstCommits);
            WriterReport.line(out, "check", check);
        }
    }

    @Override
    Workload workload() {
        int rate = load.rateOr(Workload.peakRateFor(CORES));
        int tables = load.tablesOr(Math.clamp(3L * rate, 1, MAX_DEFAULT_TABLES));
        return new Workload(
                rate,
                load.secondsOr(30),
                load.warmUpSeconds,
                load.tenantsFor(tables),
                tables,
                load.skew,
                columns,
                columns,
                filesPerCommit,
                0,
                load.rowsPerFile,
                tickMs,
                86_400,
                load.seed);
    }

    @Override
    Report run(Target target, Workload workload) throws InterruptedException {
        TimedRun run =
                TimedRun.prepare(target, workload, properties, new Writers.Style(liveUploads, viaAnyNode, !noReceipts));
        WriterReport writers = run.measure(RunClock.startingSoon(workload));
        Timings times = run.writers().commitTimes();
        Set<Integer> seen = new HashSet<>();
        return new CommitReport(
                writers,
                times.of(commit -> commit.table() < BUSIEST_TABLES && commit.dueNanos() >= workload.warmUpNanos()),
                times.of(commit -> seen.add(commit.table()) && commit.dueNanos() >= workload.warmUpNanos()),
                run.check(0));
    }
}
