package io.tallyhouse.bench.load;

import java.util.Arrays;
import java.util.List;

/** One scrape of each node, as Prometheus text. */
public record Metrics(List<String> nodes) {
    /** Over all nodes, and all series of this name whose labels include these, such as {@code area="heap"}. */
    public double sum(String name, String... labels) {
        return nodes.stream()
                .flatMap(String::lines)
                .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
                .filter(line -> Arrays.stream(labels).allMatch(line::contains))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }

    /** Those that have a row, expired or not. */
    public double snapshots() {
        return sum("tallyhouse_catalog_retained_snapshots") + sum("tallyhouse_catalog_expired_snapshots");
    }

    public double cpuNanos() {
        return sum("process_cpu_time_ns_total");
    }
}
