package io.tallyhouse.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tallyhouse.client.Admin.PartRebuild;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** node3 misses writes that the other two acknowledge, and then those two lose them. */
class RebuildIT {
    private static final TableIdentifier DROPPED = TableIdentifier.of(Clicks.NAMESPACE, "dropped");
    private static final List<String> EVERYTHING = List.of("root", "shard 1", "shard 2", "shard 3", "store");
    private static final int KEPT_COMMITS = 10;
    private static final int ALL_COMMITS = 60;

    @RegisterExtension
    final TestCluster cluster = new TestCluster(3).with("cluster.shards", 3);

    private TestNode first;
    private TestNode second;
    private Tenant tenant;
    private Table events;
    private Commit unsent;
    private TenantCredentials lostTenant;
    private Table lostTable;
    private StorageKeys lostKeys;

    @BeforeEach
    void acknowledgeWritesThatNode3Misses() throws Exception {
        first = cluster.node("node1");
        second = cluster.node("node2");
        tenant = cluster.client().tenant(cluster.newTenant());
        events = tenant.createTable(
                TableIdentifier.of(Clicks.NAMESPACE, "events"),
                Clicks.SCHEMA,
                PartitionSpec.unpartitioned(),
                Map.of("compaction.enabled", "false"));
        tenant.createTable(DROPPED, Clicks.SCHEMA);
        LongStream.rangeClosed(1, KEPT_COMMITS).forEach(id -> Clicks.uploadAndCommit(events, Clicks.rows(id)));
        for (TestNode node : List.of(first, second)) {
            node.kill();
            node.saveDisk();
            cluster.restartAndSettle();
        }
        awaitAllWell();

        cluster.node("node3").kill();
        LongStream.rangeClosed(KEPT_COMMITS + 1, ALL_COMMITS)
                .forEach(id -> Clicks.uploadAndCommit(events, Clicks.rows(id)));
        unsent = Commit.append(events.write(Clicks.rows(-1)));
        tenant.dropTable(DROPPED);
        lostTenant = cluster.newTenant();
        lostTable = Clicks.create(tenant, "again");
        lostKeys = lostTable.storage().keys();
        first.kill();
        second.kill();
    }

    @Test
    void twoDisksThatAreProvablyOldStopEverythingUntilARebuild() throws Exception {
        first.rollBackDisk();
        second.rollBackDisk();

        startAndSeeStopped(EVERYTHING);
        rebuild("");
        assertThatThrownBy(events::head).hasMessageContaining("suspended");
        run("tenant resume " + tenant.name()).lines();
        for (TestNode node : cluster.nodes()) {
            URI namespaces = node.url().resolve(tenant.prefix().to("namespaces").toString());
            await().atMost(TestCluster.PATIENCE)
                    .until(() ->
                            RawHttp.send("GET", namespaces, tenant.token(), "").statusCode() == 200);
        }
        seeNewIds();
    }

    @Test
    void anEmptyDiskAndAnOldOneThatHasRebootedStopEverythingUntilARebuild() throws Exception {
        first.wipeDisk();
        second.powerOff();
        second.rollBackDisk();

        startAndSeeStopped(EVERYTHING);
        rebuild(" --resume");
        seeNewIds();
    }

