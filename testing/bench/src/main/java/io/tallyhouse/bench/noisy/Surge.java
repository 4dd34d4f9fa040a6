package io.tallyhouse.bench.noisy;

import io.tallyhouse.bench.http.Driver;
import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Verdict;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.Writers;
import io.tallyhouse.runtime.Scheduling;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One of an overload's generators. Each has its own tenants, thread and connections, or it would be the bottleneck. */
public record Surge(Target lanes, Fleet fleet, Plan plan, Writers writers) implements AutoCloseable {
    /** A backlog in the generator would keep the surge going after its end. */
    private static final Duration LONGEST_QUEUEING = Duration.ofMillis(250);

    private static final int WARMING_COMMITS_PER_TABLE = 3;
    private static final int WARMERS = 512;

    public static Surge prepare(Target target, Workload workload) {
        Fleet fleet = Fleet.create(target, workload, Map.of());
        Plan warming = new Plan(warming(workload));
        Writers warmers = new Writers(target, fleet, warming, new Writers.Style(false, false));
        warmers.prepare();
        warmers.fill(WARMERS);
        Plan plan = warming.next(workload);
        Target lanes = target.through(new Driver(target.trust(), 1, Scheduling.PATIENT, LONGEST_QUEUEING));
        Writers writers = new Writers(lanes, fleet, plan, new Writers.Style(false, false));
        writers.prepare();
        return new Surge(lanes, fleet, plan, writers);
    }

    /** Completes with the moment of the run at which the last commit had its answer. */
    public CompletableFuture<Long> start(RunClock run, Duration after) {
        RunClock own = new RunClock(run.start().plus(after), run.startNanos() + after.toNanos());
        CompletableFuture<Long> ended = new CompletableFuture<>();
        Thread.ofPlatform().name("surge").daemon().start(() -> {
            Scheduling.PATIENT.applyToThisThread();
            try {
                writers.run(own);
                ended.complete(run.elapsedNanos());
            } catch (InterruptedException | RuntimeException failed) {
                ended.completeExceptionally(failed);
            }
        });
        return ended;
    }

    public Verdict check() {
        return Verdict.check(fleet, plan, writers.ledger(), plan.startMicros(), lanes.progress());
    }

    @Override
    public void close() throws IOException {
        lanes.close();
    }

    /** Capacity is measured on tables in use, and a table's first commit costs more. */
    private static Workload warming(Workload surge) {
        return new Workload(
                WARMING_COMMITS_PER_TABLE * surge.tables(),
                1,
                0,
                surge.tenants(),
                surge.tables(),
                0,
                surge.minColumns(),
                surge.maxColumns(),
                1,
                0,
                surge.rowsPerFile(),
                0,
                surge.daySeconds(),
                surge.seed());
    }
}
