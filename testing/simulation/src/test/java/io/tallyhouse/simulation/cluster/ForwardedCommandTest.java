package io.tallyhouse.simulation.cluster;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each write must succeed with no resend by its caller. The run's checks see one that is applied twice. */
class ForwardedCommandTest extends ScriptedRun {
    enum Trouble {
        PAUSES,
        DIES_UNAWARE,
        COMMITS_AND_DIES_UNHEARD
    }

    @ParameterizedTest
    @CsvSource({
        "PAUSES,true",
        "PAUSES,false",
        "DIES_UNAWARE,true",
        "COMMITS_AND_DIES_UNHEARD,true",
        "COMMITS_AND_DIES_UNHEARD,false"
    })
    void itIsAppliedOnceAndAnsweredThoughItsLeader(Trouble trouble, boolean senderHasAReplica) {
        run(1, 3, () -> {
            SimulatedMachine leader = leader();
            SimulatedMachine sender = cluster.machines().stream()
                    .filter(machine -> !machine.equals(leader) && holders.contains(machine) == senderHasAReplica)
                    .findFirst()
                    .orElseThrow();
            write(sender);
            if (trouble == Trouble.COMMITS_AND_DIES_UNHEARD) {
                cluster.network().cut(leader.id(), sender.id(), SimulatedNetwork.Cut.SILENT);
            } else {
                leader.process().pause(2 * SECOND);
            }
            if (trouble != Trouble.PAUSES) {
                world.after(SECOND / 5, leader::kill);
                world.after(2 * SECOND, leader::start);
            }

            write(sender);

            cluster.network().heal();
            world.sleep(3 * SECOND);
            write(sender);
        });
    }
}
