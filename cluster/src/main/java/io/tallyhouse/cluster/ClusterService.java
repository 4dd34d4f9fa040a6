package io.tallyhouse.cluster;

import io.tallyhouse.cluster.ClusterStatus.GroupStatus;
import io.tallyhouse.cluster.ClusterStatus.NodeStatus;
import io.tallyhouse.cluster.wire.StoredMap;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Settings;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.Replicas;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part in the cluster: it follows the map, hosts its replicas and keeps leaders spread. */
public final class ClusterService implements Cluster, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterService.class);
    private static final long ROUND_MS = 1_000;

    private interface Round {
        void run() throws IOException;
    }

    private final Transport transport;
    private final Replicas replicas;
    private final MapKeeper keeper;
    private final ScheduledExecutorService rounds = Executors.newScheduledThreadPool(
            2, Thread.ofVirtual().name("cluster").factory());

    private ClusterService(Transport transport, Replicas replicas, MapKeeper keeper) {
        this.transport = transport;
        this.replicas = replicas;
        this.keeper = keeper;
    }

    /**
     * Returns at once if {@code directory} has a map. Otherwise it waits for the root group, founding the cluster if
     * need be.
     *
     * @param configured the founding nodes, this one among them, at their present addresses
     */
    public static ClusterService start(
            Path directory,
            List<ClusterNode> configured,
            Transport transport,
            Groups groups,
            Replicas replicas,
            IntFunction<StateMachine> shardMachines,
            Settings settings)
            throws IOException, InterruptedException {
        Reconciler reconciler = new Reconciler(transport.self(), replicas, shardMachines);
        MapFile file = new MapFile(directory.resolve("map"));
        StoredMap stored = file.read().orElse(null);
        if (stored == null) {
            StoredMap proposal = Founding.firstMap(configured, settings);
            reconciler.follow(Map.of(Groups.ROOT, List.copyOf(proposal.getRoot().getNodesList())));
            stored = MapKeeper.found(groups, proposal);
            file.write(stored);
        }
        MapKeeper keeper = new MapKeeper(file, groups, stored);
        ClusterNode self = find(transport.self(), configured);
        if (!find(self.id(), keeper.map().nodes()).roles().equals(self.roles())) {
            throw new IllegalArgumentException("node %s cannot change its roles, which are %s"
                    .formatted(self.id(), find(self.id(), keeper.map().nodes()).roles()));
        }
        keeper.watch(_ -> reconciler.follow(StoredMaps.groups(keeper.stored())));

        ClusterService service = new ClusterService(transport, replicas, keeper);
        LeaderBalancer balancer = new LeaderBalancer(self.id(), groups, replicas);
        service.repeat(() -> keeper.refresh(StoredMaps.toStored(self)));
        service.repeat(() -> balancer.runRound(StoredMaps.groups(keeper.stored())));
        return service;
    }

    @Override
    public ClusterMap map() {
        return keeper.map();
    }

    @Override
    public void watch(Consumer<ClusterMap> listener) {
        keeper.watch(listener);
    }

    /** Asks every group's leader at once, and blocks until each has answered or timed out. */
    public ClusterStatus status() {
        ClusterMap map = map();
        List<CompletableFuture<GroupStatus>> asked = StoredMaps.groups(keeper.stored()).entrySet().stream()
                .map(group -> statusOf(group.getKey(), group.getValue()))
                .toList();
        List<GroupStatus> groups = asked.stream().map(Futures::await).toList();
        List<NodeStatus> nodes = map.nodes().stream()
                .map(node -> new NodeStatus(node, transport.isConnected(node.id())))
                .toList();
        return new ClusterStatus(map.version(), nodes, groups.getFirst(), groups.subList(1, groups.size()));
    }

    /** Passes an operator's word for this node's disk to each replica on it; see {@link Replicas#vouch}. */
    public void vouch() {
        StoredMaps.groups(keeper.stored()).forEach((group, members) -> {
            if (members.contains(transport.self())) {
                Futures.await(replicas.vouch(group));
            }
        });
    }

    @Override
    public void close() {
        rounds.shutdownNow();
    }

    private CompletableFuture<GroupStatus> statusOf(int group, List<String> members) {
        return replicas.status(group)
                .thenApply(status -> status.map(
                                known -> new GroupStatus(group, Optional.of(known.leader()), members, known.healthy()))
                        .orElseGet(() -> new GroupStatus(group, Optional.empty(), members, false)));
    }

    private void repeat(Round round) {
        Runnable guarded = () -> {
            try {
                round.run();
            } catch (RequestException unavailable) {
                LOG.debug("Trying again next round: {}", unavailable.getMessage());
            } catch (IOException | RuntimeException problem) {
                if (!rounds.isShutdown()) {
                    LOG.warn("A round of cluster upkeep failed", problem);
                }
            }
        };
        var _ = rounds.scheduleWithFixedDelay(guarded, 0, ROUND_MS, TimeUnit.MILLISECONDS);
    }

    private static ClusterNode find(String id, List<ClusterNode> nodes) {
        return nodes.stream()
                .filter(node -> node.id().equals(id))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("node %s is not a member of this cluster, which has %s"
                        .formatted(id, nodes.stream().map(ClusterNode::id).toList())));
    }
}
