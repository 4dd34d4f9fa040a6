package io.tallyhouse.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.Admin;
import io.tallyhouse.client.ClusterStatus;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.Usage;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.tests.client.CommandRun;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A tenant's limits hold over the whole cluster, on both ports, and through the loss of a node. */
class LimitsIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(3);

    private static final AtomicInteger TENANTS = new AtomicInteger();

    /** It has spent nothing. A namespace would cost it one for each copy that the client sent. */
    private final Tenant tenant =
            CLUSTER.client().tenant(CLUSTER.admin().createTenant("limited" + TENANTS.incrementAndGet()));

    @Test
    void whatIsSpentOnOneNodeIsOwedOnAllUntilTheOperatorLiftsTheLimit() throws IOException, InterruptedException {
        Tenant other = CLUSTER.client().tenant(CLUSTER.newTenant());
        assertThat(createNamespace(CLUSTER.nodes().getFirst(), tenant, 1).statusCode())
                .isEqualTo(200);
        limit("ddl", 1, CLUSTER.nodes());

        assertThat(createNamespace(CLUSTER.nodes().getFirst(), tenant, 1 << 20).statusCode())
                .isEqualTo(200);

        for (TestNode node : CLUSTER.nodes()) {
            // The padded request costs 65, and the one before the limit costs 1.
            awaitUsage(node, "/used/ddl", 66);
            HttpResponse<String> refusal = createNamespace(node, tenant, 0);
            assertThat(refusal.statusCode()).isEqualTo(429);
            assertThat(refusal.headers().firstValueAsLong("Retry-After").orElseThrow())
                    .isGreaterThan(1);
            assertThat(createNamespace(node, other, 0).statusCode()).isEqualTo(200);
        }
        limit("ddl", 12_345, CLUSTER.nodes());
        for (TestNode node : CLUSTER.nodes()) {
            assertThat(createNamespace(node, tenant, 0).statusCode()).isEqualTo(200);
        }
    }

    @Test
    void anyNodeExplainsWhatEveryNodeRefusedOnBothPorts() throws IOException, InterruptedException {
        Table table = createTable();
        assertThatThrownBy(() -> table.storage().put(table.location() + "-not/data/file", new byte[1]));
        String id = "";
        for (TestNode node : CLUSTER.nodes()) {
            URI absent = node.url().resolve("/v1/" + tenant.name() + "/namespaces/absent");
            id = RawHttp.send("GET", absent, tenant.token(), "")
                    .headers()
                    .firstValue("X-Request-Id")
                    .orElseThrow();
        }

        List<Usage.Refusal> refusals = CLUSTER.admin().usage(tenant.name()).recentRefusals();

        assertThat(refusals.getFirst())
                .extracting(Usage.Refusal::requestId, Usage.Refusal::status, Usage.Refusal::count)
                .containsExactly(id, 404, (long) CLUSTER.nodes().size());
        assertThat(refusals.get(1).request()).startsWith("PUT ").endsWith("-not/data/file");
        assertThat(refusals.get(1).status()).isEqualTo(403);
    }

    @Test
    void aLimitSetWhileANodeIsDeadReachesItWhenItReturns() throws IOException, InterruptedException {
        TestNode dead = CLUSTER.nodes().getLast();
        dead.kill();
        await().atMost(TestCluster.PATIENCE).ignoreExceptions().until(() -> {
            limit("pins", 77, CLUSTER.otherThan(dead));
            return true;
        });

        CLUSTER.restartAndSettle();

        awaitUsage(dead, "/limits/pins", 77);
    }

    /** Reading the usage would bring a node up to date, so this looks only at what it enforces. */
    @Test
    void aChangeReachesANodeLongBeforeItsNextReadAndARestartedNodeBeforeItsFirstRequest() throws Exception {
        TestNode other = CLUSTER.nodes().getLast();
        Tenant there = CLUSTER.signIn(CLUSTER.newTenant(), other);
        Clicks.create(there, "first");

        CLUSTER.clientOf(List.of(CLUSTER.nodes().getFirst()))
                .admin(CLUSTER.adminToken())
                .changeLimits(there.name(), Map.of("tables", 1L));
        Thread.sleep(Duration.ofSeconds(3));
        assertThatThrownBy(() -> Clicks.create(there, "second")).hasMessageContaining("limit 'tables' of 1");

        other.kill();
        CLUSTER.restartAndSettle();
        assertThatThrownBy(() -> Clicks.create(there, "second")).hasMessageContaining("limit 'tables' of 1");
    }

    @Test
    void anUploadOverTheLimitIsPacedAndArrivesWhole() {
        Table table = createTable();
        limit("bytes", 100_000, CLUSTER.nodes());
        long startNanos = System.nanoTime();

        table.storage().put(table.location() + "/data/large", new byte[1_300_000]);

        assertThat(System.nanoTime() - startNanos).isGreaterThan(2_000_000_000L);
        await().atMost(TestCluster.PATIENCE).until(() -> tenant.usage().used().get("bytes") >= 1_300_000);
        assertThat(CLUSTER.admin().limits(tenant.name()).set()).isEqualTo(Map.of("bytes", 100_000L));
    }

    @Test
    void aTableThatAPostCreatesCountsAsDdl() throws IOException, InterruptedException {
        TestNode node = CLUSTER.nodes().getFirst();
        limit("ddl", 1, CLUSTER.nodes());
        assertThat(createNamespace(node, tenant, 1 << 20).statusCode()).isEqualTo(200);
        URI events = node.url()
                .resolve("/v1/%s/namespaces/%s-%d/tables/fresh/events?create=true&partition-by=none"
                        .formatted(tenant.name(), node.id(), 1 << 20));

        HttpResponse<String> refusal = RawHttp.send("POST", events, tenant.token(), "{\"n\":1}");

        assertThat(refusal.statusCode()).isEqualTo(429);
        assertThat(refusal.body()).contains("'ddl'");
        limit("ddl", 12_345, CLUSTER.nodes());
        HttpResponse<String> accepted = RawHttp.send("POST", events, tenant.token(), "{\"n\":1}");
        assertThat(accepted.statusCode()).as(accepted.body()).isEqualTo(200);
    }

    @Test
    void aReservedWorkerRunsAllOfItsPoolsQueriesAndNoOthers() {
        TestNode reserved = CLUSTER.nodes().getLast();
        TestNode shared = CLUSTER.nodes().getFirst();
        TenantCredentials large = CLUSTER.newTenant();
        TenantCredentials small = CLUSTER.newTenant();
        Admin admin = CLUSTER.admin();
        assertThatThrownBy(() -> admin.changeLimits(large.name(), Map.of("pool", "big")))
                .hasMessageContaining("no active worker");
        admin.reserveNode(reserved.id(), "big");
        admin.reserveNode(CLUSTER.nodes().get(1).id(), "other");
        assertThatThrownBy(() -> admin.reserveNode(shared.id(), "big"))
                .hasMessageContaining("no active worker outside");
        awaitPools("big", "other");
        assertThat(CommandRun.of(
                                "tenant limits %s pool=big stored-bytes=2G --dir".formatted(large.name()),
                                CLUSTER.directory())
                        .json()
                        .toString())
                .contains("\"pool\":\"big\"", "\"stored-bytes\":2147483648");

        for (TestNode through : CLUSTER.nodes()) {
            awaitLimitOf(large, through);
            assertThat(CLUSTER.signIn(large, through)
                            .queries()
                            .run("SELECT 1")
                            .status()
                            .worker())
                    .isEqualTo(reserved.id());
            assertThat(CLUSTER.signIn(small, through)
                            .queries()
                            .run("SELECT 1")
                            .status()
                            .worker())
                    .isEqualTo(shared.id());
        }

        admin.releaseNode(CLUSTER.nodes().get(1).id());
        admin.releaseNode(reserved.id());
        awaitPools();
        assertThat(CLUSTER.signIn(large, shared)
                        .queries()
                        .run("SELECT 1")
                        .status()
                        .state())
                .isEqualTo("finished");
    }

    private static void awaitPools(String... pools) {
        for (TestNode node : CLUSTER.nodes()) {
            Admin there = CLUSTER.clientOf(List.of(node)).admin(CLUSTER.adminToken());
            await().atMost(TestCluster.PATIENCE)
                    .untilAsserted(() -> assertThat(there.cluster().nodes().stream()
                                    .map(ClusterStatus.Node::pool)
                                    .filter(Objects::nonNull))
                            .containsExactlyInAnyOrder(pools));
        }
    }

    private static void awaitLimitOf(TenantCredentials tenant, TestNode node) {
        await().atMost(TestCluster.PATIENCE)
                .until(() -> CLUSTER.signIn(tenant, node).usage().limits().containsKey("stored-bytes"));
    }

    private Table createTable() {
        tenant.createNamespace(Clicks.NAMESPACE);
        return Clicks.create(tenant, "events");
    }

    private void limit(String name, long value, List<TestNode> nodes) {
        CLUSTER.admin().changeLimits(tenant.name(), Map.of(name, value));
        nodes.forEach(node -> awaitUsage(node, "/limits/" + name, value));
    }

    private void awaitUsage(TestNode node, String pointer, long value) {
        URI usage = node.url().resolve("/admin/v1/tenants/" + tenant.name() + "/usage");
        await().atMost(TestCluster.PATIENCE)
                .until(() -> RestJson.MAPPER
                                .readTree(RawHttp.send("GET", usage, CLUSTER.adminToken(), "")
                                        .body())
                                .at(pointer)
                                .asLong()
                        == value);
    }

    private static HttpResponse<String> createNamespace(TestNode node, Tenant owner, int paddingBytes)
            throws IOException, InterruptedException {
        String body = "{\"namespace\":[\"%s-%d\"]}".formatted(node.id(), paddingBytes) + " ".repeat(paddingBytes);
        return RawHttp.send("POST", node.url().resolve("/v1/" + owner.name() + "/namespaces"), owner.token(), body);
    }
}
