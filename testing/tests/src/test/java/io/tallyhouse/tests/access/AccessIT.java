package io.tallyhouse.tests.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.bench.scale.CatalogPeer;
import io.tallyhouse.bench.scale.MeteredMonth;
import io.tallyhouse.cli.local.ClusterFile;
import io.tallyhouse.client.AuditEntry;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.harness.Load;
import io.tallyhouse.harness.TestAuthority;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.server.config.ConfigFile;
import io.tallyhouse.server.config.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Every route and S3 call, attacked. One cluster serves all of it: with TLS, and with its most talkative log. */
class AccessIT {
    private static final Duration LEASE = Duration.ofSeconds(Long.getLong("access.lease-seconds", 4));

    /** The product leaves this much of its promised minute over. */
    private static final Duration SLACK = Duration.ofSeconds(10);

    private static final TestAuthority.Issued CERTIFICATE = TestAuthority.TRUSTED.issue("IP:127.0.0.1");

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(3)
            .withTls(CERTIFICATE)
            .with("log.level", "debug")
            .with("access.lease-seconds", LEASE.toSeconds());

    private static final AtomicInteger TURN = new AtomicInteger();
    private static final Map<String, StorageKeys> BAD_KEYS = new HashMap<>();
    private static Forgery forgery;
    private static Cast cast;
    private static StorageKeys readersKeys;

    @BeforeAll
    static void createTenants() throws IOException {
        TestNode node = CLUSTER.nodes().getFirst();
        forgery = Forgery.on(CLUSTER);
        FurnishedTenant owner = new FurnishedTenant(CLUSTER, node).withTwoOfEverything();
        FurnishedTenant intruder = new FurnishedTenant(CLUSTER, node).withTwoOfEverything();
        // Only with past hours does its metering have a second page.
        try (CatalogPeer peer =
                new CatalogPeer(CLUSTER.local(), CLUSTER.admin().cluster().shards())) {
            new MeteredMonth(LocalDate.now(ZoneOffset.UTC).minusDays(2), 1).seed(peer, owner.credentials.name());
        }
        FurnishedTenant gone = new FurnishedTenant(CLUSTER, node);
        FurnishedTenant suspended = new FurnishedTenant(CLUSTER, node);
        Sample.ALL.forEach(sample -> sample.placeholders().forEach(gone::value));
        gone.token(TenantRole.ADMIN);
        suspended.token(TenantRole.ADMIN);
        BAD_KEYS.putAll(forgery.keys(owner, intruder));
        BAD_KEYS.put("of a deleted tenant", gone.table.storage().keys());
        BAD_KEYS.put("of a suspended tenant", suspended.table.storage().keys());
        gone.operator().deleteTenant(gone.credentials.name());
        suspended.operator().suspend(suspended.credentials.name());
        readersKeys = owner.signIn("reader", TenantRole.READ)
                .table(owner.table.name())
                .storage()
                .keys();
        cast = new Cast(owner, intruder, gone, suspended, forgery.tokens(owner, intruder));
    }

    @AfterAll
    static void noSecretReachedALogOrTheMetrics() throws IOException {
        FurnishedTenant.SECRETS.add(CLUSTER.adminToken());
        FurnishedTenant.SECRETS.add(
                ConfigFile.read(CLUSTER.directory().resolve("node1.properties")).get("cluster.secret"));
        FurnishedTenant.SECRETS.add(Files.readAllLines(CERTIFICATE.key()).get(2));
        StringBuilder written =
                new StringBuilder(CLUSTER.admin().auditLog(0).toList().toString());
        for (TestNode node : CLUSTER.nodes()) {
            assertThat(node.log()).anyMatch(line -> line.contains("DEBUG"));
            node.log().forEach(written::append);
            written.append(get(node, "/metrics", CLUSTER.adminToken()).body());
        }
        String all = written.toString();
        assertThat(FurnishedTenant.SECRETS).hasSizeGreaterThan(20).noneMatch(all::contains);
    }

    @Test
    void everyRouteAndS3CallHasItsCheck() throws ClassNotFoundException {
        assertThat(ApiOperation.ALL.stream()
                        .filter(route -> !route.isForAnyone() && !route.isForOperator())
                        .map(ApiOperation::toString))
                .as("each of a tenant's routes needs a line in route-samples.txt")
                .hasSameElementsAs(Sample.ALL.stream().map(Sample::route).toList());
        assertThat(ApiOperation.ALL.stream().filter(ApiOperation::isForAnyone).map(ApiOperation::toString))
                .as("a route that takes no token needs a test of its own here")
                .containsExactlyInAnyOrder("POST /v1/oauth/tokens", "GET /health", "GET /", "GET /console/{file}");
        assertThat(Stream.of(Class.forName("io.tallyhouse.s3.Operation").getEnumConstants())
                        .map(Object::toString))
                .containsExactlyInAnyOrderElementsOf(
                        Stream.of(S3Call.values()).map(S3Call::name).toList());
    }

