package io.tallyhouse.tests.sql;

import static io.tallyhouse.harness.TestCluster.PATIENCE;
import static io.tallyhouse.model.Failure.FORBIDDEN;
import static io.tallyhouse.model.Failure.INVALID;
import static io.tallyhouse.model.Failure.NO_SUCH_TABLE;
import static io.tallyhouse.model.Failure.TOO_LARGE;
import static io.tallyhouse.model.Failure.UNAVAILABLE;
import static io.tallyhouse.model.Failure.UNSUPPORTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.Timeouts;
import io.tallyhouse.client.http.Trust;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.query.engine.child.DrawNumbers;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The guards as a tenant meets them. The two layers beneath them are tested one by one in the query module. */
class SqlGuardsIT extends SqlTest {
    /** A process numbers its draws, so the number tells a new process from one that has served before. */
    @Test
    void credentialsWhoseGrantsDifferShareNoProcess() {
        Tenant analyst = CLUSTER.client().tenant(tenant.access().create("analyst", TenantRole.READ, "read:app"));
        ToLongFunction<Tenant> draw = sender -> sender.queries()
                .run("SELECT %s()".formatted(DrawNumbers.NAME))
                .rows()
                .rows()
                .toList()
                .getFirst()
                .path(0)
                .asLong();

        long first = draw.applyAsLong(tenant);
        assertThat(draw.applyAsLong(tenant)).isGreaterThan(first);
        assertThat(draw.applyAsLong(analyst)).isEqualTo(first);
    }

    @Test
    void norDoTheyShareACachedFile() {
        run("CREATE TABLE t AS SELECT 1 AS n");
        run("FROM t");
        long fetched = engine.fetchedBytes();
        run("FROM t");
        assertThat(engine.fetchedBytes()).isEqualTo(fetched);

        TestEngine.Query narrowed = engine.query(tenant, "FROM t");
        narrowed.grants = Set.of("read:app");
        narrowed.finish();
        assertThat(engine.fetchedBytes()).isGreaterThan(fetched);
    }

    @Test
    void theSlotsOfNullsHoldNothing() {
        ByteArrayOutputStream result = new ByteArrayOutputStream();
        long secret = Long.parseLong("53".repeat(8), 16);
        for (int round = 0; round < 5; round++) {
            run("SELECT (%1$s + n // 99999)::HUGEINT, %1$s + n // 99999 FROM range(20000) r(n)".formatted(secret));
            TestEngine.Query query = engine.query(tenant, """
                    SELECT v, v::DECIMAL(38, 2), [v::HUGEINT], {i: to_days(v)}
                    FROM (SELECT CASE WHEN n % 100 = 0 THEN n END AS v FROM range(20000) r(n))""");
            query.sink = result;
            query.finish();
        }

        assertThat(result.toString(StandardCharsets.ISO_8859_1).indexOf("S".repeat(8)))
                .isNegative();
    }

    @Test
    void refusesFilesSettingsAndExtensions() throws IOException {
        Path secret = Files.writeString(scratch.resolve("secret.csv"), "word\nswordfish\n");
        run("CREATE TABLE t AS SELECT 1 AS n");

        for (String function : List.of(
                "read_text('%s')",
                "read_csv('%s')",
                "glob('%s')",
                "query('FROM ''%s''')",
                "main.query_table('%s')",
                "duckdb_settings()")) {
            String call = function.formatted(secret);
            assertRefused(FORBIDDEN, "is not available", "FROM " + call);
            assertRefused(FORBIDDEN, "is not available", "UPDATE t SET n = (SELECT count(*) FROM %s)".formatted(call));
            assertRefused(
                    FORBIDDEN,
                    "is not available",
                    "CREATE VIEW v AS WITH x AS (FROM range((FROM %s))) FROM x".formatted(call));
            assertRefused(FORBIDDEN, "is not available", "FROM t AT (VERSION => (FROM %s))".formatted(call));
        }
        for (String sql : List.of(
                "FROM '%s'",
                "COPY t TO '%s'",
                "EXPLAIN ANALYZE COPY t TO '%s'",
                "ATTACH '%s'",
                "EXPORT DATABASE '%s'",
                "LOAD '%s'",
                "INSTALL '%s'",
                "SET threads = 99",
                "PRAGMA threads = 99",
                "CALL checkpoint()",
                "CREATE MACRO m() AS 1",
                "CREATE TEMP TABLE x AS SELECT 1",
                "CREATE TABLE u AS SELECT 1) TO '%s' --",
                "INSERT INTO t SELECT 1)) TO '%s' (FORMAT csv",
                "SELECT 1; COPY t TO '%s'",
                "SELECT '\0'")) {
            assertThatThrownBy(() -> run(sql.formatted(secret)))
                    .as(sql)
                    .isInstanceOf(RequestException.class)
                    .hasMessageNotContaining("swordfish");
        }
        for (String write : List.of("COPY (SELECT 1) TO 'scratch/rows.csv'", "DELETE FROM t RETURNING n")) {
            assertRefused(UNSUPPORTED, "only queries", "WITH w AS (%s) FROM w".formatted(write));
            assertRefused(UNSUPPORTED, "only queries", "WITH w AS (%s) INSERT INTO t SELECT 1".formatted(write));
        }
        assertThat(secret).hasContent("word\nswordfish\n");
        assertRows("SELECT current_setting('threads') <= 4, current_setting('enable_external_access')", "true|false");
    }

