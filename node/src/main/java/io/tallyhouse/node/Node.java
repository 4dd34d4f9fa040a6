package io.tallyhouse.node;

import com.google.common.io.Closer;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tallyhouse.catalog.ShardMachine;
import io.tallyhouse.cluster.ClusterNode;
import io.tallyhouse.cluster.ClusterService;
import io.tallyhouse.model.Settings;
import io.tallyhouse.node.config.NodeConfig;
import io.tallyhouse.node.local.PortRange;
import io.tallyhouse.replication.ReplicationService;
import io.tallyhouse.transport.NettyTransport;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wires one node's modules together. They stop in the reverse of the order in which they started. */
final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private final NodeConfig config;
    private final Settings settings;
    private final Closer started = Closer.create();
    private final PrometheusMeterRegistry metrics = ProcessMetrics.newRegistry();

    Node(NodeConfig config) {
        this.config = config;
        this.settings = config.settings();
    }

    void start() throws IOException, InterruptedException {
        DataDirectory directory =
                own(DataDirectory.open(config.directory(), config.self().id()));
        // They are opened last, perhaps after a long wait for the other nodes.
        PortRange.checkFree(config.httpListenAddress());
        PortRange.checkFree(config.s3ListenAddress());

        NettyTransport transport =
                own(new NettyTransport(config.self().id(), config.peerListenAddress(), config.secret()));
        transport.setPeers(peerAddresses(List.of()));
        ReplicationService replication =
                own(ReplicationService.start(directory.part("replicas"), transport, settings, metrics));
        ClusterService cluster = own(ClusterService.start(
                directory.part("cluster"),
                config.members(),
                transport,
                replication.groups(),
                replication.replicas(),
                _ -> {
                    throw new UnsupportedOperationException(ShardMachine.class.getName());
                },
                settings));
        cluster.watch(map -> transport.setPeers(peerAddresses(map.nodes())));
        LOG.info("Node {} serves at {}", config.self().id(), config.self().url());
    }

    @Override
    public void close() throws IOException {
        started.close();
    }

    /** The configuration wins over the map, so that nodes that have all moved can still find each other. */
    private Map<String, String> peerAddresses(List<ClusterNode> mapped) {
        Map<String, String> addresses = new HashMap<>();
        mapped.forEach(node -> addresses.put(node.id(), node.peerAddress()));
        config.members().forEach(node -> addresses.put(node.id(), node.peerAddress()));
        return addresses;
    }

    private <T extends AutoCloseable> T own(T part) {
        started.register(() -> {
            try {
                part.close();
            } catch (Exception problem) {
                throw new IOException(part.getClass().getSimpleName() + " did not stop cleanly", problem);
            }
        });
        return part;
    }
}
