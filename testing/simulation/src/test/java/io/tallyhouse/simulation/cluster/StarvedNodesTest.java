package io.tallyhouse.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node stalls again and again for longer than the timeout, so no other leader would do better. */
class StarvedNodesTest extends ScriptedRun {
    private boolean starved;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theElectionsDieDown(long seed) {
        run(seed, 3, () -> {
            starveFor(50 * SECOND);
            assertThat(electionsIn(50 * SECOND)).isLessThanOrEqualTo(1);
            starved = false;
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void afterwardsALeaderIsReplacedAsFastAsEver(boolean dies) {
        run(1, 3, () -> {
            starveFor(50 * SECOND);
            starved = false;
            world.sleep((dies ? 4 : 18) * SECOND);
            SimulatedMachine leader = leader();
            if (dies) {
                leader.kill();
                world.after(2 * SECOND, leader::start);
            } else {
                leader.process().pause(2 * SECOND);
            }
            assertThat(electionsIn(SECOND * 8 / 10)).isOne();
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void oneNodeThatKeepsStallingIsAlwaysReplacedPromptly(long seed) {
        run(seed, 3, () -> {
            SimulatedMachine sick = leader();
            for (int stall = 0; stall < 6; stall++) {
                sick.process().pause(2 * SECOND);
                assertThat(electionsIn(SECOND * 19 / 10)).isOne();
                world.sleep(2 * SECOND);
                world.await(sick.ask(node -> node.replicas().transferLeadership(1, sick.id()), Duration.ofSeconds(5)));
                world.sleep(2 * SECOND);
            }
        });
    }

    private void starveFor(long nanos) {
        starved = true;
        holders.forEach(machine -> stallAfter(0, machine));
        world.sleep(nanos);
    }

    private void stallAfter(long nanos, SimulatedMachine machine) {
        world.after(nanos + world.chance().nanos(1500, 4000), () -> {
            if (starved) {
                long stall = world.chance().nanos(1100, 1900);
                machine.process().pause(stall);
                stallAfter(stall, machine);
            }
        });
    }

    private int electionsIn(long nanos) {
        int elections = 0;
        for (long end = world.nowNanos() + nanos; world.nowNanos() < end; ) {
            List<SimulatedMachine> before = leaders();
            world.sleep(SECOND / 50);
            elections += before.containsAll(leaders()) ? 0 : 1;
        }
        return elections;
    }

    private List<SimulatedMachine> leaders() {
        return holders.stream()
                .filter(machine -> machine.isUp() && machine.led().contains(1))
                .toList();
    }
}
