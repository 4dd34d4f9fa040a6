package io.tallyhouse.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.harness.Load;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The runbook's commands, under load. */
class OperatorIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(3).with("cluster.shards", 3);

    @Test
    void aDeadRootGroupStopsOnlyChangesToTheClusterAndADiskCanBeVouchedForMeanwhile() throws Exception {
        try (Load load = new Load(cluster)) {
            await().atMost(TestCluster.PATIENCE).until(() -> run("status").exitCode() == 0);
            run("nodes drain node1").failsWith(3, "add one first");

            // A file in place of its directory keeps this one replica from opening.
            for (TestNode node : cluster.otherThan(cluster.node("node3"))) {
                node.stop();
                Path root = node.disk().resolve("replicas/groups/0");
                Files.move(root, node.disk().resolve("root"));
                Files.createFile(root);
                cluster.restartAndSettle();
            }
            load.awaitCommits(10);
            assertThat(run("status").out()).containsPattern("root +- .* down").contains("3 of 3 shards healthy");
            // It is 5 unless every attempt was answered, since one that still waits for the root may yet be applied.
            assertThat(run("shards 4 --timeout 4").exitCode()).isIn(4, 5);
            assertThat(cluster.admin().cluster().shards()).hasSize(3);

            // node2 is held meanwhile, or it and node3 might record that node1 is out, and then need nobody's word.
            TestNode rebooted = cluster.node("node3");
            cluster.node("node2").pause();
            cluster.node("node1").kill();
            rebooted.powerOff();
            cluster.node("node2").resume();
            rebooted.start();
            rebooted.awaitListening();
            await().atMost(TestCluster.PATIENCE)
                    .untilAsserted(() -> assertThat(run("status").out())
                            .containsPattern("node1 .* silent for")
                            .containsPattern("node3 .* store catching up")
                            .contains("0 of 3 shards healthy", "run `tallyhouse nodes vouch` for node3"));
            assertThat(RawHttp.send("GET", cluster.node("node2").url().resolve("/health"), "", "")
                            .body())
                    .contains("is stopped", "nodes vouch");
            run("nodes vouch node3").lines();
            load.awaitCommits(10);
            load.stopAndVerify();
        }
    }

    private CommandRun run(String words) {
        return CommandRun.of(words, "--dir", cluster.directory());
    }
}
