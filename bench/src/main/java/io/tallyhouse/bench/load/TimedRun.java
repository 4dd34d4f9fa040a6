package io.tallyhouse.bench.load;

import io.tallyhouse.model.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A workload from start to end: its tables and files, its timed commits and their cost, and the check. */
public record TimedRun(
        Target target, Fleet fleet, Plan plan, Writers writers, Writers.Style style, double preparingSeconds) {
    private record Spent(double serverNanos, double generatorNanos, long acknowledged) {}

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
        CompletableFuture<Spent> atStart = spentAt(clock, workload.warmUpNanos());
        writers.run(clock);
        Spent before = Futures.await(atStart);
        Spent after = spent();
        Latency commit = writers.commitTimes().timed();
        double acknowledged = Math.max(1, after.acknowledged() - before.acknowledged());
        // A cluster that falls behind answers everything in the end, so the rate counts until its last answer.
        long lastAnswerNanos =
                Math.max(workload.endNanos(), writers.commitTimes().lastSuccessNanos());
        return new WriterReport(
                commit,
                writers.commitTimes().worstWindows(),
                Math.round((commit.count() - commit.misses()) * 1e9 / (lastAnswerNanos - workload.warmUpNanos())),
                Math.round((after.serverNanos() - before.serverNanos()) / 1e3 / acknowledged),
                Math.round((after.generatorNanos() - before.generatorNanos()) / 1e3 / acknowledged),
                writers.lateness().timed(),
                writers.commitTimes().between(0, workload.warmUpNanos()),
                upload(),
                writers.ledger().troubles());
    }

    public Verdict check(long keptFromMicros) {
        return Verdict.check(fleet, plan, writers.ledger(), keptFromMicros, target.progress());
    }

    private WriterReport.Upload upload() {
        Timings times = writers.uploadTimes();
        Workload workload = plan.workload();
        double seconds = style.liveUploads() ? workload.endNanos() / 1e9 : preparingSeconds;
        return new WriterReport.Upload(
                style.liveUploads(),
                plan.files(),
                Math.round(plan.files() / seconds),
                times.timed(),
                style.liveUploads() ? times.worstWindows() : List.of());
    }

    private CompletableFuture<Spent> spentAt(RunClock clock, long runNanos) {
        // The first scrape is slow, and should not fall in the timed part.
        var _ = CompletableFuture.runAsync(target::metrics, Thread::startVirtualThread);
        return CompletableFuture.supplyAsync(this::spent, clock.at(runNanos));
    }

    private Spent spent() {
        long acknowledged = writers.ledger().acknowledged();
        Duration own = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
        return new Spent(target.metrics().cpuNanos(), (double) own.toNanos(), acknowledged);
    }
}
