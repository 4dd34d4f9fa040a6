package io.tallyhouse.membership;

import io.tallyhouse.membership.placement.Conditions;
import io.tallyhouse.membership.root.Root;
import io.tallyhouse.membership.root.Topology;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.model.catalog.ShardSplits;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.Replicas;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The cluster map's record of splits, for whoever carries them out. Calls block. */
public final class MappedSplits {
    private final Root root;
    private final Conditions conditions;
    private final Replicas replicas;

    MappedSplits(Root root, Conditions conditions, Replicas replicas) {
        this.root = root;
        this.conditions = conditions;
        this.replicas = replicas;
    }

    /** The splits that can go on now. Only the root group's leader is given any, so that one node does the work. */
    public List<ShardSplit> toDriveHere() {
        Topology known = root.keeper().topology();
        return root.groups().ledHere().contains(Groups.ROOT)
                ? known.splits().underWay().stream()
                        .filter(split -> split.getChild() <= known.openShards())
                        .toList()
                : List.of();
    }

    /** Empty unless this node leads the root group, no split is under way, and no node is in trouble. */
    public Optional<ShardSplits> ifAtRestAndLedHere() {
        Topology known = root.keeper().topology();
        return Optional.of(known.splits())
                .filter(splits -> root.groups().ledHere().contains(Groups.ROOT)
                        && known.level().has(Change.SPLITS)
                        && splits.underWay().isEmpty()
                        && conditions.areCalm(known.nodesWith(Role.CATALOG)));
    }

    public int catalogNodes() {
        return (int) root.keeper().topology().nodesWith(Role.CATALOG).stream()
                .filter(ClusterNode::isActive)
                .count();
    }

    /** Averaged over about two minutes. */
    public double commandsPerSecond(int shard) {
        return conditions.liveness().commandsPerSecond(shard);
    }

    /** Does nothing if any shard has been split since they were chosen. */
    public void split(List<Integer> shards, ShardSplits chosenUnder) {
        root.change(before -> {
            Topology after = before;
            if (before.splits().equals(chosenUnder)) {
                for (int shard : shards) {
                    after = Membership.withSplit(after, shard, conditions);
                }
            }
            return after;
        });
    }

    /** Whether every replica of the shard has all that it has committed. */
    public boolean isWhole(int shard) {
        return Futures.await(replicas.status(shard))
                .filter(Replicas.Status::healthy)
                .isPresent();
    }

    /** Does nothing if the split is no longer at the stage from which it was driven. */
    public void record(ShardSplit split, ShardSplit.Stage reached) {
        root.change(before -> before.splits().all().contains(split)
                ? before.withSplits(before.splits().reaching(split.getChild(), reached))
                : before);
    }

    public void reopen(ShardSplit split) {
        root.change(before -> before.withSplits(before.splits().reopening(split.getChild())));
    }

    /** A node that has not heard of a restore would look for its tables by the cluster's own earlier splits. */
    public void requireNone() {
        if (!root.latest().splits().all().isEmpty()) {
            throw notNew();
        }
    }

    /** Takes over a backup's splits, once the cluster has as many shards and all are closed. It can be repeated. */
    public void restore(ShardSplits saved) {
        root.change(before -> {
            if (before.splits().all().isEmpty()) {
                return before.withSplits(saved);
            }
            if (Collections.indexOfSubList(unstaged(before.splits()), unstaged(saved)) != 0) {
                throw notNew();
            }
            return before;
        });
    }

    public void restoreIfNone(Supplier<ShardSplits> saved) {
        if (root.latest().splits().all().isEmpty()) {
            restore(saved.get());
        }
    }

    private static RequestException notNew() {
        return Failure.INVALID.because(
                "this cluster has split a shard; a whole backup can be restored only into a new cluster");
    }

    private static List<ShardSplit> unstaged(ShardSplits splits) {
        return splits.all().stream()
                .map(split -> split.toBuilder().clearStage().build())
                .toList();
    }
}