    @Test
    void neverLetsTwoTenantsShareAProcessOrATable() {
        Tenant other = CLUSTER.client().tenant(CLUSTER.newTenant());
        run("CREATE TABLE t AS SELECT 1 AS n");
        try (TestEngine fresh = new TestEngine(scratch, Map.of())) {
            fresh.run(tenant, "FROM t");
            fresh.run(tenant, "FROM t");
            assertThat(fresh.children()).as("the tenant's, and a spare").hasSize(2);

            assertFails(NO_SUCH_TABLE, "app.t", () -> fresh.run(other, "FROM t"));
            assertThat(fresh.children()).hasSize(3);
        }
    }

    @Test
    void endsAStatementAtEachLimitAndServesTheNext() {
        Map<String, Object> limits = Map.of("sql.memory-bytes", 64 << 20, "sql.disk-bytes", 16 << 20, "sql.threads", 2);
        try (TestEngine tight = new TestEngine(scratch, limits);
                TestEngine unconfined = new TestEngine(
                        scratch, Map.of("sql.memory-bytes", 64 << 20, "sql.threads", 2, "sql.confine", false));
                TestEngine hasty = new TestEngine(scratch, Map.of("sql.max-seconds", 1, "sql.threads", 1))) {
            String noise = "SELECT md5(range::TEXT) AS noise FROM range(1000000000)";
            assertFails(
                    TOO_LARGE,
                    "sql.memory-bytes",
                    () -> tight.run(tenant, "SELECT len(list(range)) FROM range(1000000000)"));
            // DuckDB does not count the memory of these lists, so without the kernel only the watch stops them.
            String uncounted = "SELECT sum(len(range(range, 200000))) FROM range(100000)";
            assertFails(TOO_LARGE, "sql.memory-bytes", () -> tight.run(tenant, uncounted));
            assertFails(TOO_LARGE, "needs more memory than", () -> unconfined.run(tenant, uncounted));
            assertFails(TOO_LARGE, "sql.disk-bytes", () -> tight.run(tenant, noise + " ORDER BY 1"));

            assertFails(
                    TOO_LARGE,
                    "sql.max-seconds",
                    () -> hasty.run(tenant, "SELECT max(hash(range)) FROM range(1000000000000)"));
            assertFails(TOO_LARGE, "64 MiB", () -> engine.run(tenant, "SELECT repeat('x', 70000000)"));

            assertThat(tight.rows(tenant, "SELECT 1")).containsExactly("1");
            assertThat(tight.files("children"))
                    .noneMatch(file -> file.toString().matches(".*/(spill|outputs)/.*"));
        }
    }

    @ParameterizedTest
    @CsvSource({"10, ''", "2, 'PARTITIONED BY (truncate(3000000, id))'"})
    void writesMoreThanItsDiskHolds(int times, String partitioning) {
        long diskBytes = 160_000_000 / times;
        String rows = "SELECT range AS id, CAST(hash(range) >> 1 AS BIGINT) AS noise FROM range(20000000)";
        String check = "SELECT count(*), sum(hash(id, noise)) FROM (%s)";
        try (TestEngine tight = new TestEngine(scratch, Map.of("sql.disk-bytes", diskBytes, "sql.threads", 2))) {
            tight.run(
                    tenant,
                    "CREATE TABLE t %s WITH ('compaction.enabled' = 'false') AS %s".formatted(partitioning, rows));
        }

        assertThat(table("t").files().dataFiles().stream()
                        .mapToLong(DataFile::fileSizeInBytes)
                        .sum())
                .isGreaterThan(times * diskBytes);
        assertThat(rows(check.formatted("FROM t"))).isEqualTo(plain.rows(check.formatted(rows)));
    }

