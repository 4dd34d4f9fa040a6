package io.tallyhouse.gateway;

import io.tallyhouse.cluster.Cluster;
import io.tallyhouse.cluster.ClusterNode;
import io.tallyhouse.cluster.ClusterStatus;
import io.tallyhouse.replication.Groups;
import java.net.URI;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * What the gateway asks of the node that it runs in.
 *
 * @param ready whether the node should be sent requests
 * @param clusterStatus may block
 * @param prometheusText the reply to {@code GET /metrics}
 */
public record NodeView(
        Cluster cluster,
        Groups groups,
        BooleanSupplier ready,
        Supplier<ClusterStatus> clusterStatus,
        Supplier<String> prometheusText) {
    /** Where a shard's leader was last known to be. */
    public Optional<URI> leaderUrl(int shard) {
        return groups.leader(shard)
                .flatMap(leader -> cluster.map().nodes().stream()
                        .filter(node -> node.id().equals(leader))
                        .map(ClusterNode::url)
                        .findAny());
    }
}
