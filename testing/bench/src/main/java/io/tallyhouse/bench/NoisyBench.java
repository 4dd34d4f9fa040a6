package io.tallyhouse.bench;

import com.google.common.base.Preconditions;
import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.Metrics;
import io.tallyhouse.bench.load.Part;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.bench.mixed.Mix;
import io.tallyhouse.bench.mixed.MixedReport;
import io.tallyhouse.bench.mixed.MixedRun;
import io.tallyhouse.bench.mixed.RequestKind;
import io.tallyhouse.bench.mixed.Slice;
import io.tallyhouse.bench.noisy.HonestPoster;
import io.tallyhouse.bench.noisy.Noise;
import io.tallyhouse.bench.noisy.Offence;
import io.tallyhouse.bench.noisy.Offenders;
import io.tallyhouse.bench.noisy.Strain;
import io.tallyhouse.bench.noisy.Window;
import io.tallyhouse.bench.scale.SavedCatalog;
import io.tallyhouse.model.Futures;
import io.tallyhouse.store.format.Report;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "noisy",
        sortOptions = false,
        description = {
            "Time each kind of request of the mixed load in quiet, beside each kind of bad neighbour, and beside all at once.",
            "--seconds is the length of each of these windows (default: 30)."
        },
        footerHeading = "%nExamples:%n",
        footer = {
            "  tallyhouse bench noisy --steady --json noisy.json",
            "  tallyhouse bench noisy --steady --set admission.enabled=false --json noisy-off.json",
            "  tallyhouse bench noisy --only huge,crowd"
        })
final class NoisyBench extends Benchmark {
    /** Between windows, so that one offence's last requests do not count against the next. */
    private static final int GAP_SECONDS = 2;

    private static final Duration SCRAPE_LEAD = Duration.ofMillis(500);

    @Mixin
    MixOptions load = new MixOptions();

    @Option(
            names = "--only",
            split = ",",
            paramLabel = "NAME",
            description =
                    "Some of tables, table-flood, connections, retry-storm, huge, crowd, backfills, wide-commits and wide-loads.")
    List<String> only = new ArrayList<>();

    @Option(names = "--scale", paramLabel = "X", description = "Shrinks or grows the offenders (default: 1).")
    double scale = 1;

    @Option(names = "--property", paramLabel = "KEY=VALUE", description = "A property for every honest table.")
    Map<String, String> properties = new LinkedHashMap<>();

    record NoisyReport(List<Window> windows, boolean withinTarget, MixedReport whole) implements Report {
        @Override
        public boolean passed() {
            return whole.check().passed();
        }

        @Override
        public void print(PrintWriter out) {
            WriterReport.line(out, "timed", whole.timed());
            windows.forEach(window -> window.print(out, windows.getFirst()));
            out.println();
            Stream.of(whole.writers().misses(), whole.otherMisses())
                    .forEach(misses -> misses.forEach((kind, trouble) -> WriterReport.line(
                            out, "missed", "%d x %s %s".formatted(trouble.count(), kind, trouble.example()))));
            WriterReport.line(out, "sent late by", whole.writers().generatorLateness());
            WriterReport.line(out, "target", withinTarget ? "met in every window" : "MISSED");
            WriterReport.line(out, "check", whole.check());
        }
    }

    @Override
    Workload workload() {
        Preconditions.checkArgument(scale > 0 && load.seconds > 0, "the scale and the duration must be positive");
        load.steady.resolve(given.isNamed());
        return mix().workload();
    }

    @Override
    Map<String, String> defaultSettings() {
        return load.steady.settings();
    }

    @Override
    Optional<SavedCatalog> savedCatalog() {
        return load.steady.savedCatalog(nodes);
    }

    @Override
    Report run(Target target, Workload workload) throws InterruptedException {
        List<List<Offence>> stages = stages();
        Offenders offenders = new Offenders(target, scale, load.seconds, stages);
        HonestPoster poster = new HonestPoster(target);
        Map<String, String> tableProperties = new LinkedHashMap<>(load.steady.tableProperties());
        tableProperties.putAll(properties);
        MixedRun run = new MixedRun(
                target, mix(), Part.WHOLE, tableProperties, busy -> load.steady.seed(target, scratch, busy));
        RunClock clock = RunClock.startingSoon(workload);
        poster.start(clock, workload.endNanos());
        List<CompletableFuture<Noise.Result>> answers = new ArrayList<>();
        for (List<Offence> offences : stages) {
            Slice window = window(workload, answers.size());
            answers.add(CompletableFuture.supplyAsync(() -> offenders.start(offences), clock.at(window.fromNanos()))
                    .thenCombineAsync(
                            CompletableFuture.runAsync(() -> {}, clock.at(window.toNanos())),
                            (Noise noise, Void _) -> noise.stop(),
                            Thread::startVirtualThread));
        }
        // Between the windows, since a scrape is work too.
        List<CompletableFuture<Metrics>> scrapes = IntStream.rangeClosed(0, stages.size())
                .mapToObj(stage -> CompletableFuture.supplyAsync(
                        target::metrics, clock.at(window(workload, stage).fromNanos() - SCRAPE_LEAD.toNanos())))
                .toList();
        MixedReport whole = run.measure(load.describe(mix(), given.isNamed()), clock);
        Set<Integer> attacked = offenders.shards();
        List<Window> windows = IntStream.range(0, stages.size())
                .mapToObj(stage -> new Window(
                        label(stages.get(stage)),
                        kinds(run, poster, window(workload, stage)),
                        kinds(run, poster, window(workload, stage).on(attacked::contains)),
                        Strain.between(
                                Futures.await(scrapes.get(stage)),
                                Futures.await(scrapes.get(stage + 1)),
                                secondsBefore(stage + 1) - secondsBefore(stage)),
                        Futures.await(answers.get(stage))))
                .toList();
        boolean withinTarget = windows.stream()
                .allMatch(window -> window.harmed(windows.getFirst()).isEmpty());
        return new NoisyReport(windows, withinTarget, whole);
    }

    private Mix mix() {
        return load.mix(secondsBefore(stages().size()), 0, null);
    }

    private static Map<String, Latency> kinds(MixedRun run, HonestPoster poster, Slice slice) {
        Map<String, Latency> kinds = new LinkedHashMap<>(run.latencies(slice));
        kinds.remove(RequestKind.OTHERS_SENT_LATE_BY.key());
        kinds.remove(RequestKind.OTHERS_WITH_NO_CONNECTION.key());
        kinds.put("upload", run.uploads(slice));
        kinds.put(HonestPoster.KIND, poster.latency(slice));
        return kinds;
    }

    private static String label(List<Offence> offences) {
        if (offences.isEmpty()) {
            return "quiet";
        }
        return offences.size() == 1 ? offences.getFirst().label() : "together";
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
        List<Offence> together =
                chosen.stream().filter(offence -> !offence.isHonest()).toList();
        if (together.size() > 1) {
            stages.add(together);
        }
        // It shows how much of a difference is only the passing of time.
        stages.add(List.of());
        return stages;
    }

    private Slice window(Workload workload, int stage) {
        long fromNanos = workload.warmUpNanos() + TimeUnit.SECONDS.toNanos(secondsBefore(stage));
        return Slice.between(fromNanos, fromNanos + TimeUnit.SECONDS.toNanos(load.seconds));
    }

    /** Backfills that have been accepted can take as long again to land. */
    private int secondsBefore(int stage) {
        return stages().stream()
                .limit(stage)
                .mapToInt(offences -> (offences.contains(Offence.BACKFILLS) ? 2 : 1) * load.seconds + GAP_SECONDS)
                .sum();
    }
}
