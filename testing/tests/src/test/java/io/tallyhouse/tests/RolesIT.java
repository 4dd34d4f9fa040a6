package io.tallyhouse.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.Table;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RolesIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(3)
            .with("member.node1.roles", "worker")
            .with("member.node2.roles", "catalog")
            .with("member.node3.roles", "store")
            .with("compaction.quiet-seconds", 1);

    @Test
    void nodesWithOneRoleEachServeEveryRouteAndCompact() {
        TenantCredentials tenant = cluster.newTenant();
        Table table = Clicks.create(cluster.client().tenant(tenant), "events");
        for (TestNode node : cluster.nodes()) {
            Table through = cluster.signIn(tenant, node).table(table.name());
            // An engine uses only the first, which must not be a node that may have died.
            assertThat(through.storage().keys().endpoints()).startsWith(node.s3Url());
            for (long id = 0; id < 25; id++) {
                through.append(Clicks.rows(id));
            }
        }

        await().atMost(TestCluster.PATIENCE).until(() -> table.head().totalDataFiles() < 75);
        assertThat(Clicks.readIds(table)).hasSize(75);
        assertThat(cluster.admin().cluster().shards())
                .allSatisfy(shard -> assertThat(shard.replicas()).containsExactly("node2"));
        assertThat(cluster.node("node2").disk().resolve("store").toFile().list())
                .containsExactly("identity");
    }
}
