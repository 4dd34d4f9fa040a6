package io.tallyhouse.membership;

import io.tallyhouse.membership.placement.Reconciler;
import io.tallyhouse.membership.root.Root;
import io.tallyhouse.membership.root.Topology;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.model.catalog.ShardSplits;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Settles what becomes of the shards that a rebuilt root group has forgotten, and that this node remembers. One whose parent
 * still counts on it goes back into the map, since it has the only rows of those tables. The others' replicas are set aside.
 */
final class LostShards {
    private final Root root;
    private final Reconciler reconciler;
    private final Predicate<ShardSplit> parentCountsOn;
    private int settledLosses = -1;

    LostShards(Root root, Reconciler reconciler, Predicate<ShardSplit> parentCountsOn) {
        this.root = root;
        this.reconciler = reconciler;
        this.parentCountsOn = parentCountsOn;
    }

    /** It works once after a start and after each loss. Whatever it cannot ask makes it fail, and try again. */
    void settle() {
        int losses = reconciler.losses();
        if (losses == settledLosses) {
            return;
        }
        List<Integer> strays = reconciler.strays();
        Optional<Topology> remembered = root.keeper()
                .mapBeforeLoss()
                .filter(earlier -> earlier.groups().size()
                        > root.keeper().topology().groups().size());
        if (!strays.isEmpty() || remembered.isPresent()) {
            // This node's copy of the map is only a hint, so this asks the root group even if it changes nothing.
            root.change(now -> remembered
                    .map(earlier -> withNeededOf(earlier, now, parentCountsOn))
                    .orElse(now));
            reconciler.abandon(strays, losses);
        }
        settledLosses = losses;
    }

    /** Numbers have no gaps, so a shard comes back only right after the last. */
    static Topology withNeededOf(Topology earlier, Topology now, Predicate<ShardSplit> parentCountsOn) {
        int next = now.groups().size();
        return earlier.splits()
                .originOf(next)
                .filter(_ -> earlier.groups().get(next).identity() != 0)
                .filter(_ -> earlier.groups().get(next).everyone().stream()
                        .allMatch(node -> now.node(node).isPresent()))
                .filter(split -> earlier.groups().get(split.getParent()).identity()
                        == now.groups().get(split.getParent()).identity())
                // A parent that has only just come back cannot be asked yet, and its children are no less needed.
                .filter(split -> split.getParent() > now.openShards() || parentCountsOn.test(split))
                .map(split -> withNeededOf(
                        earlier,
                        now.withGroups(append(now.groups(), earlier.groups().get(next)), now.openShards())
                                .withSplits(new ShardSplits(append(now.splits().all(), split))),
                        parentCountsOn))
                .orElse(now);
    }

    private static <T> List<T> append(List<T> list, T last) {
        return Stream.concat(list.stream(), Stream.of(last)).toList();
    }
}
