package io.tallyhouse.membership;

import io.tallyhouse.model.RebuildPlan;
import io.tallyhouse.model.Stoppage;
import io.tallyhouse.model.catalog.ShardSplit;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What the cluster needs of the rest of this node. Any call may block briefly. */
public interface LocalParts {
    /** Whether the node has caught up and has room, so that more can be moved to it. */
    boolean isFit();

    /** Whether it has yet to catch up or to open its ports, and nothing else is wrong. */
    boolean isReturning();

    /** Whether the node lacks room, which moving groups off it would give it. */
    boolean isFull();

    /** How long work has waited since the last call, by what it waits for. Nodes are compared on each that they share. */
    Map<String, Duration> lateness();

    /** How many queries a drain must still wait for. */
    int work();

    /** By moving placement group: the epoch in which this node has all of its rows and bytes. */
    Map<Integer, Long> completePlacementGroups();

    /** The nodes that may have the last copies of objects, since a rebuild or a vouch went on without them. */
    List<String> awaitedHolders();

    /** Sizes and backlogs, for operators. */
    Map<String, Double> figures();

    /** Whether the split's parent has begun or finished it, by its own rows. It asks that shard, wherever it is. */
    boolean countsOn(ShardSplit split);

    /** Takes an operator's word that the disk is no old copy. */
    void vouch();

    /** Why the store does not serve, as this node sees it. It never blocks. */
    List<Stoppage> storeStoppages();

    /** Whether most holders of every placement group answer, and have caught up. */
    CompletableFuture<Boolean> storeServes();

    /** Empty unless the store is stopped. */
    CompletableFuture<Optional<RebuildPlan>> planStoreRebuild();

    /** @param otherShards those that are not being rebuilt, and so must be told that the store may lack their files */
    CompletableFuture<Optional<RebuildPlan>> rebuildStore(List<Integer> otherShards, Instant accepted);
}
