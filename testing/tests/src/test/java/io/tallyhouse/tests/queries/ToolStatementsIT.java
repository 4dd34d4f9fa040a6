package io.tallyhouse.tests.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.client.Events;
import io.tallyhouse.client.Queries;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.access.TenantRole;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What tools send besides plain queries, through the HTTP route. */
class ToolStatementsIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1).with("sql.threads", 2);

    private final TenantSql sql = TenantSql.newTenant(CLUSTER);

    @Test
    void aParameterIsOneValueWhateverItHolds() {
        Random random = new Random(38);
        List<String> pieces =
                List.of("'", "\\", "\"", "$$", "$1", "?", "--", "/*", "*/", "\n", "\0", "\u00a0", ";", ")", "e", "🚀");
        List<String> texts = Stream.generate(() -> random.ints(random.nextInt(8), 0, pieces.size())
                        .mapToObj(pieces::get)
                        .collect(Collectors.joining()))
                .limit(500)
                .toList();
        String values =
                String.join(", /* ? */ -- it's ?\n", Collections.nCopies(texts.size(), "(?, '?', e'\\'?', $$?$$)"));

        assertThat(sql.queries()
                        .submit("VALUES " + values, texts)
                        .rows()
                        .rows()
                        .map(row -> row.get(0).asText()))
                .isEqualTo(texts);
        assertThat(rows(
                        "SELECT 1-$1, $2, $3, 2 IN $4, $5 + 1, $6, $7, $1 LIMIT $8",
                        -5,
                        null,
                        0.1,
                        List.of(1, 2),
                        Map.of("type", "date", "value", "2027-01-05"),
                        new BigDecimal("0.12345678901234567890123"),
                        Map.of("type", "blob", "value", "00FF"),
                        1))
                .containsExactly("[6,null,0.1,true,\"2027-01-06\",\"0.12345678901234567890123\",\"00FF\",-5]");
    }

    @Test
    void parametersWriteAndPrune() {
        sql.queries().run("CREATE TABLE t (day DATE, n INTEGER) PARTITIONED BY (day)");
        rows("INSERT INTO t VALUES (?, ?), (?, ?)", "2027-01-05", 1, "2027-01-06", 2);
        rows("UPDATE t SET n = n + ? WHERE day = ?", 10, "2027-01-06");

        Query query = sql.queries().submit("SELECT n FROM t WHERE day > ?", List.of("2027-01-05"));

        assertThat(TenantSql.rows(query)).containsExactly("[12]");
        assertThat(query.await().filesRead()).isEqualTo(1);
        assertThatThrownBy(() -> rows("FROM ?", "t")).hasMessageContaining("syntax error");
    }

    @Test
    void aParameterIsNeverAColumnsPosition() {
        sql.queries().run("CREATE TABLE t (a INTEGER, b INTEGER) PARTITIONED BY (a)");
        rows("INSERT INTO t VALUES (1, 9), (2, 8)");

        for (Object two : List.of(2, new BigDecimal("2"))) {
            assertThat(rows("SELECT a, b FROM t ORDER BY ?, a", two)).containsExactly("[1,9]", "[2,8]");
        }
        assertThat(rows("SELECT DISTINCT ON (?) a, b FROM t ORDER BY a", 2)).containsExactly("[1,9]");
        assertThat(rows("SELECT count(*) FROM t GROUP BY ?", 1)).containsExactly("[2]");
        assertThat(rows("SELECT $1, $2, INTERVAL $3 DAY = '3 days' ORDER BY $2", Integer.MIN_VALUE, 1L << 40, 3))
                .containsExactly("[-2147483648,1099511627776,true]");
        Query pruned = sql.queries().submit("FROM t WHERE a = ?", List.of(2));
        assertThat(pruned.await().filesRead()).isEqualTo(1);
    }

    @Test
    void aPostAndSqlAgreeOnAZoneWhoseRulesChangedAfterTheJdksRelease() {
        String zone = "America/Vancouver";
        String noon = "2027-01-01T12:00:00";
        sql.queries().run("CREATE TABLE t (instant TIMESTAMPTZ)");
        Events events = sql.tenant().events(TableIdentifier.of("app", "t"));
        events.with("timezone", zone).post("{\"instant\": \"%s\"}".formatted(noon));

        List<String> hours = TenantSql.rows(sql.queries().inTimeZone(zone).submit("SELECT hour(instant) FROM t"));

        assertThat(hours).containsExactly("[12]");
    }

    @Test
    void wrongParametersAreRefused() {
        assertThatThrownBy(() -> rows("SELECT ?", 1, 2)).hasMessageContaining("takes 1 parameter(s), but was given 2");
        assertThatThrownBy(() -> rows("SELECT ?, $1", 1)).hasMessageContaining("either all ? or all numbered");
        assertThatThrownBy(() -> rows("SELECT ?", Map.of("type", "INT), (1", "value", 1)))
                .hasMessageContaining("a type's name");
        assertThatThrownBy(() -> rows("SELECT " + "$1, ".repeat(50_000), "x".repeat(100_000)))
                .hasMessageContaining("256 KiB");
        assertThatThrownBy(() -> rows("SELECT ?")).hasMessageContaining("parameter");
    }

    @Test
    void aTimeZoneMovesDaysAndHidesNoRowFromAFilter() {
        sql.queries().run("""
                CREATE TABLE t PARTITIONED BY (day(instant)) AS
                SELECT range::TIMESTAMPTZ AS instant, range AS wall, range::DATE AS day
                FROM range(TIMESTAMP '2027-01-01', TIMESTAMP '2027-01-11', INTERVAL 1 HOUR)""");
        for (String zone : List.of("Pacific/Kiritimati", "america/los_angeles")) {
            Queries zoned = sql.queries().inTimeZone(zone);
            for (String filter : List.of(
                    "instant::DATE = '2027-01-05'",
                    "instant >= to_timestamp('2027-01-05 00:00:00.0', 'YYYY-MM-DD HH24:MI:SS.US')"
                            + " AND instant < to_date('2027-01-06', 'YYYY-MM-DD')",
                    "instant::TIMESTAMP BETWEEN '2027-01-05' AND '2027-01-05 23:00'",
                    "wall::TIMESTAMPTZ BETWEEN '2027-01-05' AND '2027-01-05 23:00'",
                    "day::TIMESTAMPTZ = '2027-01-05'")) {
                Query query = zoned.submit("SELECT count(*) FROM t WHERE " + filter);
                assertThat(TenantSql.rows(query)).as("%s in %s", filter, zone).containsExactly("[24]");
                assertThat(query.await().filesRead()).as(filter).isLessThanOrEqualTo(4);
            }
        }
        assertThat(sql.rows("SELECT hour(min(instant)) FROM t")).containsExactly("[0]");
    }

    @Test
    void setLastsForAClientThatKeepsASessionAndIsRefusedForAnother() {
        sql.queries().run("CREATE TABLE t AS SELECT to_timestamp(0) AS instant");
        Queries session = sql.tenant().queries().inTimeZone("UTC");
        for (String statement : List.of("/* first */ SET TimeZone = 'Asia/Tokyo'", "SET search_path TO App, public")) {
            session = session.after(session.submit(statement));
        }

        assertThat(TenantSql.rows(session.submit("SELECT hour(instant) FROM t")))
                .containsExactly("[9]");
        assertThatThrownBy(session.submit("SET TIME ZONE 'UTC-05:30'")::await).hasMessageContaining("no time zone");
        assertThatThrownBy(session.submit("SET threads = 64")::await).hasMessageContaining("only the time zone");
        assertThatThrownBy(() -> rows("USE app")).hasMessageContaining("keeps no session");
    }

    @Test
    void theInformationSchemaListsWhatTheTenantHasWithItsComments() {
        TenantSql.newTenant(CLUSTER).queries().run("CREATE TABLE foreign_table (n INTEGER)");
        runAll(
                "CREATE SCHEMA app.inner",
                "CREATE TABLE t (id BIGINT NOT NULL, price DECIMAL(9, 2), properties JSON)",
                "CREATE VIEW app.inner.v AS SELECT id FROM t",
                "COMMENT ON COLUMN t.properties IS 'it''s open'",
                "COMMENT ON TABLE t IS $x$Sales$x$",
                "COMMENT ON VIEW app.inner.v IS 'Ids'",
                "COMMENT ON SCHEMA app IS 'All'",
                "COMMENT ON COLUMN t.id IS 'gone'",
                "COMMENT ON COLUMN t.id IS NULL");

        assertThat(
                        rows(
                                "SELECT table_schema, table_name, table_type FROM information_schema.tables WHERE table_catalog = current_database() ORDER BY 1"))
                .containsExactly("[\"app\",\"t\",\"BASE TABLE\"]", "[\"app.inner\",\"v\",\"VIEW\"]");
        assertThat(rows(
                        "SELECT column_name, data_type, is_nullable, numeric_scale, column_comment FROM information_schema.columns WHERE table_name = ?",
                        "t"))
                .containsExactly(
                        "[\"id\",\"BIGINT\",\"NO\",0,null]",
                        "[\"price\",\"DECIMAL(9,2)\",\"YES\",2,null]",
                        "[\"properties\",\"JSON\",\"YES\",null,\"it's open\"]");
        assertThat(rows("SELECT description FROM pg_description WHERE objsubid = 0 ORDER BY 1"))
                .containsExactly("[\"All\"]", "[\"Ids\"]", "[\"Sales\"]");
        assertThat(rows("SELECT view_definition FROM information_schema.views"))
                .containsExactly("[\"SELECT id FROM t\"]");
        for (String all : List.of(
                "WHERE table_name = 'v' OR table_name = 't'",
                "WHERE table_name IN ('v', lower('T'))",
                "WHERE NOT table_name = 'u'")) {
            assertThat(rows("SELECT count(*) FROM information_schema.columns " + all))
                    .as(all)
                    .containsExactly("[4]");
        }
        assertThat(
                        rows(
                                "SELECT (SELECT count(*) FROM information_schema.columns) FROM information_schema.columns WHERE table_name = 'v'"))
                .containsExactly("[4]");
    }

    @Test
    void aNameCanBeginWithItsOwnTenantAndNoOther() {
        TenantSql other = TenantSql.newTenant(CLUSTER);
        String own = '"' + sql.tenant().name() + '"';
        runAll(
                "CREATE SCHEMA %s.marts".formatted(own),
                "CREATE TABLE %s.marts.t AS SELECT 1 AS n".formatted(own),
                "UPDATE %s.marts.t SET n = 2".formatted(own));
        String query = "FROM %s.marts.t".formatted(own);

        assertThat(rows(query + " UNION ALL FROM marts.t")).containsExactly("[2]", "[2]");
        assertThatThrownBy(() -> other.rows(query)).hasMessageContaining("there is no table");
        sql.tenant().createNamespace(Namespace.of(sql.tenant().name()));
        for (String either : List.of(query, "DROP SCHEMA IF EXISTS %s.marts CASCADE", "CREATE SCHEMA %s.MARTS")) {
            assertThatThrownBy(() -> rows(either.formatted(own))).hasMessageContaining("could be a nested");
        }
        runAll(
                "CREATE TABLE %s.%1$s.u AS SELECT 4 AS n".formatted(own),
                "CREATE SCHEMA %s.alone".formatted(own),
                "DROP SCHEMA %s.%1$s.alone".formatted(own));
        assertThat(rows("FROM %s.u".formatted(own))).containsExactly("[4]");
        sql.tenant().createNamespace(Namespace.of(sql.tenant().name(), "marts"));
        runAll("CREATE TABLE %s.%1$s.marts.t AS SELECT 3 AS n".formatted(own));
        assertThat(rows("FROM %s.%1$s.marts.t UNION ALL FROM marts.t".formatted(own)))
                .containsExactlyInAnyOrder("[3]", "[2]");
    }

    @Test
    void cascadeDropsAllInASchemaAndNothingElse() {
        runAll(
                "CREATE SCHEMA s",
                "CREATE SCHEMA s.deep",
                "CREATE TABLE s.t (n INTEGER)",
                "CREATE TABLE s.deep.t (n INTEGER)",
                "CREATE VIEW s.v AS FROM s.t",
                "CREATE TABLE kept (n INTEGER)",
                "CREATE TABLE t (n INTEGER)",
                "DROP TABLE t CASCADE");
        assertThatThrownBy(() -> rows("DROP SCHEMA s RESTRICT")).hasMessageContaining("empty");
        assertThatThrownBy(() -> rows("DROP SCHEMA \".\" CASCADE")).hasMessageContaining("cannot be empty");

        runAll("DROP SCHEMA s CASCADE", "DROP SCHEMA IF EXISTS s CASCADE");

        assertThat(rows("SELECT schema_name FROM information_schema.schemata")).containsExactly("[\"app\"]");
        assertThat(rows("SHOW TABLES")).containsExactly("[\"kept\"]");
    }

    @Test
    void aColumnThatBecomesTextKeepsItsComment() {
        runAll(
                "CREATE TABLE t (seen TIMESTAMP_S)",
                "COMMENT ON COLUMN t.seen IS 'When'",
                "ALTER TABLE t ALTER seen TYPE TEXT");

        assertThat(rows("SELECT data_type, column_comment FROM information_schema.columns WHERE table_name = 't'"))
                .containsExactly("[\"VARCHAR\",\"When\"]");
    }

    @Test
    void aCascadeThatLacksTheSchemasGrantDropsNothing() {
        runAll("CREATE TABLE t AS SELECT 1 AS n");
        Tenant narrowed =
                CLUSTER.client().tenant(sql.tenant().access().create("narrowed", TenantRole.WRITE, "write:app.t"));

        assertThatThrownBy(() -> narrowed.queries().run("DROP SCHEMA app CASCADE"))
                .hasMessageContaining("needs the grant write:app,");

        assertThat(rows("FROM t")).containsExactly("[1]");
    }

    @Test
    void aQuerysTextAndRowsBelongToItsSenderAndTheAdmins() {
        Tenant sender = CLUSTER.client().tenant(sql.tenant().access().create("sender", TenantRole.READ));
        Tenant other = CLUSTER.client().tenant(sql.tenant().access().create("other", TenantRole.WRITE));
        String id = sender.queries().run("SELECT 'person-17'").id();
        assertThatThrownBy(() -> sender.queries().run("SELECT error('person-' || 17)"))
                .hasMessageContaining("person-17");
        assertThatThrownBy(() -> sender.rest()
                        .send("POST", sender.prefix().to("queries"), Map.of("person-17", 1), Resend.FREELY))
                .hasMessageContaining("person-17");

        Query foreign = other.queries().byId(id);
        assertThat(List.of(other.queries().list().toList(), foreign.status(), foreign.cancel(), other.usage())
                        .toString())
                .contains(id)
                .doesNotContain("person-");
        assertThatThrownBy(foreign::rows).hasMessageContaining("only its sender");
        assertThatThrownBy(() -> foreign.arrowPage(0)).hasMessageContaining("only its sender");
        assertThat(sql.tenant().usage().toString()).contains("person-17");
        for (Tenant allowed : List.of(sender, sql.tenant())) {
            assertThat(allowed.queries().list()).allMatch(query -> query.sql().contains("person-"));
            assertThat(TenantSql.rows(allowed.queries().byId(id))).containsExactly("[\"person-17\"]");
        }
    }

    private void runAll(String... statements) {
        List.of(statements).forEach(sql.queries()::run);
    }

    private List<String> rows(String statement, @Nullable Object... parameters) {
        return TenantSql.rows(sql.queries().submit(statement, Arrays.asList(parameters)));
    }
}
