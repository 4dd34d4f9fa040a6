package io.tallyhouse.tests.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.tests.client.CommandRun;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NewShardsIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(3).with("cluster.shards", 1);

    /** A restore adds the shards that its backup needs in the same way. */
    @Test
    void aShardIsAddedWhileANodeIsDownAndGetsItsThirdReplicaLater() throws Exception {
        cluster.node("node1").kill();
        await().atMost(TestCluster.PATIENCE)
                .ignoreExceptions()
                .until(() ->
                        cluster.admin().cluster().node("node1").orElseThrow().silentSeconds() > 8);

        assertThat(CompletableFuture.supplyAsync(() -> CommandRun.of("shards 2 --wait --dir", cluster.directory())
                        .exitCode()))
                .succeedsWithin(TestCluster.PATIENCE)
                .isEqualTo(0);
        awaitSecondShardOn(2);

        cluster.node("node1").start();
        awaitSecondShardOn(3);
    }

    private void awaitSecondShardOn(int nodes) {
        await().atMost(TestCluster.PATIENCE)
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(cluster.admin().cluster().shards())
                        .anyMatch(shard -> shard.id() == 2
                                && shard.leader() != null
                                && shard.replicas().size() == nodes
                                && shard.movingTo().isEmpty()));
    }
}
