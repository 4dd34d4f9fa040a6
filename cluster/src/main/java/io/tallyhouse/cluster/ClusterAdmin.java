package io.tallyhouse.cluster;

import java.util.Optional;

/** An operator's changes. Each returns once it is in the map, is carried out in the background, and can be repeated. */
public interface ClusterAdmin {
    /** Makes the node a member. It is given its share once it runs, and all of {@code replaces}' if that is given. */
    void add(ClusterNode node, Optional<String> replaces);

    /** Drains the node, removes it once it is drained, or takes either back. */
    void setState(String node, ClusterNode.State state);

    /** Adds shards until there are this many. */
    void setShardCount(int count);

    /** Gives the operator's word that the node's disk is no old copy. It needs that node, and not the root group. */
    void vouch(String node);
}
