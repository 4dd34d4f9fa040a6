package io.tallyhouse.server;

import io.tallyhouse.catalog.client.shard.ShardCount;
import io.tallyhouse.membership.ClusterService;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.model.catalog.ShardSplits;
import java.util.concurrent.CompletableFuture;

/** The shards, from the cluster map. */
record MappedShards(ClusterService cluster) implements ShardCount {
    @Override
    public int known() {
        return cluster.map().shards().size();
    }

    @Override
    public ShardSplits splits() {
        return cluster.splits();
    }

    @Override
    public void reopen(ShardSplit split) {
        cluster.splitting().reopen(split);
    }

    @Override
    public CompletableFuture<Integer> latest() {
        return CompletableFuture.supplyAsync(() -> cluster.latestMap().shards().size(), Thread::startVirtualThread);
    }
}
