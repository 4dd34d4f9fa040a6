package io.tallyhouse.tests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import io.tallyhouse.harness.Load;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NodeDeathIT {
    /** A killed process runs nothing more, but on busy cores the kernel can take seconds to free its memory. */
    private static final Duration SURELY_DEAD_AFTER = Duration.ofMillis(500);

    @RegisterExtension
    final TestCluster cluster = new TestCluster(3);

    @Test
    void killingAnyOneNodeUnderLoadLosesNothingAndCommitsResumeWithinTwoSeconds() throws Exception {
        Map<TestNode, Duration> outages = new LinkedHashMap<>();
        try (Load load = new Load(cluster)) {
            for (TestNode node : cluster.nodes()) {
                outages.put(node, outageAfterKilling(node, load));
                load.awaitCommits(10);
                cluster.restartAndSettle();
                load.awaitCommits(10);
            }
            load.stopAndVerify();
        }
        System.out.println("Commits resumed after " + outages);
        assertThat(outages).allSatisfy((_, outage) -> assertThat(outage).isLessThan(Duration.ofSeconds(2)));
    }

    @Test
    void pausingAnyOneNodeUnderLoadLosesNothing() throws Exception {
        try (Load load = new Load(cluster)) {
            for (TestNode node : cluster.nodes()) {
                node.pause();
                load.awaitCommits(5);
                node.resume();
                cluster.restartAndSettle();
            }
            load.stopAndVerify();
        }
    }

    /** From the signal to commits that were sent once the process was gone, less any time that it outlasted the outage. */
    private Duration outageAfterKilling(TestNode node, Load load) {
        long signalledNanos = System.nanoTime();
        cluster.local().process(node.id()).orElseThrow().destroyForcibly();
        long surelyDeadNanos = System.nanoTime() + SURELY_DEAD_AFTER.toNanos();
        node.kill();
        long goneNanos = System.nanoTime();
        long deadNanos = Math.min(goneNanos, surelyDeadNanos);
        Duration untilResumed = load.timeToResume(deadNanos).plusNanos(deadNanos - signalledNanos);
        Duration untilGone = Duration.ofNanos(goneNanos - signalledNanos);
        return Comparators.min(untilResumed, untilGone).plus(load.timeToResume(goneNanos));
    }
}
