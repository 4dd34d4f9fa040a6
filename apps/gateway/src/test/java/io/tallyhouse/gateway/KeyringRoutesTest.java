package io.tallyhouse.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.upgrade.Level;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyringRoutesTest extends GatewayTestBase {
    private static final String CREDENTIALS = "/v1/acme/credentials";
    private static final String ACME = "/admin/v1/tenants/acme";
    private static final String NEW_READER = "{'credential':'c','role':'read'}";

    @Test
    void onlyARoleThatWritesGetsStorageCredentialsThatDo() {
        ApiCaller reader = signedIn(create("reader", "read"));
        ApiCaller writer = signedIn(create("writer", "write"));

        for (String path : List.of(table.path() + "/credentials", "/v1/acme/tables/" + table.id() + "/credentials")) {
            assertThat(reader.get(path).ok().findValuesAsText("s3.session-token"))
                    .containsOnly("READ");
            assertThat(writer.get(path).ok().findValuesAsText("s3.session-token"))
                    .containsOnly("READ_WRITE");
        }
        reader.post(table.path() + "/pins", "{'reserve':true}").refused(403, "role write");
    }

    @Test
    void aReaderEndsOnlyItsOwnPins() {
        ApiCaller reader = signedIn(create("reader", "read"));
        String others = pin(acme.caller);
        String own = pin(reader);

        reader.delete(others).refused(403, "only its own");
        reader.post(others + "/renew", "").refused(403, "only its own");
        assertThat(List.of(reader.delete(own).status(), reader.delete(own).status()))
                .containsOnly(204);
        acme.caller.get(others + "/files").ok();
    }

    @Test
    void aNarrowedReadersPinOutlastsARenameAndAnUpgrade() {
        gateway.setLevel(Level.FIVE);
        ApiCaller reader = signedIn(acme.caller
                .post(CREDENTIALS, "{'credential':'c','role':'read','grants':['read:ns.t']}")
                .ok());
        String pin = pin(reader);
        acme.rename("t", "aside").ok();

        gateway.setLevel(Level.NEWEST);

        reader.get(pin + "/files").ok();
        reader.post(pin + "/renew", "").ok();
    }

    @Test
    void aTenantAtItsCapOnPinsGetsMoreAsTheyEndAndDoesNotStopUpkeep() {
        gateway.operator().post(ACME + "/limits", "{'pins-per-shard':2}").ok();
        String first = pin(acme.caller);
        pin(acme.caller);
        acme.caller.post(table.path() + "/pins", "").refused(429, "'pins-per-shard' of 2");
        gateway.backend().catalog().pins().pin(TableRef.byId(table.id()), OptionalLong.empty(), Duration.ofHours(1));

        acme.caller.delete(first);
        acme.caller.delete(first);
        pin(acme.caller);
        acme.caller.post(table.path() + "/pins", "").refused(429, "'pins-per-shard' of 2");

        gateway.advance(Duration.ofMinutes(20));
        pin(acme.caller);
        pin(acme.caller);
    }

    @Test
    void anOldSecretAndItsTokensLastThroughTheOverlapAndNoLonger() {
        JsonNode first = create("c", "write");
        ApiCaller before = signedIn(first);

        JsonNode second = acme.caller
                .post(CREDENTIALS + "/c/rotate", "{'overlap-seconds':600}")
                .ok();
        gateway.advance(Duration.ofSeconds(590));
        before.get(table.path() + "/head").ok();
        signIn(first).ok();
        gateway.advance(Duration.ofSeconds(70));

        before.get(table.path() + "/head").refused(401, "revoked");
        assertThat(signIn(first).status()).isEqualTo(401);
        signedIn(second).get(table.path() + "/head").ok();
        acme.caller
                .post(CREDENTIALS + "/c/rotate", "{'overlap-seconds':%d}".formatted(Long.MAX_VALUE))
                .refused(400, "at most");
    }

    @Test
    void aRevokedNameCanBeUsedAgainAndItsOldTokensStayDead() {
        JsonNode first = create("c", "read");
        ApiCaller old = signedIn(first);
        assertThat(acme.caller.delete(CREDENTIALS + "/c").status()).isEqualTo(204);

        JsonNode second = create("c", "admin");

        old.get(table.path() + "/head").refused(401, "revoked");
        assertThat(signIn(first).status()).isEqualTo(401);
        signedIn(second).get(CREDENTIALS).ok();
    }

    @Test
    void anAdminThatThisNodeStillHonoursCannotMakeItselfANewSecret() {
        ApiCaller stolen = signedIn(create("stolen", "admin"));
        stolen.get(CREDENTIALS).ok();

        gateway.backend().home().credentials().revoke(acme.tenant, "stolen", Optional.empty());

        stolen.get(CREDENTIALS).ok();
        stolen.post(CREDENTIALS, NEW_READER).refused(401, "revoked");
        stolen.post(CREDENTIALS + "/default/rotate", "").refused(401, "revoked");
    }

    @Test
    void aResendGetsTheSameSecretAndAnotherAdminWithItsKeyDoesNot() {
        JsonNode first = acme.caller.keyed("k").post(CREDENTIALS, NEW_READER).ok();

        assertThat(acme.caller.keyed("k").post(CREDENTIALS, NEW_READER).ok()).isEqualTo(first);
        signedIn(create("other", "admin"))
                .keyed("k")
                .post(CREDENTIALS, NEW_READER)
                .refused(400, "different request");
        acme.caller.post(CREDENTIALS, NEW_READER).refused(409, "already exists");
        assertThat(acme.caller.get(CREDENTIALS).response().body())
                .doesNotContain(first.get("client-secret").asText());
    }

    @Test
    void theOperatorCanAlwaysLetATenantBackIn() {
        assertThat(acme.caller.delete(CREDENTIALS + "/default").status()).isEqualTo(204);

        ApiCaller again = signedIn(gateway.operator().post(ACME + "/secret", "").ok());

        IntStream.range(1, 100)
                .forEach(number -> gateway.operator()
                        .post(ACME + "/credentials", "{'credential':'c%d','role':'read'}".formatted(number))
                        .ok());
        again.post(CREDENTIALS, NEW_READER).refused(403, "at most 100");
    }

    @Test
    void aSuspendedTenantIsLockedOutAndLosesNothing() {
        table.append("a");

        gateway.operator().post(ACME + "/suspend", "").ok();
        table.get("/head").refused(403, "suspended");
        acme.signIn().refused(403, "suspended");
        assertThat(gateway.operator().get("/admin/v1/tenants").ok().findValuesAsText("state"))
                .containsExactly("suspended");

        gateway.operator().post(ACME + "/resume", "").ok();
        assertThat(table.get("/head").snapshotId()).isEqualTo(1);
    }

    @Test
    void theLogsSayWhoDidWhat() {
        ApiCaller etl = signedIn(create("etl", "write"));
        table.append("a");
        etl.send("PUT", table.path() + "/tags/v1", "").ok();
        etl.post(table.path() + "/restore", "{'snapshot-id':9}");
        etl.keyed("k").delete(table.path());
        etl.keyed("k").delete(table.path());
        gateway.operator().post(ACME + "/limits", "{'ddl':5}").ok();
        gateway.operator().post(ACME + "/limits", "{'a-secret':'hidden'}");
        gateway.operator().delete(ACME + "/credentials/etl");

        assertThat(lines(acme.caller, "/v1/acme/audit-log/ddl?after=2"))
                .containsExactly(
                        "etl set-tag ns.t v1 done",
                        "etl restore ns.t  refused",
                        "etl drop-table ns.t " + table.id() + " done");
        assertThat(lines(acme.caller, "/v1/acme/audit-log/admin?pageSize=1"))
                .containsExactly(
                        "(operator) reset-credential default  done",
                        "default create-credential etl role write done",
                        "(operator) revoke-credential etl  done");
        assertThat(lines(gateway.operator(), "/admin/v1/audit-log?pageSize=3"))
                .containsExactly(
                        "(operator) POST /admin/v1/tenants  {\"name\":\"acme\"} done",
                        "(operator) POST /admin/v1/tenants/{tenant}/limits acme {\"ddl\":5} done",
                        "(operator) POST /admin/v1/tenants/{tenant}/limits acme  refused",
                        "(operator) DELETE /admin/v1/tenants/{tenant}/credentials/{credential} acme/etl  done");
    }

    private static List<String> lines(ApiCaller caller, String path) {
        return caller.pages(path).stream()
                .flatMap(page -> page.get("entries").valueStream())
                .map(entry -> Stream.of("actor", "action", "subject", "detail", "outcome")
                        .map(field -> entry.get(field).asText())
                        .collect(Collectors.joining(" ")))
                .toList();
    }

    private String pin(ApiCaller caller) {
        return "/v1/acme/pins/"
                + caller.post(table.path() + "/pins", "").ok().get("pin-id").asText();
    }

    private JsonNode create(String name, String role) {
        return acme.caller
                .post(CREDENTIALS, "{'credential':'%s','role':'%s'}".formatted(name, role))
                .ok();
    }

    private ApiReply signIn(JsonNode issued) {
        return gateway.anonymous()
                .post(
                        "/v1/oauth/tokens",
                        "grant_type=client_credentials&client_id=%s&client_secret=%s"
                                .formatted(
                                        issued.get("client-id").asText(),
                                        issued.get("client-secret").asText()));
    }

    private ApiCaller signedIn(JsonNode issued) {
        return gateway.anonymous()
                .bearing(signIn(issued).ok().get("access_token").asText());
    }
}
