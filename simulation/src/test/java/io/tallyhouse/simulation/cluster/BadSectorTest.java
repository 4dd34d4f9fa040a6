package io.tallyhouse.simulation.cluster;

import org.junit.jupiter.api.Test;

class BadSectorTest extends ScriptedRun {
    @Test
    void aNodeWhoseLogCannotBeReadStartsAndRejoins() {
        run(1, 3, () -> {
            Machine struck = holders.getFirst();
            write(struck);
            struck.kill();
            struck.spoilFirstLogSegment();
            struck.start();
            write(struck);
        });
    }
}
