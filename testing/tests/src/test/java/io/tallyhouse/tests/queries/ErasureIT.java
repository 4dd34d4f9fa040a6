package io.tallyhouse.tests.queries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Bytes;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.Table;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.KnownBug;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The marker is its column's largest value, so a Parquet file that holds it also has it uncompressed in its footer, and
 * a search of the raw disk finds it.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ErasureIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1)
            .with("query.result-seconds", 10)
            .with("sql.cache-seconds", 10)
            .with("store.erase-seconds", 2)
            .with("iceberg.hold-seconds", 2)
            .with("maintenance.poll-ms", 50);

    private static final String MARKER = "zzz-jo@example";

    private static boolean erased;

    private final TenantSql sql = TenantSql.newTenant(CLUSTER);

    @Test
    void aDeletedPersonIsInNoFileStatisticCacheOrResult() throws IOException {
        sql.queries().run("CREATE TABLE t (id BIGINT, email VARCHAR)");
        Table table = sql.table("t");
        table.events().post("id,email\n1,ann@example\n2," + MARKER);
        table.events().post("id,email\n3,bo@example");
        // Most of the store's pack stays alive, so it is never compacted for its space.
        sql.queries().run("INSERT INTO t SELECT range, 'a' || md5(range::text) FROM range(10, 3000)");
        sql.queries().run("INSERT INTO t SELECT range, 'b' || md5(range::text) FROM range(3000, 6000)");
        sql.queries().run("INSERT INTO t VALUES (4, 'cy@example'), (5, '%s')".formatted(MARKER));
        Pin pin = table.pin();
        assertThat(manifestsHoldMarker(table)).isTrue();
        Query seen = sql.queries().run("SELECT email FROM t WHERE email = '%s'".formatted(MARKER));
        assertThat(TenantSql.rows(seen).toString()).contains(MARKER);
        assertThat(placesWithMarker(table)).containsExactly("store", "cache", "statistics", "files", "queries");

        assertThat(sql.queries()
                        .run("DELETE FROM t WHERE email = '%s'".formatted(MARKER))
                        .await()
                        .rowsChanged())
                .isEqualTo(2);
        assertThat(manifestsHoldMarker(table)).isFalse();
        table.updateProperties(change -> change.set("history.expire.max-snapshots-to-keep", "1"));
        await().atMost(TestCluster.PATIENCE)
                .untilAsserted(() -> assertThat(placesWithMarker(table)).containsExactly("store"));
        try (pin;
                CloseableIterable<Record> pinned = pin.rows()) {
            assertThat(pinned)
                    .filteredOn(row -> row.getField("email").equals(MARKER))
                    .hasSize(2);
        }

        await().atMost(TestCluster.PATIENCE)
                .untilAsserted(() -> assertThat(placesWithMarker(table)).isEmpty());
        assertThatThrownBy(seen::rows).hasMessageContaining("expired");
        assertThat(sql.rows("SELECT count(*), max(email) FROM t")).containsExactly("[5993,\"cy@example\"]");
        erased = true;
    }

    /** The last step of the test above, apart from it so that the known bug does not mark that one as skipped. */
    @Test
    @Order(Order.DEFAULT + 1)
    void norOnTheCatalogsDisk() {
        assumeTrue(erased);
        KnownBug.stillFails(
                "in the catalog's files",
                () -> assertThat(holdsMarker(CLUSTER.nodes().getFirst().disk().resolve("replicas")))
                        .as("in the catalog's files")
                        .isFalse());
    }

    private List<String> placesWithMarker(Table table) {
        Path disk = CLUSTER.nodes().getFirst().disk();
        Map<String, Boolean> places = new LinkedHashMap<>();
        places.put("store", holdsMarker(disk.resolve("store")));
        places.put("cache", holdsMarker(disk.resolve("sql")));
        places.put("statistics", table.statistics().toString().contains(MARKER));
        places.put(
                "files",
                sql.tenant()
                        .rest()
                        .get(sql.tenant().route(table.name()).to("files"))
                        .toString()
                        .contains(BaseEncoding.base16().encode(MARKER.getBytes(UTF_8))));
        places.put("queries", sql.queries().list().toList().toString().contains(MARKER));
        return List.copyOf(Maps.filterValues(places, found -> found).keySet());
    }

    /** They are compressed, so they are read as an engine reads them. */
    private static boolean manifestsHoldMarker(Table table) throws IOException {
        byte[] list = read(table, table.load().currentSnapshot().manifestListLocation());
        for (GenericRecord manifest : records(list)) {
            if (records(read(table, manifest.get("manifest_path").toString()))
                    .toString()
                    .contains(MARKER)) {
                return true;
            }
        }
        return false;
    }

    private static byte[] read(Table table, String location) {
        return table.storage().read(location, 0, (int) table.storage().sizeBytes(location));
    }

    private static List<GenericRecord> records(byte[] avro) throws IOException {
        try (DataFileStream<GenericRecord> file =
                new DataFileStream<>(new ByteArrayInputStream(avro), new GenericDatumReader<>())) {
            return Lists.newArrayList(file.iterator());
        }
    }

    private static boolean holdsMarker(Path directory) {
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.filter(Files::isRegularFile)
                    .filter(file -> !file.toString().endsWith(".so"))
                    .toList()) {
                if (Bytes.indexOf(Files.readAllBytes(file), MARKER.getBytes(UTF_8)) >= 0) {
                    return true;
                }
            }
            return false;
        } catch (IOException | UncheckedIOException changedMeanwhile) {
            return holdsMarker(directory);
        }
    }
}
