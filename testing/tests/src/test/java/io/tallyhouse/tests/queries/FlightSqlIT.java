package io.tallyhouse.tests.queries;

import static io.tallyhouse.tests.queries.JdbcRows.rows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.cli.local.ClusterFile;
import io.tallyhouse.client.Queries;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.QueryStatus;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.TestAuthority;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.access.TenantRole;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.TimeZone;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.arrow.flight.CallOption;
import org.apache.arrow.flight.CallOptions;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightClientMiddleware;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.FlightStatusCode;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.auth2.BearerCredentialWriter;
import org.apache.arrow.flight.auth2.ClientBearerHeaderHandler;
import org.apache.arrow.flight.auth2.ClientIncomingAuthHeaderMiddleware;
import org.apache.arrow.flight.grpc.CredentialCallOption;
import org.apache.arrow.flight.sql.FlightSqlClient;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.util.AutoCloseables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stock JDBC driver against one node, over TLS. */
class FlightSqlIT {
    static final String ENDLESS_WRITE = "DELETE FROM t WHERE id <> (%s)".formatted(TenantSql.ENDLESS);

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1)
            .with("sql.threads", 1)
            .with("flight.max-connections", 8)
            .withTls(TestAuthority.TRUSTED.issue("IP:127.0.0.1"));

    private final TenantSql sql = TenantSql.newTenant(CLUSTER);

    @Test
    void theDriverWritesListsAndStreams() throws Exception {
        try (Connection connection = connect(sql.credentials());
                Statement statement = connection.createStatement()) {
            assertThat(statement.executeUpdate(
                            "CREATE TABLE t AS SELECT range AS id, md5(range::text) AS h FROM range(200000)"))
                    .isEqualTo(200_000);
            assertThat(statement.execute("CREATE VIEW v AS SELECT id FROM t")).isFalse();
            statement.execute("INSERT INTO t VALUES (200000, NULL)");

            DatabaseMetaData catalog = connection.getMetaData();
            assertThat(catalog.getDatabaseProductName()).isEqualTo("Tallyhouse");
            assertThat(rows(catalog.getSchemas(), "TABLE_SCHEM")).containsExactly("app");
            assertThat(rows(catalog.getTables(null, "a_%", "%", null), "TABLE_NAME", "TABLE_TYPE"))
                    .containsExactly("t TABLE", "v VIEW");
            assertThat(rows(catalog.getTables(null, "a", "%", null), "TABLE_NAME"))
                    .isEmpty();
            assertThat(rows(catalog.getColumns(null, "app", "t", null), "COLUMN_NAME", "TYPE_NAME"))
                    .containsExactly("id BIGINT", "h VARCHAR");
            assertThat(rows(statement.executeQuery("SELECT id FROM v ORDER BY id"), "id"))
                    .isEqualTo(LongStream.rangeClosed(0, 200_000)
                            .mapToObj(Long::toString)
                            .toList());
            assertThat(rows(statement.executeQuery("SELECT id FROM v WHERE id < 0"), "id"))
                    .isEmpty();
            try (PreparedStatement prepared = connection.prepareStatement(
                    "SELECT 1.50 AS price, DATE '2027-01-05' AS day, 'b'::ENUM('a', 'b') AS e, {'x': [1, 2]} AS s, MAP {'k': 1} AS m")) {
                assertThat(prepared.getMetaData().getColumnName(2)).isEqualTo("day");
                assertThat(rows(prepared.executeQuery(), "price", "day", "e", "s"))
                        .containsExactly("1.50 2027-01-05 b {\"x\":[1,2]}");
            }
            try (ResultSet zoned = statement.executeQuery("SELECT TIMESTAMPTZ '2027-01-05 01:02:03+01'")) {
                assertThat(zoned.next()).isTrue();
                assertThat(zoned.getTimestamp(1).toInstant()).hasToString("2027-01-05T00:02:03Z");
            }
            assertThatThrownBy(() -> statement.executeQuery("SELECT nothing FROM t"))
                    .hasStackTraceContaining("nothing");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTC", "America/New_York", "Asia/Tokyo"})
    void theManualsCallsReadTimesRightInAnyZone(String zone) throws Throwable {
        // New York's clocks skip the first time and repeat the second.
        for (String time : List.of("2027-03-14T02:30:00.123456", "2027-11-07T05:30:01")) {
            LocalDateTime wanted = LocalDateTime.parse(time);
            readIn(
                    zone,
                    "SELECT t::TIMESTAMPTZ, t, t::DATE, t::TIME::VARCHAR FROM (SELECT TIMESTAMP '%s' AS t)"
                            .formatted(time),
                    row -> {
                        assertThat(row.getObject(1, Instant.class)).isEqualTo(wanted.toInstant(ZoneOffset.UTC));
                        assertThat(row.getObject(2, LocalDateTime.class)).isEqualTo(wanted);
                        assertThat(row.getObject(3, LocalDate.class)).isEqualTo(wanted.toLocalDate());
                        assertThat(row.getString(4))
                                .isEqualTo(wanted.toLocalTime().toString());
                    });
        }
    }

    @Test
    void getTimestampIsRightOutsideUtc() {
        KnownBug.stillFails(
                "2027-01-05T22:00:00Z",
                () -> readIn(
                        "America/New_York",
                        "SELECT TIMESTAMPTZ '2027-01-05 12:00:00+00'",
                        row -> assertThat(row.getTimestamp(1).toInstant()).hasToString("2027-01-05T12:00:00Z")));
    }

    private void readIn(String zone, String query, ThrowingConsumer<ResultSet> check) throws Throwable {
        TimeZone usual = TimeZone.getDefault();
        TimeZone.setDefault(TimeZone.getTimeZone(zone));
        try (Connection connection = connect(sql.credentials());
                ResultSet rows = connection.createStatement().executeQuery(query)) {
            assertThat(rows.next()).isTrue();
            check.accept(rows);
        } finally {
            TimeZone.setDefault(usual);
        }
    }

    /** The driver sends nothing for either call, and is not put off by a server that has no transactions. */
    @Test
    void aRollbackUndoesAWriteOrIsRefused() throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 1 AS id");
        try (Connection connection = DriverManager.getConnection(url().replace("&allowWrites=true", "") + "&token="
                        + sql.tenant().token());
                Statement statement = connection.createStatement()) {
            assertThat(connection.getMetaData().supportsTransactions()).isFalse();
            connection.setAutoCommit(false);
            assertThatThrownBy(() -> statement.executeUpdate("DELETE FROM t"))
                    .hasStackTraceContaining("PostgreSQL's driver");
            assertThat(rows(statement.executeQuery("FROM t"), "id")).containsExactly("1");
        }
    }

    @Test
    void theDriverBindsParametersAndKeepsWhatSetChanges() throws Exception {
        try (Connection connection = connect(sql.credentials());
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE SCHEMA other");
            statement.execute("USE other");
            statement.executeUpdate("SET TIME ZONE 'Asia/Tokyo'");
            statement.execute("CREATE TABLE t (id BIGINT, name VARCHAR)");
            try (PreparedStatement insert = connection.prepareStatement("INSERT INTO t VALUES (?::BIGINT, ?)");
                    PreparedStatement select = connection.prepareStatement(
                            "SELECT name, hour(to_timestamp(0)) AS h FROM other.t WHERE id = ?")) {
                for (long id = 1; id <= 2; id++) {
                    insert.setLong(1, id);
                    insert.setString(2, "it's " + id);
                    assertThat(insert.executeUpdate()).isEqualTo(1);
                    select.setString(1, Long.toString(id));
                    assertThat(rows(select.executeQuery(), "name", "h")).containsExactly("it's " + id + " 9");
                }
            }
        }
    }

    @Test
    void anAccessTokenSignsInToo() throws Exception {
        try (Connection connection = DriverManager.getConnection(
                        url() + "&token=" + sql.tenant().token());
                Statement statement = connection.createStatement()) {
            assertThat(rows(statement.executeQuery("SELECT 7 AS n"), "n")).containsExactly("7");
        }
    }

    @Test
    @SuppressWarnings("try") // Closing the client may be interrupted, which fails the test.
    void theBearerTokenOfASignInDoesNotRevealTheSecret() throws Exception {
        String secret = sql.credentials().clientSecret();
        String plainly =
                Base64.getEncoder().encodeToString((sql.credentials().clientId() + ":" + secret).getBytes(UTF_8));
        AtomicReference<String> given = new AtomicReference<>("");
        FlightClientMiddleware.Factory recorder = new ClientIncomingAuthHeaderMiddleware.Factory(headers -> {
            if (headers.containsKey("authorization")) {
                given.set(headers.get("authorization"));
            }
            return new ClientBearerHeaderHandler().getCredentialCallOptionFromIncomingHeaders(headers);
        });
        try (BufferAllocator memory = new RootAllocator();
                FlightClient client = flight(memory).intercept(recorder).build()) {
            client.authenticateBasicToken(sql.credentials().clientId(), secret);
        }
        String bearer = given.get();

        assertThat(bearer).startsWith("Bearer ").doesNotContain(plainly, secret);
        try (Connection connection = DriverManager.getConnection(url() + "&token=" + bearer.replace("Bearer ", ""));
                Statement statement = connection.createStatement()) {
            assertThat(rows(statement.executeQuery("SELECT 7 AS n"), "n")).containsExactly("7");
        }
    }

    @Test
    void aSlowQueryIsAnsweredAndAnEndlessOneCanBeCancelled() throws Exception {
        try (Connection connection = connect(sql.credentials());
                Statement statement = connection.createStatement()) {
            assertThat(rows(statement.executeQuery("FROM " + TenantSql.slow(2)), "n"))
                    .containsExactly("1");

            Thread client =
                    Thread.startVirtualThread(() -> catchThrowable(() -> statement.executeQuery(TenantSql.ENDLESS)));
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> sql.queries()
                            .list()
                            .anyMatch(query -> query.state().equals("running")
                                    && TenantSql.ENDLESS.equals(query.sql())
                                    && isOld(query)));
            await().atMost(TestCluster.PATIENCE).until(() -> {
                statement.cancel();
                return sql.queries().list().anyMatch(query -> query.state().equals("cancelled"));
            });
            client.join();
        }
    }

    @Test
    void rowsComeBeforeTheEndAndClosingCancelsTheRest() throws Exception {
        try (Connection connection = connect(sql.credentials());
                Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(TenantSql.STALLING)) {
            TenantSql.assertCountsUp(rows);
        }

        await().atMost(TestCluster.PATIENCE).until(() -> sql.queries().list().allMatch(QueryStatus::hasEnded));
    }

    @Test
    void aWriteIsCancelledWhenItsClientGoesAway() throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 1 AS id");
        URI node = ClusterFile.read(CLUSTER.directory()).nodes().getFirst().flightUrl();
        Query write;
        try (ServerSocket relay = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Socket server = new Socket(node.getHost(), node.getPort())) {
            String relayed = url().replace(node.getAuthority(), "127.0.0.1:" + relay.getLocalPort());
            Thread.startVirtualThread(() -> catchThrowable(() -> {
                try (Connection connection = DriverManager.getConnection(
                        relayed + "&token=" + sql.tenant().token())) {
                    connection.createStatement().executeUpdate(ENDLESS_WRITE);
                }
            }));
            try (Socket client = relay.accept()) {
                Thread.startVirtualThread(
                        () -> catchThrowable(() -> client.getInputStream().transferTo(server.getOutputStream())));
                Thread.startVirtualThread(
                        () -> catchThrowable(() -> server.getInputStream().transferTo(client.getOutputStream())));
                write = awaitWrite(sql);
            }
        }

        TenantSql.awaitState(write, "cancelled");
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 2500})
    @SuppressWarnings("try") // Closing the client may be interrupted, which fails the test.
    void alsoIfItGoesBeforeItHasTheTicket(int deadlineMs) throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 1 AS id");
        CallOption token =
                new CredentialCallOption(new BearerCredentialWriter(sql.tenant().token()));
        try (BufferAllocator memory = new RootAllocator();
                FlightSqlClient client = new FlightSqlClient(flight(memory).build())) {
            // On a slow machine, the time may be up before the call has arrived.
            await().atMost(TestCluster.PATIENCE).until(() -> {
                assertThatThrownBy(() -> client.execute(
                                ENDLESS_WRITE.replace("FROM t", "FROM app.t"),
                                token,
                                CallOptions.timeout(deadlineMs, TimeUnit.MILLISECONDS)))
                        .isInstanceOf(FlightRuntimeException.class);
                return sql.queries().list().count() > 1;
            });
        }

        await().atMost(TestCluster.PATIENCE).until(() -> sql.queries().list().allMatch(QueryStatus::hasEnded));
        assertThat(sql.queries().list()).anyMatch(query -> query.state().equals("cancelled"));
    }

    @Test
    void theTokenOfACredentialWithManyGrantsIsTaken() throws Exception {
        String[] grants = Collections.nCopies(50, "read:app." + "t".repeat(25)).toArray(String[]::new);
        var analyst = CLUSTER.client().tenant(sql.tenant().access().create("analyst", TenantRole.READ, grants));
        try (Connection connection = DriverManager.getConnection(url() + "&token=" + analyst.token())) {
            assertThat(rows(connection.createStatement().executeQuery("SELECT 1 AS n"), "n"))
                    .containsExactly("1");
        }
    }

    @Test
    void aWriteThatOutlivesItsNodeIsNotReportedAsFailed() throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 1 AS id");
        Connection connection = connect(sql.credentials());
        List<FutureTask<Integer>> updates = new ArrayList<>();
        for (int each = 0; each < 20; each++) {
            PreparedStatement write = connection.prepareStatement(ENDLESS_WRITE);
            updates.add(new FutureTask<>(write::executeUpdate));
        }
        updates.forEach(Thread::startVirtualThread);
        List<QueryStatus> open = await().atMost(TestCluster.PATIENCE)
                .until(
                        () -> sql.queries()
                                .list()
                                .filter(query -> !query.hasEnded())
                                .toList(),
                        all -> all.size() == updates.size());

        CLUSTER.nodes().getFirst().stop();
        List<Throwable> answers =
                updates.stream().map(update -> catchThrowable(update::get)).toList();
        catchThrowable(connection::close);
        CLUSTER.nodes().getFirst().start();
        await().atMost(TestCluster.PATIENCE)
                .ignoreExceptions()
                .untilAsserted(() -> open.forEach(
                        query -> sql.queries().byId(query.queryId()).cancel()));

        assertThat(answers).allSatisfy(answer -> assertThat(answer).hasStackTraceContaining("UNKNOWN: "));
    }

    @Test
    @SuppressWarnings("try") // Closing the client may be interrupted, which fails the test.
    void aWriteWhoseStreamIsRefusedIsNotReportedAsFailed() throws Exception {
        sql.queries().run("CREATE TABLE t (id INTEGER)");
        CallOption token =
                new CredentialCallOption(new BearerCredentialWriter(sql.tenant().token()));
        try (BufferAllocator memory = new RootAllocator();
                FlightSqlClient first = new FlightSqlClient(flight(memory).build());
                FlightSqlClient second = new FlightSqlClient(flight(memory).build())) {
            Ticket write = first.execute("INSERT INTO app.t VALUES (1)", token)
                    .getEndpoints()
                    .getFirst()
                    .getTicket();
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> sql.queries().list().allMatch(QueryStatus::hasEnded));
            Ticket endless = first.execute(TenantSql.ENDLESS, token)
                    .getEndpoints()
                    .getFirst()
                    .getTicket();
            List<FlightStream> streams = IntStream.range(0, 101)
                    .mapToObj(each -> (each % 2 == 0 ? first : second).getStream(endless, token))
                    .toList();
            Executor threads = Thread::startVirtualThread;
            CompletableFuture.anyOf(streams.stream()
                            .map(stream -> CompletableFuture.runAsync(() -> catchThrowable(stream::next), threads))
                            .toArray(CompletableFuture[]::new))
                    .join();

            Throwable answer =
                    catchThrowable(() -> first.getStream(write, token).next());
            streams.forEach(stream -> stream.cancel("enough", null));

            assertThat(answer)
                    .hasMessageContaining("100 open streams")
                    .isInstanceOfSatisfying(
                            FlightRuntimeException.class,
                            refusal -> assertThat(refusal.status().code()).isEqualTo(FlightStatusCode.UNKNOWN));
        }
    }

    /** The driver has the statement described first. */
    static Query awaitWrite(TenantSql sql) {
        List<QueryStatus> sent = await().atMost(TestCluster.PATIENCE)
                .until(
                        () -> sql.queries()
                                .list()
                                .filter(query -> ENDLESS_WRITE.equals(query.sql()))
                                .toList(),
                        both -> both.size() == 2 && both.getFirst().state().equals("running"));
        return sql.queries().byId(sent.getFirst().queryId());
    }

    @Test
    void aReaderCannotWriteOrStopOthersAndLosesItsQueriesWithItsSecret() throws Exception {
        sql.queries().run("CREATE TABLE t AS SELECT 1 AS id");
        TenantCredentials reader = sql.tenant().access().create("reader", TenantRole.READ);
        Queries readers = CLUSTER.client().tenant(reader).queries();
        Query others = sql.queries().submit(TenantSql.ENDLESS);
        Query own = readers.submit(TenantSql.ENDLESS);
        assertThatThrownBy(() -> readers.byId(others.id()).cancel()).hasMessageContaining("needs the role write");
        others.cancel();

        try (Connection connection = connect(reader);
                Statement statement = connection.createStatement()) {
            for (String write : List.of(
                    "INSERT INTO t VALUES (2)", "DELETE FROM t", "DROP TABLE t", "CREATE TABLE u AS SELECT 1 AS x")) {
                assertThatThrownBy(() -> statement.executeUpdate(write))
                        .as(write)
                        .hasStackTraceContaining("UNAUTHORIZED");
            }
            assertThat(rows(statement.executeQuery("SELECT * FROM t"), "id")).containsExactly("1");

            sql.tenant().access().revoke("reader");

            TenantSql.awaitState(sql.queries().byId(own.id()), "cancelled");
            assertThatThrownBy(() -> statement.executeQuery("SELECT 1")).hasStackTraceContaining("UNAUTHENTICATED");
            // Closing is a call too, which is refused once the node has forgotten the sign-in.
            catchThrowable(statement::close);
        }
        assertThatThrownBy(() ->
                        connect(new TenantCredentials("", sql.credentials().clientId(), "wrong")))
                .hasStackTraceContaining("UNAUTHENTICATED");
    }

    /** So it is the run, and not the driver's earlier call for its columns. */
    @Test
    void floodsOfConnectionsPushOutOnlyTheirOwn() throws Exception {
        URI url = ClusterFile.read(CLUSTER.directory()).nodes().getFirst().flightUrl();
        TenantCredentials flooder = CLUSTER.newTenant();
        List<AutoCloseable> flood = new ArrayList<>();
        try (Connection connection = connect(sql.credentials());
                Statement statement = connection.createStatement();
                Socket oldest = new Socket(url.getHost(), url.getPort())) {
            FutureTask<List<String>> answer =
                    new FutureTask<>(() -> rows(statement.executeQuery("FROM " + TenantSql.slow(3)), "n"));
            Thread.startVirtualThread(answer);
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> sql.queries().list().findAny().isPresent());

            for (int each = 0; each < 16; each++) {
                flood.add(new Socket(url.getHost(), url.getPort()));
                flood.add(connect(flooder));
            }

            assertThat(answer.get()).containsExactly("1");
            oldest.setSoTimeout(10_000);
            oldest.getInputStream().transferTo(OutputStream.nullOutputStream());
            assertThat(oldest.getInputStream().read()).isEqualTo(-1);
        } finally {
            AutoCloseables.close(flood);
        }
    }

    private static boolean isOld(QueryStatus query) {
        return System.currentTimeMillis() - query.submittedAtMs() > 2000;
    }

    private static Connection connect(TenantCredentials credentials) throws IOException, SQLException {
        return DriverManager.getConnection(url(), credentials.clientId(), credentials.clientSecret());
    }

    private static FlightClient.Builder flight(BufferAllocator memory) throws IOException {
        URI url = ClusterFile.read(CLUSTER.directory()).nodes().getFirst().flightUrl();
        return FlightClient.builder(memory, Location.forGrpcTls(url.getHost(), url.getPort()))
                .trustedCertificates(new ByteArrayInputStream(Files.readAllBytes(TestAuthority.TRUSTED.certificate())));
    }

    private static String url() throws IOException {
        URI flight = ClusterFile.read(CLUSTER.directory()).nodes().getFirst().flightUrl();
        return "jdbc:arrow-flight-sql://%s?namespace=app&allowWrites=true&tlsRootCerts=%s"
                .formatted(flight.getAuthority(), TestAuthority.TRUSTED.certificate());
    }
}
