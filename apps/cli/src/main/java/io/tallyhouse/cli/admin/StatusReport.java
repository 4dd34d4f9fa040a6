package io.tallyhouse.cli.admin;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMap;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.client.ClusterStatus;
import io.tallyhouse.client.ClusterStatus.Node;
import io.tallyhouse.client.ClusterStatus.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The cluster's status as tables for a terminal. */
public record StatusReport(ClusterStatus status) {
    private static final long SILENT_AFTER_SECONDS = 3;
    /** Partners confirm even a write that they took part in only after a few rounds. */
    private static final long USUAL_REPAIR_SECONDS = 15;

    private static final String REPAIR_AGE = "store.repair.backlog.age.seconds";
    private static final String NO_OWNER =
            "This cluster does not own the bucket's files, so it moves and deletes nothing"
                    + " there. Unless it is a trial copy, look for store.bucket.take-over in a node's log.";
    private static final Duration POLL = Duration.ofMillis(500);

    private static final List<String> NODE_HEADINGS = List.of(
            "NODE",
            "ZONE",
            "STATE",
            "LEADS",
            "SHARDS",
            "GROUPS",
            "OBJECTS",
            "STORED",
            "FREE",
            "QUERIES",
            "UNCOPIED",
            "REPAIR",
            "UPKEEP",
            "TROUBLE");
    private static final List<String> SHARD_HEADINGS =
            List.of("SHARD", "LEADER", "REPLICAS (LAG)", "COMMANDS/S", "STATE");

    public boolean isWell() {
        return status.stopped().isEmpty()
                && groups().allMatch(
                                shard -> shard.healthy() && shard.movingTo().isEmpty())
                && status.movingPlacementGroups() == 0
                && status.nodes().stream()
                        .allMatch(node -> (node.takesWork() && troubles(node).isEmpty())
                                || node.state().equals("drained"));
    }

    /** A partner may lack a recent write, so this asks again until those from before the call are confirmed, or overdue. */
    public static StatusReport onceConfirmed(Supplier<ClusterStatus> ask) {
        Stopwatch waited = Stopwatch.createStarted();
        while (true) {
            Duration age = waited.elapsed();
            StatusReport report = new StatusReport(ask.get());
            if (!report.isWell() || report.isConfirmedBeyond(age)) {
                return report;
            }
            Uninterruptibles.sleepUninterruptibly(POLL);
        }
    }

    private boolean isConfirmedBeyond(Duration age) {
        return status.nodes().stream()
                .filter(Node::takesWork)
                .allMatch(node -> node.figures().getOrDefault(REPAIR_AGE, 0.0) * 1000 <= age.toMillis());
    }

    public List<String> lines(boolean everyShard) {
        List<String> lines =
                new ArrayList<>(table(NODE_HEADINGS, status.nodes().stream().map(this::row)));
        List<Shard> listed = groups().filter(shard ->
                        everyShard || !shard.healthy() || !shard.movingTo().isEmpty())
                .toList();
        if (!listed.isEmpty()) {
            lines.add("");
            lines.addAll(table(SHARD_HEADINGS, listed.stream().map(StatusReport::row)));
        }
        lines.add("");
        lines.add("%d of %d shards healthy, greatest lag %d entries; %d shards and %d placement groups moving; %s"
                .formatted(
                        status.shards().stream().filter(Shard::healthy).count(),
                        status.shards().size(),
                        groups().flatMap(shard -> shard.lagEntries().values().stream())
                                .reduce(0L, Math::max),
                        status.shards().stream()
                                .filter(shard -> !shard.movingTo().isEmpty())
                                .count(),
                        status.movingPlacementGroups(),
                        status.settled() ? "settled" : "not settled"));
        if (total("store.bucket.bytes") + total("store.bucket.backlog.bytes") > 0 && total("store.bucket.owned") == 0) {
            lines.addAll(List.of("", NO_OWNER));
        }
        if (most("tallyhouse.slowed.tables") + most("tallyhouse.slowed.tenants") > 0) {
            lines.addAll(List.of(
                    "",
                    "Writers are being slowed until maintenance catches up: at least %.0f tables and %.0f whole tenants."
                            .formatted(most("tallyhouse.slowed.tables"), most("tallyhouse.slowed.tenants"))));
        }
        status.stopped().forEach(explanation -> lines.addAll(List.of("", explanation)));
        return lines;
    }

    /** For what several nodes may each count. */
    private double most(String figure) {
        return status.nodes().stream()
                .mapToDouble(node -> node.figures().getOrDefault(figure, 0.0))
                .max()
                .orElse(0);
    }

