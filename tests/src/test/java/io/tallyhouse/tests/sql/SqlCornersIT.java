package io.tallyhouse.tests.sql;

import static io.tallyhouse.model.Failure.NO_SUCH_TABLE;
import static io.tallyhouse.model.Failure.UNSUPPORTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Names that differ only in case, clauses that leave rows alone, and types inside other types. */
class SqlCornersIT extends SqlTest {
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

    @Test
    void aPostedStringInAJsonColumnCanBeCopied() {
        List.of("CREATE TABLE t (doc JSON)", "CREATE TABLE archive (doc JSON)").forEach(this::run);
        table("t").events().post("{\"doc\": \"hello\"}");

        KnownBug.stillFails("Malformed JSON", () -> run("INSERT INTO archive FROM t"));
    }

    @Test
    void jsonInAMapOrAnArrayIsStoredAsJson() {
        run("CREATE TABLE t (m MAP(VARCHAR, JSON), a JSON[1])");
        run("INSERT INTO t VALUES (MAP {'k': {x: 'y'}}, [{x: 'y'}])");
        List<String> stored = rows("SELECT m['k'], a[1] FROM t");

        KnownBug.stillFails("{'x': y}", () -> assertThat(stored).containsExactly("{\"x\":\"y\"}|{\"x\":\"y\"}"));
    }

    @Test
    void aCollationInAStructIsNotDroppedInSilence() {
        KnownBug.stillFails(
                "Expecting code to raise a throwable",
                () -> assertRefused(UNSUPPORTED, "collation", "CREATE TABLE t AS SELECT {f: 'a' COLLATE NOCASE} AS s"));
    }

    @Test
    void textBesideANestedIntervalIsNotTakenForOne() {
        KnownBug.stillFails("nested interval", () -> rows("SELECT {took: INTERVAL 1 DAY, k: '20270106:16:48'}"));
    }

    @Test
    void aBareUsingColumnOfAMergeIsTheSources() {
        for (String sql : List.of(
                "CREATE TABLE t AS SELECT 1 AS id, '' AS s",
                "MERGE INTO t USING (SELECT 1.0 AS id) x USING (id) WHEN MATCHED THEN UPDATE SET s = id")) {
            plain.run(sql);
            run(sql);
        }
        List<String> expected = plain.rows("SELECT s FROM t");
        List<String> stored = rows("SELECT s FROM t");

        KnownBug.stillFails("[\"1\"]", () -> assertThat(stored).isEqualTo(expected));
    }
}
