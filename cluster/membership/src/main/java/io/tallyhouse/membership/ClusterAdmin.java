package io.tallyhouse.membership;

import io.tallyhouse.model.RebuildPlan;
import io.tallyhouse.model.catalog.RequestKey;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** An operator's changes. Each returns once it is in the map, is carried out in the background, and can be repeated. */
public interface ClusterAdmin {
    /** For one change to the map. Another copy of it, however late, then changes nothing and gets the same answer. */
    ClusterAdmin keyedBy(Optional<RequestKey> request);

    /** Makes the node a member. It is given its share once it runs, and all of {@code replaces}' if that is given. */
    void add(ClusterNode node, Optional<String> replaces);

    /** Holds the node, drains it, removes it once it is drained, or takes any of those back. */
    void setState(String node, ClusterNode.State state);

    /** Keeps the node's worker for the tenants that have this pool, or with an empty name shares it again. */
    void setPool(String node, String pool);

    /** Adds shards until there are this many. */
    void setShardCount(int count);

    /** Adds a shard that takes half of this one's tables, unless one is taking them now. Returns its number. */
    int splitShard(int shard);

    /** Gives the operator's word that the node's disk is no old copy. It needs that node, and not the root group. */
    void vouch(String node);

    /** How each stopped part would go on from the best copy that is left. It changes nothing. */
    List<RebuildPlan> planRebuild();

    /**
     * Rebuilds those of these parts that are still stopped, and returns them once that is done.
     *
     * @param accepted by part, the last write of the plan that the operator saw; an older copy is refused
     * @param resume suspends no tenant, though a revoked secret may then work again
     */
    List<RebuildPlan> rebuild(Map<String, Instant> accepted, boolean resume);
}
