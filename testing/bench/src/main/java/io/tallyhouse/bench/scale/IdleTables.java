package io.tallyhouse.bench.scale;

import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.Verdict;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.Writers;
import io.tallyhouse.model.Futures;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * The first tables to be seeded. Their files are uploaded at once, and nothing touches them again until they take a
 * trickle of commits beside the last timed run, so that both kinds of commit meet the same load.
 */
public record IdleTables(TimedRun run) {
    private static final int BUSY_COMMITS_PER_IDLE = 50;
    private static final int SEEDED_TABLES_PER_IDLE = 4;

    /** @param firstCommit leaves out any later commit to the same table */
    public record Result(Latency firstCommit, Verdict check) {}

    /** Call before any other growth. It seeds no more than {@code atMost}. */
    public static IdleTables seed(Target target, Growth growth, Workload busy, Size atMost) {
        int tables = Math.clamp(atMost.tables() / SEEDED_TABLES_PER_IDLE, 1, busy.rate());
        growth.addTablesUpTo(tables);
        Workload trickle = evenly(tables, Math.ceilDiv(busy.rate(), BUSY_COMMITS_PER_IDLE), 0, busy);
        return new IdleTables(
                TimedRun.prepare(target, growth.open(), new Plan(trickle), new Writers.Style(false, false)));
    }

    /** The same length and files as {@code like}, spread evenly over seeded tables. */
    static Workload evenly(int tables, int rate, int warmUpSeconds, Workload like) {
        return new Workload(
                rate,
                like.seconds(),
                warmUpSeconds,
                1,
                tables,
                0,
                Seeder.COLUMNS,
                Seeder.COLUMNS,
                1,
                0,
                like.rowsPerFile(),
                0,
                like.daySeconds(),
                like.seed());
    }

    /** Starts when the busy run's warm-up ends. */
    public CompletableFuture<Void> commitBeside(Workload busy, RunClock clock) {
        long warmUpNanos = busy.warmUpNanos();
        RunClock later = new RunClock(clock.start().plusNanos(warmUpNanos), clock.startNanos() + warmUpNanos);
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        run.writers().run(later);
                    } catch (InterruptedException interrupted) {
                        throw new CompletionException(interrupted);
                    }
                },
                Thread.ofPlatform().daemon()::start);
    }

    public Result result(CompletableFuture<Void> commits) {
        Futures.await(commits);
        Set<Integer> seen = new HashSet<>();
        return new Result(
                run.writers().commitTimes().of(commit -> seen.add(commit.table())),
                run.check(run.plan().startMicros()));
    }
}
