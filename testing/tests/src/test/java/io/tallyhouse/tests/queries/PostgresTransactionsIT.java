package io.tallyhouse.tests.queries;

import static io.tallyhouse.tests.queries.JdbcRows.rows;
import static io.tallyhouse.tests.queries.PostgresPortIT.assertState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions, through PostgreSQL's stock JDBC driver. */
class PostgresTransactionsIT {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(1).with("sql.threads", 1).with("postgres.memory-bytes", 64 << 20);

    private final TenantSql sql = TenantSql.newTenant(CLUSTER);

    @Test
    void noRollbackSucceedsWhileAWriteStays() throws Exception {
        sql.queries().run("CREATE TABLE t (id INTEGER)");
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            assertThatThrownBy(() -> statement.execute("INSERT INTO t VALUES (0); FROM missing"))
                    .hasMessageContaining("1 write(s) of this transaction are not undone");
            assertState("0A000", () -> connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE));
            connection.setAutoCommit(false);
            statement.executeUpdate("INSERT INTO t VALUES (1)");
            assertState("25001", () -> statement.execute("DROP TABLE t"));
            connection.rollback();

            statement.executeUpdate("CREATE TABLE u (id INTEGER)");
            assertThat(statement.getWarnings().getMessage()).contains("ROLLBACK cannot undo");
            assertState("25000", connection::rollback);

            Savepoint before = connection.setSavepoint();
            statement.executeUpdate("DROP TABLE u");
            Savepoint after = connection.setSavepoint();
            assertState("42P01", () -> statement.execute("FROM missing"));
            assertState("25P02", () -> statement.execute("SELECT 1"));
            connection.rollback(after);
            assertState("25000", () -> connection.rollback(before));
            assertState("25000", connection::commit);

