package io.tallyhouse.simulation.clients;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.maintenance.collection.Collector;
import io.tallyhouse.maintenance.collection.OrphanSweeper;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.simulation.world.World;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.time.Instant;

/** Runs the real expiry, collection, sweeps and packing. Its claims are short, so two workers often have one table. */
final class SimulatedWorker {
    private static final Duration CLAIM = Duration.ofSeconds(1);
    private static final int OBJECTS_PER_TABLE = 85;

    private final World world;
    private final TableShards shards;
    private final Collector collector;
    private final OrphanSweeper sweeper;

    SimulatedWorker(World world, TableShards shards) {
        ObjectStore store = shards.files();
        MeterRegistry metrics = new CompositeMeterRegistry();
        this.world = world;
        this.shards = shards;
        this.collector = new Collector(inOneBatch(shards.catalog().upkeep()), store, _ -> {}, metrics);
        this.sweeper = new OrphanSweeper(
                shards.catalog().upkeep(), store, () -> Instant.ofEpochMilli(Long.MAX_VALUE), _ -> {}, metrics);
    }

    /** The collector would send a second batch from a second thread, and only one thing may run at a time. */
    private static Upkeep inOneBatch(Upkeep upkeep) {
        return Reflection.newProxy(Upkeep.class, (_, method, arguments) -> {
            if (method.getName().equals("doomed")) {
                arguments[1] = OBJECTS_PER_TABLE;
            }
            try {
                return method.invoke(upkeep, arguments);
            } catch (InvocationTargetException failed) {
                throw failed.getCause();
            }
        });
    }

    void step() {
        int shard = world.chance().pick(shards.catalog().shards().get());
        Upkeep upkeep = shards.catalog().upkeep();
        shards.tidy(shard);
        Lists.partition(upkeep.claim(shard, Upkeep.Chore.COLLECT, 4, CLAIM), 3).forEach(collector::collect);
        upkeep.claim(shard, Upkeep.Chore.SWEEP, 4, CLAIM).forEach(sweeper::sweep);
        for (TableId table : upkeep.claim(shard, Upkeep.Chore.PACK, 4, CLAIM)) {
            upkeep.pack(table, this::timeAfterAStall);
            world.count("turns of packing");
        }
    }

    /** A packer looks at its clock between reading and storing. Without a stall there, hardly a commit would come between. */
    private Instant timeAfterAStall() {
        world.sleep(world.chance().nanos(20, 600));
        return Instant.ofEpochMilli(world.wallTimeMs());
    }
}
