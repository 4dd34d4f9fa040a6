package io.tallyhouse.tests;

import io.tallyhouse.harness.Load;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Unlike with three, each node here routes to shards and objects of which it holds no copy. */
class FiveNodesIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(5).with("cluster.shards", 10);

    @Test
    void aNodeOutsideTheRootGroupIsKilledAndRejoinsWithAnEmptyDisk() throws Exception {
        try (Load load = new Load(cluster)) {
            TestNode outsider = cluster.node("node5");
            outsider.kill();
            load.awaitCommits(5);
            outsider.wipeDisk();
            cluster.restartAndSettle();

            cluster.node("node1").kill();
            load.awaitCommits(5);
            load.stopAndVerify();
        }
    }
}
