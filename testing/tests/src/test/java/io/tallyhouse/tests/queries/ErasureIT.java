package io.tallyhouse.tests.queries;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Bytes;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.Table;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.RawDisk;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/**
 * The marker is its column's largest value, so a Parquet file that holds it also has it uncompressed in its footer, and
 * a search of the raw disk finds it.
 */
class ErasureIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1)
            .with("query.result-seconds", 10)
            .with("sql.cache-seconds", 10)
            .with("store.erase-seconds", 2)
            .with("buffer.pack-seconds", 2)
            .with("buffer.repack-seconds", 1)
            .with("iceberg.hold-seconds", 2)
            .with("maintenance.poll-ms", 50);

    private static final String MARKER = "zzz-jo@example";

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
        awaitErasureFromTheCatalog(MARKER);
    }

    @Test
    void norInTheWriteBufferOrInAPackWhoseOtherFilesStay() {
        String marker = "event 987654321";
        Table table = sql.tenant()
                .createTable(
                        TableIdentifier.of("app", "posted"),
                        Clicks.SCHEMA,
                        PartitionSpec.builderFor(Clicks.SCHEMA).identity("id").build(),
                        Map.of());
        // One post makes a file for each partition, so the two are sure to share a pack.
        table.appendFile(Clicks.parquet(1, 987654321), UUID.randomUUID());
        assertThat(table.files().paths()).hasSize(2).allMatch(path -> path.contains("/posted-"));
        await().atMost(TestCluster.PATIENCE)
                .until(() -> !filesWith(marker, "store").isEmpty());

        sql.queries().run("DELETE FROM app.posted WHERE id > 1");
        table.updateProperties(change -> change.set("history.expire.max-snapshots-to-keep", "1"));

        await().atMost(TestCluster.PATIENCE)
                .until(() -> filesWith(marker, "store").isEmpty());
        awaitErasureFromTheCatalog(marker);
        assertThat(Clicks.readIds(table)).containsExactly(1L);
    }

    /** A partition's value is in the keys of rows, too. */
    @Test
    void norOnTheCatalogsDisk() {
        Map<String, String> removals = new LinkedHashMap<>();
        removals.put("deleted", "DELETE FROM deleted WHERE id = 2");
        removals.put("updated", "UPDATE updated SET email = 'gone' WHERE id = 2");
        removals.put("emptied", "DELETE FROM emptied");
        removals.put("replaced", "CREATE OR REPLACE TABLE replaced AS SELECT 1 AS id");
        for (String table : removals.keySet()) {
            sql.queries().run("CREATE TABLE %s (id BIGINT, email VARCHAR) PARTITIONED BY (email)".formatted(table));
            sql.table(table).events().post("id,email\n1,ann@example\n2,zzz@" + table);
            sql.queries().run("INSERT INTO %s VALUES (2, 'zzz@%s')".formatted(table, table));
            sql.table(table).load();
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> !catalogRowsWith("zzz@" + table).isEmpty());
        }

        removals.forEach((table, statement) -> {
            sql.queries().run(statement);
            sql.table(table).updateProperties(change -> change.set("history.expire.max-snapshots-to-keep", "1"));
        });

        awaitErasureFromTheCatalog("zzz@");
    }

    private static void awaitErasureFromTheCatalog(String marker) {
        await().atMost(TestCluster.PATIENCE).untilAsserted(() -> {
            assertThat(catalogRowsWith(marker)).isEmpty();
            assertThat(filesWith(marker, "replicas")).isEmpty();
        });
    }

    /** RocksDB's files are compressed, so a search of their bytes can miss what they hold. */
    private static List<String> catalogRowsWith(String marker) {
        List<String> found = new ArrayList<>();
        RocksDB.loadLibrary();
        try (Stream<Path> files = Files.walk(CLUSTER.nodes().getFirst().disk().resolve("replicas"));
                Options options = new Options();
                ReadOptions reading = new ReadOptions()) {
            for (Path file :
                    files.filter(file -> file.toString().endsWith(".sst")).toList()) {
                try (SstFileReader reader = new SstFileReader(options)) {
                    reader.open(file.toString());
                    try (SstFileReaderIterator row = reader.newIterator(reading)) {
                        for (row.seekToFirst(); row.isValid(); row.next()) {
                            String text = new String(Bytes.concat(row.key(), row.value()), ISO_8859_1);
                            if (text.contains(marker)) {
                                found.add(BaseEncoding.base16().encode(row.key()) + " "
                                        + text.replaceAll("\\P{Graph}", "."));
                            }
                        }
                    }
                }
            }
            return found;
        } catch (IOException | UncheckedIOException | RocksDBException changedMeanwhile) {
            return catalogRowsWith(marker);
        }
    }

    private List<String> placesWithMarker(Table table) {
        Map<String, Boolean> places = new LinkedHashMap<>();
        places.put("store", !filesWith(MARKER, "store").isEmpty());
        places.put("cache", !filesWith(MARKER, "sql").isEmpty());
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

    private static List<String> filesWith(String marker, String directory) {
        return RawDisk.filesWith(
                marker.getBytes(UTF_8), CLUSTER.nodes().getFirst().disk().resolve(directory));
    }
}
