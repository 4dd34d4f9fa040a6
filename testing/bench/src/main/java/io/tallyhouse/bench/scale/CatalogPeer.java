package io.tallyhouse.bench.scale;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.catalog.client.Home;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.catalog.client.tenants.OperatorLimits;
import io.tallyhouse.cli.local.LocalCluster;
import io.tallyhouse.client.ClusterStatus;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.ReplicationService;
import io.tallyhouse.server.config.NodeConfig;
import io.tallyhouse.transport.NettyTransport;
import io.tallyhouse.transport.Tls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The benchmark as one more peer of a cluster whose secret it holds. It has no replicas, and sends the shards
 * what a gateway would.
 */
public final class CatalogPeer implements AutoCloseable {
    private static final String ID = "seeder";

    private final Path directory;
    private final NettyTransport transport;
    private final ReplicationService replication;
    private final Catalog catalog;
    private final Home home;

    public CatalogPeer(LocalCluster cluster, List<ClusterStatus.Shard> shards) throws IOException {
        this(
                NodeConfig.read(Path.of(cluster.nodes().getFirst().dir() + ".properties")),
                Path.of(cluster.nodes().getFirst().dir()).resolveSibling(ID),
                shards);
    }

    /** @param config any node's */
    public CatalogPeer(NodeConfig config, Path scratch, List<ClusterStatus.Shard> shards) throws IOException {
        transport = new NettyTransport(
                ID,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                config.secret(),
                config.loadTls().map(Tls.class::cast).orElse(Tls.NONE));
        directory = Files.createTempDirectory(Files.createDirectories(scratch), ID);
        transport.setPeers(
                config.members().stream().collect(Collectors.toMap(ClusterNode::id, ClusterNode::peerAddress)));
        replication = ReplicationService.start(directory, transport, config.settings(), new SimpleMeterRegistry());
        shards.forEach(shard -> replication.replicas().route(shard.id(), shard.replicas()));
        TableShards tables = new TableShards(
                replication.groups(), shards::size, new ImaginedStore(InstantSource.system()), config.settings());
        catalog = tables.catalog();
        home = Home.start(
                replication.groups(), tables.lifecycle(), shards::size, OperatorLimits.InForce.NONE, config.settings());
    }

    /** @param nodeConfig any node's, unless the cluster is the benchmark's own */
    public static CatalogPeer join(Target target, @Nullable Path nodeConfig, Path scratch) throws IOException {
        return nodeConfig == null
                ? joinOwn(target)
                : new CatalogPeer(
                        NodeConfig.read(nodeConfig),
                        scratch,
                        target.admin().cluster().shards());
    }

    public static CatalogPeer joinOwn(Target target) throws IOException {
        return new CatalogPeer(target.ownCluster(), target.admin().cluster().shards());
    }

    public Catalog catalog() {
        return catalog;
    }

    /** It hears of no cluster map, and so starts at the oldest level. Only for a cluster that this build has founded. */
    void followNewestLevel() {
        transport.setLevel(Level.NEWEST);
    }

    Home home() {
        return home;
    }

    @Override
    public void close() throws IOException {
        home.close();
        replication.close();
        transport.close();
        LocalCluster.forgetMarks(directory);
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
}
