package io.tallyhouse.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.harness.Load;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NodeDeathIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(3);

    @Test
    void killingAnyOneNodeUnderLoadLosesNothingAndCommitsResumeWithinTwoSeconds() throws Exception {
        Map<TestNode, Duration> outages = new LinkedHashMap<>();
        try (Load load = new Load(cluster)) {
            for (TestNode node : cluster.nodes()) {
                long signalledNanos = System.nanoTime();
                node.kill();
                long deadNanos = System.nanoTime();
                outages.put(node, load.timeToResume(deadNanos).plusNanos(deadNanos - signalledNanos));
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
}
