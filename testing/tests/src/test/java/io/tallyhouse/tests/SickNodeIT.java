package io.tallyhouse.tests;

import org.junit.jupiter.api.condition.OS;
import io.tallyhouse.client.ClusterStatus;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestNode;
import org.junit.jupiter.api.condition.EnabledOnOs;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.bench.faults.Impairments;
import java.util.stream.Stream;
import java.time.Duration;
import io.tallyhouse.gateway.admin.NodeRoutes;
import static org.awaitility.Awaitility.await;
import static org.assertj.core.api.Assertions.assertThat;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.extension.RegisterExtension;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;
import io.tallyhouse.tests.client.CommandRun;
import org.junit.jupiter.api.BeforeAll;
import io.tallyhouse.bench.faults.Machine;
import io.tallyhouse.harness.Load;

/** A node that is alive, and so keeps its vote and its connections, but serves badly. */
@EnabledOnOs(OS.LINUX)
class SickNodeIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(3).with("cluster.shards", 6);

    private static TestNode sick;
    private static Machine machine;
    private static Impairments impairments;

    @BeforeAll
    static void restartWithImpairments() throws Exception {
        sick = CLUSTER.nodes().getFirst();
        machine = new Machine(CLUSTER.local(), CLUSTER.local().nodes().getFirst());
        sick.stop();
        impairments = machine.impair();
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
                assertThat(CommandRun.of("status --dir", CLUSTER.directory()).out()).containsPattern("node1 .* slow");

                load.awaitCommits(5);
long elections = CLUSTER.counter("replication_elections_total");
                long uploads = uploadsTo(sick);
assertThat(uploads).isPositive();
                Thread.sleep(Duration.ofSeconds(4));
                load.awaitCommits(20);
assertThat(CLUSTER.counter("replication_elections_total")).isEqualTo(elections);
                // Its share would be 60 or more. A client may still try it when another node is silent.
assertThat(uploadsTo(sick) - uploads).isLessThan(20);
            }
            load.stopAndVerify();
        }
        CLUSTER.restartAndSettle();
        assertThat(get(sick, "/health").statusCode()).isEqualTo(200);
    }

    private static void assertRelieved() throws Exception {
        assertThat(get(sick, "/health").body()).contains(NodeRoutes.ONLY_SLOW);
        ClusterStatus status = CLUSTER.admin().cluster();
        assertThat(Stream.concat(Stream.of(status.root()), status.shards().stream()))
                .extracting(ClusterStatus.Shard::leader)
                .containsOnly("node2", "node3");
        for (TestNode other : CLUSTER.otherThan(sick)) {
            assertThat(get(other, "/health").statusCode()).isEqualTo(200);
        }
    }

    private static long uploadsTo(TestNode node) throws Exception {
        return get(node, "/metrics").body().lines()
                .filter(line -> line.matches("s3_requests_seconds_count.*PUT_OBJECT.*"))
                .mapToLong(line -> Long.parseLong(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }

    private static HttpResponse<String> get(TestNode node, String path) throws Exception {
        return RawHttp.send("GET", node.url().resolve(path), CLUSTER.adminToken(), "");
    }
}
