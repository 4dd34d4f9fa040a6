package io.tallyhouse.bench.cleanup;

import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Metrics;
import io.tallyhouse.bench.load.Parallel;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.Writers;
import io.tallyhouse.client.Admin;
import java.util.Map;
import java.util.stream.IntStream;

/** Snapshots that add no file, each with a request key. They expire when their tenants' retention is cut. */
public record SnapshotBacklog(Target target, Fleet fleet, long size) implements Backlog {
    public static SnapshotBacklog build(Target target, Workload workload) {
        TimedRun run = TimedRun.prepare(target, workload, Map.of(), new Writers.Style(false, false));
        // Each table that has a snapshot keeps one.
        long heads = IntStream.range(0, run.plan().commits())
                .map(index -> run.plan().commit(index).table())
                .distinct()
                .count();
        SnapshotBacklog backlog =
                new SnapshotBacklog(target, run.fleet(), run.plan().commits() - heads);
        backlog.keep(Integer.MAX_VALUE);
        run.writers().fill(4 * Parallel.callers());
        return backlog;
    }

    @Override
    public String name() {
        return "expiry";
    }

    @Override
    public void release() {
        keep(1);
    }

    /** A snapshot counts once its row is deleted, not when it merely falls below the floor. */
    @Override
    public double progress(Metrics metrics, long otherCommits) {
        return otherCommits - metrics.snapshots();
    }

    private void keep(long snapshots) {
        fleet.tenants()
                .forEach(tenant ->
                        target.admin().setRetention(tenant.name(), new Admin.Retention(null, null, snapshots)));
    }
}
