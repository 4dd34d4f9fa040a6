package io.tallyhouse.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A commit with a receipt does not count its file's copies, so repair alone must restore them. */
class UploadReceiptsIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(3);

    @Test
    void aFileThatLostACopyBeforeItsCommitOutlivesItsOtherHolder() throws Exception {
        TestNode lastHolder = cluster.node("node1");
        TestNode forgetful = cluster.node("node2");
        Table table = Clicks.create(cluster.client().tenant(cluster.newTenant()), "events");
        cluster.node("node3").kill();
        Commit commit = Commit.append(table.write(Clicks.rows(1)));
        forgetful.kill();
        forgetful.wipeDisk();
        cluster.restartAndSettle();

        assertThat(table.commit(commit)).isEqualTo(1);

        await().atMost(TestCluster.PATIENCE)
                .untilAsserted(() -> assertThat(metrics(forgetful))
                        .containsPattern("(?m)^store_recovering\\S* 0\\.0$")
                        .containsPattern("(?m)^store_copies_wanted(\\{\\S*)? 0\\.0$"));
        lastHolder.kill();
        assertThat(Clicks.readIds(table)).containsExactly(1L);
    }

    private String metrics(TestNode node) throws Exception {
        return RawHttp.send("GET", node.url().resolve("/metrics"), cluster.adminToken(), "")
                .body();
    }
}
