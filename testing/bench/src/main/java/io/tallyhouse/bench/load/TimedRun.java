package io.tallyhouse.bench.load;

import com.sun.management.OperatingSystemMXBean;
import io.tallyhouse.model.Futures;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A workload from start to end: its tables and files, its timed commits and their cost, and the check. */
public record TimedRun(
        Target target, Fleet fleet, Plan plan, Writers writers, Writers.Style style, double preparingSeconds) {
    private static final Duration SCRAPE_LEAD = Duration.ofSeconds(2);

    private record Spent(long acknowledged, long generatorNanos, Map<URI, Metrics> nodes) {}

    public static TimedRun prepare(
            Target target, Workload workload, Map<String, String> tableProperties, Writers.Style style) {
        Plan plan = new Plan(workload);
        return prepare(target, Fleet.create(target, workload, tableProperties), plan, style);
    }

    public static TimedRun prepare(Target target, Fleet fleet, Plan plan, Writers.Style style) {
        Writers writers = new Writers(target, fleet, plan, style);
        long startNanos = System.nanoTime();
        writers.prepare();
        return new TimedRun(target, fleet, plan, writers, style, (System.nanoTime() - startNanos) / 1e9);
    }

    public WriterReport measure(RunClock clock) throws InterruptedException {
        Workload workload = plan.workload();
        target.progress()
                .printf(
                        Locale.ROOT,
                        "Warming up for %d s, then timing %,d commits/s for %d s%n",
                        workload.warmUpSeconds(),
                        workload.rate(),
                        workload.seconds());
        // The first scrape is slow, and should not fall in the timed part.
        var _ = CompletableFuture.runAsync(target::metrics, Thread::startVirtualThread);

        CompletableFuture<Spent> atStart = CompletableFuture.supplyAsync(this::spent, clock.at(openingNanos(workload)));
        CompletableFuture<Spent> atEnd = CompletableFuture.supplyAsync(this::spent, clock.at(workload.endNanos()));
        writers.run(clock);
        Spent before = Futures.await(atStart);
        Spent after = Futures.await(atEnd);
        Latency commit = writers.commitTimes().timed();
        // A cluster that falls behind answers everything in the end, so the rate counts until its last answer.
        long lastAnswerNanos =
                Math.max(workload.endNanos(), writers.writeTimes().lastSuccessNanos());
        return new WriterReport(
                commit,
                writers.writeTimes().timed(),
                Math.round((commit.count() - commit.misses()) * 1e9 / (lastAnswerNanos - workload.warmUpNanos())),
                after.acknowledged() - before.acknowledged(),
                ClusterUsage.between(
                        before.nodes(), after.nodes(), target.urls().size()),
                (after.generatorNanos() - before.generatorNanos()) / 1000,
                writers.lateness().timed(),
                writers.connectionWaits().timed(),
                writers.commitTimes().between(0, workload.warmUpNanos()),
                upload(),
                writers.ledger().troubles(),
                writers.commitTimes().windows(),
                writers.writeTimes().windows());
    }

    /** When counting starts: at the full rate, but before the timed part, so that the scrape delays no timed write. */
    public static long openingNanos(Workload workload) {
        return workload.warmUpNanos() - Math.min(SCRAPE_LEAD.toNanos(), workload.warmUpNanos() / 4);
    }

    public Verdict check(long keptFromMicros) {
        return Verdict.check(fleet, plan, writers.ledger(), keptFromMicros, target.progress());
    }

    private WriterReport.Upload upload() {
        Timings times = writers.uploadTimes();
        if (style.inOneCall()) {
            return new WriterReport.Upload(true, 0, 0, times.of(_ -> false), List.of());
        }
        Workload workload = plan.workload();
        long files = filesDueFrom(0);
        return new WriterReport.Upload(
                style.liveUploads(),
                files,
                style.liveUploads()
                        ? filesDueFrom(workload.warmUpNanos()) / workload.seconds()
                        : Math.round(files / preparingSeconds),
                times.timed(),
                style.liveUploads() ? times.windows() : List.of());
    }

    private long filesDueFrom(long runNanos) {
        return IntStream.range(0, plan.commits())
                .mapToObj(plan::commit)
                .filter(commit -> commit.dueNanos() >= runNanos)
                .mapToLong(Plan.Entry::files)
                .sum();
    }

    private Spent spent() {
        return new Spent(
                writers.ledger().acknowledged(),
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime(),
                target.metricsByNode());
    }
}
