package io.tallyhouse.tests;

import io.tallyhouse.harness.Load;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RestartIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(3);

    @Test
    void killingStoppingOrRebootingAllNodesUnderLoadLosesNothing() throws Exception {
        try (Load load = new Load(cluster)) {
            cluster.nodes().parallelStream().forEach(TestNode::kill);
            cluster.restartAndSettle();
            load.awaitCommits(10);

            cluster.nodes().parallelStream().forEach(TestNode::stop);
            cluster.restartAndSettle();
            load.awaitCommits(10);

            for (TestNode node : cluster.nodes()) {
                node.powerOff();
            }
            cluster.restartAndSettle();
            load.awaitCommits(10);
            load.stopAndVerify();
        }
    }

    @Test
    void twoNodesServeAgainWithoutTheThird() throws Exception {
        try (Load load = new Load(cluster)) {
            cluster.nodes().parallelStream().forEach(TestNode::kill);
            for (TestNode node : cluster.otherThan(cluster.node("node1"))) {
                node.start();
            }
            load.awaitCommits(10);
            load.stopAndVerify();
        }
    }
}
