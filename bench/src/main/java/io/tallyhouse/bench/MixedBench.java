package io.tallyhouse.bench;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.mixed.Mix;
import io.tallyhouse.bench.mixed.MixedReport;
import io.tallyhouse.bench.mixed.MixedRun;
import io.tallyhouse.client.http.Json;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "mixed",
        sortOptions = false,
        description = {
            "Time each kind of request under the traffic of real tenants, then check every answer.",
            "Commits of all sizes run beside stock engines' appends, queries and DDL, which all scale with the rate. By default it runs for 30 s at 1,000 commits/s (less under 27 cores)."
        },
        footerHeading = "%nExamples:%n",
        footer = {
            "  tallyhouse bench mixed --json mixed.json",
            "  tallyhouse bench mixed --steady --rate 10000 --seconds 600 --part 1/3 --start-at T --url URL,URL,URL"
        })
final class MixedBench extends Benchmark {
    private final long freshSeed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Option(names = "--rate", paramLabel = "N", description = "Native commits a second. The full load has 10,000.")
    int rate = Math.max(50, Workload.peakRateFor(CORES) / 10);

    @Option(names = "--seconds", paramLabel = "S", description = "How long the timed part lasts (default: 30).")
    int seconds = 30;

    @Option(names = "--warm-up", paramLabel = "S", description = "Seconds of rising load before it (default: 20).")
    int warmUpSeconds = 20;

    @Option(
            names = "--history-every",
            paramLabel = "N",
            description = "Give only one table in N its 60 days of history, to prepare faster (default: 1).")
    int historyEvery = 1;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Repeat a run's load (default: a new one, or --start-at).")
    @Nullable
    Long seed;

    @Mixin
    SteadyOptions steady = new SteadyOptions();

    @Mixin
    PartOptions parts = new PartOptions();

    private record Result(@JsonValue MixedReport report) implements Report {
        @Override
        public boolean passed() {
            return report.check().passed();
        }

        @Override
        public void print(PrintWriter out) {
            report.print(out);
        }
    }

    @Override
    Workload workload() {
        return mix().workload();
    }

    /** Holds are not shortened: writers' credentials last no longer, and renewing them would be a load of its own. */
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
        return new Result(reports.stream()
                .map(report -> Json.as(MixedReport.class, report))
                .reduce(MixedReport::plus)
                .orElseThrow());
    }

    @Override
    Report run(Target target, Workload workload) throws InterruptedException {
        MixedRun run = new MixedRun(target, mix(), parts.part(), steady.tableProperties());
        return new Result(run.measure(timed(), parts.clock(workload)));
    }

    private Mix mix() {
        return new Mix(
                rate,
                seconds,
                steady.leadInSeconds() + warmUpSeconds,
                steady.wanted ? steady.staggerSeconds : 0,
                historyEvery,
                Objects.requireNonNullElse(seed, Objects.requireNonNullElse(parts.startSecond, freshSeed)));
    }

    private String timed() {
        return "the mixed load of seed %d, with history in %s; %s"
                .formatted(
                        mix().seed(),
                        historyEvery == 1 ? "every table" : "one table in " + historyEvery,
                        steady.wanted
                                ? "in the steady state; " + steady.shortened(given.isNamed())
                                : "not the steady state");
    }
}
