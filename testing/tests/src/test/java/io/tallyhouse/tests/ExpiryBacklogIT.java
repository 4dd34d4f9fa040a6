package io.tallyhouse.tests;

import static io.tallyhouse.harness.TestCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.bench.load.Metrics;
import io.tallyhouse.bench.scale.CatalogPeer;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableRef;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ExpiryBacklogIT {
    private static final int SNAPSHOTS = 2_000_000;
    private static final int SNAPSHOTS_PER_COMMIT = 1_000;
    private static final String RATE = "maintenance.rows-per-second";
    /** All of them would take 400 s, so however slow a restart is, it falls in the middle of the expiry. */
    private static final int SLOW = 5_000;

    private static final int FAST = 200_000;

    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(1).withHeap("256m").with(RATE, SLOW).with("maintenance.step-rows", 2_000);

    @Test
    void millionsOfSnapshotsExpireInASmallHeapAndGoOnAfterACrash() throws Exception {
        Tenant tenant = CLUSTER.client().tenant(CLUSTER.newTenant());
        keep(tenant, SNAPSHOTS);
        Table table = tenant.createTable(
                TableIdentifier.of(Clicks.NAMESPACE, "events"), Clicks.SCHEMA, PartitionSpec.unpartitioned(), Map.of());
        TableRef ref = TableRef.byId(TableId.fromUuid(table.uuid()).orElseThrow());
        Commit many = Commit.newBuilder()
                .addAllSnapshots(Collections.nCopies(
                        SNAPSHOTS_PER_COMMIT,
                        SnapshotDraft.newBuilder()
                                .setOperation(Operation.APPEND)
                                .build()))
                .build();
        try (CatalogPeer peer =
                new CatalogPeer(CLUSTER.local(), CLUSTER.admin().cluster().shards())) {
            for (int made = 0; made < SNAPSHOTS; made += SNAPSHOTS_PER_COMMIT) {
                peer.catalog()
                        .commits()
                        .commit(ref, many.toBuilder().setBaseSnapshotId(made).build());
            }
        }
        await().atMost(PATIENCE).until(() -> snapshotRows() == SNAPSHOTS);

        keep(tenant, 1);
        long midway = await().atMost(PATIENCE).until(this::snapshotRows, rows -> rows < SNAPSHOTS - 5 * SLOW);
        crashAndRestartAt(SLOW);

        long resumed = await().atMost(PATIENCE).until(this::snapshotRows, rows -> rows > 0);
        assertThat(resumed).as("the rows left when it resumes").isBetween(2L, midway);
        await().atMost(PATIENCE).until(() -> snapshotRows() < resumed);

        crashAndRestartAt(FAST);
        await().atMost(PATIENCE).until(this::snapshotRows, rows -> rows > 0 && rows < SNAPSHOTS * 3 / 4);
        crashAndRestartAt(FAST);
        await().atMost(PATIENCE).until(() -> snapshotRows() == 1);
        assertThat(CLUSTER.admin().check(_ -> {}).problemCount()).isZero();
    }

    private static void crashAndRestartAt(int rowsPerSecond) throws IOException, InterruptedException {
        TestNode node = CLUSTER.nodes().getFirst();
        node.kill();
        node.set(RATE, rowsPerSecond);
        CLUSTER.restartAndSettle();
    }

    private static void keep(Tenant tenant, long snapshots) {
        CLUSTER.admin().setRetention(tenant.name(), new Admin.Retention(null, null, snapshots));
    }

    private long snapshotRows() throws IOException, InterruptedException {
        HttpRequest scrape = HttpRequest.newBuilder(
                        CLUSTER.nodes().getFirst().url().resolve("/metrics"))
                .header("Authorization", "Bearer " + CLUSTER.adminToken())
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            return (long) new Metrics(List.of(http.send(scrape, HttpResponse.BodyHandlers.ofString())
                            .body()))
                    .snapshots();
        }
    }
}
