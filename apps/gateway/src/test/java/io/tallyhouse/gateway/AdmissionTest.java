package io.tallyhouse.gateway;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.gateway.http.Response;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Limits and connections, through real sockets. */
class AdmissionTest {
    private static final String LIMITS = "/admin/v1/tenants/acme/limits";
    private static final int HUGE_REPLY_BYTES = 30 << 20;

    private final CompletableFuture<Void> begun = new CompletableFuture<>();
    private final CompletableFuture<Void> released = new CompletableFuture<>();
    private final TestGateway gateway = new TestGateway(
            Map.of("http.max-connections", "16", "http.max-body-bytes", "1000000", "http.buffer-bytes", "100000000"),
            (_, _) -> List.of(routes -> {
                routes.tenant(GET, "/huge", _ -> Response.of(200, "text/plain", new byte[HUGE_REPLY_BYTES]));
                routes.anyone(GET, "/held", _ -> {
                    begun.complete(null);
                    released.join();
                    return Response.of(200, "text/plain", new byte[0]);
                });
            }));
    private final TestTenant acme = gateway.tenant("acme");
    private final TestTenant other = gateway.tenant("other");
    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void stop() throws IOException {
        released.complete(null);
        for (Socket socket : sockets) {
            socket.close();
        }
        gateway.close();
    }

    @Test
    void anOperatorChangesOneLimitAtATime() {
        set("{'commits':5,'ddl':7}");
        JsonNode changed = set("{'ddl':0,'pins':9}");

        assertThat(changed.get("set")).hasToString("{\"commits\":5,\"pins\":9}");
        assertThat(changed.at("/limits/ddl").asLong()).isEqualTo(100);
        gateway.operator().post(LIMITS, "{'comits':5}").refused(400, "no limit 'comits'");
        gateway.operator().post(LIMITS, "{'commits':-1}").refused(400, "commits");
        gateway.operator().post("/admin/v1/tenants/nobody/limits", "{}").refused(404, "no tenant");
        assertThat(gateway.operator().get(LIMITS).ok()).isEqualTo(changed);
        assertThat(other.caller
                        .get(other.prefix + "/usage")
                        .ok()
                        .at("/limits/commits")
                        .asLong())
                .isEqualTo(50_000);
    }

    @Test
    void aCommitOverTheLimitChangesNothingAndLandsAfterRetryAfter() {
        TestTable table = acme.table("t");
        set("{'commits':1}");
        table.commit(table.body("append", table.file("a", ""), "") + " ".repeat(60_000))
                .ok();
        String body = table.body("append", table.file("b", ""), "");

        ApiReply refusal = table.commit(body);

        refusal.refused(429, "limit 'commits' of 1");
        assertThat(table.get("/head").snapshotId()).isEqualTo(1);
        assertThat(other.table("t").append("a")).isEqualTo(1);
        gateway.advance(
                Duration.ofSeconds(Long.parseLong(refusal.header("Retry-After").orElseThrow())));
        assertThat(table.commit(body).snapshotId()).isEqualTo(2);
        JsonNode usage = gateway.operator().get("/admin/v1/tenants/acme/usage").ok();
        assertThat(usage.at("/used/commits").asLong()).isEqualTo(31);
        assertThat(usage.at("/used/tables").asLong()).isEqualTo(1);
        assertThat(usage.get("refused").asLong()).isEqualTo(1);
    }

    @Test
    void aTenantFindsItsOwnRefusalsByTheirIdsAndNobodyElses() {
        TestTable table = acme.table("t");
        set("{'pins':1,'tokens':1}");
        ApiReply slowed = firstRefusal(() -> acme.caller.post(table.path() + "/pins", "{}"));
        firstRefusal(acme::signIn);
        acme.caller.get(other.prefix + "/usage?secret=1").refused(403, "only");
        ApiReply trespass = acme.caller.get(other.prefix + "/namespaces?secret=1");
        gateway.anonymous().get(acme.prefix + "/usage").refused(401, "token");

        ApiReply usage = acme.caller.get(acme.prefix + "/usage");

        JsonNode refusals = usage.ok().get("recent-refusals");
        assertThat(refusals.findValuesAsText("status")).containsExactly("403", "429", "429");
        assertThat(refusals.findValuesAsText("count")).containsExactly("2", "1", "1");
        assertThat(trespass.header("X-Request-Id"))
                .contains(refusals.at("/0/request-id").asText());
        assertThat(refusals.at("/0/request").asText()).isEqualTo("GET /v1/other/namespaces");
        assertThat(refusals.at("/1/cause").asText()).contains("'tokens'");
        assertThat(slowed.header("X-Request-Id"))
                .contains(refusals.at("/2/request-id").asText());
        assertThat(usage.ok().get("refused").asLong()).isEqualTo(2);
        assertThat(usage.header("X-Request-Id")).isPresent().isNotEqualTo(slowed.header("X-Request-Id"));
        assertThat(other.caller.get(other.prefix + "/usage").ok().get("recent-refusals"))
                .isEmpty();
    }

