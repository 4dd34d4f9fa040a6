package io.tallyhouse.tests.disks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tallyhouse.cli.local.LocalCluster;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.Timeouts;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.model.Failure;
import io.tallyhouse.server.NewCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A node of a cluster that began with one node is started on a directory that is whole, and is not the right one. */
class WrongDiskIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(1).with("cluster.shards", 2).with("cluster.placement-groups", 4);

    /** Both have one secret and one id for their first node, and the stranger's map has the higher version. */
    @Test
    void theDirectoryOfAnotherClusterEndsItsNodeAndCostsTheOthersNothing() throws Exception {
        TestNode first = cluster.node("node1");
        for (int shards = 3; shards < 13; shards++) {
            cluster.admin().setShardCount(shards);
        }
        first.stop();
        first.saveDisk();
        first.wipeDisk();
        NewCluster.askFor(first.disk());
        cluster.restartAndSettle();
        grow();
        Table table = tableThrough("node2");
        Clicks.uploadAndCommit(table, Clicks.rows(1));

        first.powerOff();
        first.rollBackDisk();
        first.start("--vouch");
        await().atMost(TestCluster.PATIENCE).until(() -> !first.isRunning());

        assertThat(first.log()).anyMatch(line -> line.contains("belongs to another cluster"));
        Clicks.uploadAndCommit(table, Clicks.rows(2));
        assertThat(Clicks.readIds(table)).containsExactlyInAnyOrder(1L, 2L);
    }

    @Test
    void aCopyFromBeforeTheClusterGrewDoesNotServeAlone() throws Exception {
        TestNode first = cluster.node("node1");
        TenantCredentials tenant = cluster.newTenant();
        Table table = Clicks.create(cluster.client().tenant(tenant), "events");
        first.stop();
        first.saveDisk();
        cluster.restartAndSettle();
        grow();
        Clicks.uploadAndCommit(table, Clicks.rows(1));

        cluster.nodes().forEach(TestNode::kill);
        first.powerOff();
        first.rollBackDisk();
        first.start();
        await().atMost(TestCluster.PATIENCE).until(() -> first.log().getLast().contains("before the cluster grew"));
        assertUnavailable(tenant, table);

        cluster.restartAndSettle();
        assertThat(Clicks.readIds(table)).containsExactly(1L);
    }

    /** No machine reboots, so the former directory's marks still match it. */
    @Test
    void aFormerDirectoryFormsNoMajorityWithANodeThatMissedCommits() throws Exception {
        grow();
        TestNode mover = cluster.node("node1");
        TestNode absent = cluster.node("node3");
        TenantCredentials tenant = cluster.newTenant();
        Table table = Clicks.create(cluster.client().tenant(tenant), "events");
        Path moved = mover.disk().resolveSibling("moved");
        mover.kill();
        TestNode.copy(mover.disk(), moved);
        mover.set("node.directory", moved);
        cluster.restartAndSettle();
        absent.kill();
        Clicks.uploadAndCommit(table, Clicks.rows(1));

        cluster.nodes().forEach(TestNode::kill);
        LocalCluster.forgetMarks(moved);
        mover.set("node.directory", mover.disk());
        mover.start();
        absent.start();
        mover.awaitListening();
        absent.awaitListening();
        assertUnavailable(tenant, table);

        cluster.restartAndSettle();
        assertThat(Clicks.readIds(table)).containsExactly(1L);
    }

    /** The new cluster gives its first tenant and credential the ids that the old one gave. */
    @Test
    void aTokenIsWorthlessInAClusterThatWasFoundedAgainWithTheSameSecret() throws Exception {
        TestNode node = cluster.node("node1");
        URI namespaces = node.url().resolve("/v1/acme/namespaces");
        String old = signIn(node, cluster.admin().createTenant("acme"));
        node.kill();
        node.wipeDisk();
        node.start();
        await().atMost(TestCluster.PATIENCE)
                .until(() -> node.log().toString().contains("create the file `new-cluster`"));
        Path word = Files.createFile(node.disk().resolve("new-cluster"));
        cluster.restartAndSettle();
        assertThat(word).doesNotExist();
        TenantCredentials heir = cluster.admin().createTenant("acme");

        assertThat(RawHttp.send("GET", namespaces, old, "").statusCode()).isEqualTo(401);
        assertThat(RawHttp.send("GET", namespaces, signIn(node, heir), "").statusCode())
                .isEqualTo(200);
    }

    /** As when the machines come back from a power cut without their volumes, and are configured anew. */
    @Test
    void nodesWhoseDirectoriesAreAllMissingFoundNothing() throws Exception {
        grow();
        for (TestNode node : cluster.nodes()) {
            node.powerOff();
        }
        for (TestNode node : cluster.nodes()) {
            Files.move(node.disk(), node.disk().resolveSibling(node.id() + ".unmounted"));
            configureAnew(node);
            node.start();
        }
        for (TestNode node : cluster.nodes()) {
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> node.log().reversed().stream()
                                    .filter(line -> line.contains("Waiting "))
                                    .limit(1)
                                    .anyMatch(line -> line.contains("create the file `new-cluster`"))
                            && Files.exists(node.disk().resolve("lock")));
            assertThat(node.disk().resolve("new-cluster")).doesNotExist();
        }
    }

    private static void configureAnew(TestNode node) throws IOException {
        Path config = node.disk().resolveSibling(node.id() + ".properties");
        String lines = Files.readString(config);
        try (var withWhatLiesBeside = Files.newDirectoryStream(config.getParent(), config.getFileName() + "*")) {
            for (Path file : withWhatLiesBeside) {
                Files.delete(file);
            }
        }
        Files.writeString(config, lines);
    }

    private void grow() throws Exception {
        cluster.addNode(Optional.empty());
        cluster.addNode(Optional.empty());
        cluster.restartAndSettle();
        await().atMost(TestCluster.PATIENCE)
                .until(cluster.admin()::cluster, status -> status.settled() && status.allHealthy());
    }

    private Table tableThrough(String node) {
        return Clicks.create(cluster.signIn(cluster.newTenant(), cluster.node(node)), "events");
    }

    private static String signIn(TestNode node, TenantCredentials tenant) throws Exception {
        String form = "grant_type=client_credentials&client_id=%s&client_secret=%s"
                .formatted(tenant.clientId(), tenant.clientSecret());
        String reply = RawHttp.send("POST", node.url().resolve("/v1/oauth/tokens"), Map.of(), form)
                .body();
        return new ObjectMapper().readTree(reply).required("access_token").asText();
    }

    /** Long enough for many elections, had the nodes that are up been willing to hold one. */
    private void assertUnavailable(TenantCredentials tenant, Table table) {
        List<URI> urls = cluster.nodes().stream().map(TestNode::url).toList();
        try (Tallyhouse client = Tallyhouse.connect(urls, new Timeouts(Duration.ofSeconds(1), Duration.ofSeconds(5)))) {
            assertThatThrownBy(() -> client.tenant(tenant).table(table.name()))
                    .hasFieldOrPropertyWithValue("failure", Failure.UNAVAILABLE);
        }
    }
}
