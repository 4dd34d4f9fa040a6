package io.tallyhouse.tests;

import static io.tallyhouse.harness.TestCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Streams;
import io.tallyhouse.client.CheckTotals;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Days of maintenance in seconds. Each test ends by deleting its tenant, which must leave the cluster empty. */
class MaintenanceIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(3)
            .with("iceberg.hold-seconds", 5)
            .with("orphan.grace-seconds", 10)
            .with("request-key.seconds", 20)
            .with("maintenance.lease-seconds", 3)
            .with("maintenance.poll-ms", 200);

    private Tenant tenant;
    private Table table;

    @BeforeEach
    void createTable() {
        tenant = CLUSTER.client().tenant(CLUSTER.newTenant());
        table = tenant.createTable(
                TableIdentifier.of(Clicks.NAMESPACE, "events"),
                Clicks.SCHEMA,
                PartitionSpec.unpartitioned(),
                Map.of("history.expire.max-snapshots-to-keep", "1"));
    }

    @AfterEach
    void deleteTenant() {
        CLUSTER.admin().deleteTenant(tenant.name());
        await().atMost(PATIENCE)
                .until(() -> CLUSTER.admin().tenant(tenant.name()).isEmpty());
        assertThat(check()).isEqualTo(new CheckTotals(0, 0, 0, 0, 0));
    }

    @Test
    void aPinKeepsItsFilesThroughFailoverRestartRenameAndDrop() throws Exception {
        // Two files are in the store, and one is in the shard's buffer.
        LongStream.range(0, 2).forEach(id -> Clicks.uploadAndCommit(table, Clicks.rows(id)));
        table.append(Clicks.rows(2));
        try (Pin pin = table.pin(Duration.ofMinutes(10))) {
            table.commit(
                    Commit.overwrite(table.write(Clicks.rows(3)), table.files().paths())
                            .onBase(3));
            table.commit(
                    Commit.overwrite(table.write(Clicks.rows(4)), table.files().paths())
                            .onBase(4));

            CLUSTER.leaderOf(table).kill();
            assertThat(ids(pin)).containsExactly(0L, 1L, 2L);
            CLUSTER.nodes().forEach(TestNode::kill);
            CLUSTER.restartAndSettle();
            awaitDataFiles(pin.storage().keys(), 4);
            assertThat(ids(pin)).containsExactly(0L, 1L, 2L);

            TableIdentifier renamed = TableIdentifier.of(Clicks.NAMESPACE, "clicks");
            tenant.renameTable(table.name(), renamed);
            assertThat(ids(pin)).containsExactly(0L, 1L, 2L);
            tenant.purgeTable(renamed);
            awaitDataFiles(pin.storage().keys(), 3);
            assertThat(ids(pin)).containsExactly(0L, 1L, 2L);
            assertThat(check().problemCount()).isZero();
        }
        await().atMost(PATIENCE).until(() -> check().equals(new CheckTotals(0, 0, 0, 0, 0)));
    }

    @Test
    void sweepsOrphansAndAbandonedUploadsAndDeletingTheTenantEndsItsPins() throws Exception {
        Clicks.uploadAndCommit(table, Clicks.rows(0));
        table.append(Clicks.rows(1));
        List<DataFile> orphan = table.write(Clicks.rows(2));
        String upload = objectPath("data/abandoned.parquet");
        String uploadId = between(
                        s3(table.storage().keys(), "POST", upload + "?uploads").body(), "UploadId")
                .getFirst();
        assertThat(s3(table.storage().keys(), "PUT", upload + "?partNumber=1&uploadId=" + uploadId)
                        .statusCode())
                .isEqualTo(200);
        assertThat(check().unsweptObjects()).isGreaterThanOrEqualTo(2);

        await().atMost(PATIENCE).until(() -> check().unsweptObjects() == 0);
        assertThatThrownBy(() -> table.commit(Commit.append(orphan)))
                .hasFieldOrPropertyWithValue("failure", Failure.INVALID);
        assertThat(Clicks.readIds(table)).containsExactlyInAnyOrder(0L, 1L);

        // It is never released, so the tenant's deletion must end it.
        table.pin(Duration.ofHours(24));
    }

    private void awaitDataFiles(StorageKeys keys, int count) {
        String listing = "/tallyhouse?list-type=2&prefix=" + table.uuid() + "%2Fdata%2F";
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(between(s3(keys, "GET", listing).body(), "Key"))
                        .hasSize(count));
    }

    private String objectPath(String path) {
        return table.location().substring("s3:/".length()) + "/" + path;
    }

    private static CheckTotals check() {
        List<CheckTotals.Problem> problems = new ArrayList<>();
        CheckTotals totals = CLUSTER.admin().check(problems::add);
        assertThat(problems).isEmpty();
        return totals;
    }

    private static List<Long> ids(Pin pin) throws IOException {
        try (var rows = pin.rows()) {
            return Streams.stream(rows)
                    .map(row -> (Long) row.getField("id"))
                    .sorted()
                    .toList();
        }
    }

    private static HttpResponse<String> s3(StorageKeys keys, String method, String path) throws Exception {
        URI url = URI.create(CLUSTER.nodes().getFirst().s3Url() + path);
        return RawHttp.send(method, url, keys.sign(method, url, Map.of()), "");
    }

    private static List<String> between(String xml, String element) {
        return Pattern.compile("<" + element + ">([^<]*)")
                .matcher(xml)
                .results()
                .map(found -> found.group(1))
                .toList();
    }
}