    @Test
    void manyRefusalsOfOneKindHideNoOtherAndStayBounded() {
        acme.caller.get(other.prefix + "/usage").refused(403, "only");
        for (int name = 0; name < 50; name++) {
            acme.caller.get(acme.prefix + "/namespaces/n/tables/" + name + "x".repeat(200) + "/head");
        }

        JsonNode refusals = acme.caller.get(acme.prefix + "/usage").ok().get("recent-refusals");

        assertThat(refusals).hasSize(20);
        assertThat(refusals.at("/0/request").asText()).contains("/49x");
        assertThat(refusals.at("/19/status").asInt()).isEqualTo(403);
    }

    @Test
    void eachKindOfRequestMeetsItsOwnLimit() {
        TestTable table = acme.table("t");
        set("{'reads':1,'pins':1,'ddl':1,'tokens':1}");

        firstRefusal(() -> table.get("/head")).refused(429, "'reads'");
        firstRefusal(() -> acme.caller.post(table.path() + "/pins", "{}")).refused(429, "'pins'");
        firstRefusal(() -> acme.rename("none", "other")).refused(429, "'ddl'");
        firstRefusal(acme::signIn).refused(429, "'tokens'");
        assertThat(table.append("a")).isEqualTo(1);
    }

    @Test
    void wrongSecretsDoNotUseUpATenantsTokens() {
        set("{'tokens':1}");
        String guess = "grant_type=client_credentials&client_secret=wrong&client_id=" + acme.clientId;
        for (int attempt = 0; attempt < 30; attempt++) {
            assertThat(gateway.anonymous().post("/v1/oauth/tokens", guess).status())
                    .isEqualTo(401);
        }

        acme.signIn().ok();
    }

    @Test
    void aTenantAtItsLimitOfTablesCanCreateOneAfterADrop() {
        set("{'tables':1}");
        TestTable first = acme.table("first");

        assertThatThrownBy(() -> acme.table("second")).hasMessageContaining("limit 'tables' of 1");
        acme.caller.delete(first.path()).ok();
        assertThat(acme.table("second").append("a")).isEqualTo(1);
    }