    @Test
    void twoEmptyStoresStopOnlyTheStoreAndAfterARebuildCheckNamesTheLostFiles() throws Exception {
        for (TestNode node : List.of(first, second)) {
            MoreFiles.deleteRecursively(node.disk().resolve("store"), RecursiveDeleteOption.ALLOW_INSECURE);
        }

        startAndSeeStopped(List.of("store"));
        assertThat(events.head().snapshotId()).isEqualTo(ALL_COMMITS);
        assertThat(run("rebuild --confirm").lines().getFirst())
                .startsWith("store: from the copy on")
                .contains("node3");
        awaitAllWell();

        // Its upload receipt is from before the loss.
        assertThatThrownBy(() -> events.commit(unsent)).hasMessageContaining("is missing");
        CommandRun check = run("check");
        assertThat(check.exitCode()).isOne();
        assertThat(check.out().lines().filter(line -> line.contains("MISSING")))
                .as("%s", check)
                .hasSize(ALL_COMMITS - KEPT_COMMITS);
        assertThat(Clicks.uploadAndCommit(events, Clicks.rows(0))).isGreaterThan(ALL_COMMITS);

        for (TestNode node : cluster.nodes()) {
            node.kill();
            MoreFiles.deleteDirectoryContents(node.disk().resolve("store/packs"), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        cluster.restartAndSettle();
        assertThat(run("check").out().lines().filter(line -> line.contains("MISSING")))
                .hasSize(ALL_COMMITS + 1);
    }

    private void startAndSeeStopped(List<String> parts) throws Exception {
        for (TestNode node : cluster.nodes()) {
            node.start();
        }
        await().atMost(TestCluster.PATIENCE).ignoreExceptions().untilAsserted(() -> {
            for (TestNode node : cluster.nodes()) {
                HttpResponse<String> health = get(node, "/health");
                assertThat(health.statusCode()).isEqualTo(429);
                assertThat(health.body()).contains("is stopped", "tallyhouse rebuild");
                assertThat(get(node, "/metrics").body()).containsPattern("tallyhouse_parts_stopped [1-9]");
                assertThat(node.log())
                        .anyMatch(line -> line.contains("is stopped") && line.contains("tallyhouse rebuild"));
            }
            CommandRun status = run("status");
            assertThat(status.exitCode()).isOne();
            assertThat(status.out())
                    .contains("is stopped", "tallyhouse rebuild")
                    .doesNotContain("shard 2");
            assertThat(cluster.admin().planRebuild())
                    .extracting(PartRebuild::part)
                    .isEqualTo(parts);
        });
        assertThat(run("check").err()).contains("store is stopped", "tallyhouse rebuild");

        CommandRun unconfirmed = run("rebuild");
        assertThat(unconfirmed.exitCode()).isOne();
        assertThat(unconfirmed.out()).contains("from the copy on", "may be lost", "revocations", "--confirm");
        List<PartRebuild> better = cluster.admin().planRebuild().stream()
                .map(part -> new PartRebuild(part.part(), part.sources(), Long.MAX_VALUE, List.of()))
                .toList();
        assertThatThrownBy(() -> cluster.admin().rebuild(better)).hasMessageContaining("nothing was rebuilt");
        assertThat(cluster.admin().cluster().stopped()).isNotEmpty();
    }

    private void rebuild(String options) {
        assertThat(run("rebuild --confirm" + options).lines().getLast()).startsWith("Rebuilt");
        awaitAllWell();
        assertThat(run("rebuild --confirm").lines()).singleElement().asString().contains("nothing to rebuild");
    }

    private void seeNewIds() throws Exception {
        assertThat(events.head().snapshotId()).isEqualTo(KEPT_COMMITS);
        assertThat(tenant.tables(Clicks.NAMESPACE)).containsExactlyInAnyOrder(DROPPED, events.name());
        long next = Clicks.uploadAndCommit(events, Clicks.rows(0));
        assertThat(next).isGreaterThan(ALL_COMMITS);
        assertThat(events.snapshots()).hasSize(KEPT_COMMITS + 1);
        assertThat(events.load().currentSnapshot().parentId()).isEqualTo(KEPT_COMMITS);
        assertThat(Clicks.readIds(events))
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.rangeClosed(0, KEPT_COMMITS).boxed().toList());

        Table again = Clicks.create(tenant, "again");
        assertThat(again.uuid()).isNotEqualTo(lostTable.uuid());
        URI object = first.s3Url().resolve(again.location().replace("s3:/", "") + "/data/x");
        assertThat(RawHttp.send("PUT", object, lostKeys.sign("PUT", object, Map.of()), "x")
                        .statusCode())
                .isEqualTo(403);
        assertThat(tenantId(cluster.admin().createTenant(lostTenant.name()))).isGreaterThan(tenantId(lostTenant));

        assertThat(cluster.admin().auditLog(0)).anyMatch(entry -> entry.action().equals("POST /admin/v1/rebuild"));
        run("check").lines();
    }

    private static int tenantId(TenantCredentials tenant) {
        return Integer.parseInt(tenant.clientId().substring(tenant.clientId().lastIndexOf('-') + 1));
    }

    private void awaitAllWell() {
        await().atMost(TestCluster.PATIENCE).untilAsserted(() -> {
            run("status").lines();
            assertThat(cluster.admin().cluster().nodes())
                    .allMatch(node -> node.figures().get("store.copies.wanted") == 0);
        });
    }

    private HttpResponse<String> get(TestNode node, String path) throws Exception {
        return RawHttp.send("GET", node.url().resolve(path), cluster.adminToken(), "");
    }

    private CommandRun run(String words) {
        return CommandRun.of(words, "--dir", cluster.directory());
    }
}
