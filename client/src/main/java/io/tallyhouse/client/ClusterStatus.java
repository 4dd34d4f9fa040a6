package io.tallyhouse.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cluster's nodes and shards, as the node that answered sees them. */
public record ClusterStatus(List<Node> nodes, List<Shard> shards) {
    public record Node(
            String id, URI url, @JsonProperty("s3-url") URI s3Url, boolean reachable, List<String> roles) {}

    /** The leader and replicas are node ids. There is no leader during an election. */
    public record Shard(int id, @Nullable String leader, List<String> replicas, boolean healthy) {}

    public boolean allHealthy() {
        return shards.stream().allMatch(Shard::healthy);
    }
}
