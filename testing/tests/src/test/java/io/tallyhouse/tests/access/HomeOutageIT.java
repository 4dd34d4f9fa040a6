package io.tallyhouse.tests.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.catalog.protocol.home.Keyring;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.model.access.TenantRole;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class HomeOutageIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(2)
            .with("member.node1.roles", "catalog,worker")
            .with("member.node2.roles", "store")
            .with("cluster.shards", 1)
            .with("access.lease-seconds", 2);

    @Test
    void aPinsFilesStayReadableAfterItsTenantsLeaseHasRunOut() throws Exception {
        TestNode store = cluster.node("node2");
        Table table = Clicks.create(cluster.client().tenant(cluster.newTenant()), "events");
        Clicks.uploadAndCommit(table, Clicks.rows(1));
        try (Pin pin = table.pin()) {
            StorageKeys keys = pin.storage().keys();
            String file = pin.files().dataFiles().getFirst().location().replaceFirst("s3://[^/]+", "");

            cluster.node("node1").pause();
            try {
                await().atMost(TestCluster.PATIENCE)
                        .until(() -> S3Call.send(store, keys, "HEAD", "", "").status() == 503);

                assertThat(S3Call.send(store, keys, "GET", file, "").status()).isEqualTo(200);
            } finally {
                cluster.node("node1").resume();
            }
        }
    }

    @Test
    void aNodeThatHasRefusedARevokedKeyRefusesItAfterARestartWithoutTheHomeShard() throws Exception {
        TestNode store = cluster.node("node2");
        Tenant tenant = cluster.client().tenant(cluster.newTenant());
        Table table = Clicks.create(tenant, "events");
        // So that it sees no change, and its first reading already lacks the secret.
        store.stop();
        Tenant reader = cluster.client().tenant(tenant.access().create("reader", TenantRole.READ));
        StorageKeys keys = reader.table(table.name()).pin().storage().keys();
        String file = table.location().replaceFirst("s3://[^/]+", "") + "/data/none";
        tenant.access().revoke("reader");
        cluster.restartAndSettle();
        assertThat(S3Call.send(store, keys, "GET", file, "").status()).isEqualTo(403);
        Path saved = store.disk().resolve("keyrings");
        await().atMost(TestCluster.PATIENCE)
                .until(() -> saved.toFile().list((_, name) -> !name.startsWith(".")) instanceof String[] names
                        && names.length > 0);

        store.stop();
        cluster.restartAndSettle();
        cluster.node("node1").pause();
        try {
            assertThat(S3Call.send(store, keys, "GET", file, "").status()).isEqualTo(503);
        } finally {
            cluster.node("node1").resume();
        }
    }

    @Test
    void soDoesANodeThatTheTenantHadNeverCalled() throws Exception {
        TestNode store = cluster.node("node2");
        Tenant tenant = cluster.clientOf(List.of(cluster.node("node1"))).tenant(cluster.newTenant());
        Table table = Clicks.create(tenant, "events");
        Tenant reader = cluster.clientOf(List.of(cluster.node("node1")))
                .tenant(tenant.access().create("reader", TenantRole.READ));
        StorageKeys keys = reader.table(table.name()).pin().storage().keys();
        String file = table.location().replaceFirst("s3://[^/]+", "") + "/data/none";
        tenant.access().revoke("reader");
        await().atMost(TestCluster.PATIENCE).until(() -> remembered(store).getCredentialsCount() == 1);

        cluster.node("node1").pause();
        try {
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> S3Call.send(store, keys, "HEAD", "", "").status() == 503);
            assertThat(S3Call.send(store, keys, "GET", file, "").status()).isEqualTo(503);
        } finally {
            cluster.node("node1").resume();
        }
    }

    @Test
    void aSuspensionThatEndedBeforeAnOutageStopsNoPinThoughTheTenantHasNotCalledThatNodeSince() throws Exception {
        TestNode store = cluster.node("node2");
        Tallyhouse elsewhere = cluster.clientOf(List.of(cluster.node("node1")));
        Admin operator = elsewhere.admin(cluster.adminToken());
        Tenant tenant = elsewhere.tenant(cluster.newTenant());
        Table table = Clicks.create(tenant, "events");
        Clicks.uploadAndCommit(table, Clicks.rows(1));
        try (Pin pin = table.pin()) {
            StorageKeys keys = pin.storage().keys();
            String file = pin.files().dataFiles().getFirst().location().replaceFirst("s3://[^/]+", "");
            operator.suspend(tenant.name());
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> S3Call.send(store, keys, "GET", file, "").status() == 403);
            await().atMost(TestCluster.PATIENCE).until(() -> remembersASuspension(store));
            store.stop();
            cluster.restartAndSettle();

            operator.resume(tenant.name());
            await().atMost(TestCluster.PATIENCE).until(() -> !remembersASuspension(store));
            // Once another tenant can write, the restarted store needs nothing more from the other node.
            Clicks.uploadAndCommit(Clicks.create(elsewhere.tenant(cluster.newTenant()), "events"), Clicks.rows(1));

            cluster.node("node1").pause();
            try {
                assertThat(S3Call.send(store, keys, "GET", file, "").status()).isEqualTo(200);
            } finally {
                cluster.node("node1").resume();
            }
        }
    }

    private static boolean remembersASuspension(TestNode node) throws IOException {
        return remembered(node).getSuspension().getSuspended();
    }

    private static Keyring remembered(TestNode node) throws IOException {
        File[] kept = node.disk().resolve("keyrings").toFile().listFiles((_, name) -> name.matches("[0-9]+"));
        return kept != null && kept.length > 0
                ? Keyring.parseFrom(Files.readAllBytes(kept[0].toPath()))
                : Keyring.getDefaultInstance();
    }
}
