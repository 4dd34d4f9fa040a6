package io.tallyhouse.simulation.cluster;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While one of three is out, either of the others recovers from the other alone. */
class MemberOutTest extends ScriptedRun {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void eitherSurvivorOfASilentMachineHealsAfterEachReboot(long seed) {
        run(seed, 3, () -> {
            SimulatedMachine dead = leader();
            List<SimulatedMachine> survivors = otherThan(dead);
            survivors.forEach(survivor -> cut(dead, survivor));
            world.sleep(30 * SECOND);
            for (SimulatedMachine rebooted : List.of(survivors.getFirst(), survivors.getLast(), survivors.getFirst())) {
                write(rebooted);
                rebooted.losePower();
                world.sleep(5 * SECOND);
                rebooted.start();
                world.sleep(2 * SECOND);
                read(rebooted);
            }
            cluster.network().heal();
        });
    }

    /** Had the leader and the newcomer committed alone, the leader's old disk would recover from a peer without that. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aReturningMemberDoesNotCountUntilBothSurvivorsKnowOfIt(long seed) {
        run(seed, 3, () -> {
            SimulatedMachine leader = leader();
            SimulatedMachine partner = otherThan(leader).getFirst();
            SimulatedMachine returning = otherThan(leader).getLast();
            returning.kill();
            world.sleep(3 * SECOND);
            leader.drive().backUp();
            cut(partner, leader);
            returning.start();
            world.sleep(SECOND * 3 / 4);
            attempt(() -> write(leader));

            returning.kill();
            leader.losePower();
            leader.drive().restoreBackup();
            cluster.network().heal();
            leader.start();
            world.sleep(5 * SECOND);
            read(partner);
            returning.start();
        });
    }

    /** With its own demotion in its log, it could neither stand nor vote for a partner that lacks that entry. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aMemberThatReturnsBeforeItsDemotionCommitsCanStillElectALeader(long seed) {
        run(seed, 3, () -> {
            SimulatedMachine leader = leader();
            SimulatedMachine partner = otherThan(leader).getFirst();
            SimulatedMachine returning = otherThan(leader).getLast();
            returning.kill();
            world.sleep(SECOND * 14 / 10);
            cut(partner, leader);
            world.sleep(SECOND * 3 / 10);
            returning.start();
            world.sleep(SECOND / 2);

            leader.kill();
            world.sleep(5 * SECOND);
            write(partner);

            cluster.network().heal();
            leader.start();
        });
    }

    private List<SimulatedMachine> otherThan(SimulatedMachine excluded) {
        return holders.stream().filter(holder -> holder != excluded).toList();
    }
}
