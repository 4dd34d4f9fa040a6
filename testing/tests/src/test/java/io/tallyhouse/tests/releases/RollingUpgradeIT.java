package io.tallyhouse.tests.releases;

import static io.tallyhouse.tests.releases.TwoBuilds.Build.PREVIOUS;
import static io.tallyhouse.tests.releases.TwoBuilds.Build.THIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.cli.local.ClusterFile;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.GroupDigests;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.model.upgrade.Release;
import io.tallyhouse.replication.rows.Database;
import io.tallyhouse.replication.rows.Databases;
import io.tallyhouse.replication.rows.RocksTuning;
import io.tallyhouse.runtime.PortRange;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.tests.client.CommandRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** One cluster's way from the real previous release to this one. Each test goes on from the one before. */
@Tag("own-cores-8")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RollingUpgradeIT {
    private static final int SHARDS = 6;
    private static final String OLD = Level.PREVIOUS.release();
    private static final String NEW = Release.THIS.version();
    private static final List<String> NODES = List.of("node1", "node2", "node3");

    @TempDir
    static Path backups;

    private static TwoBuilds cluster;
    private static PortRange ports;
    private static Tallyhouse client;
    private static List<UpgradeTraffic.Wait> waits = List.of();

    @BeforeAll
    static void foundOnThePreviousRelease() throws IOException, InterruptedException {
        cluster = new TwoBuilds();
        ports = PortRange.reserveAny();
        cluster.run(PREVIOUS, "up --port", ports.first(), "--set", "cluster.shards=" + SHARDS)
                .lines();
        client = Tallyhouse.connect(Lists.transform(cluster.description().nodes(), ClusterFile.Entry::url));
    }

    @AfterAll
    static void stop() throws IOException {
        try (PortRange _ = ports;
                Tallyhouse _ = client) {
            cluster.close();
        }
    }

    @Test
    @Order(1)
    void nodesRollForwardAndBackUnderLoadAndNoRequestFails() throws Exception {
        assertStatus(6, OLD, OLD, OLD);
        try (UpgradeTraffic traffic = new UpgradeTraffic(client, cluster.description())) {
            roll(traffic, "node1");
            assertStatus(6, NEW, OLD, OLD);
            assertThat(command("upgrade finalize").err())
                    .contains("node2 runs release " + OLD, "node3 runs release " + OLD);
            assertCheckComparesAllReplicas();

            roll(traffic, "node2");
            begin(traffic, "node1", "killing");
            cluster.kill("node1");
            traffic.goOnTo("starting the killed node1");
            assertThat(command("upgrade finalize").err()).contains("node1 does not answer");
            cluster.run(THIS, "up").lines();

            roll(traffic, "node3");
            assertStatus(6, NEW, NEW, NEW);
            command("backup --to", backups.resolve("six")).lines();

            begin(traffic, "node2", "taking back");
            cluster.stop("node2");
            cluster.run(PREVIOUS, "up").lines();
            assertStatus(6, NEW, OLD, NEW);
            traffic.goOnTo("checking");
            assertCheckComparesAllReplicas();

            roll(traffic, "node2");
            traffic.keepEnginesOff("");
            traffic.goOnTo("finalizing");
            command("upgrade finalize").lines();
            assertStatus(7, NEW, NEW, NEW);
            traffic.goOnTo("after");
            traffic.goOnTo("stopping");
            traffic.stopAndVerify();
            waits = traffic.waits().stream()
                    .filter(wait -> !wait.phase().equals("before"))
                    .toList();
        }
        assertCheckComparesAllReplicas();
        for (int group = 0; group <= SHARDS; group++) {
            assertThat(admin().digests(group)).isNotEmpty().allSatisfy(range -> {
                assertThat(range.digests()).containsOnlyKeys(NODES);
                assertThat(range.digests().values())
                        .containsOnly(range.digests().get("node1"));
            });
        }
    }

    @Test
    @Order(2)
    void noWriteWaitedOverASecond() {
        System.out.printf(
                "The longest of %d writes: %s%n",
                waits.size(), waits.stream().limit(10).toList());
        assertThat(waits).isNotEmpty();
        assertThat(waits)
                .filteredOn(wait -> wait.took().compareTo(Duration.ofSeconds(1)) > 0)
                .isEmpty();
    }

    @Test
    @Order(3)
    void thePreviousReleaseReadsABackupOfItsOwnLevelAndNoLaterOne() throws Exception {
        command("backup --to", backups.resolve("seven")).lines();

        cluster.run(PREVIOUS, "restore --tenant busy --as six --from", backups.resolve("six"))
                .lines();
        assertThat(cluster.run(PREVIOUS, "restore --tenant busy --as seven --from", backups.resolve("seven"))
                        .err())
                .contains("made by a later release");
    }

    @Test
    @Order(4)
    void thePreviousReleaseIsRefusedEvenOnAnEmptyDisk() throws Exception {
        cluster.stop("node3");
        assertThat(cluster.start(PREVIOUS, "node3").waitFor()).isNotZero();
        assertThat(cluster.log("node3")).contains("is not in the format that this release reads");

        cluster.wipe("node3");
        Process stray = cluster.start(PREVIOUS, "node3");
        eventually(() -> assertThat(cluster.log("node3"))
                .contains("has been upgraded to level 7, which the release of node3 cannot follow"));
        stray.destroy();
        stray.waitFor();
        assertThat(cluster.disk("node3").resolve("cluster/map")).doesNotExist();

        cluster.run(THIS, "up").lines();
        assertStatus(7, NEW, NEW, NEW);
        eventually(RollingUpgradeIT::assertCheckComparesAllReplicas);
    }

    @Test
    @Order(5)
    void twoOfThreeNodesServeAfterAFullStop() throws Exception {
        cluster.stopAll();
        cluster.start(THIS, "node1");
        cluster.start(THIS, "node3");

        eventually(() -> assertThat(admin().cluster().shards()).allMatch(shard -> shard.leader() != null));
        Tenant tenant = client.tenant(admin().createTenant("later"));
        tenant.createNamespace(Clicks.NAMESPACE);
        Table table = Clicks.create(tenant, "clicks");
        Clicks.uploadAndCommit(table, Clicks.rows(7));
        assertThat(Clicks.readIds(table)).containsExactly(7L);
        assertThat(command("check").err()).contains("node2 is down or behind");
    }

    @Test
    @Order(6)
    void checkFindsARowThatOnlyOneReplicaHas() throws Exception {
        try (Databases databases = new RocksTuning(Settings.DEFAULTS, new SimpleMeterRegistry())) {
            Database rows = databases.open(cluster.disk("node2").resolve("replicas/groups/4/rows"));
            byte[] appliedKey = {(byte) 0xFF};
            rows.run(writable -> {
                writable.put(new byte[] {0, 0, 0, 0, 0x7E}, new byte[] {1});
                return ByteString.EMPTY;
            });
            rows.store(appliedKey, rows.stored(appliedKey));
            rows.flush();
            rows.close();
        }
        cluster.run(THIS, "up").lines();

        CommandRun check = command("check");
        assertThat(check.exitCode()).isOne();
        assertThat(check.out().lines().filter(line -> line.contains("REPLICAS_DIFFER")))
                .singleElement()
                .asString()
                .contains("shard 4");
        GroupDigests range = admin().digests(4).getLast();
        assertThat(range.digests().get("node1"))
                .isEqualTo(range.digests().get("node3"))
                .isNotEqualTo(range.digests().get("node2"));
    }

    @Test
    @Order(7)
    void foundersOfBothReleasesStartAtTheOldLevel() throws Exception {
        cluster.stopAll();
        for (String node : NODES) {
            cluster.wipe(node);
            Files.createFile(Files.createDirectories(cluster.disk(node)).resolve("new-cluster"));
        }
        cluster.start(PREVIOUS, "node3");
        cluster.start(THIS, "node1");
        cluster.start(THIS, "node2");

        cluster.run(THIS, "up").lines();
        assertStatus(6, NEW, NEW, OLD);
        assertThat(command("restore --from", backups.resolve("seven")).err()).contains("made by a later release");

        cluster.run(THIS, "up --roll").lines();
        command("upgrade finalize").lines();
        command("restore --from", backups.resolve("six")).lines();
        assertStatus(7, NEW, NEW, NEW);
        assertCheckComparesAllReplicas();
    }

    private static void roll(UpgradeTraffic traffic, String node) throws IOException, InterruptedException {
        begin(traffic, node, "rolling");
        cluster.run(THIS, "up --roll", node).lines();
    }

    /** PyIceberg first uses all the nodes, the last one restarted included. */
    private static void begin(UpgradeTraffic traffic, String node, String what) {
        traffic.keepEnginesOff("");
        traffic.goOnTo(what + " " + node);
        traffic.keepEnginesOff(node);
    }

    private static void assertStatus(int level, String... releases) {
        JsonNode status = command("upgrade status").json();
        assertThat(status.get("level").asInt()).isEqualTo(level);
        assertThat(status.findValuesAsText("release")).containsExactly(releases);
        assertThat(status.findValuesAsText("directory-level")).containsOnly(String.valueOf(level));
    }

    private static void assertCheckComparesAllReplicas() {
        CommandRun check = command("check");
        assertThat(check.json().get("problem-count").asLong()).isZero();
        assertThat(check.err()).doesNotContain("not compared");
    }

    private static void eventually(ThrowingRunnable assertion) {
        await().atMost(TestCluster.PATIENCE)
                .pollInterval(Duration.ofMillis(500))
                .untilAsserted(assertion);
    }

    private static CommandRun command(String words, Object... more) {
        return CommandRun.of(
                words, ObjectArrays.concat(more, new Object[] {"--dir", cluster.directory()}, Object.class));
    }

    private static Admin admin() throws IOException {
        return client.admin(cluster.description().adminToken());
    }
}
