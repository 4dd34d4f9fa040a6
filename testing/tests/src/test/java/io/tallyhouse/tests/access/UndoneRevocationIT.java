package io.tallyhouse.tests.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.tests.client.CommandRun;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class UndoneRevocationIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(1).with("cluster.shards", 1);

    @Test
    void aRebuildBringsNoRevokedSecretBack() throws Exception {
        TestNode node = cluster.node("node1");
        TenantCredentials owner = cluster.newTenant();
        Tenant tenant = cluster.client().tenant(owner);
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

        await().atMost(TestCluster.PATIENCE)
                .untilAsserted(() -> assertThat(run("tenant list")).anyMatch(line -> line.contains("suspended")));
        assertThatThrownBy(() -> cluster.client().tenant(reader).token()).hasMessageContaining("suspended");

        run("credential revoke reader --as-operator --tenant " + owner.name());
        run("tenant resume " + owner.name());
        assertThat(cluster.client().tenant(owner).token()).isNotEmpty();
        assertThatThrownBy(() -> cluster.client().tenant(reader).token()).hasMessageNotContaining("suspended");
    }

    @Test
    void norDoesACopyThatStartsAfterAReboot() throws Exception {
        TestNode node = cluster.node("node1");
        Tenant tenant = cluster.client().tenant(cluster.newTenant());
        TenantCredentials reader = tenant.access().create("reader", TenantRole.READ);
        node.stop();
        node.saveDisk();
        cluster.restartAndSettle();
        tenant.access().revoke("reader");
        node.powerOff();
        node.rollBackDisk();

        cluster.restartAndSettle();

        KnownBug.stillFails(
                "Expecting code to raise a throwable",
                () -> assertThatThrownBy(() -> cluster.client().tenant(reader).token()));
    }

    private List<String> run(String words) {
        return CommandRun.of(words, "--dir", cluster.directory()).lines();
    }
}
