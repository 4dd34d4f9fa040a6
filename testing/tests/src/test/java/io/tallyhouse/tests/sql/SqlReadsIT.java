package io.tallyhouse.tests.sql;

import static io.tallyhouse.harness.TestCluster.PATIENCE;
import static io.tallyhouse.model.Failure.EXPIRED;
import static io.tallyhouse.model.Failure.INVALID;
import static io.tallyhouse.model.Failure.NO_SUCH_TABLE;
import static io.tallyhouse.model.Failure.UNSUPPORTED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tallyhouse.bench.scale.CatalogPeer;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.BoundOrder;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.Receipt;
import io.tallyhouse.model.store.UploadReceipts;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reading what other writers leave: deletes, old schemas, foreign files, and history. */
class SqlReadsIT extends SqlTest {
    private static final String UNCOMPACTED = " WITH ('compaction.enabled' = 'false')";
    private static final int ASKINGS = 50;

    @Test
    void appliesRandomPositionAndEqualityDeletesAsIcebergsOwnReaderDoes() throws IOException {
        Random random = new Random(11);
        run("CREATE TABLE t (id INTEGER, kind VARCHAR, part INTEGER)" + UNCOMPACTED);
        for (int step = 0; step < 32; step++) {
            if (step == 9) {
                run("ALTER TABLE t SET PARTITIONED BY (part)");
            } else if (step == 17) {
                run("ALTER TABLE t ALTER id TYPE BIGINT");
            }
            Table table = table("t");
            List<DataFile> files = table.files().dataFiles();
            if (step % 4 == 0) {
                run(
                        "INSERT INTO t SELECT n %% 12, nullif(chr(97 + n::INT %% 3), 'c'), n %% 2 FROM range(%d, %d) AS r(n)"
                                .formatted(step, step + 20));
            } else if (step % 8 == 7) {
                run("UPDATE t SET kind = 'a' WHERE id = " + random.nextInt(12));
            } else {
                DataFile victim = files.get(random.nextInt(files.size()));
                table.commit(Commit.delete(List.of(randomDelete(table, victim, random)), List.of())
                        .onBase(table.head().snapshotId()));
            }
            List<String> expected = new ArrayList<>();
            try (var pin = table.pin()) {
                for (Record row : pin.rows()) {
                    expected.add(row.get(0) + "|" + row.get(1) + "|" + row.get(2));
                }
            }
            assertRows("FROM t", expected.toArray(String[]::new));
            assertRows(
                    "FROM t WHERE part = 1",
                    expected.stream().filter(row -> row.endsWith("|1")).toArray(String[]::new));
        }
        assertThat(Long.parseLong(rows("SELECT count(*) FROM t").getFirst())).isBetween(20L, 170L);
    }

    @Test
    void anEqualityDeleteOutlastsItsColumnAndMatchesNestedFields() throws IOException {
        run("CREATE TABLE t" + UNCOMPACTED
                + " AS SELECT n AS id, 'p' || n AS person, {'k': n} AS s FROM range(5) AS r(n)");
        Table table = table("t");
        int nested = table.schema().findField("s.k").fieldId();
        DeleteFile byPerson = deleteFile(
                table, FileMetadata.deleteFileBuilder(table.spec()).ofEqualityDeletes(2), "SELECT 'p1' AS x", "x: 2");
        DeleteFile byKey = deleteFile(
                table,
                FileMetadata.deleteFileBuilder(table.spec()).ofEqualityDeletes(nested),
                "SELECT {'k': 3} AS s",
                "s: {__duckdb_field_id: 3, k: %d}".formatted(nested));
        table.commit(Commit.delete(List.of(byPerson, byKey), List.of()).onBase(1));
        run("ALTER TABLE t DROP COLUMN person");
        run("INSERT INTO t VALUES (3, {k: 3})");

        assertRows("SELECT id FROM t", "0", "2", "4", "3");
    }

