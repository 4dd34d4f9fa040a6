package io.tallyhouse.catalog.client.shard;

import io.tallyhouse.model.Futures;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.model.catalog.ShardSplits;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** How many shards the cluster has, and which were split from others. Both only grow, and a node may hear of that late. */
@FunctionalInterface
public interface ShardCount {
    int known();

    /** At least the number at the time of the call. */
    default CompletableFuture<Integer> latest() {
        return CompletableFuture.completedFuture(known());
    }

    /** Once {@link #latest} has completed, they are as new as that. */
    default ShardSplits splits() {
        return ShardSplits.NONE;
    }

    /** Has a split carried out again from wherever its two shards are. It blocks. */
    default void reopen(ShardSplit split) {
        throw new UnsupportedOperationException("shard %d is in no map".formatted(split.getChild()));
    }

    /** Those that can be given new tenants and tables. A shard that a split has made gets its tables by their hashes. */
    default List<Integer> knownShards() {
        List<Integer> all = through(known());
        Set<Integer> children =
                splits().all().stream().map(ShardSplit::getChild).collect(Collectors.toSet());
        return all.stream().filter(shard -> !children.contains(shard)).toList();
    }

    /** For a walk that must leave no shard out. It asks the root group. */
    default List<Integer> allShards() {
        return through(Math.max(Futures.await(latest()), known()));
    }

    private static List<Integer> through(int last) {
        return IntStream.rangeClosed(1, last).boxed().toList();
    }
}
