package io.tallyhouse.simulation.clients;

import io.tallyhouse.catalog.client.shard.ShardCount;
import io.tallyhouse.catalog.client.shard.SplitDriver;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.model.catalog.ShardSplit.Stage;
import io.tallyhouse.model.catalog.ShardSplits;
import io.tallyhouse.simulation.cluster.SimulatedCluster;
import io.tallyhouse.simulation.world.World;
import java.util.concurrent.CompletableFuture;

/** Stands for the cluster map's splits, of which each client hears late. The spare shards become the children. */
final class SimulatedSplits {
    private final World world;
    private final SimulatedCluster cluster;
    private ShardSplits latest = ShardSplits.NONE;

    SimulatedSplits(World world, SimulatedCluster cluster) {
        this.world = world;
        this.cluster = cluster;
    }

    ShardCount view() {
        return new ShardCount() {
            private ShardSplits heard = ShardSplits.NONE;

            @Override
            public int known() {
                return cluster.shards();
            }

            @Override
            public CompletableFuture<Integer> latest() {
                heard = latest;
                return CompletableFuture.completedFuture(known());
            }

            @Override
            public ShardSplits splits() {
                if (!heard.equals(latest) && world.chance().oneIn(20)) {
                    heard = latest;
                }
                return heard;
            }
        };
    }

    /** Splits the first shard, and later either half. */
    void planOne() {
        int child = cluster.families() + latest.all().size() + 1;
        if (child <= cluster.shards() && !areCopying()) {
            int parent = latest.all().isEmpty() || world.chance().oneIn(2) ? 1 : child - 1;
            world.note("split shard " + parent + " into " + child);
            latest = latest.dividing(parent, child);
        }
    }

    /** A driver that pauses after this is as one that has died, and been replaced. */
    void drive(SplitDriver driver) {
        for (ShardSplit split : latest.underWay()) {
            if (!driver.advance(split)) {
                continue;
            }
            if (split.getStage() == Stage.COPYING) {
                latest = latest.reaching(split.getChild(), Stage.SERVING);
            } else {
                driver.release(split);
                latest = latest.reaching(split.getChild(), Stage.DONE);
                world.note("shard " + split.getChild() + " has its tables");
            }
        }
    }

    boolean areDone() {
        return latest.underWay().isEmpty();
    }

    boolean areCopying() {
        return latest.all().stream().anyMatch(split -> split.getStage() == Stage.COPYING);
    }

    boolean hasMoved(TableId table) {
        return latest.shardOf(table) != table.shard();
    }
}