    @Test
    void followsFieldsThroughRenamesSwapsAndWideningAtEveryDepth() {
        run("CREATE TABLE t" + UNCOMPACTED + """
                 AS SELECT 1 AS a, 2 AS b, 0.5::FLOAT AS file_row_number, {'x': 3, 'y': 4, 'z': 5} AS s, [{'x': 6}, NULL] AS list, MAP {'k': {'x': 7}} AS map
                UNION ALL SELECT NULL, NULL, NULL, NULL, NULL, NULL""");
        Table table = table("t");
        table.updateSchema(schema -> schema.renameColumn("a", "c")
                .renameColumn("s.x", "w")
                .deleteColumn("s.z")
                .renameColumn("list.element.x", "item")
                .renameColumn("map.value.x", "held")
                .updateColumn("file_row_number", Types.DoubleType.get()));
        table.updateSchema(schema -> schema.renameColumn("b", "a")
                .renameColumn("s.y", "x")
                .moveFirst("s.y")
                .addColumn("s", "z", Types.IntegerType.get())
                .updateColumn("list.element.item", Types.LongType.get())
                .addColumn("map", "more", Types.StringType.get()));
        run("INSERT INTO t (a, s) VALUES (20, {x: 40, w: 30, z: 50})");

        assertRows(
                "SELECT a, c, file_row_number, s::TEXT, list::TEXT, map::TEXT FROM t",
                "2|1|0.5|{'x': 4, 'w': 3, 'z': NULL}|[{'item': 6}, NULL]|{k={'held': 7, 'more': NULL}}",
                "null|null|null|null|null|null",
                "20|null|null|{'x': 40, 'w': 30, 'z': 50}|null|null");
        assertRows("SELECT c FROM t WHERE a = 2 AND s.x = 4", "1");
        assertRows("SELECT a FROM t AT (VERSION => 1) WHERE a = 1", "1");
        assertThat(run("DELETE FROM t WHERE s.w = 3").rows()).isEqualTo(1);
    }

    @Test
    void readsForeignFilesOnlyWhereThatTakesNoGuess() throws IOException {
        run("CREATE TABLE t (id BIGINT, country VARCHAR) PARTITIONED BY (country)" + UNCOMPACTED);
        Table table = table("t");
        DataFiles.Builder inFrance = DataFiles.builder(table.spec()).withPartitionPath("country=fr");
        table.commit(Commit.append(List.of(dataFile(table, inFrance, "SELECT 1::SMALLINT AS id, 'x' AS other", ""))));
        assertRows("FROM t", "1|fr");

        run("ALTER TABLE t RENAME id TO number");
        assertRows("SELECT number, country FROM t", "1|fr");

        DataFile rounded = dataFile(table, inFrance, "SELECT 1.5::DOUBLE AS number", "number: 1");
        table.commit(Commit.append(List.of(rounded)));
        assertRefused(UNSUPPORTED, "does not read exactly as long", "FROM t");

        String damaged = table.location() + "/data/damaged.parquet";
        table.storage().put(damaged, new byte[100]);
        DataFile zeros = inFrance.withPath(damaged).withFileSizeInBytes(100).build();
        table.commit(
                Commit.overwrite(List.of(zeros), List.of(rounded.location())).onBase(2));
        assertRefused(INVALID, damaged, "FROM t");
        assertFails(INVALID, damaged, () -> streaming.run(tenant, "FROM t"));
    }

    @Test
    void aFileWithTheOtherKindOfTimestampReadsTheSameInEveryTimeZone() throws IOException {
        run("CREATE TABLE t (instant TIMESTAMPTZ, wall TIMESTAMP)" + UNCOMPACTED);
        Table table = table("t");
        table.commit(Commit.append(List.of(dataFile(
                table,
                DataFiles.builder(table.spec()),
                "SELECT TIMESTAMP '1970-01-01' AS instant, to_timestamp(0) AS wall",
                "instant: 1, wall: 2"))));
        TestEngine.Query query = engine.query(tenant, "SELECT epoch_ms(instant), epoch_ms(wall) FROM t");
        query.timeZone = "Asia/Tokyo";

        query.finish();

        assertThat(query.rows()).containsExactly("0|0");
    }

    /** Which of DuckDB's threads meets the error is a matter of chance, so each of these tests asks many times. */
    @Test
    void aQueryThatFailsAfterItsFirstRowsNamesItsCause() {
        run("CREATE TABLE t AS FROM range(300000) AS r(n)");
        String failsLate = "SELECT n, CASE WHEN n = 290000 THEN error('late') END FROM ";

        for (int asking = 0; asking < ASKINGS; asking++) {
            assertThatThrownBy(() -> run(failsLate + "(SELECT DISTINCT n FROM t)"))
                    .hasMessage("Invalid Input Error: late");
        }
    }

    @Test
    void andNothingElseIfRowsWereWaitingBehindTheError() {
        run("CREATE TABLE t AS FROM range(500000) AS r(n)");

        assertThatThrownBy(() -> run("SELECT CASE WHEN n = 490000 THEN error('late') ELSE n END FROM t"))
                .hasMessage("Invalid Input Error: late");
    }

