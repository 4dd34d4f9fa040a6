package io.tallyhouse.tests.sql;

import static io.tallyhouse.model.Failure.INVALID;
import static io.tallyhouse.model.Failure.NO_SUCH_TABLE;
import static io.tallyhouse.model.Failure.UNSUPPORTED;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Names that differ only in case, clauses that leave rows alone, and types inside other types. */
class NamesAndNestedTypesIT extends SqlTest {
    @Test
    void aNameNeverReachesPastTheNamespaceThatExistsAsWritten() {
        List.of("CREATE SCHEMA sales", "CREATE TABLE sales.y AS SELECT 1 AS a").forEach(this::run);
        assertRows("FROM Sales.y", "1");
        run("CREATE SCHEMA \"Sales\"");

        run("DROP TABLE IF EXISTS Sales.y");
        assertRows("FROM sales.y", "1");
        assertRefused(NO_SUCH_TABLE, "Sales.y", "FROM Sales.y");
        assertRefused(NO_SUCH_TABLE, "Sales.y", "DELETE FROM Sales.y");
        run("CREATE OR REPLACE TABLE Sales.y AS SELECT 2 AS a");
        assertRows("FROM sales.y", "1");
        assertRows("FROM \"Sales\".y", "2");
    }

    @Test
    void findsATableWhereverDuckDbLetsOneBeNamed() {
        both("CREATE TABLE t AS SELECT 1 AS id, 'é' AS \"table\", 2 AS \"desc\"");
        both("CREATE TABLE u AS TABLE t");
        both("INSERT INTO u TABLE t");
        both("CREATE VIEW v AS TABLE u");
        both("MERGE INTO u USING s: t ON s.id = u.id WHEN MATCHED THEN UPDATE SET id = s.id + 1");
        both("DELETE FROM u WHERE id IN (SELECT id FROM (TABLE t))");

        List.of(
                        "TABLE v",
                        "table /* é */ \"t\" UNION ALL TABLE u ORDER BY id DESC LIMIT 2",
                        "WITH t AS (TABLE u) TABLE t",
                        "FROM (WITH t AS (TABLE u) TABLE t) UNION ALL TABLE t",
                        "SELECT 'é', EXISTS (TABLE u), x.id, y.id FROM x: t, \"y\":u",
                        "SELECT t.table, id AS table FROM t ORDER BY t.desc DESC",
                        "SELECT list(id ORDER BY (id) DESC NULLS LAST)::TEXT FROM u",
                        "SELECT column_name, min FROM (SUMMARIZE t) UNION ALL SELECT column_name, max FROM (SUMMARIZE u)",
                        "SELECT column_name, min FROM (SUMMARIZE TABLE t)",
                        "FROM (DESCRIBE t) UNION ALL FROM (DESC u) UNION ALL FROM (SHOW v)",
                        "FROM (DESCRIBE SELECT NULL::INT AS n) UNION ALL FROM (DESCRIBE FROM t)",
                        "DESCRIBE TABLE t")
                .forEach(this::assertSameAsPlain);
        assertRows("SELECT x.id FROM x: app.u AT (VERSION => 1)", "1");
        assertRows("SELECT count(*) FROM (SUMMARIZE app.t), (TABLE app . u)", "6");
        assertRefused(NO_SUCH_TABLE, "duckdb_settings", "TABLE duckdb_settings");
        assertRefused(UNSUPPORTED, "SHOW cannot", "FROM (SHOW TABLES)");
        assertRefused(INVALID, "syntax error", "TABLE t WHERE id = 1");
    }

    @Test
    void givesATypeAsText() {
        assertRows("SELECT get_type(range), {t: get_type('a')}.t FROM range(1)", "BIGINT|VARCHAR");
    }

