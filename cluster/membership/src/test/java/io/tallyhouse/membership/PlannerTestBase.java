package io.tallyhouse.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.tallyhouse.membership.placement.Conditions;
import io.tallyhouse.membership.placement.InitialLayout;
import io.tallyhouse.membership.placement.Planner;
import io.tallyhouse.membership.root.StoredMaps;
import io.tallyhouse.membership.root.Topology;
import io.tallyhouse.membership.wire.Heartbeat;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The planner against nodes that finish every move in one round. */
abstract class PlannerTestBase {
    private static final Duration ROUND = Duration.ofSeconds(1);
    private static final Duration REPLACE_AFTER = Duration.ofMinutes(10);

    private final Liveness liveness = new Liveness();
    private final Planner planner = new Planner(new Conditions(liveness, REPLACE_AFTER));
    final Set<String> down = new HashSet<>();
    final Set<String> unfit = new HashSet<>();
    final Set<String> returning = new HashSet<>();
    final Set<String> full = new HashSet<>();
    final Set<String> slow = new HashSet<>();
    final Set<String> awaited = new HashSet<>();
    final Map<Integer, Double> rates = new HashMap<>();
    final Map<String, Integer> queries = new HashMap<>();
    Topology topology = Topology.NONE;
    int moves;

    void found(List<ClusterNode> nodes) {
        topology = InitialLayout.firstMap(nodes, Settings.DEFAULTS).asNextVersion();
    }

    static List<ClusterNode> inZones(String... zones) {
        Iterator<String> zone = List.of(zones).iterator();
        return TestMembers.numbered(zones.length, 1).stream()
                .map(node -> new ClusterNode(
                        node.id(),
                        node.roles(),
                        node.peerAddress(),
                        node.url(),
                        node.s3Url(),
                        zone.next(),
                        node.state()))
                .toList();
    }

    void assertSpansThreeZones() {
        assertThat(topology.assignments())
                .allSatisfy(group -> assertThat(group.members())
                        .map(node -> topology.node(node).orElseThrow().zone())
                        .containsExactlyInAnyOrder("a", "b", "c"));
    }

    void setState(String node, ClusterNode.State state) {
        topology = topology.with(topology.node(node).orElseThrow().in(state));
    }

    List<Assignment> shards() {
        return topology.groups().subList(1, topology.groups().size());
    }

    /** Between the node that has the most and the one that has the fewest. */
    long spread(List<Assignment> groups, Function<Assignment, List<String>> nodesOf) {
        LongSummaryStatistics counts = topology.nodes().stream()
                .mapToLong(node -> groups.stream()
                        .filter(group -> nodesOf.apply(group).contains(node.id()))
                        .count())
                .summaryStatistics();
        return counts.getMax() - counts.getMin();
    }

    void settle() {
        rounds(1);
        for (int round = 0; !planner.isSettled(topology); round++) {
            assertThat(round).isLessThan(200);
            rounds(1);
        }
    }

    void rounds(int count) {
        for (int round = 0; round < count; round++) {
            liveness.listened(ROUND, topology.nodes());
            Heartbeat.Builder heartbeat = Heartbeat.newBuilder()
                    .setMapVersion(topology.version())
                    .addAllAwaitedHolders(awaited)
                    .putAllCommandsPerSecond(rates);
            finishable(topology.placementGroups())
                    .forEach(group -> heartbeat.putCompletePlacementGroups(
                            group, topology.placementGroups().get(group).epoch()));
            topology.nodes().stream()
                    .map(ClusterNode::id)
                    .filter(node -> !down.contains(node))
                    .forEach(node -> liveness.hear(
                            node,
                            heartbeat
                                    .setFit(!full.contains(node) && !unfit.contains(node))
                                    .setFull(full.contains(node))
                                    .setSlow(slow.contains(node))
                                    .setReturning(returning.contains(node))
                                    .setWork(queries.getOrDefault(node, 0))
                                    .build()));
            Topology next = planner.next(topology, finishable(topology.groups()));
            if (!next.equals(topology)) {
                moves += (int) next.assignments()
                        .filter(group -> group.isMoving() && group.epoch() > topology.version())
                        .count();
                assertOneStep(topology.placementGroups(), next.placementGroups());
                topology = StoredMaps.parse(
                        StoredMaps.toStored(next.asNextVersion()).toByteString());
            }
        }
    }

    private Set<Integer> finishable(List<Assignment> groups) {
        return IntStream.range(0, groups.size())
                .filter(group -> groups.get(group).isMoving()
                        && Collections.disjoint(groups.get(group).target(), down)
                        && Streams.concat(full.stream(), unfit.stream()).noneMatch(groups.get(group)::isArriving))
                .boxed()
                .collect(Collectors.toSet());
    }

    /** What the store's safety rests on. */
    private static void assertOneStep(List<Assignment> before, List<Assignment> after) {
        Streams.forEachPair(before.stream(), after.stream(), (old, now) -> {
            if (!now.equals(old)) {
                assertThat(now.epoch()).isGreaterThan(old.epoch());
                assertThat(now.isMoving()).isNotEqualTo(old.isMoving());
                assertThat(now.members()).isIn(old.members(), old.target());
                assertThat(now.everyone().size() - now.members().size()).isLessThanOrEqualTo(1);
            }
        });
    }
}
