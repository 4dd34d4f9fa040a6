package io.tallyhouse.bench.compare;

import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.Timings;
import io.tallyhouse.bench.load.Verdict;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.model.Futures;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One side's figures over the timed part of a plan.
 *
 * @param idleSideCores used meanwhile by the other side, which shares the machine
 */
public record TimedTurn(
        String side, Latency write, long cpuMicrosPerWrite, double stolenCores, double idleSideCores, Verdict check) {
    private record Spent(long atNanos, long busyNanos, long idleNanos, double stolenNanos) {}

    /** @param machine any cluster on this machine, which tells its stolen time */
    static TimedTurn take(ComparedSide busy, ComparedSide idle, Plan plan, Target machine) throws InterruptedException {
        Workload workload = plan.workload();
        // The side needs a moment to set up its records of the plan.
        RunClock clock = RunClock.startingAt(Instant.now().plusSeconds(1));
        Supplier<Spent> sample = () -> new Spent(
                clock.elapsedNanos(),
                busy.cpuNanos(),
                idle.cpuNanos(),
                machine.metrics().stolenNanos());
        CompletableFuture<Spent> atStart =
                CompletableFuture.supplyAsync(sample, clock.at(TimedRun.openingNanos(workload)));
        CompletableFuture<Spent> atEnd = CompletableFuture.supplyAsync(sample, clock.at(workload.endNanos()));
        Timings times = busy.write(plan, clock);
        Spent before = Futures.await(atStart);
        Spent after = Futures.await(atEnd);
        double elapsedNanos = Math.max(1, after.atNanos() - before.atNanos());
        long writes = Math.max(1, times.successesBetween(before.atNanos(), after.atNanos()));
        return new TimedTurn(
                busy.name(),
                times.timed(),
                (after.busyNanos() - before.busyNanos()) / 1000 / writes,
                (after.stolenNanos() - before.stolenNanos()) / elapsedNanos,
                (after.idleNanos() - before.idleNanos()) / elapsedNanos,
                busy.check());
    }

    void print(PrintWriter out) {
        WriterReport.line(out, side, write);
        WriterReport.line(
                out,
                "",
                String.format(
                        Locale.ROOT,
                        "%d us of CPU a write; %.2f cores stolen, %.2f used by the idle side",
                        cpuMicrosPerWrite,
                        stolenCores,
                        idleSideCores));
    }
}
