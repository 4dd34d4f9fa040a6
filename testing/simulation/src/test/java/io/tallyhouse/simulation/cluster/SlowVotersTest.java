package io.tallyhouse.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On slow disks or starved cores, votes take longer than a candidacy usually lasts. */
class SlowVotersTest extends ScriptedRun {
    /** A hand-over that fails leaves the shard with no leader for seconds, and is then tried again. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aNodeThatHasSeenHowLongTheyTakeCanBeHandedTheLead(long seed) {
        run(seed, 3, () -> {
            SimulatedMachine preferred = holders.getFirst();
            SimulatedMachine other = holders.getLast();
            handTo(other);
            holders.forEach(machine -> machine.process().slowDisk(SECOND * 4 / 10));
            handTo(preferred);
            while (preferred.led().contains(1)) {
                handTo(other);
            }

            handTo(preferred);

            assertThat(preferred.led()).contains(1);
            holders.forEach(machine -> machine.process().slowDisk(0));
        });
    }

    private void handTo(SimulatedMachine successor) {
        attempt(() -> world.await(
                successor.ask(node -> node.replicas().transferLeadership(1, successor.id()), Duration.ofSeconds(5))));
        world.sleep(10 * SECOND);
    }
}
