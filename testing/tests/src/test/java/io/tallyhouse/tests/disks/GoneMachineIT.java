package io.tallyhouse.tests.disks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.harness.Load;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.tests.client.CommandRun;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An ordinary week under load: one machine is away, the others reboot, and nobody is called. */
@Tag("own-cores-6")
class GoneMachineIT {
    static final Duration GONE_FOR = Duration.ofSeconds(30);

    private static final Duration HEALS_WITHIN = Duration.ofSeconds(15);

    @RegisterExtension
    final TestCluster cluster = new TestCluster(3);

    /** A machine that loses its power closes no connection, as a paused process does not. */
    @ParameterizedTest(name = "silently: {0}")
    @ValueSource(booleans = {false, true})
    void eitherSurvivorHealsAfterEachRebootAndTheThirdStandsInOnceItIsBack(boolean silently) throws Exception {
        TestNode first = cluster.node("node1");
        TestNode second = cluster.node("node2");
        TestNode gone = cluster.node("node3");
        try (Load load = new Load(cluster)) {
            if (silently) {
                gone.pause();
            } else {
                gone.kill();
            }
            Thread.sleep(GONE_FOR);
            reboot(first, load);
            reboot(second, load);
            reboot(first, load);

            gone.powerOff();
            gone.start();
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> CommandRun.of("status --dir", cluster.directory()), status -> status.exitCode() == 0);
            second.powerOff();
            load.awaitCommits(10);
            load.stopAndVerify();
        }
    }

    private static void reboot(TestNode node, Load load) throws IOException {
        node.powerOff();
        long startedNanos = System.nanoTime();
        node.start();
        Duration healedAfter = load.timeToResume(startedNanos);
        System.out.println(node + " healed after " + healedAfter);
        assertThat(healedAfter).as("the outage after %s's start", node).isLessThan(HEALS_WITHIN);
    }
}