    private double total(String figure) {
        return status.nodes().stream()
                .mapToDouble(node -> node.figures().getOrDefault(figure, 0.0))
                .sum();
    }

    private Stream<Shard> groups() {
        return Stream.concat(Stream.of(status.root()), status.shards().stream());
    }

    private List<?> row(Node node) {
        return List.of(
                node.id(),
                Objects.toString(node.zone(), "-"),
                node.pool() == null ? node.state() : "%s, pool %s".formatted(node.state(), node.pool()),
                status.shards().stream()
                        .filter(shard -> node.id().equals(shard.leader()))
                        .count(),
                status.shards().stream()
                        .filter(shard -> shard.replicas().contains(node.id()))
                        .count(),
                node.placementGroups(),
                figure(node, "store.objects", 1, "%.0f"),
                figure(node, "store.object.bytes", 1 << 30, "%.1f GiB"),
                figure(node, "disk.free.bytes", 1 << 30, "%.1f GiB"),
                node.queries(),
                figure(node, "store.copies.wanted", 1, "%.0f"),
                figure(node, REPAIR_AGE, 1, "%.0f s"),
                figure(node, "tallyhouse.backlog.age", 1, "%.0f s"),
                String.join(", ", troubles(node)));
    }

    private static List<?> row(Shard shard) {
        String replicas = shard.replicas().stream()
                .map(node -> shard.out().contains(node)
                        ? node + " (out)"
                        : shard.lagEntries().containsKey(node)
                                ? "%s (%d)".formatted(node, shard.lagEntries().get(node))
                                : node)
                .collect(Collectors.joining(" "));
        String health = shard.healthy() ? "healthy" : shard.leader() == null ? "down" : "degraded";
        return List.of(
                shard.id() == 0 ? "root" : shard.id(),
                Objects.toString(shard.leader(), "-"),
                replicas,
                shard.commandsPerSecond(),
                shard.movingTo().isEmpty() ? health : health + ", moving to " + String.join(" ", shard.movingTo()));
    }

    private static List<String> troubles(Node node) {
        List<String> troubles = new ArrayList<>();
        if (!node.reachable() || node.silentSeconds() > SILENT_AFTER_SECONDS) {
            troubles.add("silent for %d s".formatted(node.silentSeconds()));
            if (node.lastCopies()) {
                troubles.add("may have last copies");
            }
            if (node.awaited()) {
                troubles.add("not rebuilt unless drained");
            }
        } else if (node.figures().isEmpty()) {
            // Its replicas run before its store does, so healthy shards do not show that it is back.
            troubles.add("starting or stopping");
        }
        ImmutableMap.of(
                        "disk.flush.stuck",
                        "flush stuck",
                        "store.disk.full",
                        "disk full",
                        "replication.disk.full",
                        "disk full",
                        "replication.disk.failing",
                        "disk failing",
                        "cluster.map.unsaved",
                        "disk failing",
                        "store.disk.failing",
                        "disk failing",
                        "store.recovering",
                        "store catching up",
                        "replication.groups.damaged",
                        "rows damaged",
                        "replication.groups.waiting",
                        "replicas waiting",
                        "store.copies.wanted",
                        "lacks copies")
                .forEach((figure, trouble) -> {
                    if (node.figures().getOrDefault(figure, 0.0) > 0 && !troubles.contains(trouble)) {
                        troubles.add(trouble);
                    }
                });
        if (node.figures().getOrDefault("cluster.node.slow", 0.0) > 0) {
            troubles.add("slow");
        }
        if (node.figures().getOrDefault("transport.links.cut", 0.0) > 0) {
            troubles.add("link cut");
        }
        if (node.figures().getOrDefault(REPAIR_AGE, 0.0) > USUAL_REPAIR_SECONDS) {
            troubles.add("partners behind");
        }
        return troubles;
    }

    private static String figure(Node node, String name, double unit, String format) {
        Double value = node.figures().get(name);
        return value == null ? "-" : String.format(Locale.ROOT, format, value / unit);
    }

    private static List<String> table(List<String> headings, Stream<List<?>> rows) {
        List<List<?>> all = Stream.concat(Stream.of(headings), rows).toList();
        String format = IntStream.range(0, headings.size())
                .map(column -> all.stream()
                        .mapToInt(row -> row.get(column).toString().length())
                        .max()
                        .orElseThrow())
                .mapToObj(width -> "%-" + width + "s")
                .collect(Collectors.joining("  "));
        return all.stream()
                .map(row -> format.formatted(row.toArray()).stripTrailing())
                .toList();
    }
}
