package io.tallyhouse.simulation.clients;

import com.google.common.collect.Lists;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.tallyhouse.catalog.table.TableShards;
import io.tallyhouse.maintenance.collection.Collector;
import io.tallyhouse.maintenance.collection.OrphanSweeper;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.simulation.world.World;
import java.time.Duration;

/** Runs the real expiry, collection and sweeps. Its claims are short, so two workers often have one table. */
final class SimulatedWorker {
    private static final Duration CLAIM = Duration.ofSeconds(1);

    private final World world;
    private final TableShards shards;
    private final Collector collector;
    private final OrphanSweeper sweeper;

    SimulatedWorker(World world, TableShards shards, ObjectStore store) {
        MeterRegistry metrics = new CompositeMeterRegistry();
        this.world = world;
        this.shards = shards;
        this.collector = new Collector(shards.catalog().upkeep(), store, _ -> {}, metrics);
        this.sweeper = new OrphanSweeper(shards.catalog().upkeep(), store, _ -> {}, metrics);
    }

    void step() {
        int shard = world.chance().pick(shards.catalog().shards().get());
        Upkeep upkeep = shards.catalog().upkeep();
        shards.tidy(shard);
        Lists.partition(upkeep.claim(shard, Upkeep.Chore.COLLECT, 4, CLAIM), 3).forEach(collector::collect);
        upkeep.claim(shard, Upkeep.Chore.SWEEP, 4, CLAIM).forEach(sweeper::sweep);
    }
}
