package io.tallyhouse.catalog.table;

import io.tallyhouse.model.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** How many shards the cluster has. The number only grows, and a node may hear of that late. */
@FunctionalInterface
public interface ShardCount {
    int known();

    /** At least the number at the time of the call. */
    default CompletableFuture<Integer> latest() {
        return CompletableFuture.completedFuture(known());
    }

    default List<Integer> knownShards() {
        return through(known());
    }

    /** For a walk that must leave no shard out. It asks the root group. */
    default List<Integer> allShards() {
        return through(Math.max(Futures.await(latest()), known()));
    }

    private static List<Integer> through(int last) {
        return IntStream.rangeClosed(1, last).boxed().toList();
    }
}
