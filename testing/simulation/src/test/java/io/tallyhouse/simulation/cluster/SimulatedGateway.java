package io.tallyhouse.simulation.cluster;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.ReplicationService;
import io.tallyhouse.simulation.world.World;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** One client's way to the shards. It stays with a node until that fails it, so that a deposed leader has callers. */
public final class SimulatedGateway implements Groups {
    private final World world;
    private final SimulatedCluster cluster;
    private final Duration patience;
    private SimulatedMachine node;

    public SimulatedGateway(World world, SimulatedCluster cluster, SimulatedMachine node, Duration patience) {
        this.world = world;
        this.cluster = cluster;
        this.node = node;
        this.patience = patience;
    }

    @Override
    public Level level() {
        return Level.NEWEST;
    }

    @Override
    public CompletableFuture<ByteString> propose(int group, ByteString command) {
        return completed(() -> cluster.agreement(group)
                .propose(command, bytes -> ask(service -> service.groups().propose(group, bytes))));
    }

    @Override
    public CompletableFuture<ByteString> query(int group, ByteString query) {
        return completed(() -> cluster.agreement(group)
                .query(query, bytes -> ask(service -> service.groups().query(group, bytes))));
    }

    @Override
    public void pause(Duration wait) {
        world.count("waits for a split");
        world.sleep(wait.toNanos());
    }

    @Override
    public Optional<String> leader(int group) {
        return Optional.empty();
    }

    @Override
    public Set<Integer> ledHere() {
        return Set.of();
    }

    private ByteString ask(Function<ReplicationService, CompletableFuture<ByteString>> request) {
        try {
            return world.await(node.ask(request, patience));
        } catch (RequestException failed) {
            node = world.chance().pick(cluster.machines());
            throw failed;
        }
    }

    /** The fiber blocks here, and not in the caller's own wait, which the world would know nothing of. */
    private static CompletableFuture<ByteString> completed(Supplier<ByteString> call) {
        try {
            return CompletableFuture.completedFuture(call.get());
        } catch (RequestException failed) {
            return CompletableFuture.failedFuture(failed);
        }
    }
}
