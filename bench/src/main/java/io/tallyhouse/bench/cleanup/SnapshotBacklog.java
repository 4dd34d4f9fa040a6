package io.tallyhouse.bench.cleanup;

import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Metrics;
import io.tallyhouse.bench.load.Parallel;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.Commit;
import java.util.List;
import java.util.Map;

/** Snapshots that add no file, each with a request key. They expire when their tenants' retention is cut. */
public record SnapshotBacklog(Target target, Fleet fleet, long size) implements Backlog {
    public static SnapshotBacklog build(Target target, Workload shape, int snapshots) {
        Fleet fleet = Fleet.create(target, shape, Map.of());
        int tables = fleet.tables().size();
        // Each table keeps its head.
        SnapshotBacklog backlog = new SnapshotBacklog(target, fleet, snapshots);
        backlog.keep(Integer.MAX_VALUE);
        Parallel.forEach(
                "Making snapshots",
                snapshots + tables,
                2 * Parallel.callers(),
                target.progress(),
                index -> fleet.tables().get(index % tables).table().commit(Commit.append(List.of())));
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
