package io.tallyhouse.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clock is simulated, so these times do not depend on the machine. */
class SilentLeaderTest extends ScriptedRun {
    private static final long SILENCE = SECOND * 7 / 10;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aPunctualLeaderIsReplacedBeforeTheWholeTimeout(long seed) {
        run(seed, 3, () -> {
            world.sleep(12 * SECOND);

            assertThat(isReplacedWhileSilentFor(SILENCE)).isTrue();
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void oneThatHasLatelyBeenLateIsNot(long seed) {
        run(seed, 3, () -> {
            world.sleep(12 * SECOND);
            assertThat(isReplacedWhileSilentFor(SECOND * 28 / 100)).isFalse();
            world.sleep(2 * SECOND);

            assertThat(isReplacedWhileSilentFor(SILENCE)).isFalse();
        });
    }

    private boolean isReplacedWhileSilentFor(long nanos) {
        SimulatedMachine leader = leader();
        List<SimulatedMachine> followers =
                holders.stream().filter(machine -> !machine.equals(leader)).toList();
        followers.forEach(follower -> cut(leader, follower));
        world.sleep(nanos);
        boolean replaced =
                followers.stream().anyMatch(follower -> follower.led().contains(1));
        cluster.network().heal();
        return replaced;
    }
}
