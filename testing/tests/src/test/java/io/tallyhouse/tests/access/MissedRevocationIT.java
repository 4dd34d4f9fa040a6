package io.tallyhouse.tests.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.model.access.TenantRole;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class MissedRevocationIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(3)
            .with("member.node1.roles", "catalog")
            .with("member.node2.roles", "store")
            .with("member.node3.roles", "worker")
            .with("cluster.shards", 1);

    @Test
    void aNodeThatWasDownLearnsOfItFromAPeerWhileTheHomeShardIsDown() throws Exception {
        TestNode store = cluster.node("node2");
        Tallyhouse elsewhere = cluster.clientOf(List.of(cluster.node("node3")));
        Tenant tenant = elsewhere.tenant(cluster.newTenant());
        Table table = Clicks.create(tenant, "events");
        Tenant reader = elsewhere.tenant(tenant.access().create("reader", TenantRole.READ));
        StorageKeys revoked = reader.table(table.name()).pin().storage().keys();
        StorageKeys valid = table.pin().storage().keys();
        String file = table.location().replaceFirst("s3://[^/]+", "") + "/data/none";
        String token = reader.token();
        store.stop();
        tenant.access().revoke("reader");
        cluster.restartAndSettle();

        cluster.node("node1").kill();
        assertThat(S3Call.send(store, valid, "GET", file, "").status()).isEqualTo(404);
        await().atMost(TestCluster.PATIENCE)
                .until(() -> S3Call.send(store, revoked, "GET", file, "").status() == 503);
        assertThat(S3Call.send(store, valid, "GET", file, "").status()).isEqualTo(404);
        assertThat(exchange(store, token)).isEqualTo(429);
        assertThat(exchange(store, tenant.token())).isEqualTo(200);
    }

    private static int exchange(TestNode node, String token) {
        String form = "grant_type=urn:ietf:params:oauth:grant-type:token-exchange&subject_token=" + token;
        return Answer.to("POST", node.url().resolve("/v1/oauth/tokens"), Map.of(), form)
                .status();
    }
}
