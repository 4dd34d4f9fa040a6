package io.tallyhouse.bench.cleanup;

import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Metrics;
import io.tallyhouse.bench.load.Parallel;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.Writers;
import java.util.List;
import java.util.Map;

/** Uploaded and committed files, which become garbage when their tables are dropped. */
public record ObjectBacklog(Target target, Fleet fleet, long size) implements Backlog {
    public static ObjectBacklog build(Target target, Workload workload) {
        TimedRun run = TimedRun.prepare(
                target, workload, Map.of("compaction.enabled", "false"), new Writers.Style(false, false));
        run.writers().fill(workload.tenants());
        return new ObjectBacklog(target, run.fleet(), run.plan().files());
    }

    @Override
    public String name() {
        return "collection";
    }

    @Override
    public void release() {
        List<Fleet.Member> tables = fleet.tables();
        Parallel.forEach(
                "Dropping tables",
                tables.size(),
                fleet.tenants().size(),
                target.progress(),
                index -> tables.get(index)
                        .tenant()
                        .dropTable(tables.get(index).table().name()));
    }

    @Override
    public double progress(Metrics metrics, long otherCommits) {
        return metrics.sum("tallyhouse_collection_deleted_objects_total", "kind=\"doomed\"");
    }
}
