package io.tallyhouse.cluster;

import java.util.List;
import java.util.Optional;

/** The cluster as one node sees it at one moment, for operators. */
public record ClusterStatus(long mapVersion, List<NodeStatus> nodes, GroupStatus root, List<GroupStatus> shards) {
    /** @param reachable from the node that was asked */
    public record NodeStatus(ClusterNode node, boolean reachable) {}

    /**
     * @param leader empty if none answered
     * @param replicas node ids
     * @param healthy it has a leader, and every replica answers and is nearly caught up
     */
    public record GroupStatus(int id, Optional<String> leader, List<String> replicas, boolean healthy) {}

    public ClusterStatus {
        nodes = List.copyOf(nodes);
        shards = List.copyOf(shards);
    }
}
