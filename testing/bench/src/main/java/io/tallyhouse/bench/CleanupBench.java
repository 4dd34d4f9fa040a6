package io.tallyhouse.bench;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Preconditions;
import io.tallyhouse.bench.cleanup.Backlog;
import io.tallyhouse.bench.cleanup.Clearing;
import io.tallyhouse.bench.cleanup.ObjectBacklog;
import io.tallyhouse.bench.cleanup.SnapshotBacklog;
import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.Timings;
import io.tallyhouse.bench.load.Verdict;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.bench.load.Writers;
import io.tallyhouse.model.Futures;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "cleanup",
        sortOptions = false,
        description = {
            "Time expiry and collection of a backlog, and other tables' commits with and without them.",
            "By default the other tables take 2,000 commits/s for 100 s. All defaults are smaller under 27 cores."
        },
        footerHeading = "%nExample:%n",
        footer = "  tallyhouse bench cleanup --snapshots 10000000 --seconds 300 --json cleanup.json")
final class CleanupBench extends Benchmark {
    private static final int BACKLOG_TENANTS = 8;
    private static final int BACKLOG_TABLES = 240;
    private static final int FILES_PER_COMMIT = 100;
    private static final int PEAK_RATE = Workload.peakRateFor(CORES);

    @Mixin
    LoadOptions load;

    @Option(
            names = "--snapshots",
            paramLabel = "N",
            description = "About how many snapshots to expire (default: ${DEFAULT-VALUE}).")
    int snapshots = 100 * PEAK_RATE;

    @Option(
            names = "--objects",
            paramLabel = "N",
            description = "About how many objects to collect (default: ${DEFAULT-VALUE}).")
    int objects = 30 * PEAK_RATE;

    @Option(
            names = "--dropped-tables",
            paramLabel = "N",
            description = "How many tables hold those objects (default: ${DEFAULT-VALUE}).")
    int droppedTables = BACKLOG_TABLES;

    /** @param slowdown other tables' p99 meanwhile, over their p99 in the quiet time before it */
    record Phase(
            String name,
            long size,
            long cleared,
            boolean finished,
            double seconds,
            long perSecond,
            Latency without,
            Latency meanwhile,
            double slowdown) {
        static Phase of(Clearing clearing, Timings commits, long quietNanos) {
            Latency without = commits.between(clearing.fromNanos() - quietNanos, clearing.fromNanos());
            Latency meanwhile = commits.between(clearing.fromNanos(), clearing.toNanos());
            return new Phase(
                    clearing.name(),
                    clearing.size(),
                    clearing.cleared(),
                    clearing.finished(),
                    clearing.seconds(),
                    Math.round(clearing.cleared() / clearing.seconds()),
                    without,
                    meanwhile,
                    meanwhile.p99Ms() / without.p99Ms());
        }

        void print(PrintWriter out) {
            WriterReport.line(
                    out,
                    name,
                    String.format(
                            Locale.ROOT,
                            "%,d of %,d in %.1f s, or %,d a second; other tables' p99 x %.2f",
                            cleared,
                            size,
                            seconds,
                            perSecond,
                            slowdown));
            WriterReport.line(out, "  without", without);
            WriterReport.line(out, "  meanwhile", meanwhile);
        }
    }

    record CleanupReport(
            @JsonUnwrapped WriterReport writers,
            Verdict check,
            Phase expiry,
            Phase collection,
            ObjectBacklog.Drops drops)
            implements Report {
        @Override
        public boolean passed() {
            return check.passed() && expiry.finished() && collection.finished();
        }

        @Override
        public void print(PrintWriter out) {
            writers.print(out);
            expiry.print(out);
            collection.print(out);
            WriterReport.line(out, "drop", drops);
            WriterReport.line(out, "check", check);
        }
    }

    @Override
    Workload workload() {
        Preconditions.checkArgument(
                snapshots > 0 && objects > 0 && droppedTables > 0, "both backlogs must have a size");
        int rate = load.rateOr(PEAK_RATE / 5);
        int tables = load.tablesOr(rate);
        return new Workload(
                rate,
                load.secondsOr(100),
                load.warmUpSeconds,
                load.tenantsFor(tables),
                tables,
                load.skew,
                10,
                10,
                1,
                0,
                load.rowsPerFile,
                0,
                86_400,
                load.seed);
    }

    /** A snapshot's row stays as long as its request key. */
    @Override
    Map<String, String> defaultSettings() {
        return Map.of("request-key.seconds", "20", "iceberg.hold-seconds", "20");
    }

    @Override
    Report run(Target target, Workload workload) throws InterruptedException {
        Backlog expiring = SnapshotBacklog.build(target, filling(BACKLOG_TABLES, snapshots, 0));
        ObjectBacklog garbage = ObjectBacklog.build(
                target, filling(droppedTables, Math.ceilDiv(objects, FILES_PER_COMMIT), FILES_PER_COMMIT));
        // The other tables make no garbage of their own, which would count as progress.
        Map<String, String> properties =
                Map.of("compaction.enabled", "false", "history.expire.max-snapshots-to-keep", "1000000000");
        TimedRun run = TimedRun.prepare(target, workload, properties, new Writers.Style(false, false));

        // Each half of the timed part is quiet for its first third, and then has one backlog to clear.
        RunClock clock = RunClock.startingSoon(workload);
        long halfNanos = (workload.endNanos() - workload.warmUpNanos()) / 2;
        long quietNanos = halfNanos / 3;
        long middleNanos = workload.warmUpNanos() + halfNanos;
        CompletableFuture<List<Clearing>> clearings = CompletableFuture.supplyAsync(
                () -> List.of(
                        Clearing.watch(expiring, run, clock, workload.warmUpNanos() + quietNanos, middleNanos),
                        Clearing.watch(garbage, run, clock, middleNanos + quietNanos, workload.endNanos())),
                Thread::startVirtualThread);
        WriterReport writers = run.measure(clock);
        List<Phase> phases = Futures.await(clearings).stream()
                .map(clearing -> Phase.of(clearing, run.writers().commitTimes(), quietNanos))
                .toList();
        return new CleanupReport(writers, run.check(0), phases.getFirst(), phases.getLast(), garbage.drops());
    }

    private Workload filling(int tables, int commits, int filesPerCommit) {
        return new Workload(
                commits,
                1,
                0,
                Math.min(BACKLOG_TENANTS, tables),
                tables,
                0,
                2,
                2,
                filesPerCommit,
                0,
                1,
                0,
                86_400,
                load.seed);
    }
}
