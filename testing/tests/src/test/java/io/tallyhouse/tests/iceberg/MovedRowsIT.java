package io.tallyhouse.tests.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Streams;
import io.tallyhouse.client.Queries;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.KnownBug;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.GenericFileWriterFactory;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An engine's deletes meet rows that have moved to another spec, or that a restore has brought back. */
class MovedRowsIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1).with("maintenance.poll-ms", 100);

    private final TenantCredentials credentials = CLUSTER.newTenant();
    private final Queries sql = CLUSTER.client().tenant(credentials).queries().in("app");

    @AutoClose
    private final RESTCatalog catalog =
            StockClient.connect(CLUSTER.nodes().getFirst().url(), credentials, Map.of());

    private final Table table = catalog.buildTable(StockClient.name("t"), Clicks.SCHEMA)
            .withPartitionSpec(
                    PartitionSpec.builderFor(Clicks.SCHEMA).truncate("name", 1).build())
            .withProperty("compaction.enabled", "false")
            .create();

    @Test
    void onlyAKeyThatHasMovedIsRefusedHoweverOftenItsFileIsRewritten() throws IOException {
        insertAndMove("(10, 'a'), (30, 'a')");
        sql.run("UPDATE t SET name = 'rewritten'");

        delete(20);
        assertThatThrownBy(() -> delete(30)).hasMessageContaining("may have moved");
    }

    @Test
    void alsoIfTheKeysDoNotFitInMemoryTogether() throws IOException {
        insertAndMove("(10, 'a'), (900000, 'a')");

        delete(LongStream.range(11, 900_000).toArray());
        assertThatThrownBy(() -> delete(LongStream.rangeClosed(11, 900_000).toArray()))
                .hasMessageContaining("may have moved");
    }

    @Test
    void alsoIfOtherRowsStayInItsPartition() throws IOException {
        sql.run("INSERT INTO t VALUES (1, 'a stayer'), (99, 'a stayer')");
        insertAndMove("(10, 'b'), (30, 'a')");

        delete(1, 20);
        assertThatThrownBy(() -> delete(10)).hasMessageContaining("may have moved");
        assertThatThrownBy(() -> delete(30, 99)).hasMessageContaining("may have moved");
        deleteIn(table.spec(), 30);
        delete(30, 99);
    }

    @Test
    void alsoIfTheDeleteIsInAvro() throws IOException {
        sql.run("INSERT INTO t VALUES (1, 'a stayer'), (99, 'a stayer')");
        insertAndMove("(10, 'a'), (30, 'a')");
        table.updateProperties().set("write.format.default", "avro").commit();

        assertThat(keys(firstSpec(), 20).format()).isEqualTo(FileFormat.AVRO);
        delete(20);
        assertThatThrownBy(() -> delete(30)).hasMessageContaining("may have moved");
    }

    @Test
    void alsoIfItsNewSpecHasPartitions() throws IOException {
        sql.run("INSERT INTO t VALUES (10, 'a'), (30, 'a')");
        table.updateSpec().addField("name").commit();
        sql.run("UPDATE t SET name = 'moved'");
        sql.run("UPDATE t SET name = 'rewritten'");

        delete(20);
        assertThatThrownBy(() -> delete(30)).hasMessageContaining("may have moved");
    }

    @ParameterizedTest
    @ValueSource(strings = {"(1, 'a stayer'), (99, 'a stayer')", "(1, 'b stayer')"})
    void alsoIfItsCommitDeletesOtherKeysInTheNewSpec(String stayers) throws IOException {
        sql.run("INSERT INTO t VALUES " + stayers);
        insertAndMove("(10, 'a'), (30, 'a'), (40, 'a')");
        RowDelta missing = table.newRowDelta().addDeletes(keys(firstSpec(), 30)).addDeletes(keys(table.spec(), 10, 40));

        assertThatThrownBy(missing::commit).hasMessageContaining("may have moved");
        table.newRowDelta()
                .addDeletes(keys(firstSpec(), 30))
                .addDeletes(keys(table.spec(), 30))
                .commit();
        assertThat(namesOf(30)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100_000})
    void alsoIfAnotherRowWithThatKeyStays(int othersInItsFile) {
        sql.run("INSERT INTO t VALUES (30, 'a stayer')");
        insertAndMove("(30, 'a') UNION ALL SELECT 100 + range, 'a' || md5(range::TEXT) FROM range(%d)"
                .formatted(othersInItsFile));

        assertThatThrownBy(() -> delete(30)).hasMessageContaining("may have moved");
    }

    @Test
    void alsoOnceItsFirstSpecIsTheTablesAgain() throws IOException {
        insertAndMove("(10, 'a'), (30, 'a')");
        sql.run("INSERT INTO t VALUES (20, 'a newcomer')");
        sql.run("UPDATE t SET name = name || '!'");
        table.updateSpec()
                .addField("name_trunc", Expressions.truncate("name", 1))
                .commit();
        assertThat(table.spec().specId()).isZero();

        delete(15);
        assertThatThrownBy(() -> delete(20)).hasMessageContaining("may have moved");
        assertThatThrownBy(() -> delete(30)).hasMessageContaining("may have moved");
    }

    @Test
    void aStaleRowCanBeDeletedUntilItsSuccessorMayPassForAMovedRow() throws IOException {
        sql.run("INSERT INTO t VALUES (1, 'a stayer'), (30, 'a stale one'), (31, 'a stale one'), (99, 'a stayer')");
        insertAndMove("(50, 'a')");
        sql.run("INSERT INTO t VALUES (30, 'a fresh one'), (31, 'a fresh one'), (32, 'a')");

        delete(30);
        assertThat(namesOf(30)).containsExactly("a fresh one");

        sql.run("UPDATE t SET name = name || '!' WHERE id IN (32, 50)");
        assertThatThrownBy(() -> delete(31)).hasMessageContaining("delete them in SQL");
    }

    @Test
    void upsertsGoOnInTheNewSpecUnlessTheyWouldLeaveAKeyInTheOld() throws IOException {
        sql.run("INSERT INTO t VALUES (1, 'a stayer'), (99, 'a stayer')");
        sql.run("INSERT INTO t VALUES (30, 'a')");
        table.updateSpec().removeField("name_trunc").addField("name").commit();
        sql.run("UPDATE t SET name = name WHERE id = 30");
        expireHistory();

        deleteIn(table.spec(), 20, 30);
        assertThatThrownBy(() -> deleteIn(table.spec(), 99)).hasMessageContaining("rewrite the older files");

        sql.run("UPDATE t SET name = 'a'");
        deleteIn(table.spec(), 99);
        assertThat(namesOf(30)).isEmpty();
        assertThat(namesOf(99)).isEmpty();
        assertThat(namesOf(1)).containsExactly("a");
    }

    @Test
    void aRowIsNotMissedOnceItsMoveHasExpiredAndItsFirstSpecIsTheTablesAgain() throws IOException {
        insertAndMove("(10, 'a'), (30, 'a')");
        table.updateSpec()
                .addField("name_trunc", Expressions.truncate("name", 1))
                .commit();
        expireHistory();

        delete(20);
        assertThatThrownBy(() -> delete(30)).hasMessageContaining("may have moved");
    }

    @Test
    void oneOfTwoRowsWithAKeyIsNotMissedOnceItsMoveHasExpired() {
        sql.run("INSERT INTO t VALUES (30, 'a stayer')");
        insertAndMove("(30, 'a')");
        expireHistory();

        assertThatThrownBy(() -> delete(30)).hasMessageContaining("may have moved");
    }

    @Test
    void afterARestoreAJobMayDropOnlyDanglingPositions() throws IOException {
        String data = unpartitionedFile();
        DeleteFile old = positions(2, data, data + ".gone");
        commitAndRestore(old);

        RewriteFiles losing = table.newRewrite().deleteFile(old).addFile(positions(1, data, data + ".gone"), 4);
        assertThatThrownBy(losing::commit).hasMessageContaining("drops deletes");
        table.newRewrite().deleteFile(old).addFile(positions(2, data), 4).commit();
    }

    @Test
    void alsoIfThereAreTensOfMillions() throws IOException {
        unpartitionedFile();
        DeleteFile old = positions(25_000_001, "a", "b");
        commitAndRestore(old);
        RewriteFiles tidying = table.newRewrite().deleteFile(old);

        KnownBug.stillFails(
                "drops deletes", () -> assertThatCode(tidying::commit).doesNotThrowAnyException());
    }

    private void expireHistory() {
        table.refresh();
        table.updateProperties()
                .set("history.expire.max-snapshots-to-keep", "1")
                .commit();
        sql.run("INSERT INTO t VALUES (2, 'b')");
        await().atMost(Duration.ofMinutes(2)).untilAsserted(() -> {
            table.refresh();
            assertThat(table.snapshots()).hasSize(1);
        });
    }

    private String unpartitionedFile() {
        table.updateSpec().removeField("name_trunc").commit();
        sql.run("INSERT INTO t VALUES (1, 'a'), (2, 'a'), (3, 'a')");
        return CLUSTER.client()
                .tenant(credentials)
                .table(StockClient.name("t"))
                .files()
                .dataFiles()
                .getFirst()
                .location();
    }

    private void commitAndRestore(DeleteFile deletes) {
        var ours = CLUSTER.client().tenant(credentials).table(StockClient.name("t"));
        table.newRowDelta().addDeletes(deletes).commit();
        ours.restore(0);
        ours.restore(2);
        table.refresh();
    }

    /** Deletes the first rows of each file. Its entry does not say which files it covers. */
    private DeleteFile positions(int rows, String... locations) throws IOException {
        var writer = new GenericFileWriterFactory.Builder(table)
                .build()
                .newPositionDeleteWriter(
                        OutputFileFactory.builderFor(table, 0, 0).build().newOutputFile(), table.spec(), null);
        try (writer) {
            for (String location : locations) {
                LongStream.range(0, rows)
                        .forEach(row ->
                                writer.write(PositionDelete.<Record>create().set(location, row)));
            }
        }
        return FileMetadata.deleteFileBuilder(table.spec())
                .ofPositionDeletes()
                .withPath(writer.toDeleteFile().location())
                .withFileSizeInBytes(writer.toDeleteFile().fileSizeInBytes())
                .withRecordCount(writer.toDeleteFile().recordCount())
                .build();
    }

    private void insertAndMove(String rows) {
        sql.run("INSERT INTO t VALUES " + rows);
        table.updateSpec().removeField("name_trunc").commit();
        sql.run("UPDATE t SET name = name || ' mover' WHERE length(name) = 1");
    }

    private void delete(long... ids) throws IOException {
        deleteIn(firstSpec(), ids);
    }

    private PartitionSpec firstSpec() {
        return table.specs().get(0);
    }

    private List<Object> namesOf(long id) throws IOException {
        try (var rows =
                IcebergGenerics.read(table).where(Expressions.equal("id", id)).build()) {
            return Streams.stream(rows).map(row -> row.getField("name")).toList();
        }
    }

    private void deleteIn(PartitionSpec spec, long... ids) throws IOException {
        table.newRowDelta().addDeletes(keys(spec, ids)).commit();
    }

    private DeleteFile keys(PartitionSpec spec, long... ids) throws IOException {
        var partition = GenericRecord.create(spec.partitionType());
        spec.fields().forEach(field -> partition.setField(field.name(), "a"));
        var writer = new GenericFileWriterFactory.Builder(table)
                .equalityFieldIds(new int[] {1})
                .equalityDeleteRowSchema(table.schema())
                .build()
                .newEqualityDeleteWriter(
                        OutputFileFactory.builderFor(table, 0, 0).build().newOutputFile(), spec, partition);
        try (writer) {
            writer.write(Clicks.rows(ids));
        }
        return writer.toDeleteFile();
    }
}
