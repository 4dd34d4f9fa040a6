package io.tallyhouse.cluster;

import io.tallyhouse.cluster.wire.Members;
import io.tallyhouse.cluster.wire.StoredMap;
import io.tallyhouse.model.Settings;
import io.tallyhouse.model.TableId;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Lays out a new cluster. Nodes that were given the same founders, in any order, get the same layout. */
final class Founding {
    private static final int REPLICAS = 3;
    private static final int MAX_GROUPS = Math.min(TableId.MAX_SHARD, 4096);

    private Founding() {}

    static StoredMap firstMap(List<ClusterNode> founders, Settings settings) {
        List<ClusterNode> nodes =
                founders.stream().sorted(Comparator.comparing(ClusterNode::id)).toList();
        return StoredMap.newBuilder()
                .setFormatVersion(StoredMaps.FORMAT_VERSION)
                .setVersion(1)
                .addAllNodes(nodes.stream().map(StoredMaps::toStored).toList())
                .setRoot(spread(1, nodes, Role.CATALOG).getFirst())
                .addAllShards(spread(settings.get(ClusterSettings.SHARDS), nodes, Role.CATALOG))
                .addAllPlacementGroups(spread(settings.get(ClusterSettings.PLACEMENT_GROUPS), nodes, Role.STORE))
                .build();
    }

    /** Each group starts one node further round the ring, which evens out both replicas and preferred leaders. */
    private static List<Members> spread(int groups, List<ClusterNode> nodes, Role role) {
        List<String> ring = nodes.stream()
                .filter(node -> node.roles().contains(role))
                .map(ClusterNode::id)
                .toList();
        if (ring.isEmpty()) {
            throw new IllegalArgumentException("a cluster needs at least one node with the role " + role);
        }
        if (groups > MAX_GROUPS) {
            throw new IllegalArgumentException("at most " + MAX_GROUPS + " shards or placement groups are allowed");
        }
        return IntStream.range(0, groups)
                .mapToObj(group -> Members.newBuilder()
                        .addAllNodes(IntStream.range(0, Math.min(REPLICAS, ring.size()))
                                .mapToObj(replica -> ring.get((group + replica) % ring.size()))
                                .toList())
                        .build())
                .toList();
    }
}
