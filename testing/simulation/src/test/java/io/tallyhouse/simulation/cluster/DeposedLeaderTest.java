package io.tallyhouse.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.replication.Replicas;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class DeposedLeaderTest extends ScriptedRun {
    @Test
    void aLeaderThatWasPausedPastACommandsTimeStillLearnsItsOutcome() {
        run(1, 3, () -> {
            SimulatedMachine leader = leader();
            holders.stream().filter(other -> !other.equals(leader)).forEach(other -> cut(leader, other));
            world.after(SECOND / 10, () -> leader.process().pause(SECOND * 23 / 10));
            world.after(SECOND * 25 / 10, cluster.network()::heal);

            write(leader);
        });
    }

    /** Placement deletes a replica on the word of a status, or of a change that is reported done. */
    @Test
    void aLeaderThatIsCutOffReportsNoMembership() {
        run(1, 3, () -> {
            SimulatedMachine leader = leader();
            holders.forEach(other -> cluster.network().cut(other.id(), leader.id(), SimulatedNetwork.Cut.SILENT));

            Optional<Replicas.Status> status =
                    world.await(leader.ask(node -> node.replicas().status(1), Duration.ofSeconds(10)));
            assertThat(status).isEmpty();
            cluster.network().heal();
        });
    }
}