    @Test
    void aClientThatIgnoresRetryAfterIsMadeToWait() throws IOException {
        set("{'commits':1}");
        TestTable table = acme.table("t");
        table.commit(table.body("append", table.file("a", ""), "") + " ".repeat(60_000))
                .ok();
        long startNanos = System.nanoTime();

        Socket storm = open(request("POST", table.path() + "/commits", acme, "").repeat(9)
                + request("POST", table.path() + "/commits", acme, "Connection: close\r\n"));

        assertThat(new String(storm.getInputStream().readAllBytes(), UTF_8).split("HTTP/1.1 429", -1))
                .hasSize(11);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(2));
    }

    @Test
    void aWriterThatLoopsOnAConflictIsSlowedAndItsTenantStillCommits() {
        TestTable table = acme.table("t");
        other.table("t").append("a");
        String stale = table.body("append", "", ",'base-snapshot-id':7");
        long startNanos = System.nanoTime();

        for (int attempt = 0; attempt < 160; attempt++) {
            assertThat(table.commit(stale).status()).isEqualTo(409);
        }

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(2));
        assertThat(table.append("a")).isEqualTo(1);
    }

    @Test
    void aConnectionPastTheTenantsLimitIsRefusedAndClosed() throws IOException {
        set("{'connections':1}");
        other.caller.get("/v1/config").ok();
        Socket first = open(request("GET", "/v1/config", acme, ""));
        assertThat(status(first)).isEqualTo(200);

        Socket second = open(request("GET", "/v1/config", acme, ""));

        assertThat(new String(second.getInputStream().readAllBytes(), UTF_8))
                .startsWith("HTTP/1.1 429")
                .contains("'connections' of 1");
        assertThat(gateway.operator()
                        .get("/admin/v1/tenants/acme/usage")
                        .ok()
                        .get("refused")
                        .asLong())
                .isEqualTo(1);
        first.close();
        await().until(() -> status(open(request("GET", "/v1/config", acme, ""))) == 200);
    }

    @Test
    void atTheTenantsLimitAConnectionThatHasLongBeenIdleMakesWay() throws IOException {
        set("{'connections':1}");
        Socket idle = open(request("GET", "/v1/config", acme, ""));
        assertThat(status(idle)).isEqualTo(200);

        // The node may mark it idle a moment after its reply has come.
        await().until(() -> {
            gateway.advance(Duration.ofSeconds(11));
            return status(open(request("GET", "/v1/config", acme, ""))) == 200;
        });

        assertThat(new String(idle.getInputStream().readAllBytes(), UTF_8)).contains("overrides");
    }

    @Test
    void newcomersDoNotCutOffAStrangerThatAwaitsItsReply() throws IOException {
        Socket waiting = open("GET /held HTTP/1.1\r\n\r\n");
        begun.join();
        Socket idle = open("GET /health HTTP/1.1\r\n\r\n");
        assertThat(status(idle)).isEqualTo(200);

        for (int stranger = 0; stranger < 40; stranger++) {
            open("");
        }
        assertThat(new String(idle.getInputStream().readAllBytes(), UTF_8)).contains("ready");
        released.complete(null);

        assertThat(status(waiting)).isEqualTo(200);
    }

    @Test
    void strangersPushOutOnlyEachOther() throws IOException {
        Socket known = open(request("GET", "/v1/config", acme, ""));
        assertThat(status(known)).isEqualTo(200);
        Socket oldest = open("GET /health HTTP/1.1\r\n\r\n");
        assertThat(status(oldest)).isEqualTo(200);

        for (int stranger = 0; stranger < 40; stranger++) {
            open("");
        }

        assertThat(new String(oldest.getInputStream().readAllBytes(), UTF_8)).contains("ready");
        known.getOutputStream()
                .write(request("GET", "/v1/config", acme, "Connection: close\r\n")
                        .getBytes(UTF_8));
        assertThat(new String(known.getInputStream().readAllBytes(), UTF_8)).contains("HTTP/1.1 200");
    }

    @Test
    void repliesThatAreNotReadCountAgainstTheirTenantAlone() throws IOException {
        Socket unread = open(request("GET", "/huge", acme, ""));
        assertThat(status(unread)).isEqualTo(200);

        assertThat(status(open(request("GET", "/huge", acme, "")))).isEqualTo(429);
        assertThat(status(open(request("GET", "/huge", other, "")))).isEqualTo(200);
        unread.close();
        await().until(() -> status(open(request("GET", "/huge", acme, ""))) == 200);
    }

    private JsonNode set(String limits) {
        return gateway.operator().post(LIMITS, limits).ok();
    }

    private static ApiReply firstRefusal(Supplier<ApiReply> request) {
        return Stream.generate(request)
                .limit(200)
                .filter(reply -> reply.status() == 429)
                .findFirst()
                .orElseThrow();
    }

    private static String request(String method, String path, TestTenant tenant, String headers) {
        return method + " " + path + " HTTP/1.1\r\nAuthorization: Bearer " + tenant.token + "\r\n" + headers + "\r\n";
    }

    private Socket open(String sent) throws IOException {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.setReceiveBufferSize(16 << 10);
        socket.setSoTimeout(30_000);
        socket.connect(
                new InetSocketAddress(gateway.url().getHost(), gateway.url().getPort()));
        socket.getOutputStream().write(sent.getBytes(UTF_8));
        return socket;
    }

    private static int status(Socket socket) throws IOException {
        return Integer.parseInt(new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9));
    }
}