    @Test
    void leavesTheDisksReserveAloneAndStillAnswers() {
        run("CREATE TABLE t AS SELECT 1 AS n");
        try (TestEngine cramped = new TestEngine(scratch, Map.of("sql.reserved-bytes", 1L << 60))) {
            assertThat(cramped.rows(tenant, "FROM t")).containsExactly("1");
            assertThat(cramped.files("cache")).isEmpty();
            assertFails(
                    UNAVAILABLE,
                    "sql.reserved-bytes",
                    () -> cramped.run(tenant, "CREATE TABLE u AS SELECT md5(range::TEXT) FROM range(1000000000)"));
        }
    }

    @Test
    void aTenantWhoseDownloadsWaitHoldsUpNoOthers() throws IOException, InterruptedException {
        Tenant other = CLUSTER.client().tenant(CLUSTER.newTenant());
        engine.run(other, "CREATE TABLE t AS SELECT 1 AS n");
        for (String table : List.of("a", "b")) {
            run("CREATE TABLE %s PARTITIONED BY (range) AS FROM range(8)".formatted(table));
        }
        // A download asks the time to sign its request, so this holds it up as a limit on its tenant's bytes would.
        AtomicInteger waiting = new AtomicInteger();
        CompletableFuture<Void> ended = new CompletableFuture<>();
        InstantSource stuck = () -> {
            waiting.incrementAndGet();
            ended.join();
            return Instant.now();
        };
        List<URI> urls = List.of(CLUSTER.local().nodes().getFirst().url());
        try (Tallyhouse house = Tallyhouse.connect(urls, Timeouts.DEFAULT, Trust.of(Optional.empty()), stuck);
                TestEngine shared = new TestEngine(scratch, Map.of())) {
            Tenant limited = house.signIn(tenant.token());
            Thread scan = Thread.startVirtualThread(() -> shared.run(limited, "FROM a UNION ALL FROM b"));
            try {
                await().atMost(PATIENCE).until(() -> waiting.get() >= 8);

                assertThat(CompletableFuture.supplyAsync(
                                () -> shared.rows(other, "FROM t"), Thread::startVirtualThread))
                        .succeedsWithin(PATIENCE)
                        .isEqualTo(List.of("1"));
            } finally {
                ended.complete(null);
                scan.join();
            }
        }
    }

    /** The full names of the first four would take 40 GB each. */
    @Test
    void refusesHugeTypesBeforeTheyAreBuilt() {
        String name = "p".repeat(4_000_000);
        String struct = IntStream.range(0, 9_999)
                .mapToObj(n -> "k" + n + " INT")
                .collect(Collectors.joining(", ", "STRUCT(", ")"));
        run("CREATE TABLE t (s %s)".formatted(struct));

        assertRefused(INVALID, "1024 bytes", "CREATE TABLE u (%s %s)".formatted(name, struct));
        assertRefused(INVALID, "1024 bytes", "CREATE VIEW v AS SELECT s AS %s FROM t".formatted(name));
        assertRefused(INVALID, "1024 bytes", "ALTER TABLE t ADD %s %s".formatted(name, struct));
        assertRefused(INVALID, "1024 bytes", "ALTER TABLE t RENAME s TO " + name);
        assertRefused(
                INVALID,
                "1024 bytes",
                "CREATE OR REPLACE TABLE t AS SELECT {%s: s} AS s FROM t".formatted(name.substring(3_000_000)));
        assertRefused(TOO_LARGE, "types", """
                SELECT from_json('{}', '{' || list_aggr(
                    list_transform(range(100000), lambda i: '"k' || i || '":"INT"'), 'string_agg', ',') || '}') AS s""");
        String nested = "SELECT from_json('{}', repeat('{\"k\":', %1$d) || '\"INT\"' || repeat('}', %1$d)) AS s";
        assertRefused(TOO_LARGE, "types", "CREATE TABLE u AS " + nested.formatted(600));
        assertRefused(
                TOO_LARGE, "types", "SELECT from_json('[]', repeat('[', 3000) || '\"INTERVAL\"' || repeat(']', 3000))");
    }

