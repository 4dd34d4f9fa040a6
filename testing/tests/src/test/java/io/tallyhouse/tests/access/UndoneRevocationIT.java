package io.tallyhouse.tests.access;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.access.TenantRole;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class UndoneRevocationIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(1).with("cluster.shards", 1);

    @Test
    void aRebuildBringsNoRevokedSecretBack() throws Exception {
        TestNode node = cluster.node("node1");
        Tenant tenant = cluster.client().tenant(cluster.newTenant());
        TenantCredentials reader = tenant.access().create("reader", TenantRole.READ);
        node.stop();
        node.saveDisk();
        cluster.restartAndSettle();
        tenant.access().revoke("reader");
        node.stop();
        node.rollBackDisk();
        node.start();
        await().atMost(TestCluster.PATIENCE)
                .ignoreExceptions()
                .until(() -> cluster.admin().planRebuild().size() == 2);
        cluster.admin().rebuild(cluster.admin().planRebuild());

        KnownBug.stillFails(
                "Expecting code to raise a throwable",
                () -> assertThatThrownBy(() -> cluster.client().tenant(reader).token()));
    }
}