            connection.setReadOnly(true);
            assertState("25006", () -> statement.execute("DROP TABLE t"));
            connection.rollback();
        }
        assertThat(sql.rows("SELECT count(*) FROM t")).containsExactly("[1]");
    }

    @Test
    void anOffsetMovesOnlyWithTheCommitAndCopiedRowsKeepTheirNumbers() throws Exception {
        sql.queries().run("CREATE TABLE source AS SELECT 1 AS id");
        sql.queries().run("CREATE TABLE t AS SELECT * FROM (VALUES (8), (9)) AS given(id)");
        String fresh = "SELECT id FROM source WHERE _last_updated_sequence_number > consumed('source', 0)";
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            assertThat(statement.executeUpdate("INSERT INTO t " + fresh)).isOne();
            connection.rollback();

            assertThat(statement.executeUpdate("DELETE FROM t WHERE id IN (%s)".formatted(fresh)))
                    .isZero();
            assertThat(statement.executeUpdate("INSERT INTO t %s UNION ALL SELECT 7".formatted(fresh)))
                    .isEqualTo(2);
            assertThat(statement.executeUpdate("DELETE FROM t WHERE id IN (7, 8)"))
                    .isEqualTo(2);
            connection.commit();

            assertThat(statement.executeUpdate("INSERT INTO t " + fresh)).isZero();
            connection.commit();
        }
        assertThat(sql.rows("SELECT id, _last_updated_sequence_number FROM t ORDER BY id"))
                .containsExactly("[1,2]", "[9,1]");
    }

    @Test
    void aLostConnectionUndoesItsTransaction() throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 1 AS id");
        for (String write : List.of("INSERT INTO t VALUES (2)", "DELETE FROM t", "TRUNCATE t")) {
            try (Connection connection = connect()) {
                connection.setAutoCommit(false);
                connection.createStatement().executeUpdate(write);
                assertThat(ids(connection)).isNotEqualTo(List.of("1"));
            }
        }

        await().atMost(TestCluster.PATIENCE)
                .until(() -> !table("pins").findValuesAsText("kind").contains("pin"));
        assertThat(sql.rows("FROM t")).containsExactly("[1]");
    }

    @Test
    void aTransactionsWritesAreItsOwnUntilTheyLandAsOneCommit() throws Exception {
        sql.queries().run("CREATE TABLE t PARTITIONED BY (truncate(10, id)) AS SELECT unnest([1, 2, 11]) AS id");
        sql.queries().run("CREATE TABLE other (id INTEGER)");
        sql.queries().run("CREATE VIEW v AS FROM t");
        long before = table("head").required("snapshot-id").asLong();
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            assertThat(statement.executeUpdate("INSERT INTO t VALUES (3), (21)"))
                    .isEqualTo(2);
            assertThat(statement.executeUpdate("DELETE FROM t WHERE id IN (1, 3)"))
                    .isEqualTo(2);
            Savepoint kept = connection.setSavepoint();
            statement.execute("TRUNCATE t");
            assertThat(ids(connection)).isEmpty();
            assertState("0A000", () -> statement.execute("INSERT INTO other VALUES (1)"));
            connection.rollback(kept);
            statement.execute("UPDATE t SET id = id + 1 WHERE id > 20");
            statement.execute("MERGE INTO t USING (VALUES (22), (5)) s(id) USING (id) WHEN NOT MATCHED THEN INSERT");

            assertThat(rows(statement.executeQuery("FROM v ORDER BY id"), "id")).containsExactly("2", "5", "11", "22");
            assertThat(sql.rows("FROM t ORDER BY id")).containsExactly("[1]", "[2]", "[11]");
            connection.commit();
        }
        assertThat(sql.rows("FROM t WHERE id > 0 ORDER BY id")).containsExactly("[2]", "[5]", "[11]", "[22]");
        assertThat(table("head").required("snapshot-id").asLong()).isEqualTo(before + 1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO t (id) VALUES (3)            | 00000 | 1 2 3 100
            DELETE FROM t WHERE id = 100             | 00000 | 1 2
            ALTER TABLE t ADD COLUMN extra INTEGER   | 00000 | 1 2 100
            UPDATE t SET id = 7 WHERE id = 1         | 40001 | 7 100
            INSERT INTO t FROM t WHERE id = 1        | 40001 | 1 1 100
            ALTER TABLE t DROP COLUMN note           | 40001 | 1 100
            """)
    void aCommitFailsOnlyIfAnEditChangedWhatItsTransactionRead(String meanwhile, String state, String left)
            throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 1 AS id, '' AS note");
        sql.queries().run("INSERT INTO t (id) VALUES (100)");
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            String small = "FROM t WHERE id < 10";
            assertThat(rows(statement.executeQuery(small), "id")).containsExactly("1");
            sql.queries().run(meanwhile);
            assertThat(rows(statement.executeQuery(small), "id")).containsExactly("1");
            statement.execute("INSERT INTO t (id) VALUES (2)");

            if (state.equals("00000")) {
                connection.commit();
            } else {
                assertState(state, connection::commit);
            }
            assertThat(String.join(" ", ids(connection))).isEqualTo(left);
        }
    }

    @Test
    void aTransactionTellsApartTablesWhoseNamesDifferInCase() throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 1 AS id");
        sql.queries().run("CREATE TABLE \"T\" AS SELECT 2 AS id");
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            assertThat(ids(connection)).containsExactly("1");
            assertThat(rows(statement.executeQuery("FROM T"), "id")).containsExactly("2");
            statement.execute("DELETE FROM T");
            connection.commit();
        }
        assertThat(sql.rows("FROM t")).containsExactly("[1]");
        assertThat(sql.rows("FROM T")).isEmpty();
    }

    @Test
    void aReusedQueryTakesANullStringInsideATransaction() throws Exception {
        try (Connection connection = connect();
                PreparedStatement echo = connection.prepareStatement("SELECT ? AS text, upper(?)")) {
            connection.setAutoCommit(false);
            for (String text : Arrays.asList("a", "a", "a", "a", "a", "a", null, "b")) {
                echo.setString(1, text);
                echo.setString(2, text);
                assertThat(rows(echo.executeQuery(), "text")).containsExactly(String.valueOf(text));
            }
            PreparedStatement compare = connection.prepareStatement("SELECT current_date > ? AS later");
            compare.setString(1, null);
            assertThat(rows(compare.executeQuery(), "later")).containsExactly("null");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | DROP TABLE IF EXISTS absent
            true  | ALTER TABLE t ADD COLUMN extra INTEGER
            false | DROP TABLE IF EXISTS absent
            false | DROP TABLE t; CREATE TABLE t AS SELECT 1 AS id
            false | CREATE TABLE n AS FROM t; ALTER TABLE t RENAME TO old; ALTER TABLE n RENAME TO t
            false | CREATE OR REPLACE TABLE t AS FROM t
            false | CREATE OR REPLACE TABLE t AS SELECT 1 AS id, 2 AS extra
            """)
    void whatATransactionReadBeforeItsDdlStillCounts(boolean isEditedMeanwhile, String ddl) throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 100 AS id");
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            assertThat(ids(connection)).containsExactly("100");
            if (isEditedMeanwhile) {
                sql.queries().run("UPDATE t SET id = 150");
            }
            statement.execute(ddl);
            statement.execute("UPDATE t SET id = 101");

            if (isEditedMeanwhile) {
                assertState("25000", connection::commit);
            } else {
                connection.commit();
            }
        }
        assertThat(sql.rows("SELECT id FROM t")).containsExactly(isEditedMeanwhile ? "[150]" : "[101]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE TABLE stage AS FROM t | UPDATE t SET id = 150
            FROM t                       | DROP TABLE t; CREATE TABLE t AS SELECT 150 AS id
            """)
    void soDoesWhatItsDdlReadAndATableThatAnotherSwapped(String read, String meanwhile) throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 100 AS id");
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            statement.execute(read);
            Splitter.on("; ").split(meanwhile).forEach(sql.queries()::run);
            statement.execute("DROP TABLE IF EXISTS absent");
            statement.execute("UPDATE t SET id = 101");

            assertState("25000", connection::commit);
        }
        assertThat(sql.rows("FROM t")).containsExactly("[150]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE t SET id = 150 | CREATE OR REPLACE TABLE t AS FROM t
            UPDATE t SET id = 150 | CREATE OR REPLACE TABLE t AS SELECT 101 AS id
            UPDATE t SET id = 150 | CREATE OR REPLACE TABLE t AS SELECT 101 AS id, 2 AS extra
            DROP TABLE t; CREATE TABLE t AS SELECT 150 AS id | ALTER TABLE t RENAME TO old
            INSERT INTO t VALUES (150); ALTER TABLE t RENAME id TO n | CREATE OR REPLACE TABLE t AS SELECT 101 AS id
            INSERT INTO t VALUES (150) | DROP TABLE t
            INSERT INTO t VALUES (150) | DROP SCHEMA app CASCADE
            DROP TABLE t; CREATE TABLE t AS SELECT 150 AS id | DROP TABLE t
            """)
    void ddlCannotDiscardWhatCameAfterItsTransactionsRead(String meanwhile, String ddl) throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 100 AS id");
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN; FROM t");
            Splitter.on("; ").split(meanwhile).forEach(sql.queries()::run);

            assertState("40001", () -> statement.execute(ddl));
        }
        assertThat(sql.rows("FROM t")).contains("[150]");
    }

    @Test
    void theCatalogRefusesADropOverALaterSnapshot() {
        sql.queries().run("CREATE TABLE t AS SELECT 1 AS id");
        long head = table("head").required("snapshot-id").asLong();
        LongConsumer drop = since -> sql.tenant()
                .rest()
                .send(
                        "DELETE",
                        sql.tenant().route(sql.table("t").name()).with("unchanged-since", since),
                        null,
                        Resend.WITH_KEY);

        assertThatThrownBy(() -> drop.accept(head - 1)).hasMessageContaining("has changed since");
        drop.accept(head);
        assertThat(sql.rows("SHOW TABLES")).isEmpty();
    }

    @Test
    void aDeleteAfterDdlKeepsAppendedRowsOrFailsAndNoPinStays() throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 1 AS id");
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN; CREATE TABLE archive AS FROM t");
            sql.queries().run("INSERT INTO t VALUES (2)");
            statement.execute("DELETE FROM t; COMMIT");
            assertThat(sql.rows("FROM t")).containsExactly("[2]");

            statement.execute("BEGIN; FROM t; COMMENT ON TABLE t IS 'copied'");
            sql.queries().run("INSERT INTO t VALUES (3)");
            assertState("25000", () -> statement.execute("DELETE FROM t; COMMIT"));

            statement.execute("BEGIN; CREATE OR REPLACE TABLE t AS FROM t; COMMIT");
        }
        assertThat(sql.rows("FROM t ORDER BY id")).containsExactly("[2]", "[3]");
        await().atMost(TestCluster.PATIENCE)
                .until(() -> !table("pins").findValuesAsText("kind").contains("pin"));
    }

    @Test
    void soDoesWhatItReadUnderTheTablesFormerName() throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 100 AS id");
        try (Connection connection = connect()) {
            connection.setAutoCommit(false);
            assertThat(ids(connection)).containsExactly("100");
            sql.queries().run("UPDATE t SET id = 150");
            sql.queries().run("ALTER TABLE t RENAME TO u");
            connection.createStatement().execute("UPDATE u SET id = 101");

            assertState("40001", connection::commit);
        }
        assertThat(sql.rows("FROM u")).containsExactly("[150]");
    }

    @ParameterizedTest
    @CsvSource({"CREATE VIEW v AS FROM t; FROM v", "FROM t; CREATE TABLE IF NOT EXISTS t (id INTEGER)"})
    void ddlKeepsTheSnapshotOfATableThatItDoesNotChange(String script) throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 1 AS id");
        try (Connection connection = connect()) {
            connection.createStatement().execute("BEGIN; " + script);
            sql.queries().run("INSERT INTO t VALUES (2)");

            assertThat(ids(connection)).containsExactly("1");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "INSERT INTO t ", "CREATE TABLE u AS "})
    void whatAFailedStatementReadIsCheckedToo(String start) throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 'free' AS id");
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN; SAVEPOINT s");
            assertThatThrownBy(() -> statement.execute(start + "SELECT id::INTEGER AS n FROM t"))
                    .hasMessageContaining("free");
            sql.queries().run("UPDATE t SET id = 'taken'");

            assertState("40001", () -> statement.execute("ROLLBACK TO s; INSERT INTO t VALUES ('mine'); COMMIT"));
        }
    }

    @Test
    void aReadAtThePresentIsCheckedLikeAnyOther() throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 100 AS id");
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN; SELECT t.id FROM t AT (TIMESTAMP => now())");
            sql.queries().run("UPDATE t SET id = 150");

            assertState("40001", () -> statement.execute("UPDATE t SET id = 101; COMMIT"));
        }
    }

    @Test
    void andNeverShowsTheTransactionsOwnWrites() throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 100 AS id");
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN; DELETE FROM t");

            assertThatThrownBy(() -> statement.execute("INSERT INTO t FROM t AT (TIMESTAMP => now())"))
                    .hasMessageContaining("give a VERSION");
        }
    }

    @Test
    void aClientThatLeavesBehindALongBatchIsNoticed() throws Exception {
        try (RawPostgres client = new RawPostgres(PostgresPortIT.url(CLUSTER), sql.credentials())) {
            client.send("Q", TenantSql.ENDLESS + "\0");
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> CLUSTER.admin().openQueries().findAny().isPresent());
            for (int each = 0; each < 100; each++) {
                client.send("Q", "SELECT 1" + " ".repeat(1000) + "\0");
            }
        }

        await().atMost(TestCluster.PATIENCE)
                .until(() -> CLUSTER.admin().openQueries().findAny().isEmpty());
    }

    @Test
    void aHeldCursorOutlastsOnlyATransactionThatCommits() throws Exception {
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN; DECLARE kept CURSOR WITH HOLD FOR SELECT 1 AS id; COMMIT");
            statement.execute("BEGIN; DECLARE undone CURSOR WITH HOLD FOR SELECT 2 AS id; ROLLBACK");

            assertThat(rows(statement.executeQuery("FETCH kept"), "id")).containsExactly("1");
            assertState("34000", () -> statement.executeQuery("FETCH undone"));
        }
    }

    private JsonNode table(String route) {
        return sql.tenant()
                .rest()
                .get(sql.tenant().route(TableIdentifier.of("app", "t")).to(route));
    }

    private static List<String> ids(Connection connection) throws SQLException {
        return rows(connection.createStatement().executeQuery("FROM t ORDER BY id"), "id");
    }

    private Connection connect() throws IOException, SQLException {
        return PostgresPortIT.connect(CLUSTER, sql);
    }
}
