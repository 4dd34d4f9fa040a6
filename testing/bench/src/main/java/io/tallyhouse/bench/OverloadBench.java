package io.tallyhouse.bench;

import com.google.common.base.Preconditions;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.io.Closer;
import io.tallyhouse.bench.http.Reply;
import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.Timings;
import io.tallyhouse.bench.load.Verdict;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.bench.load.Writers;
import io.tallyhouse.bench.noisy.Surge;
import io.tallyhouse.bench.noisy.Window;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.model.Futures;
import io.tallyhouse.store.format.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "overload",
        sortOptions = false,
        description = {
            "Offer three times the cluster's capacity, and see how much it acknowledges and how soon it recovers.",
            "--rate is the steady load beneath it (default: a tenth of capacity), and --seconds its length (default: 10)."
        },
        footerHeading = "%nExample:%n",
        footer = "  tallyhouse bench overload --capacity 50000 --json overload.json")
final class OverloadBench extends Benchmark {
    private static final int TIMES_CAPACITY = 3;
    private static final int CALM_SECONDS = 10;
    private static final int RECOVERY_SECONDS = 5;
    private static final int MAX_TABLES = 5_000;

    @Option(
            names = "--capacity",
            paramLabel = "N",
            required = true,
            description = "The most commits a second that `bench commit` gets from this cluster.")
    int capacity;

    @Option(names = "--generators", paramLabel = "N", description = "Each has 512 connections a node (default: 8).")
    int generators = 8;

    @Mixin
    LoadOptions load;

    /**
     * @param arrivedPerSecond what the generators managed to send
     * @param surgeSeconds until the surge's last answer, which is what the rate is taken over
     * @param lightDuring the part of the steady load whose tenants have at most the average number of tables
     * @param lightConnectionWait the part of that which was spent in the generator, waiting for a connection
     * @param secondsAfter the steady load in each second after the surge was due to end
     * @param recoverySeconds how many of those passed before the first that was back to normal
     */
    record OverloadReport(
            int capacity,
            long arrivedPerSecond,
            long acknowledgedPerSecond,
            double surgeSeconds,
            Map<String, Long> surgeMisses,
            Latency before,
            Latency during,
            Latency lightDuring,
            Latency lightConnectionWait,
            List<Latency> secondsAfter,
            long recoverySeconds,
            boolean withinTarget,
            List<Verdict> checks)
            implements Report {
        @Override
        public boolean passed() {
            return checks.stream().allMatch(Verdict::passed);
        }

        @Override
        public void print(PrintWriter out) {
            WriterReport.line(
                    out,
                    "arrived",
                    String.format(
                            Locale.ROOT,
                            "%,d a second, %.1f times capacity",
                            arrivedPerSecond,
                            (double) arrivedPerSecond / capacity));
            WriterReport.line(
                    out,
                    "rate",
                    String.format(
                            Locale.ROOT,
                            "%,d acknowledged a second over %.1f s, %d%% of capacity; missed: %s",
                            acknowledgedPerSecond,
                            surgeSeconds,
                            100 * acknowledgedPerSecond / capacity,
                            surgeMisses));
            WriterReport.line(out, "before", before);
            WriterReport.line(out, "during", during);
            WriterReport.line(out, "light tenants", lightDuring);
            WriterReport.line(out, "no connection", lightConnectionWait);
            WriterReport.line(
                    out, "recovery", (recoverySeconds == CALM_SECONDS ? "none in " : "") + recoverySeconds + " s");
            WriterReport.line(out, "target", withinTarget ? "met" : "MISSED");
            checks.forEach(check -> WriterReport.line(out, "check", check));
        }
    }

    @Override
    Workload workload() {
        Preconditions.checkArgument(capacity > 0 && generators > 0, "the capacity and the generators must be positive");
        int rate = load.rateOr(Math.ceilDiv(capacity, 10));
        Workload steady =
                load.oneFileEach(rate, seconds() + 2 * CALM_SECONDS, load.tablesOr(Math.clamp(rate, 1, MAX_TABLES)));
        var _ = surge(steady, 0);
        return steady;
    }

