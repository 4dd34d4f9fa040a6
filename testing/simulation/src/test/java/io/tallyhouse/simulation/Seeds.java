package io.tallyhouse.simulation;

import io.tallyhouse.simulation.world.RunOutcome;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Runs a range of seeds, several at once, and sums up what they did. */
public final class Seeds {
    private static final int PROGRESS_SEEDS = 500;

    private final SortedMap<Long, String> violations = new ConcurrentSkipListMap<>();
    private final SortedMap<String, Long> counts = new ConcurrentSkipListMap<>();

    Seeds(long first, long count, int threads) {
        AtomicLong next = new AtomicLong(first);
        try (ExecutorService runners = Executors.newVirtualThreadPerTaskExecutor()) {
            Stream.generate(() -> CompletableFuture.runAsync(
                            () -> {
                                for (long seed; (seed = next.getAndIncrement()) < first + count; ) {
                                    add(seed, Simulation.run(seed, _ -> {}));
                                }
                            },
                            runners))
                    .limit(threads)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    /** With one argument, replays that seed and prints its trace. With three: the first seed, how many, and threads. */
    public static void main(String[] arguments) {
        long first = Long.parseLong(arguments[0]);
        if (arguments.length == 1) {
            System.setProperty("log.level", System.getProperty("log.level", "INFO"));
            RunOutcome outcome = Simulation.run(first, System.out::println);
            System.out.println(outcome);
            System.exit(outcome.violation().isPresent() ? 1 : 0);
        }
        Seeds seeds = new Seeds(first, Long.parseLong(arguments[1]), Integer.parseInt(arguments[2]));
        System.out.println(seeds.counts);
        System.out.println(seeds.violations.size() + " of " + seeds.counts.get("seeds") + " seeds failed");
        System.exit(seeds.violations.isEmpty() ? 0 : 1);
    }

    SortedMap<Long, String> violations() {
        return violations;
    }

    Map<String, Long> counts() {
        return counts;
    }

    private void add(long seed, RunOutcome outcome) {
        outcome.violation().ifPresent(violation -> {
            violations.put(seed, violation);
            System.out.println(
                    "seed " + seed + ": " + violation.lines().findFirst().orElseThrow());
        });
        outcome.counts().forEach((what, count) -> counts.merge(what, count, Long::sum));
        if (counts.merge("seeds", 1L, Long::sum) % PROGRESS_SEEDS == 0) {
            System.out.println("so far " + counts);
        }
    }
}
