package io.tallyhouse.engines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Streams;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.Timeouts;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.model.access.TenantRole;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;

/** The native side of a scenario: one tenant's tables of {@link Clicks}. */
final class Lake {
    static final String MAX_SNAPSHOTS = "history.expire.max-snapshots-to-keep";
    static final Map<String, String> NO_COMPACTION = Map.of("compaction.enabled", "false");

    /** The server does not hurry to compact a table with fewer than 64 new files. */
    static final long LAST_BEFORE_COMPACTION = 80;

    private static final int UPLOADS_AT_ONCE = 8;

    private final TestCluster cluster;
    private final TenantCredentials credentials;
    private final Tenant tenant;
    private int readers;

    Lake(TestCluster cluster) {
        this.cluster = cluster;
        credentials = cluster.newTenant();
        tenant = cluster.client().tenant(credentials);
    }

    /** Its maintenance acts within a second or two. */
    static TestCluster newCluster() {
        return new TestCluster(3)
                .with("cluster.shards", 3)
                .with("maintenance.poll-ms", 100)
                .with("maintenance.lease-seconds", 5)
                .with("compaction.quiet-seconds", 1);
    }

    TestNode node() {
        return cluster.nodes().getFirst();
    }

    Tenant tenant() {
        return tenant;
    }

    String credential() {
        return credentials.clientId() + ":" + credentials.clientSecret();
    }

    String newReadersCredential() {
        TenantCredentials reader = tenant.access().create("reader-" + readers++, TenantRole.READ);
        return reader.clientId() + ":" + reader.clientSecret();
    }

    Table create(String name, Map<String, String> properties) {
        return tenant.createTable(
                TableIdentifier.of(Clicks.NAMESPACE, name), Clicks.SCHEMA, PartitionSpec.unpartitioned(), properties);
    }

    /** The usual client sends a slow post to a second node, whose copy of the file is then an orphan. */
    void postOnce(Table table, long... ids) {
        try (Tallyhouse patient =
                Tallyhouse.connect(List.of(node().url()), new Timeouts(TestCluster.PATIENCE, TestCluster.PATIENCE))) {
            patient.tenant(credentials).table(table.name()).append(Clicks.rows(ids));
        }
    }

    Table table(String name) {
        return tenant.table(TableIdentifier.of(Clicks.NAMESPACE, name));
    }

    /** One commit for each id from {@code first} to {@code last}. */
    static void appendEach(Table table, long first, long last) {
        LongStream.rangeClosed(first, last).forEach(id -> appendFiles(table, id, id));
    }

    /** One commit, with a file for each id. */
    static void appendFiles(Table table, long first, long last) {
        // An engine that creates a table makes every column optional, so the schema may not be that of Events.
        Record blank = GenericRecord.create(table.schema());
        table.commit(Commit.append(LongStream.rangeClosed(first, last)
                .mapToObj(id -> List.of(blank.copy("id", id, "name", "event " + id)))
                .gather(Gatherers.mapConcurrent(UPLOADS_AT_ONCE, table::write))
                .flatMap(List::stream)
                .toList()));
    }

    /** Rows as "id|name", sorted as text. */
    static List<String> rows(Table table) {
        try (Pin pin = table.pin()) {
            return rows(pin);
        }
    }

    static List<String> rows(Pin pin) {
        try (CloseableIterable<Record> rows = pin.rows()) {
            return text(rows);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    /** What {@link #rows} gives for unchanged events. */
    static List<String> events(long first, long last) {
        return text(Clicks.rows(LongStream.rangeClosed(first, last).toArray()));
    }

    /** Commits an equality delete to a table that has one snapshot. */
    static void deleteByFirstColumn(Table table, Object value) {
        Record key = GenericRecord.create(table.schema()).copy(table.schema().findColumnName(1), value);
        DataFile keys = table.write(List.of(key)).getFirst();
        DeleteFile delete = FileMetadata.deleteFileBuilder(table.spec())
                .ofEqualityDeletes(1)
                .withPath(keys.location())
                .withFileSizeInBytes(keys.fileSizeInBytes())
                .withRecordCount(1)
                .build();
        table.commit(Commit.delete(List.of(delete), List.of()).readAt(1));
    }

    static void enableCompaction(Table table) {
        table.updateProperties(properties -> properties.set("compaction.enabled", "true"));
    }

    /** Adds events up to {@link #LAST_BEFORE_COMPACTION}, and waits until compaction has replaced the older data files. */
    static void fillAndCompact(Table table, long firstId) {
        List<String> before =
                table.files().dataFiles().stream().map(DataFile::location).toList();
        appendFiles(table, firstId, LAST_BEFORE_COMPACTION);
        await().atMost(TestCluster.PATIENCE)
                .untilAsserted(() -> assertThat(table.files().paths()).doesNotContainAnyElementsOf(before));
    }

    /** Waits until the server's own expiry has left only the head. */
    static void expireHistory(Table table) {
        table.updateProperties(properties -> properties.set(MAX_SNAPSHOTS, "1"));
        awaitSnapshots(table, 1);
    }

    static void awaitSnapshots(Table table, int count) {
        await().atMost(TestCluster.PATIENCE).until(() -> table.snapshots().count() == count);
    }

    private static List<String> text(Iterable<Record> rows) {
        return Streams.stream(rows)
                .map(row -> row.getField("id") + "|" + row.getField("name"))
                .sorted()
                .toList();
    }
}
