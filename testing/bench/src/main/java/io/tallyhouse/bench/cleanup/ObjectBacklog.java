package io.tallyhouse.bench.cleanup;

import com.google.common.math.Quantiles;
import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Metrics;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.Writers;
import io.tallyhouse.client.Tenant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;

/** Uploaded and committed files, which become garbage when their tables are dropped. */
public final class ObjectBacklog implements Backlog {
    private static final int EMPTY_TABLES = 20;

    /** How long the drops took to answer: of the tables with the files, and of empty ones just before. */
    public record Drops(long filesPerTable, double medianMs, double emptyMedianMs, double emptySlowestMs) {
        @Override
        public String toString() {
            return String.format(
                    Locale.ROOT,
                    "median %.1f ms with %,d files; of %d empty tables, median %.1f and slowest %.1f ms",
                    medianMs,
                    filesPerTable,
                    EMPTY_TABLES,
                    emptyMedianMs,
                    emptySlowestMs);
        }
    }

    private final Fleet fleet;
    private final long size;
    private final List<TableIdentifier> emptyTables = new ArrayList<>();
    private final List<Double> emptyMs = new ArrayList<>();
    private final List<Double> fullMs = new ArrayList<>();

    private ObjectBacklog(Fleet fleet, long size) {
        this.fleet = fleet;
        this.size = size;
    }

    public static ObjectBacklog build(Target target, Workload workload) {
        TimedRun run = TimedRun.prepare(
                target, workload, Map.of("compaction.enabled", "false"), new Writers.Style(false, false));
        run.writers().fill(workload.tenants());
        ObjectBacklog backlog = new ObjectBacklog(run.fleet(), run.plan().files());
        Fleet.Member first = run.fleet().tables().getFirst();
        Schema schema = EventFile.schema(workload.columnsOf(0));
        for (int index = 0; index < EMPTY_TABLES; index++) {
            TableIdentifier name = TableIdentifier.of(first.table().name().namespace(), "empty" + index);
            first.tenant().createTable(name, schema, EventFile.spec(schema), Map.of());
            backlog.emptyTables.add(name);
        }
        return backlog;
    }

    @Override
    public String name() {
        return "collection";
    }

    @Override
    public long size() {
        return size;
    }

    @Override
    public void release() {
        emptyTables.forEach(name -> emptyMs.add(drop(fleet.tables().getFirst().tenant(), name)));
        fleet.tables()
                .forEach(member ->
                        fullMs.add(drop(member.tenant(), member.table().name())));
    }

    @Override
    public double progress(Metrics metrics, long otherCommits) {
        return metrics.sum("tallyhouse_collection_deleted_objects_total", "kind=\"doomed\"");
    }

    /** Call after the release. */
    public Drops drops() {
        return new Drops(
                size / fullMs.size(),
                Quantiles.median().compute(fullMs),
                Quantiles.median().compute(emptyMs),
                Collections.max(emptyMs));
    }

    private static double drop(Tenant tenant, TableIdentifier name) {
        long startNanos = System.nanoTime();
        tenant.purgeTable(name);
        return (System.nanoTime() - startNanos) / 1e6;
    }
}
