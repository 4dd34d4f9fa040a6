package io.tallyhouse.bench;

import com.google.common.base.Preconditions;
import io.tallyhouse.bench.load.Metrics;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.Timings;
import io.tallyhouse.bench.load.Verdict;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.bench.load.Writers;
import io.tallyhouse.bench.noisy.Noise;
import io.tallyhouse.bench.noisy.Offence;
import io.tallyhouse.bench.noisy.Offenders;
import io.tallyhouse.bench.noisy.Strain;
import io.tallyhouse.bench.noisy.Window;
import io.tallyhouse.model.Futures;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "noisy",
        sortOptions = false,
        description = {
            "Time honest tenants' commits in quiet, beside each kind of bad neighbour, and beside all at once.",
            "--seconds is the length of each of these windows (default: 30)."
        },
        footerHeading = "%nExamples:%n",
        footer = {
            "  tallyhouse bench noisy --json noisy.json",
            "  tallyhouse bench noisy --set admission.enabled=false --json noisy-off.json",
            "  tallyhouse bench noisy --only huge,crowd"
        })
final class NoisyBench extends Benchmark {
    /** Between windows, so that one offence's last requests do not count against the next. */
    private static final int GAP_SECONDS = 2;

    private static final Duration SCRAPE_LEAD = Duration.ofMillis(500);

    @Mixin
    LoadOptions load;

    @Option(
            names = "--only",
            split = ",",
            paramLabel = "NAME",
            description = "Some of tables, table-flood, connections, retry-storm, huge and crowd.")
    List<String> only = new ArrayList<>();

    @Option(names = "--scale", paramLabel = "X", description = "Shrinks or grows the offenders (default: 1).")
    double scale = 1;

    @Option(names = "--property", paramLabel = "KEY=VALUE", description = "A property for every honest table.")
    Map<String, String> properties = new LinkedHashMap<>();

    record NoisyReport(List<Window> windows, boolean withinTarget, WriterReport writers, Verdict check)
            implements Report {
        @Override
        public boolean passed() {
            return check.passed();
        }

        @Override
        public void print(PrintWriter out) {
            windows.forEach(window -> WriterReport.line(out, window.noise(), window.describe(windows.getFirst())));
            WriterReport.line(out, "sent late by", writers.generatorLateness());
            WriterReport.line(out, "check", check);
        }
    }

    @Override
    Workload workload() {
        Preconditions.checkArgument(scale > 0 && windowSeconds() > 0, "the scale and the duration must be positive");
        int rate = load.rateOr(Workload.peakRateFor(CORES));
        return load.oneFileEach(
                rate,
                stages().size() * (windowSeconds() + GAP_SECONDS),
                load.tablesOr(Math.clamp(3L * rate, 1, 30_000)));
    }

    @Override
    Report run(Target target, Workload workload) throws InterruptedException {
        List<List<Offence>> stages = stages();
        Offenders offenders = new Offenders(target, scale, windowSeconds(), stages);
        TimedRun run = TimedRun.prepare(target, workload, properties, new Writers.Style(false, false));
        RunClock clock = RunClock.startingSoon(workload);
        List<CompletableFuture<Map<String, Long>>> answers = new ArrayList<>();
        for (List<Offence> offences : stages) {
            long fromNanos = startNanos(workload, answers.size());
            answers.add(CompletableFuture.supplyAsync(() -> offenders.start(offences), clock.at(fromNanos))
                    .thenCombineAsync(
                            CompletableFuture.runAsync(() -> {}, clock.at(fromNanos + windowNanos())),
                            (Noise noise, Void _) -> noise.stop(),
                            Thread::startVirtualThread));
        }
        // Between the windows, since a scrape is work too.
        List<CompletableFuture<Metrics>> scrapes = IntStream.rangeClosed(0, stages.size())
                .mapToObj(stage -> CompletableFuture.supplyAsync(
                        target::metrics, clock.at(startNanos(workload, stage) - SCRAPE_LEAD.toNanos())))
                .toList();
        WriterReport writers = run.measure(clock);

        Timings times = run.writers().commitTimes();
        Set<Integer> attacked = offenders.shards();
        List<Window> windows = new ArrayList<>();
        for (List<Offence> offences : stages) {
            long fromNanos = startNanos(workload, windows.size());
            Predicate<Plan.Entry> during =
                    commit -> commit.dueNanos() >= fromNanos && commit.dueNanos() < fromNanos + windowNanos();
            windows.add(new Window(
                    offences.isEmpty()
                            ? "quiet"
                            : offences.size() == 1 ? offences.getFirst().label() : "together",
                    times.of(during),
                    times.of(during.and(commit -> attacked.contains(
                            run.fleet().tables().get(commit.table()).shard()))),
                    Strain.between(
                            Futures.await(scrapes.get(windows.size())),
                            Futures.await(scrapes.get(windows.size() + 1)),
                            windowSeconds() + GAP_SECONDS),
                    Futures.await(answers.get(windows.size()))));
        }
        boolean withinTarget = windows.stream().allMatch(window -> window.isAsGoodAs(windows.getFirst()));
        return new NoisyReport(windows, withinTarget, writers, run.check(0));
    }

    private List<List<Offence>> stages() {
        List<Offence> chosen = Arrays.stream(Offence.values())
                .filter(offence -> only.isEmpty() || only.contains(offence.label()))
                .toList();
        Preconditions.checkArgument(
                only.isEmpty() || chosen.size() == only.size(), "--only has an unknown or repeated name: %s", only);
        List<List<Offence>> stages = new ArrayList<>();
        stages.add(List.of());
        chosen.forEach(offence -> stages.add(List.of(offence)));
        if (chosen.size() > 1) {
            stages.add(chosen);
        }
        // It shows how much of a difference is only the passing of time.
        stages.add(List.of());
        return stages;
    }

    private long startNanos(Workload workload, int stage) {
        return workload.warmUpNanos() + stage * (windowNanos() + TimeUnit.SECONDS.toNanos(GAP_SECONDS));
    }

    private long windowNanos() {
        return TimeUnit.SECONDS.toNanos(windowSeconds());
    }

    private int windowSeconds() {
        return load.secondsOr(30);
    }
}
