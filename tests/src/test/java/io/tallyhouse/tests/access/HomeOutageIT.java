package io.tallyhouse.tests.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.tests.harness.Events;
import io.tallyhouse.tests.harness.TestCluster;
import io.tallyhouse.tests.harness.TestNode;
import java.nio.file.Path;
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
        Table table = Events.create(cluster.client().tenant(cluster.newTenant()), "events");
        table.append(Events.rows(1));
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
        Table table = Events.create(tenant, "events");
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
}
