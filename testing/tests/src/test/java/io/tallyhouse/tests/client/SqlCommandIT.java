package io.tallyhouse.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.cli.Main;
import io.tallyhouse.client.QueryStatus;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericFileWriterFactory;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.hadoop.HadoopTables;
import org.apache.iceberg.io.ClusteredPositionDeleteWriter;
import org.apache.iceberg.io.DeleteWriteResult;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.io.PartitioningDVWriter;
import org.apache.iceberg.io.PartitioningWriter;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqlCommandIT {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(1).with("sql.threads", 1).with("query.max-result-bytes", 10_000_000);

    private static final String ROW =
            "SELECT -1 AS n, '=1+1' AS formula, 'a,\"b\"' AS quoted, '' AS empty, NULL::text AS nothing, chr(27) AS escape";

    private static final String MANY_TYPES = """
            SELECT id, id % 2 = 0 AS "is even?", (id % 100)::INTEGER AS "a-b", [id / 7, 'NaN', '-inf'][id % 4] AS a_x2Db,
                (id / 3)::FLOAT AS "größe", (id * -1.25)::DECIMAL(9, 2) AS "1st", (id * 1e20)::DECIMAL(38, 3) AS "a.b",
                DATE '1969-06-01' + id::INTEGER AS day, TIME '23:59:59.999999' AS clock, md5(id::VARCHAR)::UUID AS key,
                [TIMESTAMP '0001-01-01', 'infinity', make_timestamp(-id)][id % 4] AS seen, to_timestamp(id) AS moment,
                unhex('00ff' || md5(id::VARCHAR)) AS bytes, [[id, NULL], [], NULL][:id % 4] AS lists,
                [{'x y': id, 'tags': ['é']}, {'x y': NULL, 'tags': NULL}][id % 3] AS place, MAP {id: {'n': 1}, -1: NULL} AS counts,
                ['eu', 'a/b=c', '50% + más', 'NULL', '', '007'][id % 7] AS region
            FROM range(1000) numbers(id)""";

    @TempDir
    Path files;

    private Tenant tenant;

    @BeforeEach
    void signIn() throws IOException {
        TenantCredentials credentials = CLUSTER.newTenant();
        tenant = CLUSTER.client().tenant(credentials);
        Files.write(files.resolve("tenant.json"), RestJson.write(credentials));
    }

    @Test
    void aScriptKeepsItsSettingsAndAStatementTakesParameters() {
        assertThat(run("sql", "--format=csv", "SET TIME ZONE 'Asia/Tokyo'; SELECT hour(to_timestamp(0)) AS h")
                        .lines())
                .containsExactly("h", "9");
        assertThat(run("sql", "--format=csv", "--parameter=it's", "--parameter=2", "SELECT repeat($1, $2) AS s")
                        .lines())
                .containsExactly("s", "it'sit's");
    }

    @Test
    void eachFormatKeepsTextAsText() {
        assertThat(run("sql", ROW).lines().getLast()).isEqualTo("-1  =1+1     a,\"b\"          NULL     \\u001b");
        assertThat(run("sql", "--format=csv", ROW).lines())
                .containsExactly("n,formula,quoted,empty,nothing,escape", "-1,'=1+1,\"a,\"\"b\"\"\",\"\",,\033");
        assertThat(run("sql", "--format=raw-csv", ROW).lines().getLast()).startsWith("-1,=1+1,");
        assertThat(run("sql", "--format=json", ROW).json().get("quoted").asText())
                .isEqualTo("a,\"b\"");
    }

    @Test
    void valuesReachJsonExactly() {
        assertThat(run("sql", "--format=json", """
                SELECT 9007199254740993 AS big, sum(2) AS sum, 1.50 AS price, 'nan'::double AS nan, 'a'::blob AS bytes,
                  TIMESTAMPTZ '2027-01-05 12:00:00.000001+01' AS at, 'infinity'::date AS day, [{'x': 'b'}, NULL] AS list,
                  MAP {1: 2} AS map""").lines()).containsExactly("""
                {"big":9007199254740993,"sum":2,"price":"1.50","nan":"NaN","bytes":"61",\
                "at":"2027-01-05T11:00:00.000001+00:00","day":"infinity","list":[{"x":"b"},null],\
                "map":{"keys":[1],"values":[2]}}""");
    }

    @Test
    void aScriptIsCutOnlyAtItsOwnSemicolonsAndStopsAtAFailure() {
        CommandRun script = run("sql", "--namespace=app", "--format=json", """
                CREATE TABLE t AS SELECT ';' AS "a;b"; -- one; two
                /* three; /* four; */ five; */ INSERT INTO t VALUES ($x$;$x$), (E'\\';');;
                SELECT nothing; DROP TABLE t""");

        script.failsWith(1, "nothing");
        assertThat(run("sql", "--format=raw-csv", "SELECT * FROM app.t ORDER BY 1")
                        .lines())
                .containsExactly("\"a;b\"", "\"';\"", "\";\"", "\";\"");
        run("sql", "SELECT * FROM range(10000000)").failsWith(1, "CREATE TABLE AS");
    }

    @Test
    void pagesOfAnySizeHoldEachRowOnce() {
        String id = run("sql", "--detach", "SELECT range, repeat('x', 200) FROM range(6000) ORDER BY 1")
                .json()
                .get("query-id")
                .asText();

        assertThat(run("query", "rows", id, "--format=csv").lines()).hasSize(6001);
        for (int size : List.of(512, 999)) {
            assertThat(tenant.rest()
                            .items(tenant.prefix().to("queries", id, "rows").with("pageSize", size), "rows")
                            .map(row -> row.get(0).asInt()))
                    .isEqualTo(IntStream.range(0, 6000).boxed().toList());
        }
    }

    @Test
    void aSmallResultThatIsHugeAsJsonComesInBoundedPagesOrIsRefused() {
        String value = "{'%s': true}".formatted("n".repeat(30_000));
        String id = tenant.queries()
                .run("SELECT " + value + " AS s FROM range(300)")
                .id();

        assertThat(tenant.rest().pages(tenant.prefix().to("queries", id, "rows")))
                .extracting(page -> page.get("rows").size())
                .hasSize(3)
                .satisfies(sizes ->
                        assertThat(sizes.stream().mapToInt(size -> size).sum()).isEqualTo(300));
        run("sql", "SELECT list(" + value + ") AS s FROM range(100000)").failsWith(1, "too large for JSON");
    }

    @Test
    void anInterruptCancelsTheQuery() throws Exception {
        List<String> command = new ArrayList<>(List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                Main.class.getName()));
        command.addAll(arguments("sql", "SELECT max(hash(range)) FROM range(1000000000000000)"));
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(files.resolve("out").toFile());
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        Process sql = builder.start();
        try {
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> tenant.queries()
                            .list()
                            .anyMatch(query -> query.state().equals("running")));
        } finally {
            // The JVM handles this as it does Ctrl-C, which a process started in the background would ignore.
            sql.destroy();
        }

        sql.waitFor();
        assertThat(tenant.queries().list()).extracting(QueryStatus::state).containsExactly("cancelled");
        assertThat(files.resolve("out")).content().contains("is cancelled");
    }

    @Test
    void aDoubleOfOrdinarySizeHasNoExponent() {
        assertThat(run("sql", "--format=csv", "SELECT 1234567890123::DOUBLE, -0.00025::DOUBLE, 1e7::FLOAT, 1e300")
                        .lines()
                        .getLast())
                .isEqualTo("1234567890123.0,-0.00025,10000000.0,1.0E300");
    }

    @Test
    void whatDuckDbWritesIsImportedAndExportedUnchanged() throws SQLException {
        duck("COPY (%s) TO '$/in' (FORMAT parquet, PARTITION_BY (region))".formatted(MANY_TYPES));

        assertThat(importing("app.t", "in").json().required("snapshot-id").asLong())
                .isOne();
        tenant.queries().run("DELETE FROM app.t WHERE id % 7 = 0");
        run("export", "app.t", "--where=id<900", "--threads=3", "--to=" + files.resolve("table"))
                .lines();
        run("export", "--query=FROM app.t WHERE id < 900", "--to=" + files.resolve("query"))
                .lines();
        run("export", "app.t", "--where=id<0", "--to=" + files.resolve("none")).lines();
        run("export", "--query=FROM app.t WHERE id < 0", "--to=" + files.resolve("nothing"))
                .lines();

        String kept = MANY_TYPES + " WHERE id % 7 != 0 AND id < 900";
        assertSameRows(kept, "table");
        assertSameRows("SELECT * REPLACE (key::VARCHAR AS key) FROM (%s)".formatted(kept), "query");
        assertSameRows(MANY_TYPES + " WHERE false", "none");
        assertThat(duck("SELECT count(region) FROM '$/nothing/*.parquet'")).containsExactly("0");
        assertThat(files.resolve("table/_SUCCESS")).isEmptyFile();
        run("export", "app.t", "--to=" + files.resolve("table")).failsWith(1, "is not empty");
        run(
                        "export",
                        "--query=SELECT TIMESTAMP_NS '2027-01-05 00:00:00.000000001' AS t",
                        "--to=" + files.resolve("fine"))
                .failsWith(1, "finer than a microsecond");
        assertThat(files.resolve("fine/_SUCCESS")).doesNotExist();
    }

    @Test
    void anEarlierSnapshotIsReadAndExportedWithTheColumnsThatItHad() throws SQLException {
        tenant.queries().run("CREATE TABLE app.t AS SELECT 1 AS id, 'kept' AS note");
        tenant.queries().run("INSERT INTO app.t VALUES (2, 'other')");
        for (String change : List.of("DROP note", "ADD note INTEGER", "ALTER id TYPE BIGINT", "RENAME id TO n")) {
            tenant.queries().run("ALTER TABLE app.t " + change);
        }

        run("export", "app.t", "--snapshot=2", "--to=" + files.resolve("old")).lines();

        assertSameRows("FROM (VALUES (1, 'kept'), (2, 'other')) t(id, note)", "old");
        assertThat(run("read", "app.t", "--snapshot=2", "--where=note=kept", "--where=id<5")
                        .lines())
                .containsExactly("{\"id\":1,\"note\":\"kept\"}");
    }

    @Test
    void anImportThatWouldLoseOrChangeAValueCommitsNothing() throws IOException, SQLException {
        tenant.queries().run("CREATE TABLE app.t (id INTEGER NOT NULL, n INTEGER)");
        Path bad = Files.createDirectories(files.resolve("in/n=1")).resolve("b.parquet");
        duck("COPY (SELECT 1 AS id) TO '$/in/a.parquet'");
        Map<String, String> refusals = Map.of(
                "1.5::DOUBLE AS id", "holds double in the file, and int in the table",
                "1 AS id, 2 AS other", "has no column 'other'",
                "NULL::INTEGER AS id", "'id' is required",
                "1 AS id, 2 AS n", "another value in the file than in the name of its folder");
        for (Map.Entry<String, String> refusal : refusals.entrySet()) {
            duck("COPY (SELECT %s) TO '%s'".formatted(refusal.getKey(), bad));
            importing("app.t", "in").failsWith(1, refusal.getValue());
        }
        duck("COPY (SELECT range::INTEGER AS id FROM range(999)) TO '%s'".formatted(bad));
        byte[] damaged = Files.readAllBytes(bad);
        Arrays.fill(damaged, 4, 50, (byte) -1);
        Files.write(bad, damaged);
        importing("app.t", "in").failsWith(1, bad + ": ");
        Files.write(bad, Arrays.copyOf(damaged, 100));
        importing("app.t", "in").failsWith(1, "cannot read " + bad);
        Files.createFile(Files.createDirectory(files.resolve("in/_delta_log")).resolve("0.json"));
        importing("app.t", "in").failsWith(1, "has a log");

        assertThat(tenant.table(TableIdentifier.of("app", "t")).files().paths()).isEmpty();
    }

    @Test
    void importedRowsInNoOrderMakeOneFileForEachPartition() throws SQLException {
        run("table", "create", "app.t", "--column=id:long", "--column=p:long", "--partition=p")
                .lines();
        String rows = "SELECT range AS id, range % 70 AS p FROM range(700)";
        duck("COPY (%s) TO '$/in.parquet'".formatted(rows));

        importing("app.t", "in.parquet").lines();
        run("export", "app.t", "--to=" + files.resolve("out")).lines();

        assertThat(tenant.table(TableIdentifier.of("app", "t"))
                        .files(1, Expressions.alwaysTrue())
                        .paths())
                .hasSize(70);
        assertSameRows(rows, "out");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void anIcebergTableIsImportedWithoutItsDeletedRows(int version) throws IOException {
        Schema schema = new Schema(
                Types.NestedField.optional(1, "id", Types.LongType.get()),
                Types.NestedField.optional(2, "kind", Types.StringType.get()));
        var source = new HadoopTables()
                .create(
                        schema,
                        PartitionSpec.unpartitioned(),
                        Map.of("format-version", "" + version),
                        files.resolve("lake").toString());
        var writers = new GenericFileWriterFactory.Builder(source)
                .equalityFieldIds(new int[] {2})
                .equalityDeleteRowSchema(schema.select("kind"))
                .build();
        OutputFileFactory outputs = OutputFileFactory.builderFor(source, 0, 0).build();
        List<DataFile> data = new ArrayList<>();
        for (long first : List.of(0L, 10L)) {
            var rows = writers.newDataWriter(outputs.newOutputFile(), source.spec(), null);
            LongStream.range(first, first + 4)
                    .forEach(id -> rows.write(
                            GenericRecord.create(schema).copy("id", id, "kind", id % 2 == 0 ? "even" : "odd")));
            rows.close();
            data.add(rows.toDataFile());
        }
        var keys = writers.newEqualityDeleteWriter(outputs.newOutputFile(), source.spec(), null);
        keys.write(GenericRecord.create(schema.select("kind")).copy("kind", "odd"));
        keys.close();
        PartitioningWriter<PositionDelete<Record>, DeleteWriteResult> positions = version == 2
                ? new ClusteredPositionDeleteWriter<>(writers, outputs, source.io(), Long.MAX_VALUE)
                : new PartitioningDVWriter<>(outputs, _ -> null);
        positions.write(PositionDelete.<Record>create().set(data.getFirst().location(), 2), source.spec(), null);
        positions.close();
        source.newAppend().appendFile(data.getFirst()).commit();
        source.newRowDelta()
                .addRows(data.getLast())
                .addDeletes(keys.toDeleteFile())
                .addDeletes(positions.result().deleteFiles().getFirst())
                .commit();

        importing("app.t", "lake").failsWith(1, "its newest .metadata.json file");
        importing("app.t", "lake/metadata/v3.metadata.json").lines();
        importing("app.t", "lake/metadata/v2.metadata.json").failsWith(1, "already imported");

        assertThat(run("sql", "--format=csv", "SELECT id FROM app.t ORDER BY id")
                        .lines())
                .containsExactly("id", "0", "10", "11", "12", "13");
    }

    private CommandRun importing(String table, String source) {
        return run("import", table, files.resolve(source).toString(), "--progress-dir=" + files.resolve("progress"));
    }

    private void assertSameRows(String expected, String folder) throws SQLException {
        for (String view : List.of(
                "SELECT (column_name, column_type)::VARCHAR FROM (DESCRIBE %s)",
                "SELECT t::VARCHAR FROM (%s) t ORDER BY id")) {
            assertThat(duck(view.formatted("FROM '$/" + folder + "/*.parquet'")))
                    .isEqualTo(duck(view.formatted(expected)));
        }
    }

    /** The first column of what a DuckDB of the test's own answers. A dollar sign stands for the test's directory. */
    private List<String> duck(String sql) throws SQLException {
        List<String> values = new ArrayList<>();
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duck.createStatement()) {
            if (statement.execute(sql.replace("$", files.toString()))) {
                for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
                    values.add(rows.getString(1));
                }
            }
        }
        return values;
    }

    private CommandRun run(String... words) {
        return CommandRun.of(arguments(words));
    }

    private List<String> arguments(String... words) {
        return Stream.concat(
                        Stream.of(words),
                        Stream.of("--dir=" + CLUSTER.directory(), "--credentials=" + files.resolve("tenant.json")))
                .toList();
    }
}
