package io.tallyhouse.bench.load;

import java.net.URI;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;

/** One scrape of each node, as Prometheus text. */
public record Metrics(List<String> nodes) {
    static final String STOLEN_SECONDS = "machine_cpu_stolen_seconds_total";

    static Metrics of(Map<URI, Metrics> byNode, Collection<URI> which) {
        return new Metrics(byNode.entrySet().stream()
                .filter(node -> which.contains(node.getKey()))
                .flatMap(node -> node.getValue().nodes.stream())
                .toList());
    }

    /** Over all nodes, and all series of this name whose labels include these, such as {@code area="heap"}. */
    public double sum(String name, String... labels) {
        return values(name, labels).sum();
    }

    public double max(String name, String... labels) {
        return values(name, labels).max().orElse(0);
    }

    /** Those that have a row, expired or not. */
    public double snapshots() {
        return sum("tallyhouse_catalog_retained_snapshots") + sum("tallyhouse_catalog_expired_snapshots");
    }

    public double garbageFiles() {
        return sum("tallyhouse_catalog_removed_files") + sum("tallyhouse_catalog_doomed_objects");
    }

    /** Of the nodes and their children. */
    public double cpuNanos() {
        return sum("process_cpu_time_ns_total") + childrenCpuNanos();
    }

    /** Of one machine, which all these nodes share. */
    public double stolenNanos() {
        return 1e9 * max(STOLEN_SECONDS);
    }

    double childrenCpuNanos() {
        return 1e9 * sum("process_children_cpu_seconds_total");
    }

    private DoubleStream values(String name, String... labels) {
        return nodes.stream()
                .flatMap(String::lines)
                .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
                .filter(line -> Arrays.stream(labels).allMatch(line::contains))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)));
    }
}
