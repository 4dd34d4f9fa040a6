package io.tallyhouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SimulationTest {
    @Test
    void noSeedBreaksAPromise() {
        Seeds seeds = new Seeds(1, 400, Math.min(8, Runtime.getRuntime().availableProcessors()));

        assertThat(seeds.violations())
                .as("replay one with scripts/simulate SEED")
                .isEmpty();
        assertThat(List.of(
                        "commits",
                        "staged commits",
                        "merged files read",
                        "turns of packing",
                        "outages of the store",
                        "unknown outcomes in the store",
                        "resends",
                        "pinned reads",
                        "deletes",
                        "drops",
                        "crashes",
                        "moves",
                        "full disks",
                        "EMPTY_DISK",
                        "OLD_DISK",
                        "DAMAGED_FILE",
                        "RESTART_AMID_LATE_MESSAGES",
                        "LATE_VOTES_FOR_OLD_DISK",
                        "LOST_DISK_BESIDE_LAGGARD"))
                .allSatisfy(
                        event -> assertThat(seeds.counts().get(event)).as(event).isGreaterThan(50));
        assertThat(List.of("pairs that served", "pairs that were rebuilt"))
                .allSatisfy(
                        event -> assertThat(seeds.counts().get(event)).as(event).isGreaterThan(10));
    }

    @Test
    void noSeedBreaksAPromiseWhileShardsSplit() {
        Seeds seeds = new Seeds(
                Simulation.FIRST_SPLITTING_SEED,
                40,
                Math.min(8, Runtime.getRuntime().availableProcessors()));

        assertThat(seeds.violations())
                .as("replay one with scripts/simulate SEED")
                .isEmpty();
        assertThat(List.of("moved tables", "waits for a split", "crashes"))
                .allSatisfy(
                        event -> assertThat(seeds.counts().get(event)).as(event).isGreaterThan(30));
    }

    /** Classes that are loaded anew have other identity hashes, as they would in another process. */
    @Test
    void aSeedReplaysExactly() throws Exception {
        try (Reloaded again = new Reloaded(List.of())) {
            for (long seed = 1; seed <= 5; seed++) {
                assertThat(again.run(seed))
                        .isEqualTo(Simulation.run(seed, _ -> {}).toString());
            }
        }
    }
}