    @Test
    void soDoesOneThatStreamsPastDeletesIntoADamagedValue() throws IOException {
        run("CREATE TABLE t (id BIGINT, word VARCHAR)" + UNCOMPACTED);
        Table table = table("t");
        Path local = write(
                "SELECT n AS id, if(n = 290000, '\\xFF'::BLOB, 'a'::BLOB) AS word FROM range(300000) AS r(n)",
                "id: 1, word: 2");
        table.commit(Commit.append(List.of(DataFiles.builder(table.spec())
                .withPath(upload(table, local))
                .withFileSizeInBytes(Files.size(local))
                .withRecordCount(300_000)
                .build())));
        DeleteFile first = deleteFile(
                table, FileMetadata.deleteFileBuilder(table.spec()).ofEqualityDeletes(1), "SELECT 0 AS id", "id: 1");
        table.commit(Commit.delete(List.of(first), List.of()).onBase(1));

        for (int asking = 0; asking < ASKINGS; asking++) {
            assertFails(INVALID, "UTF8", () -> streaming.run(tenant, "SELECT max(md5(word || id)) FROM t"));
        }
    }

    @Test
    void travelsByVersionTagAndTime() {
        run("CREATE TABLE t" + UNCOMPACTED + " AS SELECT 1 AS n");
        table("t").tags().create("first", 1);
        long firstMs = table("t").snapshots().findFirst().orElseThrow().timestampMs();
        await().until(() -> System.currentTimeMillis() > firstMs + 1);
        run("INSERT INTO t VALUES (2)");
        run("UPDATE t SET n = -n");
        run("CREATE VIEW second AS FROM t AT (VERSION => 1 + 1)");

        assertRows("SELECT t.n, old.m FROM t AT (VERSION => 'first'), app.t old(m) AT (VERSION => 2)", "1|1", "1|2");
        assertRows("FROM t AT (TIMESTAMP => epoch_ms(%d))".formatted(firstMs), "1");
        assertRows("FROM second UNION ALL FROM t", "1", "2", "-1", "-2");
        assertRefused(INVALID, "has no snapshots", "FROM second AT (VERSION => 1)");
        assertRefused(INVALID, "no snapshot id", "FROM t AT (VERSION => NULL)");

        run("ALTER TABLE t SET ('history.expire.max-snapshots-to-keep' = 1)");
        await().atMost(PATIENCE).until(() -> table("t").snapshots().count() == 1);
        assertRefused(EXPIRED, "", "FROM second");
    }

    @Test
    void aViewsNamesKeepTheirOwnMeaning() {
        List.of(
                        "CREATE SCHEMA other",
                        "CREATE TABLE t AS SELECT 'table' AS x",
                        "CREATE VIEW other.v AS FROM t",
                        "CREATE TABLE other.t AS SELECT 'other' AS x",
                        "CREATE VIEW a AS SELECT 1",
                        "CREATE VIEW b AS FROM a",
                        "CREATE OR REPLACE VIEW a AS FROM b",
                        "CREATE TABLE \"T\" AS SELECT 'capital' AS x")
                .forEach(this::run);

        assertRows("WITH t AS (SELECT 'with') FROM other.v UNION ALL FROM t", "table", "with");
        assertRows("SELECT app.t.x, other.t.x FROM t, other.t", "table|other");
        assertRows("FROM T", "capital");
        assertRefused(UNSUPPORTED, "only in case", "FROM t UNION ALL FROM T");
        assertRefused(INVALID, "reads itself", "FROM a");
        run("DROP TABLE t");
        assertRefused(NO_SUCH_TABLE, "app.t", "WITH t AS (SELECT 'with') FROM other.v");
    }

    @Test
    void givesEveryKindOfValueAndDescribesWithoutReading() {
        run("CREATE TABLE t AS SELECT range AS n, range % 2 = 0 AS even FROM range(10000)");
        plain.run("CREATE TABLE t AS SELECT range AS n, range % 2 = 0 AS even FROM range(10000)");
        assertSameAsPlain(
                "SELECT INTERVAL 1 DAY * n, NULL, n::HUGEINT, n::UBIGINT, [n]::BIGINT[1], json_object('n', n) FROM t");
        assertRows(
                "SELECT (1, '1'::BIT), {'BIT)': 'it''s'::ENUM('it''s', ')')}",
                "{\"1\":1,\"2\":\"1\"}|{\"BIT)\":\"it's\"}");
        assertRows("SELECT (1, 'a')", "{\"1\":1,\"2\":\"a\"}");
        assertRows(
                "SELECT '1'::ENUM('0', '1'), ~0::UHUGEINT, [TIMETZ '01:02:03+04'], '101'::BIT, 7::BIGNUM, 1 AS bit, 255::UTINYINT, ~0::UBIGINT",
                "1|340282366920938463463374607431768211455|[\"01:02:03+04\"]|101|7|1|255|18446744073709551615");
        assertSameAsPlain("PIVOT t ON even IN (true, false) USING sum(n)");
        assertThat(rows("SUMMARIZE t")).hasSize(2);
        assertThat(rows("EXPLAIN ANALYZE FROM t")).singleElement().asString().contains("PARQUET");

        TestEngine.Query described = engine.query(tenant, "SELECT n, error('not run') FROM t");
        described.describeOnly = true;
        assertThat(described.finish().filesRead()).isZero();
        assertThat(described.rows()).isEmpty();
    }

