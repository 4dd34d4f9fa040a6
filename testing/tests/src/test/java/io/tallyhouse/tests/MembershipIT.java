package io.tallyhouse.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.ClusterStatus;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.http.Timeouts;
import io.tallyhouse.harness.Load;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Nodes that come and go under load, until none of the founders is left. */
class MembershipIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(3)
            .with("cluster.shards", 6)
            .with("cluster.placement-groups", 24)
            .with("cluster.replace-after-seconds", 8);

    @Test
    void everyFounderIsReplacedWhileEveryCommitIsKept() throws Exception {
        List<TestNode> founders = cluster.nodes();
        // The catalog addresses that the nodes will have; the writers must find the new S3 fronts by themselves.
        int firstPort = founders.getFirst().url().getPort();
        int portsPerNode = founders.get(1).url().getPort() - firstPort;
        List<URI> urls = IntStream.range(0, 6)
                .mapToObj(node -> URI.create("http://127.0.0.1:" + (firstPort + portsPerNode * node)))
                .toList();
        try (Tallyhouse client =
                        Tallyhouse.connect(urls, new Timeouts(Timeouts.DEFAULT.failover(), Duration.ofSeconds(5)));
                Load load = new Load(cluster, client)) {
            Query query = client.tenant(cluster.newTenant())
                    .queries()
                    .submit("SELECT max(hash(range)) FROM range(1000000000000000)");
            TestNode drained = awaitQuery();
            List<TestNode> others = cluster.otherThan(drained);
            TestNode fourth = cluster.addNode(Optional.empty());
            awaitSettled(status -> status.node(fourth.id())
                    .filter(node -> node.placementGroups() == 18)
                    .isPresent());
            cluster.admin().setShardCount(8);
            awaitSettled(status -> status.shards().size() == 8);

            cluster.admin().drainNode(drained.id());
            await().atMost(TestCluster.PATIENCE).during(Duration.ofSeconds(2)).until(() -> {
                ClusterStatus.Node node =
                        cluster.admin().cluster().node(drained.id()).orElseThrow();
                return node.placementGroups() == 0 && node.state().equals("draining");
            });
            assertThat(query.status().hasEnded()).isFalse();
            query.cancel();
            awaitSettled(
                    status -> status.node(drained.id()).orElseThrow().state().equals("drained"));
            assertThat(RawHttp.send("GET", drained.url().resolve("/health"), "", "")
                            .statusCode())
                    .isEqualTo(429);
            await().atMost(TestCluster.PATIENCE)
                    .until(() ->
                            drained.disk().resolve("replicas/groups").toFile().list().length == 0);
            cluster.removeNode(drained);
            await().atMost(TestCluster.PATIENCE).until(() -> !drained.isRunning());
            load.awaitCommits(10);

            TestNode dead = others.getFirst();
            dead.kill();
            cluster.addNode(Optional.of(dead));
            awaitSettled(
                    status -> status.node(dead.id()).isEmpty() && status.nodes().size() == 3);
            load.awaitCommits(10);

            TestNode forgotten = others.getLast();
            cluster.addNode(Optional.empty());
            forgotten.kill();
            awaitSettled(status -> status.nodes().size() == 4
                    && status.node(forgotten.id()).orElseThrow().placementGroups() == 0);

            // One that was removed while it was dead learns of that, and ends.
            dead.start();
            await().atMost(TestCluster.PATIENCE).until(() -> !dead.isRunning());
            assertThat(dead.log()).anyMatch(line -> line.contains("has been removed"));

            fourth.kill();
            load.awaitCommits(10);
            load.stopAndVerify();
        }
        assertThat(cluster.admin().check(_ -> {}).problemCount()).isZero();
    }

    /** Returns the node that runs it. A node that competes for it and loses also shows a query, for one heartbeat. */
    private TestNode awaitQuery() {
        AtomicReference<List<String>> before = new AtomicReference<>(List.of());
        return cluster.node(await().atMost(TestCluster.PATIENCE)
                .during(Duration.ofSeconds(3))
                .until(
                        () -> cluster.admin().cluster().nodes().stream()
                                .filter(node -> node.queries() > 0)
                                .map(ClusterStatus.Node::id)
                                .toList(),
                        busy -> before.getAndSet(busy).equals(busy) && busy.size() == 1)
                .getFirst());
    }

    private void awaitSettled(Predicate<ClusterStatus> wanted) {
        await().atMost(TestCluster.PATIENCE)
                .until(
                        () -> cluster.admin().cluster(),
                        wanted.and(ClusterStatus::settled).and(ClusterStatus::allHealthy));
    }
}
