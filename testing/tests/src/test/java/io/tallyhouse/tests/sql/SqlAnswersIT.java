package io.tallyhouse.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import io.tallyhouse.bench.query.Tpch;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.StatementOutcome;
import io.tallyhouse.query.engine.child.SparseInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.data.GenericRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The same rows must give the same answers as in plain DuckDB. */
class SqlAnswersIT extends SqlTest {
    private static final String EVENTS = """
            SELECT n AS id, CAST(hash(n, 1) % 500 AS INTEGER) AS user_id,
                ['view', 'view', 'view', 'signup', 'cart', 'purchase'][CAST(1 + hash(n, 2) % 6 AS INTEGER)] AS event,
                TIMESTAMPTZ '2027-01-01' + to_seconds(CAST(hash(n, 3) % (21 * 86400) AS BIGINT)) AS happened,
                json_object('plan', ['free', 'pro'][CAST(1 + hash(n, 4) % 2 AS INTEGER)]) AS properties
            FROM range(60000) AS numbers(n)""";

    private static final Map<String, String> MODELS = Map.of(
            "funnel", """
            WITH viewed AS (SELECT user_id, min(happened) AS t FROM events WHERE event = 'view' GROUP BY ALL),
            signed AS (SELECT e.user_id, min(e.happened) AS t FROM events e JOIN viewed v USING (user_id)
                WHERE e.event = 'signup' AND e.happened BETWEEN v.t AND v.t + INTERVAL 1 DAY GROUP BY ALL),
            bought AS (SELECT e.user_id, min(e.properties ->> 'plan') AS plan FROM events e JOIN signed s USING (user_id)
                WHERE e.event = 'purchase' AND e.happened BETWEEN s.t AND s.t + INTERVAL 1 DAY GROUP BY ALL)
            SELECT plan, count(viewed.user_id) AS views, count(signed.user_id) AS signups, count(bought.user_id) AS purchases
            FROM viewed LEFT JOIN signed USING (user_id) LEFT JOIN bought USING (user_id) GROUP BY ALL""",
            "retention", """
            WITH cohorts AS (SELECT user_id, min(happened)::DATE AS cohort FROM events WHERE event = 'signup' GROUP BY 1)
            SELECT cohort, happened::DATE - cohort AS days_later, count(DISTINCT user_id) AS users
            FROM events JOIN cohorts USING (user_id) WHERE happened >= cohort AND happened < '2027-01-15' GROUP BY ALL""",
            "sessions", """
            WITH gaps AS (SELECT *, happened - lag(happened) OVER (PARTITION BY user_id ORDER BY happened, id) AS gap FROM events),
            numbered AS (SELECT *, count(*) FILTER (gap IS NULL OR gap > INTERVAL 30 MINUTE)
                OVER (PARTITION BY user_id ORDER BY happened, id) AS session FROM gaps)
            SELECT user_id, session, min(happened) AS began, string_agg(event, '>' ORDER BY happened, id) AS path
            FROM numbered GROUP BY ALL""");

    @Test
    void answersAllOfTpch(@TempDir Path files) {
        Tpch tpch = new Tpch(files, 0.05, 6);
        tpch.generate();
        tpch.load(tenant, Clicks.NAMESPACE);
        tpch.localViews().forEach(plain::run);

        for (int number = 1; number <= Tpch.QUERIES; number++) {
            List<String> statements = Tpch.statements(number);
            for (String view : statements.subList(0, statements.size() - 1)) {
                plain.run(view);
                run(view);
            }
            String query = statements.getLast();
            assertThat(plain.rows(query))
                    .as("query %d has an answer", number)
                    .isNotEmpty()
                    .doesNotContain("null");
            assertSameAsPlain(query);
        }
    }

    @Test
    void buildsFunnelRetentionAndSessionModels() {
        run("CREATE TABLE events PARTITIONED BY (day(happened)) AS " + EVENTS);
        plain.run("CREATE TABLE events AS " + EVENTS);

        MODELS.forEach((name, model) -> {
            assertSameAsPlain(model);
            long rows = run("CREATE TABLE %s AS %s".formatted(name, model)).rows();
            plain.run("CREATE TABLE %s AS %s".formatted(name, model));
            assertThat(rows).isGreaterThan(1);
            assertSameAsPlain("FROM " + name);
        });
    }

