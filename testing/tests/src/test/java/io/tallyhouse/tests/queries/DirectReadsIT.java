package io.tallyhouse.tests.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.tallyhouse.bench.query.ArrowRows;
import io.tallyhouse.client.Queries;
import io.tallyhouse.client.QueryStatus;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.access.TenantRole;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Short reads that a node answers at once, and what it may keep of them. */
class DirectReadsIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1).with("sql.threads", 2).with("compaction.quiet-seconds", 3600);

    private static final List<String> OUTCOMES = List.of("analysed", "rerun", "reused");

    /** The node would count a second copy of a slow read as another read. */
    private final TenantSql sql = TenantSql.newTenant(CLUSTER).through(CLUSTER.patientClient());

    private final Queries queries = sql.queries();

    @BeforeEach
    void createTable() {
        queries.run("CREATE TABLE t AS SELECT 1 AS id, 'a' AS kind");
    }

    @Test
    void aStatementIsAnalysedOnceAndStillSeesEveryChange() {
        queries.run("CREATE VIEW v AS SELECT * FROM t WHERE id < 10");
        String read = "FROM V ORDER BY id";
        assertDirect(queries, read, "analysed", "1|a");
        assertDirect(queries, read, "reused", "1|a");

        sql.tenant().events(TableIdentifier.of("app", "t")).post("{\"id\": 2, \"kind\": \"b\"}");
        assertDirect(queries, read, "rerun", "1|a", "2|b");
        queries.run("DELETE FROM t WHERE id = 1");
        assertDirect(queries, read, "rerun", "2|b");
        assertDirect(queries, read, "reused", "2|b");

        queries.run("ALTER TABLE t ADD COLUMN more INTEGER");
        assertDirect(queries, read, "analysed", "2|b|null");
        queries.run("CREATE OR REPLACE VIEW v AS SELECT id FROM t");
        assertDirect(queries, read, "analysed", "2");
        queries.run("DROP TABLE t");
        assertThatThrownBy(() -> rows(queries, read)).hasMessageContaining("there is no table");
        queries.run("CREATE TABLE t AS SELECT 7 AS id");
        assertDirect(queries, read, "analysed", "7");
        queries.run("CREATE TABLE \"V\" AS SELECT 8 AS id");
        assertDirect(queries, read, "analysed", "8");
    }

    @Test
    void aStatementThatRunsAgainKeepsItsMendsAndItsSettings() {
        queries.run("CREATE TABLE e (at_time TIMESTAMPTZ, price DOUBLE, p JSON)");
        Queries inTokyo = queries.inTimeZone("Asia/Tokyo");
        String read = "SELECT hour(at_time), (price::numeric = 0.12345), upper(p.plan) FROM e WHERE p.n > 0.4";
        assertDirect(inTokyo, read, "analysed");
        queries.run("INSERT INTO e VALUES ('2027-01-05 01:00Z', 0.12345, '{\"plan\": \"pro\", \"n\": 0.49}')");
        assertDirect(inTokyo, read, "rerun", "10|true|PRO");
        assertDirect(queries, read, "analysed", "1|true|PRO");
    }

    @Test
    void aKeptAnswerGoesOnlyToTheSameGrants() {
        queries.run("CREATE TABLE shown AS SELECT 2 AS id");
        Queries narrowed = as("narrowed", "read:app.shown");
        Queries appending = CLUSTER.patientClient()
                .tenant(sql.tenant().access().create("appending", TenantRole.WRITE, "append:app.t", "read:app.shown"))
                .queries()
                .in("app");
        assertDirect(queries, "FROM t", "analysed", "1|a");
        assertDirect(queries, "FROM shown", "analysed", "2");
        assertDirect(narrowed, "FROM shown", "analysed", "2");
        assertDirect(appending, "FROM shown", "analysed", "2");

        assertThatThrownBy(() -> rows(narrowed, "FROM t")).hasMessageContaining("there is no table");
        assertThatThrownBy(() -> rows(appending, "FROM t")).hasMessageContaining("needs the grant");
        assertThatThrownBy(() -> rows(TenantSql.newTenant(CLUSTER).queries(), "FROM t"))
                .hasMessageContaining("there is no table");
        sql.tenant().access().revoke("narrowed");
        assertThatThrownBy(() -> rows(narrowed, "FROM shown")).hasMessageNotContaining("there is no table");
    }

    @Test
    void whatDependsOnTheClockOrOnChanceIsNeverKept() {
        queries.run("CREATE VIEW lately AS SELECT id FROM t WHERE now() > '2020-01-01'");
        for (String read : List.of(
                "FROM lately",
                "SELECT id FROM t WHERE current_date > '2020-01-01'",
                "SELECT id FROM t WHERE ago(INTERVAL 1 DAY) > '2020-01-01'",
                "SELECT id FROM t WHERE random() < 2",
                "SELECT id FROM t WHERE uuidv7() IS NOT NULL",
                "SELECT id FROM t USING SAMPLE 1",
                "SELECT id FROM t TABLESAMPLE 100 PERCENT")) {
            assertDirect(queries, read, "analysed", "1");
            assertDirect(queries, read, "analysed", "1");
        }
    }

    @Test
    void anythingElseIsQueuedAndGivesTheSameResult() {
        double before = count("declined");
        assertThat(rows(queries, "SELECT count(*) > 0 FROM range(300000000) WHERE hash(range) % 7 = 0"))
                .containsExactly("true");
        assertThat(rows(queries, "FROM range(300000)")).hasSize(300_000);
        assertThat(rows(queries, "FROM t AT (VERSION => 1)")).containsExactly("1|a");
        assertThat(rows(queries, "INSERT INTO t VALUES (2, 'b')")).containsExactly("1");
        assertThatThrownBy(() -> rows(queries, "SELECT error('mine')")).hasMessageContaining("mine");

        String items = IntStream.range(0, 1500).mapToObj("id+%d"::formatted).collect(Collectors.joining(","));
        assertThat(rows(queries, "SELECT list_sum([%s]) FROM t WHERE id = 1".formatted(items)))
                .containsExactly("1125750");

        assertThat(count("declined") - before).isEqualTo(6);
        assertDirect(queries, "SELECT count(*) FROM t", "analysed", "2");
    }

    @Test
    void readsOfOneCredentialShareItsProcessAndGetTheirOwnRows() {
        assertThat(IntStream.range(0, 60)
                        .parallel()
                        .mapToObj(each -> rows(queries, "SELECT id + %d FROM t".formatted(each))
                                .getFirst()))
                .containsExactlyElementsOf(
                        IntStream.rangeClosed(1, 60).mapToObj(Integer::toString).toList());
    }

    @Test
    void aReadTakesNoPinAndItsRepeatsAreListedOnce() {
        assertDirect(queries, "SELECT kind FROM t", "analysed", "a");
        double pins = pinsTaken();
        IntStream.range(0, 5).forEach(_ -> assertDirect(queries, "SELECT kind FROM t", "reused", "a"));
        assertThat(pinsTaken()).isEqualTo(pins);
        queries.run("FROM t");
        assertThat(pinsTaken()).isEqualTo(pins + 1);
        assertDirect(queries, "SELECT 'last'", "analysed", "last");

        await().atMost(TestCluster.PATIENCE)
                .until(() -> recorded("SELECT 'last'").findAny().isPresent());
        assertThat(recorded("SELECT kind FROM t")).singleElement().satisfies(read -> {
            assertThat(read.requireResult().rows()).isEqualTo(1);
            assertThatThrownBy(queries.byId(read.queryId())::rows).hasMessageContaining("expired");
        });
    }

    @Test
    void aResultCountsAsItsTenantsBytes() {
        String read = "SELECT repeat('a', 100000)";
        assertDirect(queries, read, "analysed", "a".repeat(100_000));
        long before = usedBytes();
        assertDirect(queries, read, "reused", "a".repeat(100_000));
        assertThat(usedBytes() - before).isGreaterThan(100_000);
    }

    private long usedBytes() {
        return sql.tenant().usage().used().getOrDefault("bytes", 0L);
    }

    private Stream<QueryStatus> recorded(String statement) {
        return queries.list()
                .filter(query -> statement.equals(query.sql())
                        && query.hasEnded()
                        && query.requireResult().pages() == 0);
    }

    private Queries as(String credential, String grant) {
        return CLUSTER.patientClient()
                .tenant(sql.tenant().access().create(credential, TenantRole.READ, grant))
                .queries()
                .in("app");
    }

    /** A node declines a read that has no warm process, or that a busy machine stretches. The rows must be right even then. */
    private static void assertDirect(Queries sender, String statement, String outcome, String... expected) {
        List<Double> before = counts();
        await().atMost(TestCluster.PATIENCE)
                .pollDelay(Duration.ZERO)
                .pollInSameThread()
                .until(() -> {
                    assertThat(rows(sender, statement)).as(statement).containsExactly(expected);
                    return !counts().equals(before);
                });
        assertThat(count(outcome) - before.get(OUTCOMES.indexOf(outcome)))
                .as("%s was %s", statement, outcome)
                .isEqualTo(1);
    }

    private static List<Double> counts() {
        return OUTCOMES.stream().map(DirectReadsIT::count).toList();
    }

    private static double count(String outcome) {
        return counter("tallyhouse_sql_direct_reads_total{outcome=\"%s\"}".formatted(outcome));
    }

    private static double pinsTaken() {
        return counter(
                "tallyhouse_http_requests_seconds_count{route=\"POST /v1/{prefix}/namespaces/{namespace}/tables/{table}/pins\"");
    }

    private static double counter(String name) {
        return assertDoesNotThrow(() -> CLUSTER.counter(name));
    }

    private static List<String> rows(Queries sender, String statement) {
        return sender.read(statement, List.of())
                .flatMap(page -> ArrowRows.of(page).stream())
                .toList();
    }
}