    @Test
    void aMergeStoresNothingForTheMatchesThatItLeavesAlone() {
        String wide = IntStream.range(0, 60).mapToObj(n -> "c" + n + " VARCHAR").collect(Collectors.joining(", "));
        run("CREATE TABLE t (k INTEGER, v INTEGER, %s) WITH ('compaction.enabled' = 'false')".formatted(wide));
        run("INSERT INTO t (k, v) VALUES (0, 1)");
        run("INSERT INTO t (k, v) SELECT 0, 0 FROM range(2000000)");

        Map<String, Object> limits =
                Map.of("sql.memory-bytes", 256 << 20, "sql.disk-bytes", 16 << 20, "sql.threads", 2);
        try (TestEngine tight = new TestEngine(scratch, limits)) {
            tight.run(tenant, """
                    MERGE INTO t USING (SELECT 0 AS k, 0 AS v) s ON s.k = t.k
                    WHEN MATCHED AND s.v <> t.v THEN UPDATE SET v = s.v""");
        }
        assertRows("SELECT count(*), max(v) FROM t", "2000001|0");
    }

    /** A few partitions that each get rows all the time, and many that each get few. */
    @ParameterizedTest
    @ValueSource(strings = {"n % 7", "n // 1000"})
    void aPartitionedWriteCanBeTenTimesTheDisk(String partition) {
        long diskBytes = 16 << 20;
        String noise =
                IntStream.range(0, 8).mapToObj("sha256(n || '-%d')"::formatted).collect(Collectors.joining(" || "));
        String rows = "SELECT n, %s AS p, unhex(%s) AS noise FROM range(660000) AS r(n)".formatted(partition, noise);
        Map<String, Object> limits =
                Map.of("sql.memory-bytes", 128 << 20, "sql.disk-bytes", diskBytes, "sql.threads", 2);

        try (TestEngine tight = new TestEngine(scratch, limits)) {
            tight.run(tenant, "CREATE TABLE t PARTITIONED BY (p) WITH ('compaction.enabled' = 'false') AS " + rows);
        }

        assertThat(table("t").files().dataFiles().stream()
                        .mapToLong(DataFile::fileSizeInBytes)
                        .sum())
                .isGreaterThan(10 * diskBytes);
        String digest = "SELECT count(*), sum(hash(n, p, noise)) FROM ";
        assertThat(rows(digest + "t")).isEqualTo(plain.rows(digest + "(" + rows + ")"));
        assertThat(rows(digest + "t WHERE p = 3")).isEqualTo(plain.rows(digest + "(" + rows + ") WHERE p = 3"));
    }

    @Test
    void aPostedStringInAJsonColumnCanBeCopied() {
        String columns = "(doc JSON, docs JSON[], m MAP(VARCHAR, JSON), s STRUCT(doc JSON), text VARCHAR[])";
        List.of("CREATE TABLE t " + columns, "CREATE TABLE archive " + columns).forEach(this::run);
        table("t").events().post("""
                {"doc": "hello", "docs": ["a", 1], "m": {"k": "b"}, "s": {"doc": "c"}, "text": ["d"]}""");

        run("INSERT INTO archive FROM t");
        assertRows(
                "SELECT doc, docs[1], docs[2], m['k'], s.doc, text[1] FROM archive", "\"hello\"|\"a\"|1|\"b\"|\"c\"|d");
    }

    @Test
    void jsonInAMapOrAnArrayIsStoredAsJson() {
        both("""
                CREATE TABLE t (m MAP(VARCHAR, JSON), a JSON[1], deep MAP(DECIMAL(4, 2), MAP(TIMESTAMP_S, JSON[2]))[],
                    mixed MAP(JSON, STRUCT("a,b" VARCHAR, doc JSON)))""");
        both("""
                INSERT INTO t VALUES (MAP {'k': {x: 'y'}}, [{x: 'y'}],
                    [MAP {1.5: MAP {'2027-01-05 01:02:03.7': [{x: 'y'}, {x: 'z'}]}}],
                    MAP {{x: 'y'}: {"a,b": {x: 'y'}, doc: {x: 'y'}}})""");

        assertRows("SELECT m['k'], a[1] FROM t", "{\"x\":\"y\"}|{\"x\":\"y\"}");
        assertSameAsPlain("""
                SELECT map_keys(deep[1][1.5])[1]::TEXT, map_values(deep[1][1.5])[1][2]::TEXT, map_keys(mixed)[1]::TEXT,
                    map_values(mixed)[1]."a,b", map_values(mixed)[1].doc::TEXT FROM t""");
    }

