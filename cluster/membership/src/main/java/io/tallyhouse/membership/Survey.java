package io.tallyhouse.membership;

import com.google.common.collect.Streams;
import io.tallyhouse.membership.ClusterReport.GroupStatus;
import io.tallyhouse.membership.ClusterReport.NodeStatus;
import io.tallyhouse.membership.placement.Planner;
import io.tallyhouse.membership.root.Topology;
import io.tallyhouse.membership.wire.Heartbeat;
import io.tallyhouse.model.Futures;
import io.tallyhouse.replication.Replicas;
import io.tallyhouse.transport.Transport;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Gathers the cluster's status. */
record Survey(Transport transport, Replicas replicas, Liveness liveness, Planner planner) {
    /** Asks every group's leader at once, and blocks until each has answered or timed out. */
    ClusterReport of(Topology topology, Supplier<List<String>> stopped, Gossip gossip) {
        List<CompletableFuture<Map<String, Double>>> figures = topology.nodes().stream()
                .map(node -> gossip.fetchFigures(node.id()))
                .toList();
        List<CompletableFuture<GroupStatus>> asked = IntStream.rangeClosed(0, topology.openShards())
                .mapToObj(group -> replicas.status(group).thenApply(status -> describe(topology, group, status)))
                .toList();
        List<String> explanations = stopped.get();
        List<GroupStatus> groups = asked.stream().map(Futures::await).toList();
        return new ClusterReport(
                topology.version(),
                planner.isSettled(topology),
                Streams.zip(
                                topology.nodes().stream(),
                                figures.stream(),
                                (node, its) -> describe(topology, node, Futures.await(its)))
                        .toList(),
                groups.getFirst(),
                groups.subList(1, groups.size()),
                (int) topology.placementGroups().stream()
                        .filter(Assignment::isMoving)
                        .count(),
                explanations);
    }

    private NodeStatus describe(Topology topology, ClusterNode node, Map<String, Double> figures) {
        Heartbeat heartbeat = liveness.of(node.id());
        return new NodeStatus(
                node,
                transport.isConnected(node.id()),
                planner.isDrained(topology, node),
                liveness.silence(node.id()),
                liveness.isSilent(node.id()) && liveness.isExcused(node, topology.nodes()),
                liveness.isSilent(node.id()) && liveness.mayHaveLastCopies(node.id()),
                (int) topology.placementGroups().stream()
                        .filter(group -> group.has(node.id()))
                        .count(),
                heartbeat.getWork(),
                figures);
    }

    private GroupStatus describe(Topology topology, int group, Optional<Replicas.Status> status) {
        return new GroupStatus(
                group,
                status.map(Replicas.Status::leader),
                topology.groups().get(group),
                status.map(Replicas.Status::learners).orElse(List.of()).stream()
                        .filter(topology.groups().get(group).members()::contains)
                        .toList(),
                status.filter(Replicas.Status::healthy).isPresent(),
                status.map(Replicas.Status::lagEntries).orElse(Map.of()),
                liveness.commandsPerSecond(group));
    }
}