    @Test
    void aFailureLeavesNothingBehindForTheNextStatement() {
        run("CREATE TABLE t AS SELECT range AS n FROM range(300)");
        run("CREATE TABLE gone AS SELECT 1 AS a, 2 AS b");
        run("CREATE VIEW broken AS SELECT a FROM gone");
        run("ALTER TABLE gone DROP a");
        String next = """
                SELECT count(*), current_setting('disabled_optimizers'), current_setting('nested_loop_join_threshold')
                FROM t""";
        Map<String, String> failures = Map.of(
                "SELECT {%s: n} AS s FROM t".formatted("k".repeat(40_000)),
                "cast it to JSON",
                "SELECT NULL::INT%s AS s FROM t".formatted("[]".repeat(70)),
                "cast it to JSON",
                "SELECT error('midway') FROM t SEMI JOIN t u ON u.n < t.n AND u.n + 5 > t.n",
                "midway",
                "DELETE FROM t WHERE n IN (FROM broken)",
                "not found");

        for (TestEngine each : List.of(engine, streaming)) {
            List<String> before = each.rows(tenant, next);
            failures.forEach((sql, message) -> {
                assertFails(INVALID, message, () -> each.run(tenant, sql));
                assertThat(each.rows(tenant, next)).as(message).isEqualTo(before);
            });
        }
    }

    @Test
    void answersWithAColumnThatIsNamedByALongExpression() {
        String branches = IntStream.range(0, 2_000)
                .mapToObj("WHEN range = %1$d THEN %1$d"::formatted)
                .collect(Collectors.joining(" "));
        assertRows("SELECT max(CASE %s END) FROM range(300)".formatted(branches), "299");
    }

    @Test
    void refusesAStatementThatIsTooDeepOrMalformed() {
        assertRefused(INVALID, "", "SELECT " + "(".repeat(100_000) + "1" + ")".repeat(100_000) + " + ");
        assertRefused(TOO_LARGE, "levels deep", "SELECT 1" + " + 1".repeat(900));
        assertRefused(INVALID, "never closed", "SELECT '" + "''".repeat(100_000));
        assertRefused(INVALID, "expected a query", " -- nothing");
        assertRefused(INVALID, "Referenced column \"nope\" not found", "SELECT nope FROM range(1)");
        assertRows("SELECT $x$;'$x$, E'\\';', 1 AS \"a;\" /* /* ; */ ; */;;", ";'|';|1");
    }

    @Test
    void eachOfThousandsOfColumnsKeepsItsValue() {
        // DuckDB describes 2,048 columns to a chunk, and its threads take the chunks in any order.
        run("CREATE TABLE t AS SELECT " + joined(6200, "%1$d AS c%1$d"));

        assertThat(rows("SELECT c0, c2048, c4096, c6199 FROM t")).containsExactly("0|2048|4096|6199");
    }

    @Test
    void guardsHoldBesideAWideStruct() {
        run("CREATE TABLE t (id INT, p JSON, wide STRUCT(%s))".formatted(joined(600, "\"a]\\\"\"%d\" TEXT")));
        run("INSERT INTO t (id, p) VALUES (1, '{\"revenue\": 0.4}'), (2, '{\"revenue\": 0}')");
        run("CREATE VIEW flat AS SELECT id, p, wide.* FROM t");

        run("DELETE FROM t WHERE id IN (SELECT id FROM flat WHERE p.revenue = 0)");

        assertThat(rows("SELECT id FROM t")).containsExactly("1");
    }

    @Test
    void aStatementIsRefusedIfItsGuardsCannotReadItsPlan() {
        run("CREATE TABLE t AS SELECT 4 AS id, '{\"revenue\": 0.4}'::JSON AS p, now() AS seen");
        String huge = "1" + "0".repeat(42);

        assertCases("""
                !cannot be checked @ SELECT id FROM t WHERE p.revenue > 0 AND id < %1$s
                !cannot be checked @ SELECT id * '0.25', %1$s FROM t
                !cannot be checked @ SELECT seen + INTERVAL 1 DAY, 7::BIGNUM FROM t
                4                  @ SELECT id FROM t WHERE p.revenue > 0 AND id < '%1$s'::BIGNUM
                4                  @ SELECT id FROM t WHERE p.revenue > 0 AND id * 1e0 < 'nan'::DOUBLE
                """.formatted(huge));
    }

    private static String joined(int count, String item) {
        return IntStream.range(0, count).mapToObj(item::formatted).collect(Collectors.joining(", "));
    }

    @Test
    void aWideTablesEditsHavePlansThatCanBeChecked() {
        run("CREATE TABLE t (id INT, p JSON, %s)"
                .formatted(joined(250, "a%1$d TIMESTAMPTZ, b%1$d DATE, c%1$d DECIMAL(9, 2)")));
        run("INSERT INTO t (id, p, b7) VALUES (1, '{\"n\": 0.4}', '2027-01-05')");

        run("MERGE INTO t USING (SELECT * REPLACE (2 AS id) FROM t WHERE p.n > 0) s ON t.id = s.id"
                + " WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *");

        assertThat(rows("SELECT id, b7::VARCHAR FROM t ORDER BY id")).containsExactly("1|2027-01-05", "2|2027-01-05");
    }
}
