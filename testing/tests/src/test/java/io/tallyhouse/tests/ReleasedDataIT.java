package io.tallyhouse.tests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Pin;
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
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each release leaves a small data directory here, which every later one must open. See docs/internals/formats.md. */
class ReleasedDataIT {
    private static final Path RELEASES = Path.of("src/test/releases");
    private static final TableIdentifier EVENTS = TableIdentifier.of(Clicks.NAMESPACE, "events");
    private static final String TENANT_FILE = "tenant.txt";
    /** It does not compress, so its object is too large for a pack. */
    private static final String LONG_NAME = new BigInteger(Byte.SIZE * 270_000, new Random(1)).toString(16);

    @RegisterExtension
    final TestCluster cluster = new TestCluster(1)
            .with("cluster.shards", 2)
            .with("cluster.placement-groups", 4)
            .with("cluster.secret", "the secret of the test data directories, and of nothing else");

    static List<Path> releases() throws IOException {
        return Archives.in(RELEASES);
    }

    @ParameterizedTest
    @MethodSource("releases")
    void aReleasesDirectoryServesWhatItHeldAndTakesMore(Path archive) throws Exception {
        TestNode node = cluster.nodes().getFirst();
        Archives.unpack(archive, node);
        cluster.restartAndSettle();

        List<String> saved = Files.readAllLines(node.disk().resolve(TENANT_FILE));
        Tenant tenant = cluster.client().tenant(new TenantCredentials(saved.get(0), saved.get(1), saved.get(2)));
        assertThat(tenant.tables(Clicks.NAMESPACE)).containsExactly(EVENTS);
        Table table = tenant.table(EVENTS);
        assertThat(table.schema().findField("country")).isNotNull();
        assertThat(table.load().currentSnapshot().sequenceNumber()).isEqualTo(4);
        assertThat(names(table.pin())).containsOnly(Map.entry(3L, LONG_NAME), Map.entry(4L, "event 4"));
        assertThat(names(table.pin(table.tags().list().get("first")))).containsOnlyKeys(1L, 2L);
        assertThat(table.events().post("{\"id\": 5}").snapshotId()).isEqualTo(5);
        RecordedAnswers.assertKept(archive, node.disk(), cluster);
        assertThat(cluster.admin().check(_ -> {}).problemCount()).isZero();
    }

    @Test
    @EnabledIfSystemProperty(named = "release", matches = ".+")
    void keepThisReleasesDirectory() throws Exception {
        TestNode node = cluster.nodes().getFirst();
        TenantCredentials credentials = cluster.newTenant();
        Tenant tenant = cluster.client().tenant(credentials);
        Table table = tenant.createTable(
                EVENTS,
                Clicks.SCHEMA,
                PartitionSpec.builderFor(Clicks.SCHEMA).truncate("id", 3).build(),
                Map.of("compaction.enabled", "false"));
        List<DataFile> first = table.write(Clicks.rows(1, 2));
        table.tags().create("first", table.commit(Commit.append(first)));
        table.append(List.of(GenericRecord.create(Clicks.SCHEMA).copy("id", 3L, "name", LONG_NAME)));
        table.load();
        Table dropped = Clicks.create(tenant, "dropped");
        dropped.append(Clicks.rows(9));
        tenant.dropTable(dropped.name());
        SampleWarehouse sample = SampleWarehouse.createIn(cluster);
        sample.grow();
        // What came before is flushed to the rows, and what follows is only in the logs.
        node.stop();
        cluster.restartAndSettle();
        table.commit(
                Commit.delete(List.of(), List.of(first.getFirst().location())).onBase(2));
        table.append(Clicks.rows(4));
        table.updateSchema(schema -> schema.addColumn("country", Types.StringType.get()));
        sample.grow();
        sample.finish().writeTo(node.disk());
        node.kill();

        Files.write(
                node.disk().resolve(TENANT_FILE),
                List.of(credentials.name(), credentials.clientId(), credentials.clientSecret()));
        Archives.pack(node.disk(), RELEASES.resolve(System.getProperty("release") + ".zip"));
    }

    private static Map<Long, Object> names(Pin pin) throws IOException {
        try (pin;
                CloseableIterable<Record> rows = pin.rows()) {
            return Streams.stream(rows)
                    .collect(Collectors.toMap(row -> (Long) row.getField("id"), row -> row.getField("name")));
        }
    }
}
