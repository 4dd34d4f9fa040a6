package io.tallyhouse.bench;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Preconditions;
import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Floor;
import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.Part;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.Timings;
import io.tallyhouse.bench.load.Verdict;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.bench.load.Writers;
import io.tallyhouse.bench.scale.SavedCatalog;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.model.Futures;
import io.tallyhouse.store.format.Report;
import java.io.PrintWriter;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "commit",
        sortOptions = false,
        description = {
            "Time uploads and their commits in an open loop, then check that each acknowledged one is there exactly once.",
            "By default it runs for 30 s at 10,000 commits/s (less under 27 cores), with 3 tables for each commit a second."
        },
        footerHeading = "%nExamples:%n",
        footer = {
            "  tallyhouse bench commit --json commit.json",
            "  tallyhouse bench commit --steady --skew 0 --seconds 600",
            "  tallyhouse bench commit --rate 2000 --tick-ms 1000 --no-live-uploads",
            "  tallyhouse bench commit --tables 1 --rate 5000 --dir /tmp/warehouse"
        })
final class CommitBench extends Benchmark {
    private static final int MAX_DEFAULT_TABLES = 30_000;
    private static final int BUSIEST_TABLES = 10;

    @Mixin
    LoadOptions load;

    @Mixin
    SteadyOptions steady = new SteadyOptions();

    @Mixin
    PartOptions parts = new PartOptions();

    @Option(
            names = "--columns",
            paramLabel = "N",
            description = "Columns in a table, up to 100 with statistics (default: 10).")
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
            negatable = true,
            defaultValue = "true",
            fallbackValue = "true",
            description = "Upload each file just before its commit (the default), or all beforehand: the commit alone.")
    boolean liveUploads;

    @Option(names = "--one-call", description = "Post each file to its table, in place of an upload and a commit.")
    boolean oneCall;

    @Option(names = "--via-any-node", description = "Send each commit to a random node, not to its shard's leader.")
    boolean viaAnyNode;

    @Option(names = "--no-receipts", description = "Leave out upload receipts, so each file is looked up in the store.")
    boolean noReceipts;

    @Option(names = "--property", paramLabel = "KEY=VALUE", description = "A property for every table.")
    Map<String, String> properties = new LinkedHashMap<>();

    /** @param firstCommits those that were their table's first, which find its schema and rows in no cache */
    record CommitReport(
            String timed,
            @JsonUnwrapped WriterReport writers,
            Latency busiestTables,
            Latency firstCommits,
            Floor floor,
            Verdict check)
            implements Report {
        @Override
        public boolean passed() {
            return check.passed();
        }

        CommitReport plus(CommitReport other) {
            Preconditions.checkArgument(timed.equals(other.timed), "the parts were run with different options");
            return new CommitReport(
                    timed,
                    writers.plus(other.writers),
                    busiestTables.plus(other.busiestTables),
                    firstCommits.plus(other.firstCommits),
                    floor.plus(other.floor),
                    check.plus(other.check));
        }

        @Override
        public void print(PrintWriter out) {
            WriterReport.line(out, "timed", timed);
            writers.print(out);
            WriterReport.line(out, "busiest " + BUSIEST_TABLES, busiestTables);
            WriterReport.line(out, "first commits", firstCommits);
            floor.print(out, writers.usage());
            WriterReport.line(out, "check", check);
        }
    }

    @Override
    Workload workload() {
        steady.resolve(given.isNamed());
        return peakLoad();
    }

    /** Whatever the cluster. */
    Workload peakLoad() {
        int rate = load.rateOr(Workload.peakRateFor(CORES));
        int tables = load.tablesOr(Math.clamp(3L * rate, 1, MAX_DEFAULT_TABLES));
        Preconditions.checkArgument(liveUploads || !steady.wanted, "--steady needs live uploads");
        Preconditions.checkArgument(
                !oneCall || (liveUploads && filesPerCommit == 1),
                "--one-call needs live uploads, and one file in a commit");
        return new Workload(
                rate,
                load.secondsOr(30),
                steady.leadInSeconds() + load.warmUpSeconds,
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
    Map<String, String> defaultSettings() {
        return steady.settings();
    }

    @Override
    Optional<PartOptions> parts() {
        return Optional.of(parts);
    }

    @Override
    Report merge(List<JsonNode> reports) {
        return reports.stream()
                .map(report -> RestJson.as(CommitReport.class, report))
                .reduce(CommitReport::plus)
                .orElseThrow();
    }

    @Override
    Optional<SavedCatalog> savedCatalog() {
        return steady.savedCatalog(nodes);
    }

    @Override
    Report run(Target target, Workload workload) throws InterruptedException {
        Part part = parts.part();
        Plan plan = new Plan(workload, part, steady.staggerSeconds());
        steady.tableProperties().forEach(properties::putIfAbsent);
        Fleet fleet = Fleet.create(target, plan.workload(), properties);
        steady.seed(target, scratch, Map.of(plan, fleet));
        TimedRun run =
                TimedRun.prepare(target, fleet, plan, new Writers.Style(liveUploads, viaAnyNode, !noReceipts, oneCall));
        RunClock clock = parts.clock(workload);
        CompletableFuture<Floor> floor = Floor.beside(target.urls(), scratch, workload, clock);
        WriterReport writers = run.measure(clock);
        Timings times = run.writers().commitTimes();
        Set<Integer> seen = new HashSet<>();
        return new CommitReport(
                timed() + steady.catalog(),
                writers,
                times.of(commit ->
                        part.global(commit.table()) < BUSIEST_TABLES && commit.dueNanos() >= workload.warmUpNanos()),
                times.of(commit -> seen.add(commit.table()) && commit.dueNanos() >= workload.warmUpNanos()),
                Futures.await(floor),
                run.check(0));
    }

    private String timed() {
        String writes = oneCall ? "whole writes, each in one call," : "whole writes";
        if (steady.wanted) {
            return writes + " in the steady state; " + steady.shortened(given.isNamed());
        }
        return liveUploads
                ? writes + " to new tables, so not the steady state"
                : "the commit alone, with its files uploaded beforehand";
    }
}
