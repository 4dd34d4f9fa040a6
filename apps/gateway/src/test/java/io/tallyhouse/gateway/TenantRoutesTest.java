package io.tallyhouse.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import io.tallyhouse.catalog.protocol.ShardSection;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.model.Failure;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TenantRoutesTest extends GatewayTestBase {
    private static final String TOKENS = "/v1/oauth/tokens";
    private static final String EXCHANGE = "grant_type=urn:ietf:params:oauth:grant-type:token-exchange&subject_token=";
    private static final String ACME = "/admin/v1/tenants/acme";

    private final ApiCaller operator = gateway.operator();

    @Test
    void aResentCreateGetsTheSameSecretAndAnyOtherIsRefused() {
        JsonNode first = operator.keyed("k")
                .post("/admin/v1/tenants", "{'name':'globex'}")
                .ok();

        assertThat(operator.keyed("k")
                        .post("/admin/v1/tenants", "{'name':'globex'}")
                        .ok())
                .isEqualTo(first);
        operator.post("/admin/v1/tenants", "{'name':'globex'}").refused(409, "already exists");
        assertThat(operator.pages("/admin/v1/tenants?pageSize=1"))
                .map(page -> page.at("/tenants/0/name").asText())
                .containsExactly("acme", "globex");
    }

    @Test
    void anExpiredTokenIsExchangedOnlyWithTheSecret() {
        gateway.anonymous().post(TOKENS, EXCHANGE + acme.token).ok();
        gateway.advance(Duration.ofMinutes(61));
        String basic = Base64.getEncoder().encodeToString((acme.clientId + ":" + acme.secret).getBytes(UTF_8));

        table.get("/head").refused(401, "expired");
        assertThat(gateway.anonymous().post(TOKENS, EXCHANGE + acme.token).status())
                .isEqualTo(401);
        JsonNode fresh = gateway.anonymous()
                .with("Authorization", "Basic " + basic)
                .post(TOKENS, EXCHANGE + acme.token)
                .ok();
        acme.caller
                .bearing(fresh.get("access_token").asText())
                .get(table.path() + "/head")
                .ok();
    }

    @Test
    void aWrongSecretLooksLikeAnUnknownClient() {
        String form = "grant_type=client_credentials&client_id=%s&client_secret=wrong";

        ApiReply wrong = gateway.anonymous().post(TOKENS, form.formatted(acme.clientId));

        assertThat(wrong.status()).isEqualTo(401);
        assertThat(gateway.anonymous().post(TOKENS, form.formatted("th-1-77")).json())
                .isEqualTo(wrong.json());
        assertThat(gateway.anonymous().post(TOKENS, "grant_type=password").status())
                .isEqualTo(400);
    }

    @Test
    void aNewSecretEndsTheOldOnesTokens() {
        operator.post(ACME + "/secret", "").ok();

        table.get("/head").refused(401, "revoked");
        assertThat(acme.signIn().status()).isEqualTo(401);
        assertThat(gateway.anonymous().post(TOKENS, EXCHANGE + acme.token).status())
                .isEqualTo(401);
    }

    @Test
    void aSecretReplacedThroughAnotherNodeEndsHereWithinAMinute() {
        gateway.backend().home().tenants().replaceSecret("acme", "another");

        gateway.advance(Duration.ofSeconds(60));

        table.get("/head").refused(401, "revoked");
    }

    @Test
    void onlyAPinsRoutesServeWhileTheHomeShardIsOutOfReach() {
        String pin = pinAFile();

        loseTheHomeShard();

        table.get("/head").refused(429, "cannot check the credential");
        acme.caller.post(pin + "/renew", "{}").ok();
        assertThat(acme.caller.get(pin + "/files").ok().findValuesAsText("file-path"))
                .hasSize(1);
    }

    @Test
    void aPinIsNotEndedWhileItsCallerCannotBeChecked() {
        String pin = pinAFile();

        loseTheHomeShard();

        acme.caller.delete(pin).refused(429, "cannot check the credential");
    }

    @Test
    void theNodeThatTookASuspensionServesNoPinWithoutTheHomeShard() {
        String pin = pinAFile();
        gateway.operator().post("/admin/v1/tenants/acme/suspend", "").ok();

        loseTheHomeShard();

        acme.caller.get(pin + "/files").refused(429, "cannot check the credential");
    }

    @ParameterizedTest
    @CsvSource({"default,3600", "etl,3600", "etl,0"})
    void aFailedRotationSparesThePinsOfSecretsThatItCannotHaveEnded(String credential, int overlap) {
        operator.post(ACME + "/credentials", "{'credential':'etl','role':'write'}")
                .ok();
        String pin = pinAFile();
        loseTheHomeShardButNotTheRegistry(Failure.UNKNOWN);

        operator.post(ACME + "/credentials/" + credential + "/rotate", "{'overlap-seconds':" + overlap + "}")
                .refused(500, "no leader");

        acme.caller.post(pin + "/renew", "{}").ok();
    }

    @Test
    void aFailedRevocationStopsOnlyThePinsOfItsOwnCredential() {
        operator.post(ACME + "/credentials", "{'credential':'etl','role':'write'}")
                .ok();
        String pin = pinAFile();
        loseTheHomeShardButNotTheRegistry(Failure.UNKNOWN);

        operator.delete(ACME + "/credentials/etl").refused(500, "no leader");
        acme.caller.post(pin + "/renew", "{}").ok();

        operator.delete(ACME + "/credentials/default").refused(500, "no leader");
        operator.delete(ACME + "/credentials/etl").refused(500, "no leader");
        acme.caller.post(pin + "/renew", "{}").refused(429, "cannot check the credential");
    }

    @ParameterizedTest
    @CsvSource({"/credentials/default/rotate,{\"overlap-seconds\":0}", "/secret,''", "/suspend,''"})
    void aFailedChangeThatMayHaveEndedASecretStopsItsPins(String path, String body) {
        String pin = pinAFile();
        loseTheHomeShardButNotTheRegistry(Failure.UNKNOWN);

        assertThat(operator.post(ACME + path, body).status()).isEqualTo(500);

        acme.caller.post(pin + "/renew", "{}").refused(429, "cannot check the credential");
    }

    @Test
    void aRevocationThatCertainlyChangedNothingStopsNoPin() {
        String pin = pinAFile();
        loseTheHomeShardButNotTheRegistry(Failure.UNAVAILABLE);

        operator.delete(ACME + "/credentials/default").refused(429, "no leader");

        acme.caller.post(pin + "/renew", "{}").ok();
    }

    @Test
    void aNodeThatRefusedASecretsSignInServesNoneOfItsPinsInAnOutage() {
        String pin = pinAFile();
        // As another node would, so that this one is not told.
        gateway.backend().home().credentials().revoke(acme.tenant, "default", Optional.empty());
        assertThat(acme.signIn().status()).isEqualTo(401);
        loseTheHomeShard();

        acme.caller.get(pin + "/files").refused(429, "cannot check the credential");
    }

    @Test
    void norDoesOneThatRefusedToExchangeItsToken() {
        String pin = pinAFile();
        gateway.backend().home().credentials().revoke(acme.tenant, "default", Optional.empty());
        assertThat(gateway.anonymous().post(TOKENS, EXCHANGE + acme.token).status())
                .isEqualTo(401);
        loseTheHomeShard();

        acme.caller.get(pin + "/files").refused(429, "cannot check the credential");
    }

    @Test
    void norOneThatRefusedASuspendedTenantsSignIn() {
        String pin = pinAFile();
        gateway.backend().home().tenants().setSuspended("acme", true, Optional.empty());
        assertThat(acme.signIn().status()).isEqualTo(403);
        loseTheHomeShard();

        acme.caller.get(pin + "/files").refused(429, "cannot check the credential");
    }

    @Test
    void aStrangersWrongSecretStopsNoPin() {
        String pin = pinAFile();
        String form = "grant_type=client_credentials&client_secret=wrong&client_id=" + acme.clientId;
        assertThat(gateway.anonymous().post(TOKENS, form).status()).isEqualTo(401);
        loseTheHomeShard();

        acme.caller.get(pin + "/files").ok();
    }

    /** A pin that outlives its token's hour needs another for its renewals. */
    @Test
    void aTokenIsReplacedWhileTheHomeShardIsOutOfReach() {
        String pin = pinAFile();
        loseTheHomeShard();
        gateway.advance(Duration.ofMinutes(2));

        ApiCaller renewed = gateway.anonymous()
                .bearing(gateway.anonymous()
                        .post(TOKENS, EXCHANGE + acme.token)
                        .ok()
                        .get("access_token")
                        .asText());

        renewed.post(pin + "/renew", "{}").ok();
        assertThat(renewed.get("/v1/acme/namespaces").status()).isEqualTo(429);
    }

    @ParameterizedTest
    @CsvSource({
        "DELETE, /credentials/default, {}",
        "POST, /suspend, {}",
        "POST, /credentials/default/rotate, {\"overlap-seconds\":60}"
    })
    void butNotOnceThisNodeKnowsThatItsSecretHasEnded(String method, String path, String body) {
        assertThat(gateway.operator()
                        .send(method, "/admin/v1/tenants/acme" + path, body)
                        .status())
                .isLessThan(300);
        acme.caller.get("/v1/acme/namespaces");
        loseTheHomeShard();
        gateway.advance(Duration.ofMinutes(2));

        assertThat(gateway.anonymous().post(TOKENS, EXCHANGE + acme.token).status())
                .isEqualTo(429);
    }

    private String pinAFile() {
        table.append("a");
        return "/v1/acme/pins/"
                + acme.caller
                        .post(table.path() + "/pins", "{}")
                        .ok()
                        .get("pin-id")
                        .asText();
    }

    private void loseTheHomeShard() {
        loseHomeRequests(Failure.UNAVAILABLE, _ -> true);
    }

    /** Requests to the registry name no tenant by its id, which is the first field of the others. */
    private void loseTheHomeShardButNotTheRegistry(Failure failure) {
        loseHomeRequests(
                failure, request -> WireFormat.getTagFieldNumber(request.byteAt(0)) == HomeQuery.TENANT_FIELD_NUMBER);
    }

    private void loseHomeRequests(Failure failure, Predicate<ByteString> isLost) {
        ByteString toHome = ShardSection.HOME.address(ByteString.EMPTY);
        gateway.use((request, delivery) -> request.startsWith(toHome) && isLost.test(request.substring(toHome.size()))
                ? CompletableFuture.failedFuture(failure.because("no leader"))
                : delivery.get());
        gateway.advance(Duration.ofMinutes(1));
    }

    @Test
    void deletionLocksTheTenantOutAndShowsItsProgress() {
        assertThat(operator.delete(ACME).status()).isEqualTo(202);

        table.get("/head").refused(401, "revoked");
        assertThat(operator.get(ACME).ok().get("state").asText()).isEqualTo("deleting");
        operator.get("/admin/v1/tenants/none").refused(404, "no tenant");
    }

    @Test
    void aTenantsRetentionAppliesToItsTables() {
        operator.send("PUT", ACME + "/retention", "{'max-snapshots-to-keep':2}").ok();
        operator.send("PUT", ACME + "/retention", "{'min-snapshots-to-keep':1}").ok();
        operator.send("PUT", ACME + "/retention", "{}").ok();
        List.of("a", "b", "c", "d").forEach(table::append);
        gateway.advance(Duration.ofMinutes(10));

        assertThat(table.get("/snapshots").ok().findValuesAsText("snapshot-id")).containsExactly("3", "4");
        assertThat(operator.get(ACME + "/retention")
                        .ok()
                        .get("max-snapshots-to-keep")
                        .asInt())
                .isEqualTo(2);
        operator.send("PUT", ACME + "/retention", "{'max-snapshots':2}").refused(400, "unknown field");
    }

    @Test
    void theNodeReportsItself() {
        gateway.anonymous().get("/health").ok();

        assertThat(operator.get("/metrics").response().body()).isEqualTo("up 1\n");
        assertThat(operator.get("/admin/v1/cluster").ok().get("shards"))
                .isEqualTo(json("[{'id':1,'leader':'memory','replicas':['memory'],'out':[],'healthy':true,"
                        + "'moving-to':[],'lag-entries':{'other':3},'commands-per-second':5}]"));
    }
}