    @Test
    void pruningSkipsFilesAndNeverChangesAnAnswer() {
        Random random = new Random(5);
        RandomTables tables = new RandomTables(random, tenant, plain);
        try (TestEngine unpruned = new TestEngine(scratch, Map.of("sql.prune", false))) {
            for (String partitioning : RandomTables.PARTITIONINGS) {
                String table = tables.create(engine, partitioning);
                long filesWith = 0;
                long filesWithout = 0;
                for (int round = 0; round < 40; round++) {
                    String sql = tables.query(table);
                    TestEngine.Query with = engine.query(tenant, sql);
                    TestEngine.Query without = unpruned.query(tenant, sql);
                    filesWith += with.finish().filesRead();
                    filesWithout += without.finish().filesRead();
                    assertThat(with.rows())
                            .as("%s, by %s", sql, partitioning)
                            .isEqualTo(without.rows())
                            .isEqualTo(plain.rows(sql));
                }
                assertThat(filesWith).as(partitioning).isLessThan(filesWithout * 9 / 10);
            }
        }
    }

    @Test
    void prunesThroughViewsJoinsAndFoldedConstants() {
        run("CREATE TABLE events PARTITIONED BY (day(happened)) AS " + EVENTS);
        run("CREATE VIEW recent AS SELECT happened AS t, user_id AS who FROM events WHERE happened >= '2027-01-20'");

        assertThat(filesFor("SELECT max(id) FROM events")).isEqualTo(21);
        assertThat(filesFor("SELECT count(*) FROM events WHERE happened::DATE = '2027-01-03'"))
                .isEqualTo(1);
        assertThat(filesFor("SELECT count(*) FROM events WHERE happened > now() + INTERVAL 500 YEAR"))
                .isZero();
        assertThat(filesFor("SELECT count(*) FROM events WHERE date_trunc('week', happened) = '2027-01-04'"))
                .isEqualTo(7);
        assertThat(filesFor("SELECT count(*) FROM recent")).isEqualTo(2);
        assertThat(filesFor("SELECT count(*) FROM recent WHERE t < TIMESTAMP '2027-01-20' + INTERVAL 1 DAY"))
                .isEqualTo(1);
        assertThat(filesFor("SELECT count(*) FROM recent JOIN events ON who = user_id WHERE happened < '2027-01-02'"))
                .isEqualTo(3);
        assertThat(filesFor("SELECT count(*) FROM events WHERE id IN (-1, -2, -3, -4, -5, -6, -7, -80)"))
                .isZero();
        assertThat(filesFor("SELECT count(*) FROM events WHERE event LIKE 'zz%'"))
                .isZero();
    }

    /** The filters are read from DuckDB's plans, whose form changes with its version. */
    @Test
    void prunesByEveryDocumentedKindOfFilter() {
        run("""
                CREATE TABLE t PARTITIONED BY (i) AS SELECT n::INTEGER AS i, n, n::DECIMAL(9, 2) AS small, n::DECIMAL(30, 2) AS big,
                    n = 0 AS flag, n || 'x' AS s, (DATE '2027-01-05' + to_months(i))::DATE AS d, d::TIMESTAMP AS ts, nullif(n, 1) AS gap
                FROM range(3) AS r(n)""");

        for (String filter : List.of(
                "i = 1",
                "n > 1",
                "1 > n",
                "n BETWEEN 2 AND 5",
                "n IN (1, 7, 9)",
                "small = 1",
                "big >= 2",
                "flag = true",
                "s LIKE '1%'",
                "gap IS NULL",
                "d < '2027-02-01'",
                "date_trunc('month', d) = '2027-02-01'",
                "ts::DATE = '2027-01-05'",
                "n = 9 OR (i = 1 AND s = '1x')")) {
            assertThat(filesFor("FROM t WHERE " + filter)).as(filter).isOne();
        }
    }

    @Test
    void aRowGroupWithANaNDoesNotHideItsOtherValuesFromAFilter() {
        run("CREATE TABLE t AS SELECT CASE WHEN range = 0 THEN 'NaN'::DOUBLE ELSE range END AS x FROM range(300000)");

        assertThat(table("t").files().dataFiles()).hasSize(1);
        assertRows("FROM t WHERE x < 3", "1", "2");
    }

    @Test
    void aFilterTooLongForTheCatalogOnlyPrunesNothing() {
        run("CREATE TABLE t AS SELECT 7 AS n, 7 AS m");
        String terms = IntStream.range(0, 400)
                .mapToObj(n -> "(n > %d AND m < %d)".formatted(n, n + 2))
                .collect(Collectors.joining(" OR "));

        assertRows("FROM t WHERE " + terms, "7|7");
    }

