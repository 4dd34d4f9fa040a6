package io.tallyhouse.membership;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One version of what the root group knows.
 *
 * @param shards the node ids that hold each catalog shard; shard ids count from 1 and are never removed
 * @param placementGroups the store's placement groups, whose number never changes
 * @param storeHasRun whether the store has served, so that empty disks are lost ones and not a new cluster's
 */
public record ClusterMap(
        long version,
        List<ClusterNode> nodes,
        Map<Integer, List<String>> shards,
        List<Assignment> placementGroups,
        boolean storeHasRun) {
    public ClusterMap {
        nodes = List.copyOf(nodes);
        shards = Map.copyOf(shards);
        placementGroups = List.copyOf(placementGroups);
    }

    public Optional<ClusterNode> node(String id) {
        return nodes.stream().filter(node -> node.id().equals(id)).findAny();
    }

    /** The pool whose workers run the queries of a tenant that has this one: the shared workers, if it has none of its own. */
    public String staffedPool(String wanted) {
        return wanted.isEmpty() || nodes.stream().anyMatch(node -> node.worksFor(wanted)) ? wanted : "";
    }
}
