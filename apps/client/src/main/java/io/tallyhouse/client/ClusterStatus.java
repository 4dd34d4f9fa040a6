package io.tallyhouse.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's nodes and shards, as the node that answered sees them.
 *
 * @param settled nothing is moving or about to, and every node is fit, drained or given up for dead
 * @param stopped why parts do not serve and what to do, in one paragraph for each reason
 */
public record ClusterStatus(
        boolean settled,
        int movingPlacementGroups,
        List<Node> nodes,
        Shard root,
        List<Shard> shards,
        List<String> stopped) {
    /**
     * @param state one of active, held, draining, drained and leaving
     * @param awaited it is silent, and is not rebuilt on other nodes, because it is held or its whole zone is silent
     * @param lastCopies it is silent, and may have files that a rebuild or a vouch went on without
     * @param figures sizes and backlogs, by the names of their metrics; none while the node is silent
     */
    public record Node(
            String id,
            URI url,
            @JsonProperty("s3-url") URI s3Url,
            @Nullable String zone,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String pool,

            String state,
            boolean reachable,
            long silentSeconds,
            boolean awaited,
            boolean lastCopies,
            List<String> roles,
            int placementGroups,
            int queries,
            Map<String, Double> figures) {
        public boolean takesWork() {
            return state.equals("active") || state.equals("held");
        }
    }

    /**
     * Nodes are given by id. There is no leader during an election.
     *
     * @param out replicas that have no vote until they are back and have caught up
     * @param movingTo empty unless the shard is moving
     * @param splitFrom the shard from which a split has made this one, if any
     * @param filling it is still copying its tables from that one
     * @param lagEntries by follower, how many committed entries it is not known to have
     */
    public record Shard(
            int id,
            @Nullable String leader,
            List<String> replicas,
            List<String> out,
            List<String> movingTo,
            boolean healthy,
            Map<String, Long> lagEntries,
            long commandsPerSecond,
            @Nullable Integer splitFrom,
            boolean filling) {}

    public boolean allHealthy() {
        return shards.stream().allMatch(Shard::healthy);
    }

    public Optional<Node> node(String id) {
        return nodes.stream().filter(node -> node.id().equals(id)).findAny();
    }
}