    @Test
    void joinsATableOfFourTimesTheCacheWithItselfInLessMemoryThanItTakes() {
        String rows =
                "SELECT n AS id, (n * 7919) %% 1600000 AS other, md5(n::VARCHAR) || md5((-n)::VARCHAR) AS padding FROM range(%d, %d) AS t(n)";
        run("CREATE TABLE big WITH ('compaction.enabled' = 'false') AS " + rows.formatted(0, 0));
        for (int start = 0; start < 1_600_000; start += 50_000) {
            run("INSERT INTO big " + rows.formatted(start, start + 50_000));
        }
        plain.run("CREATE TABLE big AS " + rows.formatted(0, 1_600_000));
        long cacheBytes = table("big").files().dataFiles().stream()
                        .mapToLong(DataFile::fileSizeInBytes)
                        .sum()
                / 4;
        String join = "SELECT count(*), sum(hash(a.padding, b.padding) % 1000) FROM big a JOIN big b ON a.other = b.id";

        try (TestEngine small = new TestEngine(
                scratch, Map.of("sql.cache-bytes", cacheBytes, "sql.memory-bytes", 128 << 20, "sql.threads", 2))) {
            TestEngine.Query query = small.query(tenant, join);
            CompletableFuture<StatementOutcome> running = CompletableFuture.supplyAsync(query::finish);
            long peakBytes = 0;
            while (!running.isDone()) {
                peakBytes = Math.max(
                        peakBytes,
                        small.files("cache").stream()
                                .mapToLong(SqlAnswersIT::storedBytes)
                                .sum());
            }

            running.join();
            // The second scan may find one cache's worth left by the first.
            assertThat(small.fetchedBytes()).isGreaterThanOrEqualTo(7 * cacheBytes);
            assertThat(query.rows()).isEqualTo(plain.rows(join));
            // One statement may take only half the cache. The lower bound shows that the files were seen.
            assertThat(peakBytes).isBetween(cacheBytes / 4, cacheBytes);
        }
    }

    @Test
    void fetchesOnlyTheColumnsFieldsAndRowGroupsThatAQueryReads() {
        both(
                "CREATE TABLE wide AS SELECT n AS id, {'small': n % 7, 'large': md5(n::TEXT)} AS more, md5((-n)::TEXT) AS padding FROM range(1000000) AS t(n) ORDER BY n");
        long tableBytes = table("wide").files().dataFiles().stream()
                .mapToLong(DataFile::fileSizeInBytes)
                .sum();
        Map<String, Integer> percentFetched = Map.of(
                "SELECT count(*) FROM wide", 1,
                "SELECT sum(more.small) FROM wide", 3,
                "SELECT max(padding) FROM wide WHERE id BETWEEN 500000 AND 500100", 15);

        for (long cacheBytes : List.of(4 * tableBytes, tableBytes / 100)) {
            try (TestEngine cold = new TestEngine(scratch, Map.of("sql.cache-bytes", cacheBytes))) {
                percentFetched.forEach((sql, percent) -> {
                    long before = cold.fetchedBytes();
                    assertThat(cold.rows(tenant, sql)).isEqualTo(plain.rows(sql));
                    assertThat(cold.fetchedBytes() - before).as(sql).isLessThan(tableBytes * percent / 100);
                });
                String everything = "SELECT sum(hash(id, more, padding)) FROM wide";
                assertThat(cold.rows(tenant, everything)).isEqualTo(plain.rows(everything));
                long before = cold.fetchedBytes();
                assertThat(cold.rows(tenant, everything)).isEqualTo(plain.rows(everything));
                assertThat(cold.fetchedBytes() == before)
                        .as("nothing is fetched again")
                        .isEqualTo(cacheBytes > tableBytes);
            }
        }
        assertSameAsPlain("SELECT count(*) FROM (FROM wide WHERE padding LIKE 'a%' LIMIT 10)");
        assertSameAsPlain("FROM wide ORDER BY id DESC LIMIT 10");
    }

    @Test
    void aSortedTableGivesOneUsersRowsFromFewRowGroups() {
        both("CREATE TABLE t (user_id BIGINT, note VARCHAR)");
        run("ALTER TABLE t SET SORTED BY (User_Id DESC NULLS FIRST, note)");
        both("INSERT INTO t SELECT n % 1000, md5(n::TEXT) FROM range(500000) AS r(n)");
        // So many files bring compaction at once.
        Table table = table("t");
        table.commit(Commit.append(IntStream.range(0, 130)
                .parallel()
                .boxed()
                .flatMap(_ -> table.write(List.of(GenericRecord.create(table.schema()))).stream())
                .toList()));
        plain.run("INSERT INTO t SELECT NULL, NULL FROM range(130)");
        await().atMost(TestCluster.PATIENCE)
                .until(() -> table.files().dataFiles().stream()
                        .allMatch(file ->
                                file.recordCount() <= 130 || Integer.valueOf(1).equals(file.sortOrderId())));
        long tableBytes = table.files().dataFiles().stream()
                .mapToLong(DataFile::fileSizeInBytes)
                .sum();

        String timeline = "FROM t WHERE user_id = 600";
        long before = engine.fetchedBytes();
        assertSameAsPlain(timeline);
        assertThat(engine.fetchedBytes() - before).isLessThan(tableBytes / 3);
        assertSameAsPlain("SELECT sum(hash(user_id, note)) FROM t");

        assertRefused(Failure.INVALID, "note", "ALTER TABLE t SET SORTED BY (user_id note)");
        run("ALTER TABLE t RESET SORTED BY");
        run("ALTER TABLE t DROP COLUMN note");
    }