    @Test
    void theConsoleGivesAStrangerItsOwnFilesAndNothingElse() {
        TestNode node = CLUSTER.nodes().getFirst();

        assertThat(get(node, "/", "none").body()).contains("/console/main.js");
        assertThat(get(node, "/console/main.js", "none").status()).isEqualTo(200);
        assertThat(List.of("", "absent.js", "..%2Flogback.xml", "..%2Fconsole%2Fmain.js", "%2e%2e", "main.js%00"))
                .allSatisfy(
                        name -> assertThat(get(node, "/console/" + name, "none").status())
                                .isEqualTo(404));
    }

    static List<Sample> samples() {
        return Sample.ALL;
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("samples")
    void aTenantsRouteTellsOthersNothingAndLetsThemChangeNothing(Sample sample) {
        ApiOperation operation = ApiOperation.ALL.stream()
                .filter(route -> route.toString().equals(sample.route()))
                .findAny()
                .orElseThrow();
        TestNode node =
                CLUSTER.nodes().get(TURN.incrementAndGet() % CLUSTER.nodes().size());

        new RouteAttack(operation, sample, operation.onlyReads() ? cast : cast.afresh(CLUSTER, node, forgery)).run();
    }

    @Test
    void noTenantReachesAnOperatorsRouteAndTheOperatorReachesNoTenants() {
        FurnishedTenant owner = cast.owner();
        List<String> before = owner.state();
        List<AuditEntry> acts = CLUSTER.admin().auditLog(0).toList();

        for (ApiOperation operation :
                ApiOperation.ALL.stream().filter(route -> !route.isForAnyone()).toList()) {
            Sample request = new Sample(operation.method(), operation.template(), 0, "{}");
            Function<String, Integer> status =
                    token -> RouteAttack.send(owner.node, token, request, _ -> owner.value("prefix"), Map.of())
                            .status();
            if (operation.isForOperator()) {
                assertThat(status.apply(owner.token(TenantRole.ADMIN)))
                        .as(operation.toString())
                        .isEqualTo(403);
                assertThat(cast.badTokens().values())
                        .allSatisfy(token -> assertThat(status.apply(token))
                                .as(operation.toString())
                                .isIn(401, 403));
            } else {
                assertThat(status.apply(CLUSTER.adminToken()))
                        .as(operation.toString())
                        .isEqualTo(401);
            }
        }

        assertThat(owner.state()).isEqualTo(before);
        assertThat(CLUSTER.admin().auditLog(0)).containsExactlyElementsOf(acts);
    }

    @Test
    void noBadTokenOrOtherTenantsSecretSignsIn() {
        FurnishedTenant owner = cast.owner();
        Function<String, Answer> signIn =
                form -> Answer.to("POST", owner.node.url().resolve("/v1/oauth/tokens"), Map.of(), form);
        String exchange = "grant_type=urn:ietf:params:oauth:grant-type:token-exchange&subject_token=";
        String byId = "grant_type=client_credentials&client_secret="
                + cast.intruder().credentials.clientSecret() + "&client_id=";

        assertThat(signIn.apply(exchange + forgery.validToken(owner)).status()).isEqualTo(200);
        cast.badTokens()
                .forEach((fault, token) -> assertThat(signIn.apply(exchange + URLEncoder.encode(token, UTF_8))
                                .status())
                        .as(fault)
                        .isEqualTo(401));
        assertThat(signIn.apply(exchange + cast.suspended().token(TenantRole.ADMIN))
                        .status())
                .isEqualTo(403);
        assertThat(Stream.of(owner, cast.gone(), cast.suspended())
                        .map(other -> signIn.apply(byId + other.credentials.clientId())
                                .masking("none")))
                .containsOnly(signIn.apply(byId + "th-1-99999").masking("none"))
                .allMatch(answer -> answer.startsWith("401"));
        assertThat(get(owner.node, "/health", "").body()).isEqualTo("{\"status\":\"ready\"}");
    }

    @ParameterizedTest
    @EnumSource
    void anS3CallTellsOthersNothingAndLetsThemChangeNothing(S3Call call) {
        assertThat(S3Call.send(cast.owner().node, forgery.validKeys(cast.owner()), "HEAD", "", "")
                        .status())
                .isEqualTo(200);

        new S3Attack(call, cast, BAD_KEYS, readersKeys).run();
    }

    @Test
    void revocationSuspensionAndDeletionReachBothPortsOfEveryNodeUnderLoad() throws Exception {
        List<FurnishedTenant> worlds = Stream.generate(
                        () -> new FurnishedTenant(CLUSTER, CLUSTER.nodes().getFirst()))
                .limit(3)
                .toList();
        List<Probe> probes = worlds.stream().map(Probe::new).toList();
        try (Load load = new Load(CLUSTER)) {
            probes.forEach(probe ->
                    CLUSTER.nodes().forEach(node -> assertThat(probe.at(node)).containsOnly(200)));

            worlds.get(0).revoke(Probe.CREDENTIAL);
            worlds.get(1).operator().suspend(worlds.get(1).credentials.name());
            worlds.get(2).operator().deleteTenant(worlds.get(2).credentials.name());

            await().atMost(LEASE.plus(SLACK))
                    .untilAsserted(() -> probes.forEach(probe -> CLUSTER.nodes()
                            .forEach(node -> assertThat(probe.at(node)).isSubsetOf(401, 403))));
            worlds.get(1).operator().resume(worlds.get(1).credentials.name());
            await().atMost(SLACK)
                    .untilAsserted(() -> CLUSTER.nodes()
                            .forEach(node -> assertThat(probes.get(1).at(node)).containsOnly(200)));
            load.stopAndVerify();
        }
    }

    @Test
    void aNodeThatIsCutOffStopsHonouringWhatWasRevokedBehindItsBack() throws Exception {
        TestNode cutOff = CLUSTER.nodes().getLast();
        FurnishedTenant world = new FurnishedTenant(CLUSTER, CLUSTER.nodes().getFirst());
        Probe probe = new Probe(world);
        assertThat(probe.at(cutOff)).containsOnly(200);

        try {
            // A running node would hear of the revocation, and read the keyring before the others are paused.
            cutOff.pause();
            world.revoke(Probe.CREDENTIAL);
            long revokedAtNanos = System.nanoTime();
            for (TestNode other : CLUSTER.otherThan(cutOff)) {
                other.pause();
            }
            cutOff.resume();
            Thread.sleep(LEASE.minusNanos(System.nanoTime() - revokedAtNanos));
            assertThat(probe.at(cutOff)).containsExactly(429, 503);
        } finally {
            for (TestNode node : CLUSTER.nodes()) {
                node.resume();
            }
        }
        CLUSTER.restartAndSettle();
        assertThat(probe.at(cutOff)).containsExactly(401, 403);
    }

    @Test
    void flightSqlOverTlsKeepsToItsCredentialsTenantRoleAndLife() throws Exception {
        FurnishedTenant world = cast.intruder();
        TenantCredentials reader =
                world.operator().access(world.credentials.name()).create("flight", TenantRole.READ);
        FurnishedTenant.SECRETS.add(reader.clientSecret());
        String url = "jdbc:arrow-flight-sql://%s?allowWrites=true&useSystemTrustStore=false&tlsRootCerts=%s"
                .formatted(flightUrl().getAuthority(), TestAuthority.TRUSTED.certificate());
        Connection connection = DriverManager.getConnection(url, reader.clientId(), reader.clientSecret());
        try (Statement sql = connection.createStatement()) {
            try (ResultSet rows = sql.executeQuery("SELECT name FROM app.events WHERE id = 1")) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getString(1)).isEqualTo(world.mark);
            }
            assertThatThrownBy(() -> sql.executeUpdate("INSERT INTO app.events VALUES (9, 'x')"))
                    .hasMessageMatching("(?s).*(read|role).*");

            world.revoke("flight");

            assertThatThrownBy(() -> sql.executeQuery("SELECT 1")).hasMessageContaining("not valid");
        } finally {
            // The driver tells the server that it is closing, and is refused that too.
            catchThrowable(connection::close);
        }
        assertThat(world.table.head().snapshotId()).isEqualTo(2);
    }

    @Test
    void thePostgresPortTakesOnlyTlsAndKeepsToItsCredentialsTenantRoleAndLife() throws Exception {
        FurnishedTenant world = cast.intruder();
        String own = world.credentials.name();
        String other = cast.owner().credentials.name();
        TenantCredentials reader = world.operator().access(own).create("postgres", TenantRole.READ);
        FurnishedTenant.SECRETS.add(reader.clientSecret());
        String url = "jdbc:%s/%s?sslrootcert=%s&sslmode=verify-full"
                .formatted(
                        ClusterFile.read(CLUSTER.directory()).nodes().getFirst().postgresUrl(),
                        own,
                        TestAuthority.TRUSTED.certificate());
        Function<String, String> refusal =
                to -> catchThrowable(() -> DriverManager.getConnection(to, reader.clientId(), reader.clientSecret()))
                        .getMessage();

        assertThat(refusal.apply(url.replace("verify-full", "disable"))).contains("only TLS");
        assertThat(refusal.apply(url.replace(own, other)))
                .contains("database is " + own)
                .isEqualTo(refusal.apply(url.replace(own, "nobody")));
        assertThatThrownBy(() -> DriverManager.getConnection(
                        url.replace(own, other), cast.owner().credentials.clientId(), reader.clientSecret()))
                .hasFieldOrPropertyWithValue("SQLState", "28P01");
        try (Connection connection = DriverManager.getConnection(url, reader.clientId(), reader.clientSecret());
                Statement sql = connection.createStatement()) {
            try (ResultSet rows = sql.executeQuery(
                    "SELECT name, (SELECT string_agg(datname) FROM pg_database) FROM app.events WHERE id = 1")) {
                assertThat(rows.next()).isTrue();
                assertThat(List.of(rows.getString(1), rows.getString(2))).containsExactly(world.mark, own);
            }
            assertThatThrownBy(() -> sql.execute("FROM \"%s\".app.events".formatted(other)))
                    .hasFieldOrPropertyWithValue("SQLState", "42P01");
            for (String write : List.of(
                    "INSERT INTO app.events VALUES (9, 'x')",
                    "COMMENT ON TABLE app.events IS 'x'",
                    "DROP SCHEMA app CASCADE")) {
                assertThatThrownBy(() -> sql.execute(write)).hasFieldOrPropertyWithValue("SQLState", "42501");
            }

            world.revoke("postgres");

            assertThatThrownBy(() -> sql.execute("SELECT 1")).hasFieldOrPropertyWithValue("SQLState", "28P01");
            assertThat(connection.isValid(60)).isFalse();
        }
    }

    @Test
    void everyPortSpeaksOnlyTlsAndANewCertificateIsTakenUpWhileServing() throws Exception {
        TestNode node = CLUSTER.nodes().getFirst();
        List<Integer> ports = List.of(
                node.url().getPort(),
                node.s3Url().getPort(),
                flightUrl().getPort(),
                NodeConfig.read(CLUSTER.directory().resolve("node1.properties"))
                        .peerListenAddress()
                        .getPort());
        SSLContext stranger = new TestAuthority().trust();
        for (int port : ports) {
            try (Socket plain = new Socket(InetAddress.getLoopbackAddress(), port)) {
                plain.getOutputStream().write("GET /health HTTP/1.1\r\n\r\n".getBytes(UTF_8));
                assertThat(plain.getInputStream().readAllBytes()).hasSizeLessThan(10);
            }
            assertThatThrownBy(() -> certificateAt(port, stranger)).isInstanceOf(SSLHandshakeException.class);
        }

        TestAuthority.Issued renewed = TestAuthority.TRUSTED.issue("IP:127.0.0.1");
        Files.copy(renewed.key(), CERTIFICATE.key(), StandardCopyOption.REPLACE_EXISTING);
        await().atMost(TestCluster.PATIENCE)
                .until(() -> node.log().stream().anyMatch(line -> line.contains("Keeping the old TLS files")));
        String old = certificateAt(ports.getFirst(), TestAuthority.TRUSTED.trust());
        Files.copy(renewed.certificate(), CERTIFICATE.certificate(), StandardCopyOption.REPLACE_EXISTING);

        for (int port : ports) {
            await().atMost(TestCluster.PATIENCE)
                    .until(() ->
                            !certificateAt(port, TestAuthority.TRUSTED.trust()).equals(old));
        }
    }

    private static URI flightUrl() throws IOException {
        return ClusterFile.read(CLUSTER.directory()).nodes().getFirst().flightUrl();
    }

    private static String certificateAt(int port, SSLContext trust) throws IOException {
        try (SSLSocket socket =
                (SSLSocket) trust.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port)) {
            socket.startHandshake();
            return socket.getSession().getPeerPrincipal().getName();
        }
    }

    private static Answer get(TestNode node, String path, String token) {
        return Answer.to("GET", node.url().resolve(path), Map.of("Authorization", List.of("Bearer " + token)), "");
    }

    /** A call on each port that needs no other node, so only the check of the caller can refuse it. */
    private static final class Probe {
        static final String CREDENTIAL = "probe";

        private final String token;
        private final StorageKeys keys;

        Probe(FurnishedTenant world) {
            Tenant signedIn = world.signIn(CREDENTIAL, TenantRole.READ);
            token = signedIn.token();
            keys = signedIn.table(world.table.name()).storage().keys();
        }

        List<Integer> at(TestNode node) {
            return List.of(
                    get(node, "/v1/config", token).status(),
                    S3Call.send(node, keys, "HEAD", "", "").status());
        }
    }
}
