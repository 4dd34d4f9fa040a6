package io.tallyhouse.catalog.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.catalog.client.shard.ShardClient;
import io.tallyhouse.catalog.client.shard.ShardCount;
import io.tallyhouse.catalog.client.shard.SplitDriver;
import io.tallyhouse.catalog.machine.ShardMachine;
import io.tallyhouse.catalog.machine.dispatch.TableMachine;
import io.tallyhouse.catalog.machine.home.HomeMachine;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.model.catalog.ShardSplits;
import io.tallyhouse.replication.MemoryGroups;
import io.tallyhouse.runtime.Settings;

/** Stands for the cluster map and for the node that drives splits, over shards in memory. */
public final class MemorySplits implements ShardCount {
    private final MemoryGroups groups;
    private volatile int shards;
    private volatile ShardSplits splits = ShardSplits.NONE;

    public MemorySplits(MemoryGroups groups, int shards) {
        this.groups = groups;
        this.shards = shards;
    }

    @Override
    public int known() {
        return shards;
    }

    @Override
    public ShardSplits splits() {
        return splits;
    }

    @Override
    public void reopen(ShardSplit split) {
        splits = splits.reopening(split.getChild());
    }

    /** Founds the child, and puts the split in the map. */
    public ShardSplit plan(int parent) {
        groups.host(shards + 1, new ShardMachine(new TableMachine(), new HomeMachine()));
        splits = splits.dividing(parent, ++shards);
        return splits.all().getLast();
    }

    public ShardSplit split(int parent) {
        ShardSplit split = plan(parent);
        finish(split);
        return split;
    }

    public void finish(ShardSplit split) {
        copy(split);
        record(split, ShardSplit.Stage.SERVING);
        driver().release(split);
        record(split, ShardSplit.Stage.DONE);
        discard(split.getParent());
    }

    /** The child then serves, and the map does not know it. */
    public void copy(ShardSplit split) {
        for (int calls = 0; !driver().advance(split); calls++) {
            assertThat(calls).as("steps of a split without end").isLessThan(1_000);
        }
    }

    public void discard(int shard) {
        for (int calls = 0; driver().discard(shard); calls++) {
            assertThat(calls).as("steps of discarding without end").isLessThan(1_000);
        }
    }

    public void record(ShardSplit split, ShardSplit.Stage stage) {
        splits = splits.reaching(split.getChild(), stage);
    }

    public SplitDriver driver() {
        return new SplitDriver(new ShardClient(groups, this, Settings.DEFAULTS));
    }
}
