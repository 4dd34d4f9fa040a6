package io.tallyhouse.tests.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import io.tallyhouse.bench.faults.Impairments;
import io.tallyhouse.bench.faults.Machine;
import io.tallyhouse.bench.faults.Monitor;
import io.tallyhouse.bench.faults.Network;
import io.tallyhouse.client.ClusterStatus;
import io.tallyhouse.gateway.admin.NodeRoutes;
import io.tallyhouse.harness.Load;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.model.Avoidance;
import io.tallyhouse.tests.client.CommandRun;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that is alive, and so keeps its vote, but is slow or has lost one of its peers. */
@EnabledOnOs(OS.LINUX)
class SickNodeIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(3).with("cluster.shards", 6);

    private static final String ELECTIONS = "replication_elections_total";
    private static final String UPLOADS = "s3_requests_seconds_count.*PUT_OBJECT";
    private static final Network NETWORK = new Network();

    private static TestNode sick;
    private static Machine machine;
    private static Impairments impairments;

    @BeforeAll
    static void restartWithImpairments() throws Exception {
        sick = CLUSTER.nodes().getFirst();
        machine = new Machine(CLUSTER.local(), CLUSTER.local().nodes().getFirst());
        for (TestNode node : CLUSTER.nodes()) {
            node.kill();
            NETWORK.reroute(
                    node.id(),
                    node.disk().resolveSibling(node.id() + ".properties"),
                    Lists.transform(CLUSTER.otherThan(node), TestNode::id));
        }
        impairments = machine.impair();
        CLUSTER.restartAndSettle();
    }

    @AfterAll
    static void closeNetwork() throws IOException {
        NETWORK.close();
    }

    /** Each end of the link has writers to tables that the other end leads. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void writersAtBothEndsOfACutLinkGoOn(boolean bothWays) throws Exception {
        try (Load here = new Load(CLUSTER, CLUSTER.clientOf(List.of(sick)));
                Load there = new Load(CLUSTER, CLUSTER.clientOf(List.of(CLUSTER.node("node2"))));
                Monitor monitor = new Monitor(CLUSTER.adminToken())) {
            NETWORK.hold("node1", "node2");
            if (bothWays) {
                NETWORK.hold("node2", "node1");
            }
            long cutNanos = System.nanoTime();
            System.out.println(
                    "Commits resumed after " + List.of(here.timeToResume(cutNanos), there.timeToResume(cutNanos)));
            here.stopAndVerify();
            there.stopAndVerify();

            monitor.awaitRedundancy(() -> Lists.transform(CLUSTER.nodes(), TestNode::url));
            await().atMost(TestCluster.PATIENCE)
                    .untilAsserted(() -> assertThat(status()).containsPattern("node1 .* link cut"));
        } finally {
            NETWORK.heal();
        }
        await().atMost(TestCluster.PATIENCE)
                .untilAsserted(() -> assertThat(status()).contains("node1").doesNotContain("link cut"));
        CLUSTER.restartAndSettle();
    }

    @Test
    void aNodeWithATenthOfItsCpuIsRelievedUntilItIsWell() throws Exception {
        assertRelievedDuring(() -> machine.throttle(Duration.ofMillis(500)));
    }

    @Test
    void soIsOneWhoseSyncsAreLate() throws Exception {
        assertRelievedDuring(() -> {
            impairments.delaySyncs(Duration.ofMillis(300));
            return impairments::clear;
        });
    }

    private static void assertRelievedDuring(Callable<AutoCloseable> fault) throws Exception {
        try (Load load = new Load(CLUSTER)) {
            try (AutoCloseable _ = fault.call()) {
                await().atMost(TestCluster.PATIENCE).untilAsserted(SickNodeIT::assertRelieved);
                assertThat(status()).containsPattern("node1 .* slow");

                load.awaitCommits(5);
                long elections = count(sick, ELECTIONS);
                long uploads = count(sick, UPLOADS);
                assertThat(uploads).isPositive();
                Thread.sleep(Duration.ofSeconds(4));
                load.awaitCommits(20);
                assertThat(count(sick, ELECTIONS)).isEqualTo(elections);
                // Its share would be 60 or more. A client may still try it when another node is silent.
                assertThat(count(sick, UPLOADS) - uploads).isLessThan(20);
            }
            load.stopAndVerify();
        }
        CLUSTER.restartAndSettle();
        assertThat(get(sick, "/health").statusCode()).isEqualTo(200);
    }

    private static void assertRelieved() throws Exception {
        assertThat(get(sick, "/health").body()).contains(NodeRoutes.ONLY_SLOW);
        for (URI port : List.of(sick.url(), sick.s3Url())) {
            assertThat(RawHttp.send("GET", port.resolve("/health"), CLUSTER.adminToken(), "")
                            .headers()
                            .firstValue(Avoidance.HEADER))
                    .isPresent();
        }
        ClusterStatus status = CLUSTER.admin().cluster();
        assertThat(Stream.concat(Stream.of(status.root()), status.shards().stream()))
                .extracting(ClusterStatus.Shard::leader)
                .containsOnly("node2", "node3");
        for (TestNode other : CLUSTER.otherThan(sick)) {
            HttpResponse<String> health = get(other, "/health");
            assertThat(health.statusCode()).isEqualTo(200);
            assertThat(health.headers().firstValue(Avoidance.HEADER)).isEmpty();
        }
    }

    private static String status() {
        return CommandRun.of("status --dir", CLUSTER.directory()).out();
    }

    private static long count(TestNode node, String metric) throws Exception {
        return get(node, "/metrics")
                .body()
                .lines()
                .filter(line -> line.matches(metric + ".*"))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }

    private static HttpResponse<String> get(TestNode node, String path) throws Exception {
        return RawHttp.send("GET", node.url().resolve(path), CLUSTER.adminToken(), "");
    }
}
