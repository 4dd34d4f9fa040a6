package io.tallyhouse.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BadSectorTest extends ScriptedRun {
    @Test
    void aNodeWhoseLogCannotBeReadStartsAndRejoins() {
        run(1, 3, () -> {
            SimulatedMachine struck = holders.getFirst();
            write(struck);
            struck.kill();
            struck.setFirstLogSegmentReadable(false);
            struck.start();
            write(struck);
        });
    }

    @Test
    void theOnlyNodeKeepsItsLogUntilItCanBeReadAgain() {
        run(1, 1, () -> {
            SimulatedMachine only = holders.getFirst();
            write(only);
            only.kill();
            only.setFirstLogSegmentReadable(false);
            only.start();
            world.sleep(SECOND);
            assertThat(only.isUp()).isFalse();

            only.setFirstLogSegmentReadable(true);
            only.start();
            write(only);
        });
    }
}