    @Test
    void aQueryOfNoColumnHasEveryRow() {
        both("CREATE TABLE t AS SELECT range AS n FROM range(5000)");
        both("INSERT INTO t VALUES (NULL)");

        assertSameAsPlain("SELECT count(*) FROM t");
        assertSameAsPlain("SELECT count(*) FROM t, t AS u");
        assertSameAsPlain("SELECT 7 FROM t LIMIT 3");
        assertSameAsPlain("SELECT count(n), (SELECT count(*) FROM t) FROM t");
        assertSameAsPlain("SELECT count(*) FILTER (n > 9) FROM t");
        assertSameAsPlain("SELECT count(*) FROM t WHERE n % 2 = 0");
    }

    @Test
    void filesThatDifferInOtherColumnsAreReadTogether() {
        run("CREATE TABLE t (gone INT, a INT, b INT) WITH ('compaction.enabled' = 'false')");
        plain.run("CREATE TABLE t (gone INT, a INT, b INT)");
        """
INSERT INTO t VALUES (1, 2, 3)
ALTER TABLE t DROP COLUMN gone
INSERT INTO t VALUES (4, 5)
ALTER TABLE t ADD COLUMN c VARCHAR
INSERT INTO t VALUES (6, 7, 'x')
""".lines().forEach(this::both);
        assertThat(String.join("", rows("EXPLAIN SELECT sum(a) FROM t"))).doesNotContainIgnoringCase("union");
        assertThat(String.join("", rows("EXPLAIN SELECT max(c) FROM t"))).containsIgnoringCase("union");

        // The same names now stand for other columns.
        """
ALTER TABLE t RENAME COLUMN a TO gone
ALTER TABLE t RENAME COLUMN b TO a
ALTER TABLE t ADD COLUMN b INT
INSERT INTO t VALUES (8, 9, 'y', 10)
""".lines().forEach(this::both);
        """
FROM t
SELECT a FROM t
SELECT sum(gone), sum(b) FROM t
SELECT c FROM t WHERE a > 3
SELECT list(a ORDER BY gone DESC) FILTER (b IS NULL) FROM t
SELECT list_transform([1, 2], lambda x: x + a) FROM t
SELECT t.c, u.b FROM t JOIN t AS u ON t.a + 1 = u.gone
SELECT a FROM t WHERE EXISTS (FROM t AS u WHERE u.gone > t.gone AND u.c IS NOT NULL)
""".lines().forEach(this::assertSameAsPlain);
    }

    @Test
    void scansAStreamAgainForEachStepOfARecursion() {
        String edges = "SELECT n AS child, n // 2 AS parent, {'tags': [n, NULL]} AS more FROM range(1, 5000) AS t(n)";
        run("CREATE TABLE edges PARTITIONED BY (truncate(2000, child)) AS " + edges);
        plain.run("CREATE TABLE edges AS " + edges);

        assertSameAsPlain("""
                WITH RECURSIVE below AS (SELECT 3::BIGINT AS node, 0 AS depth
                    UNION ALL SELECT child, depth + 1 FROM below JOIN edges ON parent = node)
                SELECT depth, count(*), max(more.tags[1]) FROM below JOIN edges ON child = node GROUP BY ALL""");
        assertSameAsPlain(
                "WITH edges AS (FROM edges WHERE child < 9), \"é\" AS (FROM Edges) /* é */ FROM \"é\", edges e2");
        assertSameAsPlain("SELECT count(*) FROM (FROM edges LIMIT 10)");
    }

    /** A sparse file takes only the blocks that its map has. One that has gone takes nothing. */
    private static long storedBytes(Path file) {
        if (!file.toString().endsWith(SparseInput.SUFFIX)) {
            return file.toFile().length();
        }
        try {
            return (long) SparseInput.BLOCK_BYTES
                    * Collections.frequency(Bytes.asList(Files.readAllBytes(SparseInput.mapOf(file))), (byte) 1);
        } catch (IOException gone) {
            return 0;
        }
    }

    private long filesFor(String sql) {
        return run(sql).filesRead();
    }
}