    @Test
    void aNullStructInAListHidesNoOther() {
        run("""
                CREATE TABLE t AS SELECT [NULL, {k: 1}] AS v, {z: [NULL, {k: 1}]} AS s, [[NULL, {k: 1}]] AS deep,
                    MAP {1: {k: 1}, 2: NULL} AS m, MAP {1: [NULL, {k: 1}]} AS lists""");

        for (String field : List.of("v[2]", "s.z[2]", "deep[1][2]", "m[1]", "map_values(m)[1]", "lists[1][2]")) {
            assertRows("SELECT count(*) FROM t WHERE %s.k IS NOT NULL".formatted(field), "1");
        }
        assertRows("SELECT v[1] IS NULL, len(v) FROM t", "true|2");
        run("DELETE FROM t WHERE v[2].k IS NOT NULL");
        assertRows("SELECT count(*) FROM t", "0");
    }

    @Test
    void norFromADuckDbThatReadsTheFileByItself(@TempDir Path directory) throws Exception {
        run("CREATE TABLE t AS SELECT [NULL, {k: 1}] AS v, [[NULL, {k: 1}]] AS deep");
        Path copy = directory.resolve("t.parquet");
        try (var pin = table("t").pin()) {
            var file = pin.files().dataFiles().getFirst();
            Files.write(copy, pin.storage().read(file.location(), 0, (int) file.fileSizeInBytes()));
        }

        try (var duckDb = DriverManager.getConnection("jdbc:duckdb:");
                var statement = duckDb.createStatement();
                var rows = statement.executeQuery(
                        "FROM '%s' WHERE v[2].k IS NOT NULL AND deep[1][2].k IS NOT NULL".formatted(copy))) {
            assertThat(rows.next()).as("the row is found").isTrue();
        }
    }

    @Test
    void aCollationInAStructIsNotDroppedInSilence() {
        for (String shape :
                List.of("{f: %s}", "[%s]", "array_value(%s)", "MAP {%s: 1}", "{n: 1, g: [MAP {1: {h: %s}}]}")) {
            String create = "CREATE OR REPLACE TABLE t AS SELECT 1 AS n, " + shape + " AS s";
            assertRefused(UNSUPPORTED, "collation", create.formatted("'a' COLLATE NOCASE"));
            run(create.formatted("'a' COLLATE C"));
        }
    }

    @Test
    void textBesideANestedIntervalIsNotTakenForOne() {
        for (String shape : List.of(
                "{took: %s, k: '20270106:16:48'}",
                "{\"interval\": [[%s], NULL], k: ['20270106:16:48']}",
                "MAP {'20270106:16:48': array_value(%s)}",
                "MAP {%s: '20270106:16:48'}",
                "[(now(), '20270106:16:48', %s)]")) {
            assertThat(run("SELECT " + shape.formatted("INTERVAL 1 DAY")).rows())
                    .isOne();
            assertRefused(INVALID, "nested interval", "SELECT " + shape.formatted("to_hours(-3000001)"));
        }
    }

    @Test
    void aBareUsingColumnOfAMergeIsTheSources() {
        both("CREATE TABLE t AS SELECT range AS id, '' AS s FROM range(2)");
        both("""
                MERGE INTO t USING (SELECT unnest([1.0, 2.0]) AS id) x USING (id) WHEN MATCHED THEN UPDATE SET s = id
                WHEN NOT MATCHED THEN INSERT VALUES (id, id) WHEN NOT MATCHED BY SOURCE THEN UPDATE SET s = id""");

        assertSameAsPlain("FROM t");
        assertRefused(
                UNSUPPORTED,
                "position",
                "MERGE INTO t USING (SELECT 1 AS n) ON #1 = #2 WHEN NOT MATCHED BY SOURCE THEN DELETE");
    }

