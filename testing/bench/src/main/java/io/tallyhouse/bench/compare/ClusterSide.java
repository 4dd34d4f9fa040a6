package io.tallyhouse.bench.compare;

import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.Timings;
import io.tallyhouse.bench.load.Verdict;
import io.tallyhouse.bench.load.Writers;
import io.tallyhouse.bench.scale.CatalogPeer;
import io.tallyhouse.bench.scale.RetainedHistory;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A Tallyhouse cluster whose tables start in the steady state. */
public final class ClusterSide implements ComparedSide {
    private final String name;
    private TimedRun run;

    /**
     * @param first the plan of the first turn
     * @param turns how many times such a plan will be written
     */
    public ClusterSide(String name, Target target, Fleet fleet, Plan first, int turns, Writers.Style style)
            throws IOException {
        this.name = name;
        List<Plan.Entry> all = Stream.iterate(first, Plan::next)
                .limit(turns)
                .flatMap(plan -> IntStream.range(0, plan.commits()).mapToObj(plan::commit))
                .toList();
        try (CatalogPeer peer = CatalogPeer.joinOwn(target)) {
            RetainedHistory.seed(target, peer, fleet, new Plan(first.workload(), all, first::file));
        }
        run = TimedRun.prepare(target, fleet, first, style);
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public long cpuNanos() {
        return (long) run.target().metrics().cpuNanos();
    }

    @Override
    public Timings write(Plan plan, RunClock clock) throws InterruptedException {
        if (!plan.equals(run.plan())) {
            run = TimedRun.prepare(run.target(), run.fleet(), plan, run.style());
        }
        run.measure(clock).print(run.target().progress());
        return run.writers().writeTimes();
    }

    @Override
    public Verdict check() {
        return run.check(run.plan().startMicros());
    }
}
