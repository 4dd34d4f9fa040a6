package io.tallyhouse.bench;

import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.mixed.Mix;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The size of a mixed load. */
final class MixOptions {
    private final long freshSeed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Option(names = "--rate", paramLabel = "N", description = "Native commits a second. The full load has 10,000.")
    int rate = Math.max(50, Workload.peakRateFor(Benchmark.CORES) / 10);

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

    @Option(
            names = "--engines-together",
            description = "All stock engines fire within 4 s, once a minute, as scheduled jobs do.")
    boolean enginesTogether;

    @Mixin
    SteadyOptions steady = new SteadyOptions();

    /** @param sharedSeed for generators that share a load and were given no seed */
    Mix mix(int timedSeconds, int burstTables, @Nullable Long sharedSeed) {
        return new Mix(
                rate,
                timedSeconds,
                steady.leadInSeconds() + warmUpSeconds,
                steady.staggerSeconds(),
                historyEvery,
                burstTables,
                enginesTogether,
                Objects.requireNonNullElse(seed, Objects.requireNonNullElse(sharedSeed, freshSeed)));
    }

    String describe(Mix mix, boolean clusterIsNamed) {
        return "the mixed load of seed %d%s%s, with history in %s; %s%s"
                .formatted(
                        mix.seed(),
                        mix.burstTables() == 0 ? "" : " and a burst on " + mix.burstTables() + " tables",
                        enginesTogether ? ", its engines firing together" : "",
                        historyEvery == 1 ? "every table" : "one table in " + historyEvery,
                        steady.wanted
                                ? "in the steady state; " + steady.shortened(clusterIsNamed)
                                : "not the steady state",
                        steady.catalog());
    }
}
