package io.tallyhouse.tests.queries;

import static io.tallyhouse.tests.queries.FlightSqlIT.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.cli.local.ClusterFile;
import io.tallyhouse.client.QueryStatus;
import io.tallyhouse.harness.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TimeZone;
import java.util.stream.LongStream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.util.PGInterval;

/** PostgreSQL's stock JDBC driver, and raw bytes, against one node. test_postgres.py has the other clients. */
class PostgresPortIT {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(1).with("sql.threads", 1).with("postgres.memory-bytes", 64 << 20);

    private final TenantSql sql = TenantSql.newTenant(CLUSTER);

    /** After five runs of a statement, the driver turns to the binary format. */
    @Test
    void valuesComeBackAsTheyWentInBothFormats() throws Exception {
        List<Object> values = List.of(
                true,
                7,
                Long.MIN_VALUE,
                0.1f,
                1e300,
                new BigDecimal("-12345678901234567890.000012300"),
                "it's \"é\"\\",
                new byte[] {0, -1},
                LocalDate.of(-43, 3, 15),
                LocalDate.MAX,
                LocalTime.parse("23:59:59.000001"),
                LocalDateTime.parse("1969-12-31T23:59:59.999999"),
                OffsetDateTime.parse("2027-01-05T12:00:00.5Z"),
                new PGInterval(1, 2, -3, 4, 5, 6.5));
        try (Connection connection = connect();
                PreparedStatement echo =
                        connection.prepareStatement("SELECT " + "?, ".repeat(values.size()) + "?, {'a': [1]}")) {
            for (int run = 0; run < 7; run++) {
                for (int index = 0; index < values.size(); index++) {
                    echo.setObject(index + 1, values.get(index));
                }
                echo.setObject(values.size() + 1, new String[] {"a,b", null});
                try (ResultSet row = echo.executeQuery()) {
                    assertThat(row.next()).isTrue();
                    for (int index = 0; index < values.size(); index++) {
                        assertThat(
                                        values.get(index) instanceof byte[]
                                                ? row.getBytes(index + 1)
                                                : (Object) row.getObject(
                                                        index + 1,
                                                        values.get(index).getClass()))
                                .isEqualTo(values.get(index));
                    }
                    assertThat((String[]) row.getArray(values.size() + 1).getArray())
                            .containsExactly("a,b", null);
                    assertThat(row.getString(values.size() + 2)).isEqualTo("{\"a\":[1]}");
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"America/New_York", "GMT+05:30"})
    void timesAreRightInTheClientsZone(String zone) throws Exception {
        TimeZone usual = TimeZone.getDefault();
        TimeZone.setDefault(TimeZone.getTimeZone(zone));
        sql.queries().run("CREATE TABLE t (instant TIMESTAMPTZ, wall TIMESTAMP, day DATE)");
        try (Connection connection = connect();
                PreparedStatement insert = connection.prepareStatement("INSERT INTO t VALUES (?, ?, ?)")) {
            Timestamp late = Timestamp.valueOf("2027-01-05 23:00:00");
            insert.setTimestamp(1, late);
            insert.setTimestamp(2, late);
            insert.setDate(3, Date.valueOf("2027-01-05"));
            insert.addBatch();
            insert.addBatch();
            assertThat(insert.executeBatch()).containsExactly(1, 1);

            ResultSet row = connection.createStatement().executeQuery("SELECT *, hour(instant) FROM t");
            assertThat(row.next()).isTrue();
            assertThat(List.of(row.getObject(1), row.getObject(2), row.getObject(3), row.getObject(4)))
                    .containsExactly(late, late, Date.valueOf("2027-01-05"), 23L);
            assertThat(sql.rows("SELECT DISTINCT epoch_ms(instant), hour(wall) FROM t"))
                    .containsExactly("[%d,23]".formatted(late.toInstant().toEpochMilli()));
        } finally {
            TimeZone.setDefault(usual);
        }
    }

    @Test
    void theDriverListsWhatTheTenantHas() throws Exception {
        try (Connection connection = connect()) {
            connection
                    .createStatement()
                    .execute(
                            "CREATE TABLE t (id BIGINT NOT NULL, price DECIMAL(9, 2), tags VARCHAR[]); CREATE VIEW v AS FROM t; COMMENT ON TABLE t IS 'Sales'");
            DatabaseMetaData catalog = connection.getMetaData();

            assertThat(connection.getSchema()).isEqualTo("app");
            assertThat(connection.isValid(60)).isTrue();
            assertThat(rows(catalog.getCatalogs(), "TABLE_CAT"))
                    .containsExactly(sql.tenant().name());
            assertThat(rows(catalog.getSchemas(), "TABLE_SCHEM"))
                    .containsExactly("app", "information_schema", "pg_catalog");
            assertThat(rows(
                            catalog.getTables(null, "a%", "%", new String[] {"TABLE", "VIEW"}),
                            "TABLE_NAME",
                            "TABLE_TYPE",
                            "REMARKS"))
                    .containsExactly("t TABLE Sales", "v VIEW null");
            assertThat(rows(
                            catalog.getColumns(null, "app", "t", null),
                            "COLUMN_NAME",
                            "TYPE_NAME",
                            "DECIMAL_DIGITS",
                            "IS_NULLABLE"))
                    .containsExactly("id int8 0 NO", "price numeric 2 YES", "tags _text 0 YES");
            assertThat(rows(catalog.getTypeInfo(), "TYPE_NAME")).contains("int8");
            assertThat(catalog.getPrimaryKeys(null, "app", "t").next()).isFalse();
            assertThat(catalog.getImportedKeys(null, "app", "t").next()).isFalse();
            assertThat(catalog.getIndexInfo(null, "app", "t", false, true).next())
                    .isFalse();
            assertThat(catalog.getFunctions(null, "app", "%").next()).isFalse();
        }
    }

    @Test
    void rowsAreFetchedInPartsAcrossPages() throws Exception {
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            statement.setFetchSize(7_000);

            assertThat(rows(statement.executeQuery("SELECT range, md5(range::TEXT) FROM range(300000)"), "range"))
                    .isEqualTo(LongStream.range(0, 300_000)
                            .mapToObj(Long::toString)
                            .toList());
            connection.rollback();
        }
    }

    @Test
    void aPreparedQueryFollowsItsColumnsNamesThroughAReplacement() throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 1 AS debit, 2 AS credit");
        try (Connection connection = connect();
                PreparedStatement all = connection.prepareStatement("SELECT * FROM t")) {
            // From its sixth run on, the driver no longer asks for the columns.
            for (int run = 0; run < 7; run++) {
                assertThat(rows(all.executeQuery(), "debit")).containsExactly("1");
            }
            sql.queries().run("CREATE OR REPLACE TABLE t AS SELECT 2 AS credit, 1 AS debit");

            assertThat(rows(all.executeQuery(), "debit")).containsExactly("1");
        }
    }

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
                PreparedStatement echo = connection.prepareStatement("SELECT ? AS text")) {
            connection.setAutoCommit(false);
            for (String text : Arrays.asList("a", "a", "a", "a", "a", "a", null, "b")) {
                echo.setString(1, text);
                assertThat(rows(echo.executeQuery(), "text")).containsExactly(String.valueOf(text));
            }
            PreparedStatement compare = connection.prepareStatement("SELECT current_date > ? AS later");
            compare.setString(1, null);
            assertThat(rows(compare.executeQuery(), "later")).containsExactly("null");
        }
    }

    @Test
    void aWriteIsStoppedByACancelATimeoutOrALostClient() throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 1 AS id");
        String endless = "DELETE FROM app.t WHERE id <> (%s)".formatted(TenantSql.ENDLESS);
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            statement.setQueryTimeout(2);
            assertState("57014", () -> statement.execute(endless));
            statement.setQueryTimeout(0);
            assertThat(rows(statement.executeQuery("FROM " + TenantSql.slow(1)), "n"))
                    .containsExactly("1");
            statement.execute("SET statement_timeout = '1s'");
            assertState("57014", () -> statement.execute(endless));
        }
        try (RawPostgres client = new RawPostgres(url(), sql.credentials())) {
            client.send("Q", endless + "\0");
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> !sql.queries().list().allMatch(QueryStatus::hasEnded));
        }

        await().atMost(TestCluster.PATIENCE).until(() -> sql.queries().list().allMatch(QueryStatus::hasEnded));
        assertThat(sql.rows("FROM t")).containsExactly("[1]");
    }

    @Test
    void rowsComeBeforeTheEndAndALaterFailureIsReported() throws Exception {
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            assertThatThrownBy(() -> statement.executeQuery(
                            "SELECT if(range < 1999999, range, error('late')) FROM range(2000000)"))
                    .hasMessageContaining("late");
            statement.setMaxRows(200_000);
            TenantSql.assertCountsUp(statement.executeQuery(TenantSql.STALLING));
        }

        await().atMost(TestCluster.PATIENCE).until(() -> sql.queries().list().allMatch(QueryStatus::hasEnded));
    }

    @Test
    void aPreparedStatementFollowsAChangeOfType() throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 1::BIGINT AS n");
        try (Connection connection = connect();
                PreparedStatement select = connection.prepareStatement("SELECT * FROM t")) {
            for (int run = 0; run < 7; run++) {
                assertThat(rows(select.executeQuery(), "n")).containsExactly("1");
            }
            sql.queries().run("CREATE OR REPLACE TABLE t AS SELECT 1.5::DOUBLE AS n");

            assertThat(rows(select.executeQuery(), "n")).containsExactly("1.5");
            assertThat(connection
                            .prepareStatement("FROM t WHERE n > ? LIMIT ?")
                            .getMetaData()
                            .getColumnTypeName(1))
                    .isEqualTo("float8");
        }
    }

    @Test
    void aDamagedMessageGetsAnErrorAndTheConnectionGoesOn() throws Exception {
        List<String> valid = List.of(
                "P\0SHOW TimeZone\0\0\0",
                "Ps\0SET application_name = $1\0\0\1\0\0\3\357",
                "B\0\0\0\0\0\0\0\1\0\1",
                "Bp\0s\0\0\0\0\1\0\0\0\5{1,2}\0\0",
                "DP\0",
                "DSs\0",
                "E\0\0\0\0\1",
                "Ep\0\0\0\0\0",
                "CSs\0",
                "H",
                "P\0BEGIN READ ONLY\0\0\0",
                "P\0ROLLBACK\0\0\0",
                "P\0FETCH 1 FROM p\0\0\0",
                "P\0DISCARD ALL\0\0\0");
        Random random = new Random(38);
        List<String> replies = new ArrayList<>();
        try (RawPostgres client = new RawPostgres(url(), sql.credentials())) {
            for (int round = 0; round < 5_000; round++) {
                for (int left = random.nextInt(6); left > 0; left--) {
                    String message = valid.get(random.nextInt(valid.size()));
                    StringBuilder body = new StringBuilder(message.substring(1));
                    while (random.nextInt(4) == 0) {
                        int at = random.nextInt(body.length() + 1);
                        body.replace(
                                at,
                                at + random.nextInt(3),
                                Character.toString(random.nextInt(256)).repeat(random.nextInt(3)));
                    }
                    client.send(message.substring(0, 1), body.toString());
                }
                client.send("S", "");
                replies.addAll(client.readUntilReady());
            }
            client.send("Q", "x".repeat(3 << 20));
            assertThat(client.readUntilReady().getFirst()).contains("C54000");
            client.send("Q", "ROLLBACK; SELECT 'alive'\0");
            assertThat(client.readUntilReady()).contains("D\0\1\0\0\0\5alive");
        }
        assertThat(replies).filteredOn(reply -> reply.contains("CXX000")).isEmpty();
        assertThat(String.join("", replies)).contains("C08P01", "C22021", "D\0\1\0\0\0\3UTC");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | DROP TABLE IF EXISTS absent
            true  | ALTER TABLE t ADD COLUMN extra INTEGER
            true  | CREATE OR REPLACE TABLE t AS FROM t
            false | DROP TABLE IF EXISTS absent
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

    @Test
    void oneTenantsPreparedStatementsLeaveMemoryForOthers() throws Exception {
        try (RawPostgres hoarder = new RawPostgres(url(), CLUSTER.newTenant());
                Connection connection = connect()) {
            for (int each = 0; each < 100; each++) {
                hoarder.send("P", "s%d\0SELECT '%s'\0\0\0".formatted(each, "x".repeat(250_000)));
            }
            hoarder.send("S", "");

            assertThat(String.join("", hoarder.readUntilReady())).contains("C53200");
            assertThat(rows(connection.createStatement().executeQuery("FROM range(100000)"), "range"))
                    .hasSize(100_000);
            hoarder.send("Q", "DEALLOCATE ALL; SELECT repeat('x', 4000000)\0");
            assertThat(hoarder.readUntilReady().get(3)).isEqualTo("CSELECT 1\0");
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

    private static void assertState(String state, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState())
                                .as(error.getMessage())
                                .isEqualTo(state));
    }

    private Connection connect() throws IOException, SQLException {
        return DriverManager.getConnection(
                "jdbc:%s/%s?currentSchema=app".formatted(url(), sql.tenant().name()),
                sql.credentials().clientId(),
                sql.credentials().clientSecret());
    }

    private static URI url() throws IOException {
        return ClusterFile.read(CLUSTER.directory()).nodes().getFirst().postgresUrl();
    }
}
