package io.tallyhouse.bench.faults;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import io.tallyhouse.bench.faults.ClientWrites.Write;
import io.tallyhouse.bench.faults.ExpansionReport.NodeShare;
import io.tallyhouse.bench.faults.ExpansionReport.Stretch;
import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.Parallel;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.client.ClusterStatus;
import io.tallyhouse.server.config.Members;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A cluster that gains nodes, and then splits its shards one after another, while the Java client writes. */
public final class Expansion {
    private static final Duration PATIENCE = Duration.ofMinutes(15);

    /** The status asks every shard, which writers would feel if it came more often. */
    private static final Duration POLL = Duration.ofSeconds(1);

    /** Nodes hear of a split, and the parent deletes its copy, after the map says that the child serves. */
    private static final Duration WAKE_OF_A_SPLIT = Duration.ofMillis(500);

    /** @param before each table's shard, by the table's number */
    private record Split(int parent, Range<Long> nanos, List<Integer> before, List<Integer> after) {
        boolean isOfTheParent(Write write) {
            return before.get(write.table()) == parent;
        }

        boolean moves(Write write) {
            return !before.get(write.table()).equals(after.get(write.table()));
        }
    }

    private interface Step {
        void take() throws IOException, InterruptedException;
    }

    private final Target target;
    private final ClientWrites load;
    private List<Integer> shardOfTable;

    private Expansion(Target target, ClientWrites load) {
        this.target = target;
        this.load = load;
        this.shardOfTable = Parallel.map(
                "Finding tables",
                load.tables().size(),
                Parallel.callers(),
                target.progress(),
                table -> load.tables().get(table).head().shard());
    }

    public static ExpansionReport run(Target target, Workload workload, int nodes, int splits)
            throws IOException, InterruptedException {
        try (ClientWrites load = new ClientWrites(target, workload)) {
            Expansion expansion = new Expansion(target, load);
            load.clock().awaitUnlessPast(workload.warmUpNanos());
            return expansion.run(Duration.ofSeconds(workload.seconds()), nodes, splits);
        }
    }

    private ExpansionReport run(Duration window, int nodes, int splitCount) throws IOException, InterruptedException {
        Range<Long> quiet = timeOf(() -> Thread.sleep(window));
        Range<Long> growing = timeOf(() -> growTo(nodes));
        List<Split> splits = new ArrayList<>();
        for (int parent = 1; parent <= splitCount; parent++) {
            splits.add(split(parent));
        }
        Range<Long> spreading = timeOf(() -> await("its shards to spread", Expansion::isAtRest));
        Range<Long> grown = timeOf(() -> Thread.sleep(window));
        List<Write> writes = load.stop();
        List<Stretch> stretches = List.of(
                stretch("quiet", writes, quiet),
                stretch("growing", writes, growing),
                duringSplits("moving tables", writes, splits, Split::moves),
                duringSplits(
                        "staying tables",
                        writes,
                        splits,
                        (split, write) -> split.isOfTheParent(write) && !split.moves(write)),
                duringSplits("other shards", writes, splits, (split, write) -> !split.isOfTheParent(write)),
                stretch("spreading", writes, spreading),
                stretch("grown", writes, grown));
        return ExpansionReport.of(stretches, shares(), load.problems());
    }

    private void growTo(int nodes) throws IOException, InterruptedException {
        if (!target.isOwn()) {
            target.progress().printf("Waiting for the cluster to have %d nodes: add them now%n", nodes);
        }
        while (target.isOwn() && target.ownCluster().nodes().size() < nodes) {
            target.ownCluster().addNode(node -> target.admin().addNode(Members.toRequest(node, Optional.empty())));
            // One at a time, since they share this machine's cores.
            target.ownCluster().up();
        }
        await("its new nodes", status -> status.nodes().size() >= nodes && isAtRest(status));
    }

    private Split split(int parent) throws IOException, InterruptedException {
        target.progress().printf("Splitting shard %d%n", parent);
        Range<Long> nanos = timeOf(() -> {
            int child = target.admin().splitShard(parent);
            await(
                    "shard " + child,
                    status -> status.shards().stream().anyMatch(shard -> shard.id() == child && !shard.filling()));
            Thread.sleep(WAKE_OF_A_SPLIT);
        });
        List<Integer> before = shardOfTable;
        shardOfTable = IntStream.range(0, before.size())
                .mapToObj(table -> before.get(table) == parent
                        ? load.tables().get(table).head().shard()
                        : before.get(table))
                .toList();
        return new Split(parent, nanos, before, shardOfTable);
    }

    private List<NodeShare> shares() {
        ClusterStatus status = target.admin().cluster();
        Multiset<Integer> tables = HashMultiset.create(shardOfTable);
        return status.nodes().stream()
                .map(node -> {
                    List<ClusterStatus.Shard> led = status.shards().stream()
                            .filter(shard -> node.id().equals(shard.leader()))
                            .toList();
                    return new NodeShare(
                            node.id(),
                            led.size(),
                            led.stream()
                                    .mapToInt(shard -> tables.count(shard.id()))
                                    .sum(),
                            led.stream()
                                    .mapToLong(ClusterStatus.Shard::commandsPerSecond)
                                    .sum(),
                            node.placementGroups());
                })
                .toList();
    }

    private static boolean isAtRest(ClusterStatus status) {
        return status.settled() && status.allHealthy();
    }

    private void await(String what, Predicate<ClusterStatus> reached) throws IOException, InterruptedException {
        Instant latest = Instant.now().plus(PATIENCE);
        do {
            Thread.sleep(POLL);
            if (Instant.now().isAfter(latest)) {
                throw new IOException("the cluster waited too long for " + what);
            }
        } while (!reached.test(target.admin().cluster()));
    }

    private Range<Long> timeOf(Step step) throws IOException, InterruptedException {
        long fromNanos = load.clock().elapsedNanos();
        step.take();
        return Range.closedOpen(fromNanos, load.clock().elapsedNanos());
    }

    private static Stretch stretch(String name, List<Write> writes, Range<Long> nanos) {
        return new Stretch(name, seconds(nanos), latency(writes, write -> nanos.contains(write.dueNanos())));
    }

    private static Stretch duringSplits(
            String name, List<Write> writes, List<Split> splits, BiPredicate<Split, Write> counts) {
        return new Stretch(
                name,
                splits.stream().mapToDouble(split -> seconds(split.nanos())).sum(),
                latency(
                        writes,
                        write -> splits.stream()
                                .anyMatch(split ->
                                        split.nanos().contains(write.dueNanos()) && counts.test(split, write))));
    }

    private static Latency latency(List<Write> writes, Predicate<Write> counts) {
        return Latency.of(writes.stream().filter(counts).mapToLong(Write::nanos));
    }

    private static double seconds(Range<Long> nanos) {
        return (nanos.upperEndpoint() - nanos.lowerEndpoint()) / 1e9;
    }
}