    @Test
    void forgetsCachedFilesAndIdleProcessesInTime() {
        run("CREATE TABLE t AS SELECT 'marker' AS person");
        try (TestEngine brief = new TestEngine(scratch, Map.of("sql.cache-seconds", 3))) {
            brief.run(tenant, "FROM t");
            assertThat(brief.files("cache")).hasSize(1);

            // The spare, which has served nobody, stays.
            await().atMost(PATIENCE)
                    .until(() ->
                            brief.files("cache").isEmpty() && brief.children().size() == 1);
        }
    }

    @Test
    void countsTheRowsThatAFileHasWhateverItsCommitStated() throws IOException {
        run("CREATE TABLE t (id BIGINT)" + UNCOMPACTED);
        Table table = table("t");
        table.commit(Commit.append(
                List.of(dataFile(table, DataFiles.builder(table.spec(0)), "FROM range(3) r(id)", "id: 1"))));

        assertRows("SELECT count(*) FROM t", "3");
    }

    @ParameterizedTest
    @CsvSource({"id: 1, 0, 1, id = 2", "'', 0, 1, id = 2", "id: 1, 2, 0, id IS NULL", "id: 1, 2, 3, id = 2"})
    void boundsThatACommitStatedWronglyHideNoRow(String ids, long upper, long nulls, String filter) throws IOException {
        commitStating(write("SELECT unnest([0, NULL, 2])::BIGINT AS id", ids), upper, nulls);

        assertRows("SELECT count(*) FROM t WHERE " + filter, "1");
    }

    @Test
    void norIfTheFooterHasNone() throws IOException {
        Path file = scratch.resolve("bare.parquet");
        MessageType type = MessageTypeParser.parseMessageType("message t { optional int64 id = 1; }");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(type)
                .withStatisticsEnabled(false)
                .build()) {
            for (long id = 0; id < 3; id++) {
                writer.write(new SimpleGroup(type).append("id", id));
            }
        }
        commitStating(file, 0, 0);

