package io.tallyhouse.server;

import io.tallyhouse.catalog.table.ShardCount;
import io.tallyhouse.membership.ClusterService;
import java.util.concurrent.CompletableFuture;

/** The number of shards, from the cluster map. */
record MappedShards(ClusterService cluster) implements ShardCount {
    @Override
    public int known() {
        return cluster.map().shards().size();
    }

    @Override
    public CompletableFuture<Integer> latest() {
        return CompletableFuture.supplyAsync(() -> cluster.latestMap().shards().size(), Thread::startVirtualThread);
    }
}
