package io.tallyhouse.bench;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Preconditions;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.bench.load.Writers;
import io.tallyhouse.bench.scale.CatalogPeer;
import io.tallyhouse.bench.scale.Census;
import io.tallyhouse.bench.scale.Growth;
import io.tallyhouse.bench.scale.IdleTables;
import io.tallyhouse.bench.scale.LargestTable;
import io.tallyhouse.bench.scale.PageCache;
import io.tallyhouse.bench.scale.Reads;
import io.tallyhouse.bench.scale.Restart;
import io.tallyhouse.bench.scale.ScaleResults;
import io.tallyhouse.bench.scale.ScaleStage;
import io.tallyhouse.bench.scale.Size;
import io.tallyhouse.bench.steady.Everyday;
import io.tallyhouse.store.format.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "scale",
        sortOptions = false,
        description = {
            "Time the load of `bench commit` in an otherwise empty catalog, grow the catalog, and time the same tables again.",
            "Full size is 4,000 tenants, 300,000 tables, 20 million snapshots and live files, and 1 million dropped tables. A given cluster needs --node-config."
        },
        footerHeading = "%nExamples:%n",
        footer = {
            "  tallyhouse bench scale --factor 0.1 --json scale.json",
            "  tallyhouse bench scale --steps 4 --largest-table",
            "  tallyhouse bench scale --seed-only --url http://10.0.0.1:8100 --node-config a.properties"
        })
final class ScaleBench extends Benchmark {
    private static final int EVERYDAY_SECONDS = 90;
    private static final Writers.Style STYLE = new Writers.Style(false, false);

    @Option(names = "--factor", paramLabel = "X", description = "Grow to this many times full size (default: 1).")
    double factor = 1;

    @Option(
            names = "--steps",
            paramLabel = "N",
            description = "Grow in this many equal steps, with a timed run after each (default: 1).")
    int steps = 1;

    @Option(
            names = "--largest-table",
            description = "Afterwards, time one table of X times 10 million files and 1 million snapshots.")
    boolean largestTable;

    @Option(names = "--everyday", description = "Afterwards, time the everyday load of `bench steady` for 90 s.")
    boolean everyday;

    @Option(
            names = "--rehearsals",
            paramLabel = "N",
            description = "Unreported runs first, so that the empty catalog's is as warm as the others (default: 1).")
    int rehearsals = 1;

    @Option(
            names = "--node-config",
            paramLabel = "F",
            description = "For a given cluster: any node's configuration, since seeding joins it as a peer.")
    @Nullable
    Path nodeConfig;

    @Option(names = "--seed-only", description = "Grow a given cluster's catalog, time nothing, and leave it grown.")
    boolean seedOnly;

    @Mixin
    LoadOptions load;

    record ScaleReport(@JsonUnwrapped ScaleResults results) implements Report {
        @Override
        public boolean passed() {
            return results.passed();
        }

        @Override
        public void print(PrintWriter out) {
            results.print(out);
        }
    }

    record SeedReport(String caveat, ScaleResults.Seeding seeding, Census census) implements Report {
        @Override
        public boolean passed() {
            return census.includes(seeding.size());
        }

        @Override
        public void print(PrintWriter out) {
            out.println(caveat);
            WriterReport.line(out, "seeded", seeding);
            WriterReport.line(out, "catalog", census + (passed() ? "" : "; FAILED, as more was seeded"));
        }
    }

    @Override
    Workload workload() {
        Preconditions.checkArgument(
                given.isNamed() == (nodeConfig != null), "a given cluster and --node-config go together");
        Preconditions.checkArgument(given.isNamed() || !seedOnly, "--seed-only is for a given cluster");
        Preconditions.checkArgument(
                steps > 0 && rehearsals >= 0, "steps must be positive, and rehearsals cannot be negative");
        var _ = Size.times(factor);
        CommitBench peak = new CommitBench();
        peak.load = load;
        return peak.peakLoad();
    }

