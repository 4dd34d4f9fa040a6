package io.tallyhouse.bench.load;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import java.io.PrintWriter;
import java.net.URI;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * What the whole cluster did between two scrapes, whoever asked for it.
 *
 * @param nodes those that are counted: they answered both scrapes, and did not restart
 * @param cpuMicros of the nodes and their children, living and exited
 * @param stolenMicros CPU time that the nodes' virtual machines wanted and their hosts gave to others
 * @param packets sent by the nodes' machines. Like flushes and bytes, they include other programs' there
 */
public record ClusterUsage(
        int nodes,
        int nodesAsked,
        long cpuMicros,
        long childrenCpuMicros,
        long stolenMicros,
        long elapsedMicros,
        long packets,
        long flushes,
        long writtenBytes,
        long logSyncs,
        long logSyncMicros,
        long compactedFiles,
        long collectedObjects,
        Backlogs atStart,
        Backlogs atEnd) {
    private static final Map<String, List<String>> CHORES = Map.of(
            "compaction", List.of("compact", "compact_crowded"),
            "expiry", List.of("tidy"),
            "collection", List.of("collect"));

    /** Tables with work due, and how long the oldest has waited. */
    public record Due(long tables, double oldestSeconds) {
        @Override
        public String toString() {
            return String.format(Locale.ROOT, "%,d tables due for up to %.0f s", tables, oldestSeconds);
        }
    }

    /** @param garbageFiles removed from their tables, and not yet deleted */
    public record Backlogs(Map<String, Due> due, long liveFiles, long snapshots, long garbageFiles) {
        static Backlogs of(Metrics metrics) {
            return new Backlogs(
                    new TreeMap<>(Maps.transformValues(CHORES, queues -> due(metrics, queues))),
                    (long) metrics.sum("tallyhouse_catalog_live_files"),
                    (long) metrics.snapshots(),
                    (long) metrics.garbageFiles());
        }

        private static Due due(Metrics metrics, List<String> queues) {
            long tables = 0;
            double oldest = 0;
            for (String queue : queues) {
                String label = "chore=\"" + queue + "\"";
                tables += (long) metrics.sum("tallyhouse_backlog_tables", label);
                oldest = Math.max(oldest, metrics.max("tallyhouse_backlog_age_seconds", label));
            }
            return new Due(tables, oldest);
        }
    }

    /** Takes two results of {@link Target#metricsByNode}. */
    public static ClusterUsage between(Map<URI, Metrics> before, Map<URI, Metrics> after, int nodesAsked) {
        Set<URI> nodes = Sets.filter(
                Maps.difference(before, after).entriesDiffering().keySet(),
                node -> Metrics.of(before, List.of(node)).sum("process_start_time_seconds")
                        == Metrics.of(after, List.of(node)).sum("process_start_time_seconds"));
        Collection<URI> machines = nodes.stream()
                .collect(Collectors.toMap(URI::getHost, node -> node, (first, _) -> first))
                .values();
        Change ofNodes = new Change(Metrics.of(before, nodes), Metrics.of(after, nodes));
        Change ofMachines = new Change(Metrics.of(before, machines), Metrics.of(after, machines));
        return new ClusterUsage(
                nodes.size(),
                nodesAsked,
                ofNodes.in(metrics -> metrics.cpuNanos() / 1e3),
                ofNodes.in(metrics -> metrics.childrenCpuNanos() / 1e3),
                ofMachines.in(metrics -> 1e6 * metrics.sum(Metrics.STOLEN_SECONDS)),
                ofNodes.in(metrics -> 1e6 * metrics.sum("process_uptime_seconds")) / Math.max(1, nodes.size()),
                ofMachines.in("machine_sent_packets_total"),
                ofMachines.in("machine_disk_flushes_total"),
                ofMachines.in("machine_disk_written_bytes_total"),
                ofNodes.in("replication_log_sync_seconds_count"),
                ofNodes.in(metrics -> 1e6 * metrics.sum("replication_log_sync_seconds_sum")),
                ofNodes.in(metrics -> metrics.sum("tallyhouse_compaction_files_total", "change=\"removed\"")),
                ofNodes.in("tallyhouse_collection_deleted_objects_total"),
                Backlogs.of(Metrics.of(before, before.keySet())),
                Backlogs.of(Metrics.of(after, after.keySet())));
    }

    /** Generators that share a load each see all of its cost, so one view counts: the fuller. */
    public ClusterUsage or(ClusterUsage other) {
        return other.nodes > nodes ? other : this;
    }

    public void print(PrintWriter out, long writes) {
        double each = Math.max(1, writes);
        line(
                out,
                "a write",
                "%.0f us of that CPU in child processes; %.1f packets, %.2f flushes, %.1f KB written; on %d of %d nodes",
                childrenCpuMicros / each,
                packets / each,
                flushes / each,
                writtenBytes / 1e3 / each,
                nodes,
                nodesAsked);
        line(out, "", "%.2f files compacted, %.2f objects collected", compactedFiles / each, collectedObjects / each);
        double elapsed = Math.max(1, elapsedMicros);
        line(
                out,
                "cores",
                "%.2f used by the nodes, %.2f stolen by their hosts",
                cpuMicros / elapsed,
                stolenMicros / elapsed);
        atStart.due.forEach(
                (chore, due) -> line(out, chore, "%s, then %s", due, Objects.requireNonNull(atEnd.due.get(chore))));
        line(out, "live files", "%,d, then %,d", atStart.liveFiles, atEnd.liveFiles);
        line(out, "snapshot rows", "%,d, then %,d", atStart.snapshots, atEnd.snapshots);
        line(out, "garbage files", "%,d, then %,d", atStart.garbageFiles, atEnd.garbageFiles);
    }

    @FormatMethod
    private static void line(PrintWriter out, String label, @FormatString String format, Object... values) {
        WriterReport.line(out, label, String.format(Locale.ROOT, format, values));
    }

    private record Change(Metrics before, Metrics after) {
        long in(String counter) {
            return in(metrics -> metrics.sum(counter));
        }

        long in(ToDoubleFunction<Metrics> quantity) {
            return Math.round(quantity.applyAsDouble(after) - quantity.applyAsDouble(before));
        }
    }
}
