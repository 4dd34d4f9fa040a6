package io.tallyhouse.simulation;

import io.tallyhouse.simulation.clients.SimulatedWorkload;
import io.tallyhouse.simulation.cluster.PairStrike;
import io.tallyhouse.simulation.cluster.SimulatedCluster;
import io.tallyhouse.simulation.cluster.SimulatedNemesis;
import io.tallyhouse.simulation.world.RunOutcome;
import io.tallyhouse.simulation.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** One seed's run: clients work while faults strike, and once those end the cluster must recover by itself. */
public final class Simulation {
    /** From this seed on, shards split during the run. Lower ones draw what they always did. */
    static final long FIRST_SPLITTING_SEED = 1_000_000_001;

    private static final Duration FAULTS = Duration.ofSeconds(12);
    private static final Duration RECOVERY = Duration.ofSeconds(90);

    private final World world;
    private final SimulatedCluster cluster;
    private String awaited = "the faults to end";
    private int limits;

    private Simulation(World world, boolean splits) {
        this.world = world;
        this.cluster = new SimulatedCluster(
                world,
                world.chance().oneIn(5) ? 5 : 3,
                splits ? 2 : 0,
                Map.of(
                        "replication.log-retained-bytes",
                        world.chance().pick(List.of("8192", "32768", "262144")),
                        "request-key.seconds",
                        world.chance().pick(List.of("5", "3600")),
                        "store.erase-seconds",
                        world.chance().pick(List.of("8", "86400")),
                        "buffer.pack-seconds",
                        world.chance().pick(List.of("1", "4")),
                        "buffer.repack-seconds",
                        world.chance().pick(List.of("1", "4")),
                        "orphan.grace-seconds",
                        "2"));
    }

    /** Fastest on a virtual thread, which hands over to the run's fibers without leaving its carrier. */
    public static RunOutcome run(long seed, Consumer<String> trace) {
        World world = new World(seed, trace);
        return world.run(new Simulation(world, seed >= FIRST_SPLITTING_SEED)::scenario);
    }

    private void scenario() {
        if (cluster.families() == cluster.shards()
                && cluster.replicas() == 3
                && world.chance().oneIn(4)) {
            awaited = "a struck pair to be judged and mended";
            limitTheWait();
            new PairStrike(world, cluster).run();
        } else {
            strikeAtRandom();
        }
    }

    private void strikeAtRandom() {
        SimulatedWorkload workload = new SimulatedWorkload(world, cluster);
        workload.start();
        new SimulatedNemesis(world, cluster).strikeFor(FAULTS);
        limitTheWait();
        awaited = "every shard to be healthy";
        cluster.awaitHealthy();
        awaited = "the clients' last answers";
        workload.stop();
        awaited = "a last commit, and for garbage to go";
        workload.checkEnd();
        awaited = "a large commit beside small ones";
        limitTheWait();
        workload.raceALargeCommit();
    }

    /** It replaces any earlier limit. */
    private void limitTheWait() {
        int limit = ++limits;
        world.after(RECOVERY.minusSeconds(3).toNanos(), cluster::noteStandings);
        world.after(
                RECOVERY.toNanos(), () -> world.require(limit < limits, () -> "the run still waits for " + awaited));
    }
}
