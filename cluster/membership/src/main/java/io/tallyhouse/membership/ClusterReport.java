package io.tallyhouse.membership;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The cluster as one node sees it at one moment, for operators.
 *
 * @param settled nothing is moving or about to, and every node is fit, drained or given up for dead
 * @param stopped why parts do not serve and what to do, in one paragraph for each reason
 */
public record ClusterReport(
        long mapVersion,
        boolean settled,
        List<NodeStatus> nodes,
        GroupStatus root,
        List<GroupStatus> shards,
        int movingPlacementGroups,
        List<String> stopped) {
    /**
     * @param reachable from the node that was asked
     * @param drained it is not active, holds nothing and runs no queries
     * @param silence since its last heartbeat
     * @param awaited it is silent, and only an operator can have it rebuilt elsewhere
     * @param lastCopies it is silent, and may have files that a rebuild or a vouch went on without
     * @param figures its sizes and backlogs; none while it is silent
     */
    public record NodeStatus(
            ClusterNode node,
            boolean reachable,
            boolean drained,
            Duration silence,
            boolean awaited,
            boolean lastCopies,
            int placementGroups,
            int queries,
            Map<String, Double> figures) {}

    /**
     * @param leader empty if none answered
     * @param out members that have no vote until they are back and have caught up
     * @param healthy it has a leader, and every replica answers and is nearly caught up
     * @param lagEntries by follower, how many committed entries it is not known to have
     */
    public record GroupStatus(
            int id,
            Optional<String> leader,
            Assignment replicas,
            List<String> out,
            boolean healthy,
            Map<String, Long> lagEntries,
            double commandsPerSecond) {}

    public ClusterReport {
        nodes = List.copyOf(nodes);
        shards = List.copyOf(shards);
        stopped = List.copyOf(stopped);
    }
}
