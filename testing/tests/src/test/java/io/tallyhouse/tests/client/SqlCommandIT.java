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
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class SqlCommandIT {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(1).with("sql.threads", 1).with("query.max-result-bytes", 10_000_000);

    private static final String ROW =
            "SELECT -1 AS n, '=1+1' AS formula, 'a,\"b\"' AS quoted, '' AS empty, NULL::text AS nothing, chr(27) AS escape";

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
