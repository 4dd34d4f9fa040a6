package io.tallyhouse.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.simulation.world.RunOutcome;
import io.tallyhouse.simulation.world.World;
import java.util.List;
import java.util.Map;

/** For tests that strike shard 1 by a script, under the same checks of every command and read as the random runs. */
abstract class ScriptedRun {
    static final long SECOND = 1_000_000_000;

    World world;
    SimulatedCluster cluster;
    List<SimulatedMachine> holders;
    int logRetainedBytes = 1 << 20;

    /** The cluster is healthy before the steps, and must be again after them. */
    void run(long seed, int replicas, Runnable steps) {
        world = new World(seed, _ -> {});
        cluster = new SimulatedCluster(
                world, replicas, Map.of("replication.log-retained-bytes", Integer.toString(logRetainedBytes)));
        holders = cluster.members(1).stream().map(cluster.network()::machine).toList();
        world.after(120 * SECOND, () -> world.violated("the test takes too long"));
        RunOutcome outcome = world.run(() -> {
            cluster.machines().forEach(SimulatedMachine::start);
            cluster.awaitHealthy();
            steps.run();
            cluster.awaitHealthy();
        });
        assertThat(outcome.violation()).isEmpty();
    }

    SimulatedMachine leader() {
        return cluster.network().machine(cluster.status(1).orElseThrow().leader());
    }

    void write(SimulatedMachine through) {
        cluster.client(through).settledNaming(new TableId(1, 1, 1));
    }

    void read(SimulatedMachine through) {
        cluster.client(through).naming(new TableId(1, 1, 1));
    }

    void cut(SimulatedMachine one, SimulatedMachine other) {
        cluster.network().cut(one.id(), other.id(), SimulatedNetwork.Cut.SILENT);
        cluster.network().cut(other.id(), one.id(), SimulatedNetwork.Cut.SILENT);
    }

    /** Either outcome is right; the run's checks judge an answer. */
    void attempt(Runnable request) {
        try {
            request.run();
        } catch (RequestException noAnswer) {
            world.note(noAnswer.getMessage());
        }
    }
}
