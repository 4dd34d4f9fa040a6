package io.tallyhouse.bench;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Preconditions;
import io.tallyhouse.bench.faults.Effects;
import io.tallyhouse.bench.faults.Ordeal;
import io.tallyhouse.bench.faults.ShardProbes;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.Verdict;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.bench.load.Writers;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "faults",
        sortOptions = false,
        description = {
            "Time commits while one node's disk is slow, when that node dies, and while it is rebuilt from nothing.",
            "--seconds is the length of each of these windows (default: 15). It needs Linux and a C compiler."
        },
        footerHeading = "%nExample:%n",
        footer = "  tallyhouse bench faults --json faults.json")
final class FaultsBench extends Benchmark {
    @Mixin
    LoadOptions load;

    @Option(names = "--sync-ms", paramLabel = "MS", description = "What the slow disk adds to a sync (default: 100).")
    int syncMs = 100;

    record FaultsReport(@JsonUnwrapped Effects effects, WriterReport writers, Verdict check) implements Report {
        @Override
        public boolean passed() {
            return check.passed();
        }

        @Override
        public void print(PrintWriter out) {
            effects.print(out);
            WriterReport.line(out, "sent late by", writers.generatorLateness());
            writers.misses()
                    .forEach((kind, trouble) -> WriterReport.line(out, "missed", trouble.count() + " x " + kind));
            WriterReport.line(out, "check", check);
        }
    }

    @Override
    Workload workload() {
        Preconditions.checkArgument(
                !given.isNamed() && nodes >= 3, "it strikes its own cluster, of three nodes or more");
        Preconditions.checkArgument(syncMs > 0 && window().toSeconds() >= 3, "give a positive delay, and 3 s or more");
        int rate = load.rateOr(Workload.peakRateFor(CORES));
        return load.oneFileEach(
                rate, (int) Ordeal.length(window()).toSeconds(), load.tablesOr(Math.clamp(3L * rate, 1, 30_000)));
    }

    @Override
    Report run(Target target, Workload workload) throws InterruptedException {
        try {
            Ordeal ordeal = Ordeal.prepare(target, window(), Duration.ofMillis(syncMs));
            TimedRun run = TimedRun.prepare(target, workload, Map.of(), new Writers.Style(false, false));
            try (ShardProbes probes = new ShardProbes(target, run.fleet());
                    ExecutorService thread = Executors.newSingleThreadExecutor()) {
                RunClock clock = RunClock.startingSoon(workload);
                Future<Ordeal.Course> course = thread.submit(() -> ordeal.run(clock, workload.warmUpNanos(), probes));
                WriterReport writers = run.measure(clock);
                return new FaultsReport(Effects.of(run, course.get()), writers, run.check(0));
            }
        } catch (IOException | ExecutionException failed) {
            throw new IllegalStateException(failed.getMessage(), failed);
        }
    }

    private Duration window() {
        return Duration.ofSeconds(load.secondsOr(15));
    }
}