        assertRows("FROM t WHERE id = 2", "2");
        run("DELETE FROM t WHERE id = 0");
        assertRows("FROM t ORDER BY id", "1", "2");
    }

    @Test
    void aDeleteChecksTheBoundsThatAnEarlierReleaseLetPass() throws IOException {
        run("CREATE TABLE t (id BIGINT)" + UNCOMPACTED);
        Table table = table("t");
        Path file = write("SELECT unnest([0, 2])::BIGINT AS id", "id: 1");
        String location = upload(table, file);
        String path = location.substring(table.location().length() + 1);
        Receipt receipt =
                UploadReceipts.statementOf(table.storage().takeReceipt(location).orElseThrow());
        ByteString zero = ByteString.copyFrom(new byte[Long.BYTES]);
        var commit = io.tallyhouse.model.catalog.Commit.newBuilder();
        commit.addKnownUploadsBuilder()
                .setPath(path)
                .setWriteId(receipt.getWriteId())
                .setWrittenAtMs(receipt.getWrittenAtMs());
        commit.addSnapshotsBuilder()
                .setOperation(Operation.APPEND)
                .addAddBuilder()
                .setPath(path)
                .setRecordCount(2)
                .setSizeBytes(Files.size(file))
                .addColumnsBuilder()
                .setFieldId(1)
                .setOrder(BoundOrder.LITTLE_ENDIAN_INTEGER)
                .setValueCount(2)
                .setNullCount(0)
                .setLower(zero)
                .setUpper(zero);
        // The peer stays at the oldest level.
        try (CatalogPeer peer =
                new CatalogPeer(CLUSTER.local(), CLUSTER.admin().cluster().shards())) {
            peer.catalog()
                    .commits()
                    .commit(TableRef.byId(TableId.fromUuid(table.uuid()).orElseThrow()), commit.build());
        }

        run("DELETE FROM t WHERE id < 1");

        assertRows("FROM t", "2");
    }

    private void commitStating(Path file, long upper, long nulls) throws IOException {
        run("CREATE TABLE t (id BIGINT)" + UNCOMPACTED);
        Table table = table("t");
        Map<Integer, ByteBuffer> lowers = Map.of(1, ByteBuffer.allocate(Long.BYTES));
        Map<Integer, ByteBuffer> uppers = Map.of(1, Conversions.toByteBuffer(Types.LongType.get(), upper));
        table.commit(Commit.append(List.of(DataFiles.builder(table.spec(0))
                .withMetrics(new Metrics(3L, null, Map.of(1, 3L), Map.of(1, nulls), null, lowers, uppers))
                .withPath(upload(table, file))
                .withFileSizeInBytes(Files.size(file))
                .build())));
    }

    @Test
    void anOldWritersSignedBoundsHideNoRow() throws IOException {
        run("CREATE TABLE t (city VARCHAR)" + UNCOMPACTED);
        Table table = table("t");
        String rows = "SELECT unnest(['Malmo', 'München', 'Oslo']) AS city";
        DataFile modern = dataFile(table, DataFiles.builder(table.spec(0)), rows, "city: 1");
        Path old = write(rows, "city: 1");
        byte[] bytes = Files.readAllBytes(old);
        int start = bytes.length - 8 - BytesUtils.readIntLittleEndian(bytes, bytes.length - 8);
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, start, bytes.length));
        footer.row_groups
                .getFirst()
                .columns
                .getFirst()
                .meta_data
                .setStatistics(
                        new Statistics().setMin("München".getBytes(UTF_8)).setMax("Oslo".getBytes(UTF_8)));
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        file.write(bytes, 0, start);
        Util.writeFileMetaData(footer, file);
        BytesUtils.writeIntLittleEndian(file, file.size() - start);
        file.write(bytes, 0, 4);
        table.commit(Commit.append(List.of(
                modern,
                DataFiles.builder(table.spec(0))
                        .withPath(upload(table, Files.write(old, file.toByteArray())))
                        .withFileSizeInBytes(file.size())
                        .withRecordCount(3)
                        .build())));

        assertRows("FROM t WHERE city = 'Malmo'", "Malmo", "Malmo");
        run("DELETE FROM t WHERE city LIKE 'Ma%'");
        assertRows("SELECT count(city) FROM t", "4");
    }

    private DeleteFile randomDelete(Table table, DataFile victim, Random random) throws IOException {
        boolean isGlobal = random.nextInt(3) == 0;
        FileMetadata.Builder inPartition = FileMetadata.deleteFileBuilder(table.spec(victim.specId()));
        StructLike partition = victim.partition();
        if (partition.size() > 0) {
            inPartition.withPartition(partition);
        }
        FileMetadata.Builder equality = isGlobal ? FileMetadata.deleteFileBuilder(table.spec(0)) : inPartition;
        return switch (random.nextInt(4)) {
            case 0 ->
                deleteFile(
                        table, equality.ofEqualityDeletes(1), "SELECT %d AS id".formatted(random.nextInt(12)), "id: 1");
            case 1 ->
                deleteFile(
                        table,
                        equality.ofEqualityDeletes(1, 2),
                        "SELECT %d AS id, NULL::TEXT AS kind".formatted(2 + 3 * random.nextInt(4)),
                        "id: 1, kind: 2");
            default ->
                deleteFile(
                        table,
                        inPartition
                                .ofPositionDeletes()
                                .withReferencedDataFile(random.nextBoolean() ? victim.location() : null),
                        "SELECT '%s' AS file_path, %d::BIGINT AS pos"
                                .formatted(victim.location(), random.nextLong(victim.recordCount())),
                        "file_path: 2147483546, pos: 2147483545");
        };
    }

    private DeleteFile deleteFile(Table table, FileMetadata.Builder file, String row, String ids) throws IOException {
        Path local = write(row, ids);
        return file.withPath(upload(table, local))
                .withFileSizeInBytes(Files.size(local))
                .withRecordCount(1)
                .build();
    }

    private DataFile dataFile(Table table, DataFiles.Builder file, String row, String ids) throws IOException {
        Path local = write(row, ids);
        return file.withPath(upload(table, local))
                .withFileSizeInBytes(Files.size(local))
                .withRecordCount(1)
                .build();
    }

    private Path write(String row, String ids) {
        Path local = scratch.resolve(UUID.randomUUID() + ".parquet");
        plain.run("COPY (%s) TO '%s' (FORMAT parquet%s)"
                .formatted(row, local, ids.isEmpty() ? "" : ", FIELD_IDS {" + ids + "}"));
        return local;
    }

    private static String upload(Table table, Path local) throws IOException {
        String location = table.location() + "/data/" + local.getFileName();
        table.storage().put(location, local);
        return location;
    }
}