    @Override
    Report run(Target target, Workload workload) throws InterruptedException {
        try (Closer closer = Closer.create()) {
            List<Surge> surges = new ArrayList<>();
            for (int index = 0; index < generators; index++) {
                surges.add(Surge.prepare(target, surge(workload, index)));
                closer.register(surges.getLast()::close);
            }
            return measure(TimedRun.prepare(target, workload, Map.of(), new Writers.Style(false, false)), surges);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private Report measure(TimedRun steady, List<Surge> surges) throws InterruptedException {
        Workload workload = steady.plan().workload();
        RunClock clock = RunClock.startingSoon(workload);
        Duration start = Duration.ofSeconds((long) workload.warmUpSeconds() + CALM_SECONDS);
        List<CompletableFuture<Long>> ends =
                surges.stream().map(surge -> surge.start(clock, start)).toList();
        steady.measure(clock);
        long lastAnswerNanos = ends.stream().mapToLong(Futures::await).max().orElseThrow();

        Timings times = steady.writers().commitTimes();
        long endNanos = start.plusSeconds(seconds()).toNanos();
        Latency before = times.between(workload.warmUpNanos(), start.toNanos());
        Latency during = times.between(start.toNanos(), endNanos);
        List<Fleet.Member> tables = steady.fleet().tables();
        Multiset<Tenant> owners = HashMultiset.create(Lists.transform(tables, Fleet.Member::tenant));
        Predicate<Plan.Entry> light = commit -> commit.dueNanos() >= start.toNanos()
                && commit.dueNanos() < endNanos
                && owners.count(tables.get(commit.table()).tenant()) <= tables.size() / workload.tenants();
        List<Latency> after = IntStream.range(0, CALM_SECONDS)
                .mapToObj(second -> times.between(
                        endNanos + TimeUnit.SECONDS.toNanos(second), endNanos + TimeUnit.SECONDS.toNanos(second + 1)))
                .toList();
        long recoverySeconds = after.stream()
                .takeWhile(second -> !Window.isUnharmed(second, before))
                .count();

        long acknowledged = during.count() - during.misses();
        long offered = during.count();
        Map<String, Long> misses = new TreeMap<>();
        List<Verdict> checks = new ArrayList<>(List.of(steady.check(0)));
        for (Surge surge : surges) {
            Latency all = surge.writers().commitTimes().timed();
            offered += all.count();
            acknowledged += all.count() - all.misses();
            surge.writers()
                    .ledger()
                    .troubles()
                    .forEach((kind, trouble) -> misses.merge(kind, trouble.count(), Long::sum));
            checks.add(surge.check());
        }
        double surgeSeconds = (lastAnswerNanos - start.toNanos()) / 1e9;
        long rate = Math.round(acknowledged / surgeSeconds);
        long arrived = Math.round(
                (offered - misses.getOrDefault("commit: " + Reply.notSent(0).kind(), 0L)) / surgeSeconds);
        boolean withinTarget = arrived >= 0.9 * TIMES_CAPACITY * capacity
                && rate >= 0.9 * capacity
                && recoverySeconds <= RECOVERY_SECONDS;
        return new OverloadReport(
                capacity,
                arrived,
                rate,
                surgeSeconds,
                misses,
                before,
                during,
                times.of(light),
                steady.writers().connectionWaits().of(light),
                after,
                recoverySeconds,
                withinTarget,
                checks);
    }

    private Workload surge(Workload steady, int generator) {
        return new Workload(
                (TIMES_CAPACITY * capacity - steady.rate()) / generators,
                seconds(),
                0,
                steady.tenants(),
                steady.tables(),
                steady.skew(),
                steady.minColumns(),
                steady.maxColumns(),
                1,
                0,
                steady.rowsPerFile(),
                0,
                steady.daySeconds(),
                steady.seed() + 1 + generator);
    }

    private int seconds() {
        return load.secondsOr(10);
    }
}
