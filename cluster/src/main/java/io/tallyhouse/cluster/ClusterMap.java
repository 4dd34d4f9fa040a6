package io.tallyhouse.cluster;

import java.util.List;
import java.util.Map;

/**
 * One version of what the root group knows.
 *
 * @param shards the node ids that hold each catalog shard; shard ids count from 1 and are never removed
 * @param placementGroups the node ids that hold each of the store's placement groups, whose number never changes
 */
public record ClusterMap(
        long version, List<ClusterNode> nodes, Map<Integer, List<String>> shards, List<List<String>> placementGroups) {
    public ClusterMap {
        nodes = List.copyOf(nodes);
        shards = Map.copyOf(shards);
        placementGroups = List.copyOf(placementGroups);
    }
}