    @Test
    void aBareUsingColumnIsTheTargetsInAMergeThatReachesUnmatchedRowsAndInsertsNone() {
        both("CREATE TABLE t AS SELECT range AS id, '' AS s FROM range(2)");
        both("""
                MERGE INTO t USING (SELECT 1.0 AS id) x USING (id) WHEN MATCHED THEN UPDATE SET s = id
                WHEN NOT MATCHED BY SOURCE THEN DELETE""");

        assertSameAsPlain("FROM t");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHEN NOT MATCHED BY SOURCE THEN UPDATE SET s = id",
                "WHEN NOT MATCHED BY SOURCE THEN DO NOTHING",
                "WHEN NOT MATCHED BY SOURCE THEN DELETE WHEN NOT MATCHED THEN DO NOTHING"
            })
    void theOtherClausesDecideWhoseItIsButNotWhatAPositionMeans(String others) {
        both("CREATE TABLE t AS SELECT range AS id, 7 AS k, '' AS s FROM range(3) UNION ALL SELECT NULL, 7, ''");
        both("""
                MERGE INTO t USING (SELECT unnest([1.0, 5.0, NULL]) AS id, 'x' AS x, 7.0 AS k) USING (id, k)
                WHEN MATCHED THEN UPDATE SET s = concat_ws(' ', id, k, #2, t.id)
                """ + others);

        assertSameAsPlain("FROM t");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "['\"a\"', '{\"x\": \"it''s, b\"}', 'null', NULL]",
                "'[\"a\", 1, \"q\\\"x\", {\"x\": \"a, b\"}, \"1\"]'",
                "'[\"a\", 1, \"q\\\"x\", {\"x\": \"a, b\"}, null]'::JSON",
                "[to_json('a\"b'), to_json(['c'])]",
                "[{x: 'it''s'}]",
                "[['a', 'b c']]"
            })
    void aCastToAListOfJsonQuotesAsInDuckDb(String value) {
        both("CREATE TABLE t AS SELECT 1 AS n, (%s)::JSON[] AS docs".formatted(value));
        both("INSERT INTO t VALUES (2, %s)".formatted(value));
        both("INSERT INTO t SELECT 3, %s".formatted(value));
        both("INSERT INTO t SELECT n + 3, docs FROM t");
        both("UPDATE t SET docs = %s WHERE n = 4".formatted(value));
        both("UPDATE t SET n = 7 WHERE n = 5");

        assertSameAsPlain("SELECT n, unnest(docs)::TEXT, docs::JSON[]::TEXT FROM t");
        assertSameAsPlain("SELECT unnest((%1$s)::JSON[])::TEXT, (%1$s)::JSON[]::TEXT".formatted(value));
    }

    @Test
    void aReplacedTableTakesALargeInsertIntoARequiredList() {
        run("CREATE TABLE t AS SELECT 'a' AS id");
        run("CREATE OR REPLACE TABLE t (id BIGINT, tags TEXT[] NOT NULL)");

        run("""
                INSERT INTO t SELECT range, CASE WHEN range = 5 THEN [] ELSE [range || repeat('x', 700)] END
                FROM range(120000)""");
        // These do not compress to under 64 MiB.
        run("""
                INSERT INTO t SELECT range, CASE WHEN range = 5 THEN []
                    ELSE [array_to_string(list_transform(range(20), lambda n: sha256(range || '-' || n)), '')] END
                FROM range(120000)""");
        run("UPDATE t SET id = -1 WHERE id = 7");
        run("DELETE FROM t WHERE id = 8");

        assertRows("SELECT count(*) FROM t WHERE id <> 7", "239998");
    }
}
