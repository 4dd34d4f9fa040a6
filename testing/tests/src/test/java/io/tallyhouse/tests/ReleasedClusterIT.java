package io.tallyhouse.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Ints;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.tests.releases.Archives;
import io.tallyhouse.tests.releases.RecordedAnswers;
import io.tallyhouse.tests.releases.SampleWarehouse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Each release leaves three directories whose rows hold different parts of one log. See docs/internals/formats.md. */
class ReleasedClusterIT {
    private static final Path RELEASES = Path.of("src/test/released-clusters");
    private static final TableIdentifier EVENTS = TableIdentifier.of(Clicks.NAMESPACE, "events");
    private static final String TENANT_FILE = "tenant.txt";
    private static final int MOST_RESTARTS = 5;

    @RegisterExtension
    final TestCluster cluster = new TestCluster(3)
            .with("cluster.shards", 1)
            .with("cluster.placement-groups", 4)
            .with("cluster.secret", "the secret of the test data directories, and of nothing else");

    static List<Path> releases() throws IOException {
        return Archives.in(RELEASES);
    }

    @ParameterizedTest
    @MethodSource("releases")
    void everyReplicaEndsWithTheSameRowsAndTheTableTakesMore(Path release) throws Exception {
        cluster.nodes().forEach(TestNode::kill);
        for (TestNode node : cluster.nodes()) {
            Archives.unpack(release.resolve(node + ".zip"), node);
        }
        TestNode first = cluster.nodes().getFirst();
        cluster.restartAndSettle();
        cluster.nodes().forEach(TestNode::stop);
        long copies = copiesOfRows();
        // A stop may find a follower a command behind. A restart lets it catch up, and only a copy could mend a drift.
        for (int restarts = 0; restarts < MOST_RESTARTS && differentRows().size() > 1; restarts++) {
            cluster.restartAndSettle();
            cluster.nodes().forEach(TestNode::stop);
        }
        assertThat(differentRows()).singleElement().isNotEqualTo(Map.of());
        assertThat(copiesOfRows())
                .as("copies, once the first start had settled")
                .isEqualTo(copies);

        cluster.restartAndSettle();
        List<String> saved = Files.readAllLines(first.disk().resolve(TENANT_FILE));
        Tenant tenant = cluster.client().tenant(new TenantCredentials(saved.get(0), saved.get(1), saved.get(2)));
        assertThat(tenant.tables(Clicks.NAMESPACE)).containsExactly(EVENTS);
        Table table = tenant.table(EVENTS);
        assertThat(table.schema().findField("country")).isNotNull();
        assertThat(table.events().post("{\"id\": 4}").snapshotId()).isEqualTo(5);
        assertThat(Clicks.readIds(table)).containsExactlyInAnyOrder(2L, 3L, 4L);
        RecordedAnswers.assertKept(release, first.disk(), cluster);
        assertThat(cluster.admin().check(_ -> {}).problemCount()).isZero();
    }

    @Test
    void theNodesAdoptOneClusterIdThoughAllAreKilledAsTheFirstLearnsIt() throws Exception {
        cluster.nodes().forEach(TestNode::kill);
        for (TestNode node : cluster.nodes()) {
            Archives.unpack(releases().getFirst().resolve(node + ".zip"), node);
        }
        for (TestNode node : cluster.nodes()) {
            node.start();
        }
        TestNode first = cluster.nodes().getFirst();
        String adopted = await().atMost(TestCluster.PATIENCE)
                .pollInterval(Duration.ofMillis(1))
                .until(first::clusterId, id -> !id.isEmpty());
        cluster.nodes().forEach(TestNode::kill);

        cluster.restartAndSettle();

        for (TestNode node : cluster.nodes()) {
            await().atMost(TestCluster.PATIENCE).until(node::clusterId, adopted::equals);
        }
    }

    /** A stop flushes the rows. So node1 has all of the log in them, node2 the first part, and node3 none. */
    @Test
    @EnabledIfSystemProperty(named = "release", matches = ".+")
    void keepThisReleasesDirectories() throws Exception {
        TenantCredentials credentials = cluster.newTenant();
        Tenant tenant = cluster.client().tenant(credentials);
        Table table = tenant.createTable(EVENTS, Clicks.SCHEMA);
        List<DataFile> first = table.write(Clicks.rows(1));
        table.commit(Commit.append(first));
        table.append(Clicks.rows(2));
        SampleWarehouse sample = SampleWarehouse.createIn(cluster);
        sample.grow();
        cluster.node("node2").stop();
        cluster.restartAndSettle();
        table.commit(
                Commit.delete(List.of(), List.of(first.getFirst().location())).onBase(2));
        table.append(Clicks.rows(3));
        table.updateSchema(schema -> schema.addColumn("country", Types.StringType.get()));
        tenant.dropTable(Clicks.create(tenant, "dropped").name());
        sample.grow();
        sample.finish().writeTo(cluster.node("node1").disk());
        cluster.restartAndSettle();
        cluster.otherThan(cluster.node("node1")).forEach(TestNode::kill);
        cluster.node("node1").stop();

        Files.write(
                cluster.node("node1").disk().resolve(TENANT_FILE),
                List.of(credentials.name(), credentials.clientId(), credentials.clientSecret()));
        for (TestNode node : cluster.nodes()) {
            Archives.pack(node.disk(), RELEASES.resolve(System.getProperty("release"), node + ".zip"));
        }
    }

    private long copiesOfRows() throws IOException {
        long copies = 0;
        for (TestNode node : cluster.nodes()) {
            copies += node.log().stream()
                    .filter(line -> line.contains("Group 1 copies its rows"))
                    .count();
        }
        return copies;
    }

    private Set<Map<String, String>> differentRows() throws RocksDBException {
        Set<Map<String, String>> different = new HashSet<>();
        for (TestNode node : cluster.nodes()) {
            different.add(tenantsRows(node));
        }
        return different;
    }

    private static Map<String, String> tenantsRows(TestNode node) throws RocksDBException {
        HexFormat hex = HexFormat.of();
        Map<String, String> found = new TreeMap<>();
        try (RocksDB rows = RocksDB.openReadOnly(
                        node.disk().resolve("replicas/groups/1/rows").toString());
                RocksIterator row = rows.newIterator()) {
            for (row.seek(Ints.toByteArray(1)); row.isValid() && isATenants(row.key()); row.next()) {
                found.put(hex.formatHex(row.key()), hex.formatHex(row.value()));
            }
        }
        return found;
    }

    private static boolean isATenants(byte[] key) {
        return key.length > Integer.BYTES && Ints.fromByteArray(key) > 0;
    }
}
