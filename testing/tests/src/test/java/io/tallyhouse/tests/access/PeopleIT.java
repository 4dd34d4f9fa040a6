package io.tallyhouse.tests.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import io.tallyhouse.cli.local.ClusterFile;
import io.tallyhouse.client.Access;
import io.tallyhouse.client.Snapshot;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.tests.client.CommandRun;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.rest.RESTCatalog;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Who did what, credentials that change or end, and sign-ins through a provider. */
class PeopleIT {
    @AutoClose
    static final LoopbackProvider PROVIDER = new LoopbackProvider();

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1)
            .with("sql.threads", 1)
            .with("access.lease-seconds", 20)
            .with("oidc.issuers", PROVIDER.issuer());

    private static final TableIdentifier OPEN = TableIdentifier.of(Clicks.NAMESPACE, "open");
    private static final TableIdentifier CLOSED = TableIdentifier.of(Clicks.NAMESPACE, "closed");

    private final Tenant owner = CLUSTER.client().tenant(CLUSTER.newTenant());
    private final Table table = owner.createTable(
            OPEN, Clicks.SCHEMA, PartitionSpec.unpartitioned(), Map.of("compaction.enabled", "false"));

    @BeforeEach
    void createTheOtherTable() {
        Clicks.create(owner, CLOSED.name());
    }

    @Test
    void everyKindOfWriteNamesItsActorAndAnAdminCanSearchForThat() {
        table.append(Clicks.rows(0));
        Tenant etl = CLUSTER.client().tenant(owner.access().create("etl", TenantRole.WRITE));
        Table same = etl.table(OPEN);
        same.append(Clicks.rows(1));
        Clicks.uploadAndCommit(same, Clicks.rows(2));
        same.events().post("{\"id\": 3}");
        String deletion = etl.queries().run("DELETE FROM app.open WHERE id = 1").id();
        same.restore(2);
        owner.queries().run("SELECT 1");
        etl.dropTable(CLOSED);

        assertThat(table.snapshots().map(Snapshot::actor))
                .containsExactly("default", "etl", "etl", "etl", "etl", "etl");
        assertThat(found(owner.route(OPEN).to("snapshots").with("actor", "default"), "snapshots", "snapshot-id"))
                .containsExactly("1");
        RoutePath queries = owner.prefix().to("queries").with("pageSize", 1).with("actor", "etl");
        assertThat(found(queries.with("since", "2020-01-01T00:00:00Z"), "queries", "query-id"))
                .containsExactly(deletion);
        assertThat(found(queries.with("until", "2020-01-01T00:00:00Z"), "queries", "query-id"))
                .isEmpty();
        assertThat(found(owner.prefix().to("audit-log", "ddl").with("actor", "etl"), "entries", "action"))
                .containsExactly("restore", "drop-table");
    }

    @Test
    void aChangeOfGrantsEndsTheOldTokensButNotTheSecretAndAnExpiryEndsBoth() {
        TenantCredentials made = owner.access().create("analyst", TenantRole.READ);
        Tenant analyst = CLUSTER.client().tenant(made);
        Tenant oldToken = CLUSTER.client().signIn(analyst.token());

        owner.access().alter("analyst", new Access.Terms(null, List.of("read:app.open"), null, null));
        assertRefused(() -> oldToken.table(CLOSED));
        assertThat(analyst.tables(Clicks.NAMESPACE)).containsExactly(OPEN);
        assertThatThrownBy(() -> owner.access().alter("analyst", new Access.Terms("admin", null, null, null)))
                .hasMessageContaining("an admin cannot have grants");
        assertThat(owner.access()
                        .alter("analyst", new Access.Terms(null, null, true, null))
                        .grants())
                .isNull();
        assertThat(analyst.tables(Clicks.NAMESPACE)).hasSize(2);

        assertThatThrownBy(() -> owner.access().create("late", TenantRole.READ, 1000))
                .hasMessageContaining("has passed");
        await().atMost(TestCluster.PATIENCE)
                .ignoreExceptions()
                .until(() -> owner.access()
                                .alter("analyst", new Access.Terms(null, null, null, System.currentTimeMillis() + 2000))
                                .expiresAtMs()
                        != null);
        await().atMost(TestCluster.PATIENCE).untilAsserted(() -> assertRefused(() -> analyst.table(OPEN)));
        assertThat(owner.access().credentials())
                .extracting(Access.Credential::credential)
                .containsExactly("default");
    }

    @Test
    void aPinOrTransactionReadsOnlyWhatTheNarrowedGrantsAllow() throws IOException, SQLException {
        TenantCredentials made = owner.access().create("analyst", TenantRole.READ);
        Tenant analyst = CLUSTER.client().tenant(made);
        owner.table(CLOSED).append(Clicks.rows(1));
        RoutePath kept = pin(analyst, OPEN);
        RoutePath lost = pin(analyst, CLOSED);

        try (Connection postgres = postgres(made.clientId(), made.clientSecret())) {
            postgres.setAutoCommit(false);
            postgres.createStatement().execute("SELECT id FROM app.closed");
            owner.access().alter("analyst", new Access.Terms(null, List.of("read:app.open"), null, null));
            assertThatThrownBy(() -> postgres.createStatement().execute("SELECT name FROM app.closed"))
                    .hasMessageContaining("no table");
        }
        assertOnlyReleases(analyst, lost);
        assertThat(analyst.rest().get(kept.to("files")).has("data-files")).isTrue();
    }

    @Test
    void soDoesThePinOfAPersonWhoHasLeftAGroup() throws JOSEException {
        String clientId = trust(owner);
        RoutePath lost = pin(
                CLUSTER.client().signIn(clientId, PROVIDER.token(PROVIDER.claims("ada", owner.name(), "auditors"))),
                CLOSED);

        assertOnlyReleases(
                CLUSTER.client().signIn(clientId, PROVIDER.token(PROVIDER.claims("ada", owner.name(), "analysts"))),
                lost);
    }

    @Test
    void settingATrustAgainEndsItsPeoplesPins() throws JOSEException {
        String ada = PROVIDER.token(PROVIDER.claims("ada", owner.name(), "analysts"));
        RoutePath pin = pin(CLUSTER.client().signIn(trust(owner), ada), OPEN);

        Tenant again = CLUSTER.client().signIn(trust(owner), ada);

        assertThatThrownBy(() -> again.rest().get(pin.to("files"))).hasMessageContaining("only its own pins");
    }

    @Test
    void aSubjectCannotPassForAnotherPersonsAddress() throws JOSEException {
        String clientId = trust(owner);
        JWTClaimsSet.Builder ada = PROVIDER.claims("17", owner.name(), "analysts")
                .claim("email", "ada@example.com")
                .claim("email_verified", true);
        RoutePath pin = pin(CLUSTER.client().signIn(clientId, PROVIDER.token(ada)), OPEN);

        Tenant other = CLUSTER.client()
                .signIn(clientId, PROVIDER.token(PROVIDER.claims("ada@example.com", owner.name(), "analysts")));

        assertThatThrownBy(() -> other.rest().get(pin.to("files"))).hasMessageContaining("only its own pins");
    }

    @Test
    void theOperatorsNewSecretKeepsTheRightsAndExpiryOfTheFirstCredential() {
        long endMs = Instant.parse("2999-01-01T00:00:00Z").toEpochMilli();
        owner.access().alter("default", new Access.Terms("read", List.of("read:app.open"), null, endMs));

        Tenant renewed = CLUSTER.client().tenant(CLUSTER.admin().replaceSecret(owner.name()));

        assertThat(renewed.tables(Clicks.NAMESPACE)).containsExactly(OPEN);
        assertThatThrownBy(() -> renewed.table(OPEN).append(Clicks.rows(8)))
                .hasMessageContaining("needs the role write");
        assertThat(CLUSTER.admin().access(owner.name()).credentials())
                .extracting(Access.Credential::expiresAtMs)
                .containsExactly(endMs);
    }

    @Test
    void unusualTokensAreJudgedAsTheStandardsSay() throws JOSEException {
        String clientId = trust(owner);
        JWTClaimsSet.Builder longest = PROVIDER.claims("a".repeat(255), owner.name(), "team");

        assertThat(CLUSTER.client()
                        .signIn(clientId, PROVIDER.typedToken("application/at+jwt", longest))
                        .tables(Clicks.NAMESPACE))
                .hasSize(2);
        for (String claim : List.of("sub", "exp")) {
            String token = PROVIDER.typedToken(
                    "JWT", PROVIDER.claims("ada", owner.name(), "team").claim(claim, null));
            assertRefused(() -> CLUSTER.client().signIn(clientId, token));
        }
    }

    @Test
    void thePostgresPortSaysThatATokenIsTooLong() {
        assertThatThrownBy(() -> postgres(trust(owner), "a.b." + "c".repeat(12_000)))
                .hasMessageContaining("too long");
    }

    @Test
    void theCommandLineSetsAndClearsGrantsAndAnExpiry() {
        Function<String, String> credential = words -> CommandRun.of(
                        "credential %s --as-operator --tenant %s --dir".formatted(words, owner.name()),
                        CLUSTER.directory())
                .json()
                .toString();
        credential.apply("create contractor --role read --expires 2999-01-01T00:00:00Z");

        assertThat(credential.apply("alter contractor --grant read:app")).contains("read:app", "expires-at-ms");
        assertThat(credential.apply("alter contractor --whole-tenant --never-expires"))
                .doesNotContain("read:app", "expires-at-ms");
    }

    @Test
    void aProvidersTokenWorksOnEachPortWithItsGroupsGrants() throws IOException, SQLException, JOSEException {
        table.append(Clicks.rows(7));
        String clientId = trust(owner);
        String ada = PROVIDER.token(PROVIDER.claims("17", owner.name(), "analysts", "unknown")
                .claim("email", "ada@example.com")
                .claim("email_verified", true));

        Tenant analyst = CLUSTER.client().signIn(clientId, ada);
        assertThat(analyst.tables(Clicks.NAMESPACE)).containsExactly(OPEN);
        assertThat(Clicks.readIds(analyst.table(OPEN))).containsExactly(7L);
        assertThatThrownBy(() -> analyst.table(OPEN).append(Clicks.rows(8)))
                .hasMessageContaining("needs the role write");
        assertThat(analyst.queries().run("FROM app.open").status().actor()).isEqualTo("sso:ada@example.com");
        Tenant colleague =
                CLUSTER.client().signIn(clientId, PROVIDER.token(PROVIDER.claims("18", owner.name(), "analysts")));
        assertThat(colleague.queries().list()).isEmpty();

        try (Connection postgres = postgres(clientId, ada);
                ResultSet rows = postgres.createStatement().executeQuery("SELECT id FROM app.open")) {
            assertThat(rows.next() ? rows.getLong(1) : 0).isEqualTo(7);
        }

        String bob = PROVIDER.token(
                PROVIDER.claims("bob", owner.name(), "analysts", "team").claim("email", "ada@example.com"));
        String url = CLUSTER.nodes().getFirst().url().toString();
        try (RESTCatalog engine = new RESTCatalog()) {
            engine.initialize(
                    "engine",
                    Map.of(
                            "uri",
                            url,
                            "warehouse",
                            owner.name(),
                            "oauth2-server-uri",
                            url + "/v1/oauth/tokens",
                            "credential",
                            clientId + ":" + bob,
                            "io-impl",
                            "org.apache.iceberg.aws.s3.S3FileIO"));
            assertThat(engine.listTables(Clicks.NAMESPACE)).hasSize(2);
            engine.loadTable(OPEN)
                    .newDelete()
                    .deleteFromRowFilter(Expressions.alwaysTrue())
                    .commit();
        }
        assertThat(table.snapshots().toList().getLast().actor()).isEqualTo("sso:bob");

        owner.access().revoke("sso");
        assertRefused(() -> analyst.table(OPEN));
    }

    @Test
    void noOtherTokenSignsIn() throws JOSEException {
        String clientId = trust(owner);
        Tenant other = CLUSTER.client().tenant(CLUSTER.newTenant());
        Supplier<JWTClaimsSet.Builder> good = () -> PROVIDER.claims("ada", owner.name(), "team");
        String token = PROVIDER.token(good.get());

        for (String bad : List.of(
                PROVIDER.token(good.get().audience("elsewhere")),
                PROVIDER.token(good.get().issuer("https://other.invalid")),
                PROVIDER.token(good.get().expirationTime(Date.from(Instant.now().minusSeconds(1)))),
                PROVIDER.token(good.get().expirationTime(null)),
                PROVIDER.token(good.get().claim("groups", List.of("strangers"))),
                PROVIDER.token(good.get(), LoopbackProvider.newKey()),
                new PlainJWT(good.get().build()).serialize(),
                owner.token(),
                "")) {
            assertRefused(() -> CLUSTER.client().signIn(clientId, bad));
        }
        assertRefused(() -> CLUSTER.client().signIn(trust(other), token));
        assertRefused(() -> CLUSTER.client().signIn(clientId.replace("-sso", ""), token));
        assertThatThrownBy(() -> owner.access().rotate("sso", Duration.ZERO)).hasMessageContaining("has no secret");
        assertThatThrownBy(() -> owner.access()
                        .trust(
                                "sso",
                                new Access.Provider("https://unlisted.invalid", "a", Map.of("g", List.of("read")))))
                .hasMessageContaining("oidc.issuers");
        assertThat(CLUSTER.client().signIn(clientId, token).name()).isEqualTo(owner.name());

        PROVIDER.rotate();
        assertThat(CLUSTER.client().signIn(clientId, PROVIDER.token(good.get())).name())
                .isEqualTo(owner.name());
        assertRefused(() -> CLUSTER.client().signIn(clientId, token));
    }

    @Test
    void noExchangeOutlastsTheProvidersToken() throws IOException, InterruptedException, JOSEException, ParseException {
        Date end = Date.from(Instant.now().plus(Duration.ofMinutes(20)).truncatedTo(ChronoUnit.SECONDS));
        String first = CLUSTER.client()
                .signIn(
                        trust(owner),
                        PROVIDER.token(
                                PROVIDER.claims("ada", owner.name(), "team").expirationTime(end)))
                .token();
        String reply = RawHttp.send(
                        "POST",
                        CLUSTER.nodes().getFirst().url().resolve("/v1/oauth/tokens"),
                        Map.of(),
                        "grant_type=urn:ietf:params:oauth:grant-type:token-exchange&subject_token=" + first)
                .body();

        for (String token : List.of(
                first, RestJson.MAPPER.readTree(reply).required("access_token").asText())) {
            assertThat(SignedJWT.parse(token).getJWTClaimsSet().getExpirationTime())
                    .isEqualTo(end);
        }
    }

    @Test
    void aRestoredTenantHasATrustOnlyWhileItsOriginalDoes(@TempDir Path backups) {
        trust(owner);
        CommandRun.of("backup --to", backups, "--dir", CLUSTER.directory()).json();
        Function<String, CommandRun> restoreAs = name -> CommandRun.of(
                "restore --tenant %s --as %s --from".formatted(owner.name(), name),
                backups,
                "--dir",
                CLUSTER.directory());
        Access.Credential trust = owner.access().credentials().getLast();

        assertThat(restoreAs.apply("trusting").err()).contains("The people of " + PROVIDER.issuer() + " can sign in");
        owner.access().revoke(trust.credential());
        assertThat(restoreAs.apply("wary").err()).contains("The credential " + trust.credential() + " was left out");

        assertThat(CLUSTER.admin().access("trusting").credentials())
                .extracting(Access.Credential::trust)
                .containsExactly(null, trust.trust());
        assertThat(CLUSTER.admin().access("wary").credentials())
                .extracting(Access.Credential::credential)
                .containsExactly("default");
    }

    private static String trust(Tenant tenant) {
        return CommandRun.of(
                        "tenant trust %s --issuer %s --audience %1$s --group analysts=read:app.open --group auditors=read:app.closed --group team=write --dir"
                                .formatted(tenant.name(), PROVIDER.issuer()),
                        CLUSTER.directory())
                .json()
                .required("client-id")
                .asText();
    }

    private Connection postgres(String user, String password) throws IOException, SQLException {
        URI port = ClusterFile.read(CLUSTER.directory()).nodes().getFirst().postgresUrl();
        return DriverManager.getConnection(
                "jdbc:postgresql://%s/%s".formatted(port.getAuthority(), owner.name()), user, password);
    }

    private static RoutePath pin(Tenant holder, TableIdentifier name) {
        JsonNode pin = holder.rest().send("POST", holder.route(name).to("pins"), Map.of(), Resend.FREELY);
        return holder.prefix().to("pins", pin.required("pin-id").asText());
    }

    private static void assertOnlyReleases(Tenant holder, RoutePath pin) {
        for (ThrowingCallable read : List.<ThrowingCallable>of(
                () -> holder.rest().get(pin.to("files")),
                () -> holder.rest().send("POST", pin.to("renew"), Map.of(), Resend.FREELY))) {
            assertThatThrownBy(read)
                    .isInstanceOfSatisfying(
                            RequestException.class,
                            refusal -> assertThat(refusal.failure()).isEqualTo(Failure.NO_SUCH_TABLE));
        }
        holder.rest().send("DELETE", pin, null, Resend.FREELY);
    }

    private Stream<String> found(RoutePath listing, String list, String field) {
        return owner.rest()
                .items(listing, list)
                .map(item -> item.required(field).asText());
    }

    private static void assertRefused(ThrowingCallable request) {
        assertThatThrownBy(request)
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.failure()).isEqualTo(Failure.UNAUTHENTICATED));
    }
}
