package io.tallyhouse.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.model.Failure;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What full disks must still allow. The random runs check only that they cause no wrong answer, and heal. */
class FullDiskTest extends ScriptedRun {
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aFullLeaderHandsOverAndNoCommandFails(int replicas) {
        run(1, replicas, () -> {
            Machine leader = leader();
            leader.drive().setFreeBytes(0);
            for (int count = 0; count < 2_000; count++) {
                write(leader);
            }
            assertThat(leader.led()).isEmpty();
            leader.drive().setFreeBytes(Long.MAX_VALUE);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void fullDisksRefuseCommandsButServeReadsEvenAfterTheLeaderDies(int replicas) {
        run(1, replicas, () -> {
            holders.forEach(machine -> machine.drive().setFreeBytes(0));
            world.sleep(SECOND);
            for (int count = 0; count < 30; count++) {
                assertThatThrownBy(() -> write(holders.getFirst()))
                        .hasMessageContaining("are full")
                        .hasFieldOrPropertyWithValue("failure", Failure.UNAVAILABLE);
                read(holders.getLast());
                world.sleep(SECOND);
            }
            Machine leader = leader();
            leader.kill();
            Machine survivor =
                    holders.stream().filter(Machine::isUp).findFirst().orElseThrow();
            read(survivor);

            holders.forEach(machine -> machine.drive().setFreeBytes(Long.MAX_VALUE));
            world.sleep(2 * SECOND);
            write(survivor);
            leader.start();
        });
    }
}