    @Override
    Report run(Target target, Workload workload) throws InterruptedException {
        try (CatalogPeer peer = CatalogPeer.join(target, nodeConfig, scratch)) {
            return seedOnly ? seed(target, peer) : new ScaleReport(measure(target, peer, workload));
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
    }

    private SeedReport seed(Target target, CatalogPeer peer) throws InterruptedException {
        Size size = Size.times(factor);
        long bytesBefore = Census.of(target, target.metrics()).bytesPerCopy();
        Growth growth = new Growth(target, peer, size.tenants());
        growth.addTablesUpTo(size.tables());
        long bytesOfTables = Census.of(target, target.metrics()).bytesPerCopy() - bytesBefore;
        growth.addDroppedTablesUpTo(size.droppedTables());
        target.keepTenants();
        return new SeedReport(
                ScaleResults.CAVEAT,
                ScaleResults.Seeding.of(growth, bytesOfTables),
                Census.settled(target, census -> census.includes(size)));
    }

    private ScaleResults measure(Target target, CatalogPeer peer, Workload workload)
            throws IOException, InterruptedException {
        Census found = Census.of(target, target.metrics());
        Preconditions.checkArgument(
                found.tables() + found.droppedTables() == 0, "the catalog must start empty, but it has %s", found);
        TimedRun run = TimedRun.prepare(target, workload, Map.of(), STYLE);
        Growth growth = new Growth(target, peer, Size.times(factor).tenants());
        Reads reads = Reads.prepare(growth, run.fleet());
        for (int rehearsal = 0; rehearsal < rehearsals; rehearsal++) {
            RunClock clock = RunClock.startingSoon(workload);
            var _ = reads.beside(workload, clock);
            WriterReport.line(target.progress(), "Rehearsed", run.measure(clock).commit());
            run = again(run);
        }
        Census census = Census.settled(target, growth.size(), workload.tables());
        List<ScaleStage> stages = new ArrayList<>();
        stages.add(ScaleStage.measure(0, growth.size(), census, run, reads, RunClock.startingSoon(workload)));
        long bytesBefore =
                Census.settled(target, growth.size(), workload.tables()).bytesPerCopy();
        IdleTables idle = IdleTables.seed(target, growth, workload, Size.times(factor / steps));
        CompletableFuture<Void> idleCommits = CompletableFuture.completedFuture(null);
        long bytesOfTables = 0;
        for (int step = 1; step <= steps; step++) {
            double reached = factor * step / steps;
            growth.addTablesUpTo(Size.times(reached).tables());
            bytesOfTables +=
                    Census.settled(target, growth.size(), workload.tables()).bytesPerCopy() - bytesBefore;
            growth.addDroppedTablesUpTo(Size.times(reached).droppedTables());

            run = again(run);
            census = Census.settled(target, growth.size(), workload.tables());
            if (target.isOwn()) {
                PageCache.evictRows(target.ownCluster());
            }
            RunClock clock = RunClock.startingSoon(workload);
            if (step == steps) {
                idleCommits = idle.commitBeside(workload, clock);
            }
            stages.add(ScaleStage.measure(reached, growth.size(), census, run, reads, clock));
            bytesBefore =
                    Census.settled(target, growth.size(), workload.tables()).bytesPerCopy();
        }
        IdleTables.Result idleResult = idle.result(idleCommits);
        Everyday.Result everydayResult = everyday ? measureEveryday(target) : null;
        LargestTable largest = largestTable
                ? LargestTable.measure(target, growth, workload, Math.ceilDiv(workload.rate(), 10), factor)
                : null;
        return ScaleResults.of(
                ScaleResults.Seeding.of(growth, bytesOfTables),
                stages,
                idleResult,
                target.isOwn() ? Restart.measure(target) : null,
                everydayResult,
                largest);
    }

    private static Everyday.Result measureEveryday(Target target) throws InterruptedException {
        SteadyBench steady = new SteadyBench();
        steady.load = new LoadOptions();
        steady.load.seconds = EVERYDAY_SECONDS;
        return Everyday.start(target, steady.workload(), Duration.ofSeconds(steady.retentionSeconds))
                .measure();
    }

    private static TimedRun again(TimedRun run) {
        return TimedRun.prepare(run.target(), run.fleet(), run.plan().next(), STYLE);
    }
}
