package io.tallyhouse.catalog.table;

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
        return IntStream.rangeClosed(1, known()).boxed().toList();
    }
}
