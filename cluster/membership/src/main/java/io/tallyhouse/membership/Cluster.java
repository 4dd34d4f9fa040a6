package io.tallyhouse.membership;

import io.tallyhouse.model.catalog.ShardSplits;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** This node's copy of the cluster map. It is kept on disk, so requests go on while the root group is down. */
public interface Cluster {
    ClusterMap map();

    /** Calls {@code listener} with the present map, then with each newer one. */
    void watch(Consumer<ClusterMap> listener);

    /** The nodes to which clients may be sent. In a copy of a cluster, the others' addresses lead to the original. */
    default List<ClusterNode> confirmedNodes() {
        return map().nodes();
    }

    /** A cluster that an earlier release founded has none for its first moments. */
    default ClusterIdentity identity() {
        return ClusterIdentity.NONE;
    }

    /** It is cheap. */
    default ShardSplits splits() {
        return ShardSplits.NONE;
    }

    /** The few nodes that are far slower than the rest, and should be given no work that another can do. It is cheap. */
    default Set<String> slowNodes() {
        return Set.of();
    }

    /** False if the node is down, or has just found its threads and disks as prompt as ever. */
    default boolean isStrained(String node) {
        return true;
    }
}
