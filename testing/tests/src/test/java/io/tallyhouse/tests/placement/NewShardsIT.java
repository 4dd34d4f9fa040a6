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

        growTo(2);
        awaitShardOn(2, 2);

        cluster.node("node1").start();
        awaitShardOn(2, 3);
    }

    /** The others still take it for up, and so make it a founder. */
    @Test
    void soAreShardsThatAreAskedForJustAfterItDied() throws Exception {
        cluster.node("node3").kill();

        growTo(4);
        awaitShardOn(4, 2);

        cluster.node("node3").start();
        awaitShardOn(4, 3);
    }

    private void growTo(int count) {
        assertThat(CompletableFuture.supplyAsync(
                        () -> CommandRun.of("shards " + count + " --wait --dir", cluster.directory())
                                .exitCode()))
                .succeedsWithin(TestCluster.PATIENCE)
                .isEqualTo(0);
    }

    private void awaitShardOn(int id, int nodes) {
        await().atMost(TestCluster.PATIENCE)
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(cluster.admin().cluster().shards())
                        .anyMatch(shard -> shard.id() == id
                                && shard.leader() != null
                                && shard.replicas().size() == nodes
                                && shard.movingTo().isEmpty()));
    }
}
