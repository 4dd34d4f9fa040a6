package io.tallyhouse.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.tallyhouse.membership.root.MapKeeper;
import io.tallyhouse.membership.root.StoredMaps;
import io.tallyhouse.membership.root.Topology;
import io.tallyhouse.membership.wire.ClusterCall;
import io.tallyhouse.membership.wire.Echo;
import io.tallyhouse.membership.wire.Heartbeat;
import io.tallyhouse.membership.wire.NodeFigures;
import io.tallyhouse.membership.wire.NodeRelease;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Stoppage;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.model.upgrade.Release;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;

/**
 * Calls between nodes. A heartbeat tells how its sender is, and whichever node has the newer map gives it to the other, so maps spread whether or not the root group is up.
 */
public final class Gossip {

    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration DISK_TIMEOUT = Duration.ofSeconds(20);

    private final Transport transport;
    private final MapKeeper keeper;
    private final Liveness liveness;
    private final ExecutorService threads;

    /** @param threads for work that blocks */
    Gossip(Transport transport, MapKeeper keeper, Liveness liveness, ExecutorService threads) {
        this.transport = transport;
        this.keeper = keeper;
        this.liveness = liveness;
        this.threads = threads;
    }

    void serve(Runnable vouch, Supplier<List<Stoppage>> stoppages, Supplier<Map<String, Double>> figures) {
        transport.onCall(Service.CLUSTER, (node, bytes) -> {
            ClusterCall call = StoredMaps.parse(ClusterCall.parser(), bytes);
            return switch (call.getKindCase()) {
                case HEARTBEAT -> completedFuture(hear(node, call.getHeartbeat()));
                case MAP -> inBackground(() -> keeper.hear(call.getMap()));
                case FETCH_MAP ->
                    completedFuture(StoredMaps.toStored(keeper.topology()).toByteString());
                case FETCH_STOPPAGES -> completedFuture(Stoppages.encode(stoppages.get()));
                case FETCH_FIGURES ->
                    answerInBackground(() -> NodeFigures.newBuilder()
                            .putAllFigures(figures.get())
                            .build()
                            .toByteString());
                case FETCH_RELEASE -> completedFuture(ownRelease().toByteString());
                case PREPARE_LEVEL -> inBackground(() -> keeper.prepare(Level.of(call.getPrepareLevel())));
                case VOUCH -> inBackground(vouch);
                case KIND_NOT_SET -> throw Failure.UNSUPPORTED.because("this release does not know the cluster call");
            };
        });
    }

    /** Completes with whether the node answered, once any newer map of its has been adopted. */
    CompletableFuture<Boolean> beat(String node, Heartbeat heartbeat) {
        return call(node, ClusterCall.newBuilder().setHeartbeat(heartbeat), TIMEOUT)
                .thenCompose(echo -> compareMaps(node, StoredMaps.parse(Echo.parser(), echo)))
                .handle((_, problem) -> problem == null);
    }

    /** Saves the other nodes the wait for their next heartbeat, in which store calls between them may be refused. */
    public void spread(ByteString map) {
        for (ClusterNode node : keeper.topology().nodes()) {
            if (!node.id().equals(transport.self())) {
                var _ = call(node.id(), ClusterCall.newBuilder().setMap(map), TIMEOUT);
            }
        }
    }

    /** Adopts the newest map of any node that answers. Blocks. */
    public void fetchNewest() {
        askAll(ClusterCall.newBuilder().setFetchMap(true)).forEach(keeper::adopt);
    }

    /** What each node that answers knows to be stopped. Blocks. */
    List<Stoppage> fetchStoppages() {
        return askAll(ClusterCall.newBuilder().setFetchStoppages(true)).stream()
                .flatMap(answer -> Stoppages.decode(answer).stream())
                .toList();
    }

    /** Empty if the node does not answer. */
    CompletableFuture<Map<String, Double>> fetchFigures(String node) {
        return ask(node, ClusterCall.newBuilder().setFetchFigures(true))
                .thenApply(
                        answer -> StoredMaps.parse(NodeFigures.parser(), answer).getFiguresMap());
    }

