package io.tallyhouse.tests.queries;

import static io.tallyhouse.tests.queries.JdbcRows.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.cli.local.ClusterFile;
import io.tallyhouse.client.QueryStatus;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.QueryIds;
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
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.List;
import java.util.Random;
import java.util.TimeZone;
import java.util.UUID;
import java.util.stream.LongStream;
import org.apache.iceberg.util.UUIDUtil;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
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

    @Test
    void aPreparedStatementTakesWholeNumbersAndFractionsAsStrings() throws Exception {
        try (Connection connection = connect();
                PreparedStatement query =
                        connection.prepareStatement("SELECT greatest(n, ?) AS v FROM range(1) r(n)")) {
            connection.setAutoCommit(false);
            query.setString(1, "0.5");
            for (int run = 0; run < 7; run++) {
                query.executeQuery().close();
            }
            query.setString(1, "2");
            KnownBug.stillFails("cached plan", () -> query.executeQuery().close());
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

    @ParameterizedTest
    @ValueSource(strings = {"price (%s)", "%s", "it's %s"})
    void aPreparedQueryFollowsColumnsWhoseNamesLookLikeExpressions(String name) throws Exception {
        String first = "1 AS \"%s\"".formatted(name.formatted(1));
        String second = "2 AS \"%s\"".formatted(name.formatted(2));
        sql.queries().run("CREATE TABLE t AS SELECT %s, %s".formatted(first, second));
        try (Connection connection = connect();
                PreparedStatement all = connection.prepareStatement("SELECT *, ? + 1 FROM t")) {
            connection.setAutoCommit(false);
            for (int run = 0; run < 8; run++) {
                all.setInt(1, run);
                assertThat(rows(all.executeQuery(), name.formatted(1))).containsExactly("1");
            }
            connection.setAutoCommit(true);
            sql.queries().run("CREATE OR REPLACE TABLE t AS SELECT %s, %s".formatted(second, first));

            assertThat(rows(all.executeQuery(), name.formatted(1))).containsExactly("1");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"stringtype=unspecified", "preferQueryMode=simple"})
    void textThatLooksLikeADateIsOneOnlyWhereADateIsWanted(String option) throws Exception {
        String text = "2027-01-05 +02";
        sql.queries().run("CREATE TABLE t (note VARCHAR, day DATE, wall TIMESTAMP, instant TIMESTAMPTZ)");
        try (Connection connection = connect(CLUSTER, sql, "&" + option)) {
            for (String write : List.of(
                    "INSERT INTO t VALUES (?, ?, ?, ?)",
                    "INSERT INTO t SELECT ?, ?, ?, ?",
                    "UPDATE t SET note = ?, day = ?, wall = ?, instant = ?",
                    "MERGE INTO t USING (VALUES (?, ?, ?, ?)) s(n, d, w, i) ON note = n AND day = d AND wall = w::TIMESTAMP"
                            + " WHEN MATCHED THEN UPDATE SET note = n, instant = i",
                    "INSERT INTO t FROM t WHERE note = ? AND day IN (?) AND wall >= ? AND instant <= coalesce(?, now())")) {
                PreparedStatement statement = connection.prepareStatement(write);
                statement.setString(1, text);
                for (int index = 2; index <= 4; index++) {
                    statement.setDate(
                            index,
                            new Date(OffsetDateTime.parse("2027-01-05T00:00+02:00")
                                            .toEpochSecond()
                                    * 1000),
                            Calendar.getInstance(TimeZone.getTimeZone("GMT+02:00")));
                }
                assertThat(statement.executeUpdate()).as(write).isPositive();

                assertThat(sql.rows("SELECT DISTINCT note, day, day(wall), hour(instant) FROM t"))
                        .containsExactly("[\"%s\",\"2027-01-05\",5,22]".formatted(text));
            }
        }
    }

    @Test
    void aDateReachesItsCastThroughAListOrAnExpression() throws Exception {
        sql.queries().run("CREATE TABLE t (days DATE[])");
        try (Connection connection = connect()) {
            PreparedStatement insert = connection.prepareStatement("INSERT INTO t VALUES (ARRAY[?, NULL]::date[])");
            insert.setDate(1, Date.valueOf("2027-01-05"));
            insert.executeUpdate();
            for (String query : List.of(
                    "SELECT days[1] AS day FROM t WHERE days[1] = ANY(ARRAY[?]::date[])",
                    "SELECT day::date AS day FROM unnest(CAST(ARRAY[?] AS timestamptz[])) AS given(day)",
                    "SELECT coalesce(?, NULL)::date AS day",
                    "SELECT (CASE WHEN len(days) > 0 THEN ? END)::date AS day FROM t",
                    "SELECT max(given)::date AS day FROM (SELECT ? AS given)")) {
                PreparedStatement statement = connection.prepareStatement(query);
                statement.setDate(1, Date.valueOf("2027-01-05"));

                assertThat(rows(statement.executeQuery(), "day")).as(query).containsExactly("2027-01-05");
            }
        }
    }

    @Test
    void binaryValuesWithNoTypeAreTextWhereverTextIsStored() throws Exception {
        sql.queries().run("CREATE TABLE t (bytes BLOB, note VARCHAR, document JSON)");
        try (RawPostgres client = new RawPostgres(url(CLUSTER), sql.credentials())) {
            for (String write : List.of(
                    "INSERT INTO app.t SELECT $1, $1, $1",
                    "INSERT INTO app.t VALUES (coalesce($1, ''), nullif($1, ''), ($1))",
                    "UPDATE app.t SET bytes = bytes[:0] || $1, note = note[:0] || $1, document = concat($1, '')",
                    "MERGE INTO app.t USING (VALUES ($1)) s(x) ON false WHEN NOT MATCHED THEN INSERT VALUES (x, x, x)")) {
                assertThat(runWithBinary(client, write, "\"\303\251\\n\"", false))
                        .anyMatch(reply -> reply.startsWith("C"));

                assertThat(sql.rows("SELECT DISTINCT hex(bytes), hex(note), hex(document ->> '$') FROM t"))
                        .as(write)
                        .containsExactly("[\"22C3A95C6E22\",\"22C3A95C6E22\",\"C3A90A\"]");
            }
        }
        assertThat(sql.rows("SELECT count(*) = 3 FROM t")).containsExactly("[true]");
    }

    /** The node-postgres driver sends a Buffer so. */
    @Test
    void binaryValuesWithNoTypeKeepTheirBytes() throws Exception {
        sql.queries().run("CREATE TABLE t (bytes BLOB, note VARCHAR)");
        List<String> texts = List.of("a\\x41b", "\\x4142", "a\\b", "\303\251", "it's", "", "a\0");
        try (RawPostgres client = new RawPostgres(url(CLUSTER), sql.credentials())) {
            for (String bytes : texts) {
                assertThat(runWithBinary(client, "INSERT INTO app.t VALUES ($1, $1)", bytes, false))
                        .contains("CINSERT 0 1\0");
                assertThat(runWithBinary(client, "FROM app.t WHERE bytes = $1 AND encode(note) = bytes", bytes, false))
                        .contains("CSELECT 1\0");
            }
            runWithBinary(client, "INSERT INTO app.t (bytes) VALUES ($1)", "\0\377", false);

            assertThat(runWithBinary(client, "SELECT upper($1)", "\303\251", true))
                    .as("a client that was told to send text")
                    .contains("D\0\1\0\0\0\2\303\211");
        }
        assertThat(sql.rows("SELECT string_agg(hex(bytes), ' ' ORDER BY bytes) FROM t"))
                .containsExactly("[\" 00FF 5C7834313432 6100 615C62 615C78343162 69742773 C3A9\"]");
    }

    private static List<String> runWithBinary(RawPostgres client, String statement, String bytes, boolean asksForTypes)
            throws IOException {
        client.send("P", "\0%s\0\0\0".formatted(statement));
        if (asksForTypes) {
            client.send("D", "S\0");
        }
        client.send("B", "\0\0\0\1\0\1\0\1\0\0\0%c%s\0\0".formatted(bytes.length(), bytes));
        client.send("E", "\0\0\0\0\0");
        client.send("S", "");
        return client.readUntilReady();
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
        try (RawPostgres client = new RawPostgres(url(CLUSTER), sql.credentials())) {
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
        try (RawPostgres client = new RawPostgres(url(CLUSTER), sql.credentials())) {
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

    @Test
    void oneTenantsPreparedStatementsLeaveMemoryForOthers() throws Exception {
        try (RawPostgres hoarder = new RawPostgres(url(CLUSTER), CLUSTER.newTenant());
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

    /** Otherwise a deleted tenant's rows would stay in the node's memory. */
    @Test
    void aQuietConnectionWithACursorIsClosedOnceItsCredentialHasEnded() throws Exception {
        try (Connection connection = connect()) {
            connection.createStatement().execute("DECLARE c CURSOR WITH HOLD FOR FROM range(10)");
            sql.tenant().access().revoke("default");

            // This only listens.
            assertThatThrownBy(() -> connection.unwrap(PGConnection.class).getNotifications(90_000))
                    .isInstanceOf(SQLException.class);
        }
    }

    static void assertState(String state, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState())
                                .as(error.getMessage())
                                .isEqualTo(state));
    }

    private Connection connect() throws IOException, SQLException {
        return connect(CLUSTER, sql);
    }

    static Connection connect(TestCluster cluster, TenantSql sql) throws IOException, SQLException {
        return connect(cluster, sql, "");
    }

    private static Connection connect(TestCluster cluster, TenantSql sql, String options)
            throws IOException, SQLException {
        return DriverManager.getConnection(
                "jdbc:%s/%s?currentSchema=app%s"
                        .formatted(url(cluster), sql.tenant().name(), options),
                sql.credentials().clientId(),
                sql.credentials().clientSecret());
    }

    static URI url(TestCluster cluster) throws IOException {
        return ClusterFile.read(cluster.directory()).nodes().getFirst().postgresUrl();
    }

    @Test
    void aQuerysIdFollowsFromItsRequestKey() {
        UUID key = UUIDUtil.generateUuidV7();

        assertThat(sql.queries().submit("SELECT 1", List.of(), key).id())
                .isEqualTo(QueryIds.of(key, "", "").toString());
    }
}
