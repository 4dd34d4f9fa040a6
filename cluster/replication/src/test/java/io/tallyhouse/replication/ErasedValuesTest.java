package io.tallyhouse.replication;

import static io.tallyhouse.replication.ReplicaCluster.GROUP;
import static io.tallyhouse.replication.ReplicaCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.RawDisk;
import io.tallyhouse.replication.platform.Disk;
import io.tallyhouse.runtime.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErasedValuesTest {
    private static final Map<String, String> QUICK = Map.of("store.erase-seconds", "1");
    private static final byte[] SECRET = RawDisk.marker(1);

    @TempDir
    Path directory;

    @Test
    void theyLeaveEveryReplicaOfABusyGroup() throws IOException {
        try (ReplicaCluster cluster = ReplicaCluster.ofThree(directory, QUICK)) {
            cluster.fill("a", 20);
            long number = writeSecret(cluster);
            forget(cluster, number);

            try (LedgerClients load = new LedgerClients(cluster, "a", "b")) {
                eventually().untilAsserted(() -> assertThat(filesWithSecret()).isEmpty());
                load.verifyOn("c");
            }
            cluster.assertFilled("c", 20);
        }
    }

    @Test
    void theyLeaveAnIdleGroupAndAReplicaThatWasDownAtTheDeletion() throws IOException {
        try (ReplicaCluster cluster = ReplicaCluster.ofThree(directory, QUICK)) {
            cluster.fill("a", 20);
            long number = writeSecret(cluster);
            cluster.node("c").losePower();
            forget(cluster, number);
            eventually()
                    .untilAsserted(
                            () -> assertThat(filesWithSecret()).isNotEmpty().allMatch(file -> file.startsWith("c/")));

            cluster.start("c");

            eventually().untilAsserted(() -> assertThat(filesWithSecret()).isEmpty());
            for (ReplicaNode node : cluster.running()) {
                node.losePower();
            }
            cluster.start("a", "b", "c");
            assertThat(cluster.countOn("c")).isEqualTo(22);
            cluster.assertFilled("c", 20);
        }
    }

    @Test
    void whatWasSetAsideGoesOnlyOnceItsGroupIsWhole() throws IOException {
        try (ReplicaCluster cluster = ReplicaCluster.ofThree(directory, QUICK)) {
            cluster.running().forEach(ReplicaNode::stop);
            for (String aside : List.of("a/log.damaged", "a/groups/1/rows.damaged")) {
                Files.write(Files.createDirectory(directory.resolve(aside)).resolve("file"), SECRET);
            }

            cluster.start("a");
            eventually()
                    .during(Duration.ofSeconds(1))
                    .until(() -> filesWithSecret().size() == 2);

            cluster.start("b", "c");
            eventually().untilAsserted(() -> assertThat(filesWithSecret()).isEmpty());
        }
    }

    @Test
    void aLogThatWasSetAsideAlsoGoesOnceEveryGroupHasLeftItsNode() throws IOException {
        try (ReplicaCluster cluster = ReplicaCluster.ofThree(directory, QUICK)) {
            cluster.node("c").replicas().retire(ReplicaCluster.GROUP);
            Files.write(
                    Files.createDirectory(directory.resolve("c/log.damaged")).resolve("file"), SECRET);

            eventually().untilAsserted(() -> assertThat(filesWithSecret()).isEmpty());
        }
    }

    @Test
    void aCopyThatFailedIsNotLeftOnTheDisk() throws IOException {
        try (ReplicaCluster cluster =
                ReplicaCluster.ofThree(directory, Map.of("replication.copy-bytes-per-second", "1000000"))) {
            cluster.fill("a", 400);
            cluster.node("c").losePower();
            cluster.node("c").wipe();
            cluster.start("c");
            Path incoming = directory.resolve("c/groups/1/incoming");
            eventually().ignoreExceptions().until(() -> !Disk.list(incoming).isEmpty());

            cluster.network.leave("a");
            cluster.network.leave("b");

            eventually().until(() -> !Files.exists(incoming));
        }
    }

    @Test
    void damagedRowsAreMendedFromAPeerThatStandsAtTheLastExpiredEntry() throws IOException {
        try (ReplicaCluster cluster = ReplicaCluster.ofThree(directory, QUICK)) {
            cluster.makeLeader("a");
            cluster.fill("a", 20);
            writeSecret(cluster);
            eventually().untilAsserted(() -> assertThat(filesWithSecret()).allMatch(file -> file.endsWith(".sst")));
            List.of("a", "b", "c").forEach(cluster.network::leave);
            cluster.running().forEach(ReplicaNode::stop);

            // Later entries stay in the log.
            List.of("a", "b", "c").forEach(id -> cluster.node(id).settings = new Settings(Map.of()));
            cluster.start("a", "b");
            cluster.makeLeader("a");
            eventually()
                    .until(() -> cluster.node("a")
                            .replicas()
                            .status(GROUP)
                            .join()
                            .filter(status -> status.learners().contains("c"))
                            .isPresent());
            cluster.fill("b", 20);
            assertThat(cluster.countOn("b")).isEqualTo(41);
            cluster.node("b").awaitCommandsInRows(41);
            cluster.running().forEach(ReplicaNode::stop);
            // A start records how far the rows were flushed.
            cluster.start("a", "b");
            assertThat(cluster.countOn("b")).isEqualTo(41);
            cluster.running().forEach(ReplicaNode::stop);
            cluster.node("b").damage(".sst");
            cluster.start("b", "c");

            eventually().until(() -> Files.exists(directory.resolve("b/groups/1/rows.damaged")));
            eventually()
                    .ignoreExceptions()
                    .until(() -> cluster.node("c")
                            .replicas()
                            .rebuild(GROUP, Instant.MIN, false)
                            .join()
                            .isPresent());
            assertThat(cluster.countOn("c")).isEqualTo(41 + LedgerMachine.JUMP);
        }
    }

    private long writeSecret(ReplicaCluster cluster) {
        // Amid bytes that do not compress, so that its block is stored as it is.
        ByteString command = ByteString.copyFrom(SECRET).concat(ReplicaCluster.filler(0));
        long number = LedgerMachine.Receipt.of(
                        cluster.node("a").groups().propose(GROUP, command).join())
                .number();
        for (ReplicaNode node : cluster.running()) {
            eventually()
                    .untilAsserted(() -> assertThat(RawDisk.filesWith(SECRET, node.directory))
                            .anyMatch(file -> file.endsWith(".sst")));
        }
        return number;
    }

    private static void forget(ReplicaCluster cluster, long number) {
        cluster.propose("a", LedgerMachine.FORGET + number);
    }

    private List<String> filesWithSecret() {
        return RawDisk.filesWith(SECRET, directory);
    }
}