    /** Blocks until each node has answered, or timed out. */
    List<UpgradeReport.Member> fetchReleases(List<String> nodes) {
        List<CompletableFuture<UpgradeReport.Member>> asked = nodes.stream()
                .map(node -> call(node, ClusterCall.newBuilder().setFetchRelease(true), TIMEOUT)
                        .thenApply(Gossip::parseRelease)
                        .exceptionally(Gossip::releaseThatRefused)
                        .thenApply(running -> new UpgradeReport.Member(node, running)))
                .toList();
        return asked.stream().map(Futures::await).toList();
    }

    void prepare(String node, Level level) {
        Futures.await(call(node, ClusterCall.newBuilder().setPrepareLevel(level.number()), DISK_TIMEOUT));
    }

    /** Blocks until every node that answers has this node's map. */
    void deliverMap() {
        askAll(ClusterCall.newBuilder()
                .setMap(StoredMaps.toStored(keeper.topology()).toByteString()));
    }

    void vouch(String node) {
        Futures.await(call(node, ClusterCall.newBuilder().setVouch(true), DISK_TIMEOUT));
    }

    private NodeRelease ownRelease() {
        return NodeRelease.newBuilder()
                .setVersion(Release.THIS.version())
                .setHighestLevel(Release.THIS.highestLevel())
                .setDirectoryLevel(keeper.preparedLevel().number())
                .build();
    }

    private static Optional<UpgradeReport.Running> parseRelease(ByteString answer) {
        NodeRelease told = StoredMaps.parse(NodeRelease.parser(), answer);
        return Optional.of(new UpgradeReport.Running(
                new Release(told.getVersion(), told.getHighestLevel()), told.getDirectoryLevel()));
    }

    private static Optional<UpgradeReport.Running> releaseThatRefused(Throwable problem) {
        return problem.getCause() instanceof RequestException refusal && refusal.failure() == Failure.UNSUPPORTED
                ? Optional.of(new UpgradeReport.Running(Release.UNNAMED, Release.UNNAMED.highestLevel()))
                : Optional.empty();
    }

    /** A node that is far behind may know the address of no member, and so cannot ask. */
    private CompletableFuture<ByteString> compareMaps(String node, Echo echo) {
        Topology own = keeper.topology();
        if (echo.getMapVersion() < own.version()) {
            return call(
                    node,
                    ClusterCall.newBuilder().setMap(StoredMaps.toStored(own).toByteString()),
                    TIMEOUT);
        }
        return echo.getMap().isEmpty()
                ? completedFuture(ByteString.EMPTY)
                : inBackground(() -> keeper.hear(echo.getMap()));
    }

    private ByteString hear(String node, Heartbeat heartbeat) {
        Topology own = keeper.topology();
        if (own.node(node).isPresent()) {
            liveness.hear(node, heartbeat);
        }
        Echo.Builder echo = Echo.newBuilder().setMapVersion(own.version());
        if (own.version() > heartbeat.getMapVersion()) {
            echo.setMap(StoredMaps.toStored(own).toByteString());
        }
        return echo.build().toByteString();
    }

    private List<ByteString> askAll(ClusterCall.Builder question) {
        List<CompletableFuture<ByteString>> asked = keeper.topology().nodes().stream()
                .map(node -> ask(node.id(), question))
                .toList();
        return asked.stream().map(Futures::await).toList();
    }

    /** A node that does not answer gives no bytes. */
    private CompletableFuture<ByteString> ask(String node, ClusterCall.Builder question) {
        return liveness.isSilent(node)
                ? completedFuture(ByteString.EMPTY)
                : call(node, question, TIMEOUT).exceptionally(_ -> ByteString.EMPTY);
    }

    private CompletableFuture<ByteString> call(String node, ClusterCall.Builder call, Duration timeout) {
        return transport.call(node, Service.CLUSTER, call.build().toByteString(), timeout);
    }

    private CompletableFuture<ByteString> inBackground(Runnable task) {
        return answerInBackground(() -> {
            task.run();
            return ByteString.EMPTY;
        });
    }

    /** A stop refuses or interrupts the task, which is no error. */
    private CompletableFuture<ByteString> answerInBackground(Supplier<ByteString> task) {
        return completedFuture(task)
                .thenApplyAsync(Supplier::get, threads)
                .exceptionallyCompose(problem -> CompletableFuture.failedFuture(
                        threads.isShutdown() ? Failure.UNKNOWN.because("the node is stopping") : problem));
    }
}
