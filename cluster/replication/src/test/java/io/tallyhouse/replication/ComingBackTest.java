package io.tallyhouse.replication;

import static io.tallyhouse.replication.ReplicaCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ComingBackTest {
    @TempDir
    Path directory;

    private ReplicaCluster cluster;

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    /** C is down; A and B commit; A dies; B returns with an empty or old disk; C returns. */
    @ParameterizedTest
    @ValueSource(strings = {"empty", "old", "old after a reboot"})
    void aLostDiskCannotElectAReplicaThatMissedCommands(String disk) throws IOException {
        cluster = ReplicaCluster.ofThree(directory, Map.of());
        ReplicaNode b = cluster.node("b");
        cluster.fill("a", 10);
        b.pause();
        Path oldDisk = b.copyOfDisk();
        b.resume();
        cluster.node("c").crash();
        cluster.fill("a", 50);
        cluster.node("a").crash();
        b.crash();
        b.wipe();
        if (!disk.equals("empty")) {
            b.restoreDisk(oldDisk);
        }
        if (disk.endsWith("reboot")) {
            Files.delete(b.mark());
        }
        cluster.start("b", "c");

        assertNoLeader("c");
        cluster.start("a");
        cluster.awaitHealthy();
        assertThat(cluster.countOn("b")).isEqualTo(60);
    }

    /** B must not back C's shorter log, nor its own. */
    @Test
    void aRecoveredReplicaBacksNoLogBelowWhatItHeard() throws IOException {
        letAnOldDiskHearOfALogThatThenDies();

        assertNoLeader("c");
        cluster.network.heal();
        cluster.start("a");
        assertThat(cluster.countOn("b")).isEqualTo(20);
    }

    @Test
    void aGroupThatKnowsItLostCommittedCommandsStaysDown() throws IOException {
        letAnOldDiskHearOfALogThatThenDies();
        cluster.node("a").wipe();
        cluster.network.heal();
        cluster.start("a");

        assertNoLeader("c");
    }

    /** B hears of A's log, but A dies before B has it. */
    private void letAnOldDiskHearOfALogThatThenDies() throws IOException {
        cluster = ReplicaCluster.ofThree(directory, Map.of());
        ReplicaNode b = cluster.node("b");
        b.pause();
        Path oldDisk = b.copyOfDisk();
        b.resume();
        cluster.node("c").crash();
        cluster.fill("a", 20);
        b.crash();
        b.restoreDisk(oldDisk);
        // Without C, and with B not yet voting, A steps down and sends nothing more.
        ReplicaCluster.eventually()
                .until(() -> cluster.node("a").groups().ledHere().isEmpty());
        cluster.network.partition(List.of("a"), List.of("c"));
        cluster.node("a").losesRaftMessages = true;
        cluster.start("b", "c");
        ReplicaCluster.eventually().until(() -> b.waitingGroups() == 0);
        cluster.node("a").crash();
    }

    @Test
    void aProcessThatMerelyCrashedNeedsNoPeerToProveItsDisk() throws IOException {
        cluster = ReplicaCluster.ofThree(directory, Map.of());
        cluster.node("c").crash();
        cluster.fill("a", 5);
        cluster.node("b").crash();
        cluster.start("b");

        assertThat(cluster.countOn("b")).isEqualTo(5);
    }

    @Test
    void aRebootedNodeWaitsForADeadPeerEvenAfterAnotherCrashUntilAnOperatorVouches() throws IOException {
        cluster = ReplicaCluster.ofThree(directory, Map.of());
        cluster.fill("a", 5);
        cluster.node("c").crash();
        cluster.node("b").losePower();
        cluster.start("b");
        cluster.node("b").crash();
        cluster.start("b");

        assertNoLeader("b");
        Futures.await(cluster.node("b").replicas().vouch(ReplicaCluster.GROUP));
        assertThat(cluster.countOn("b")).isEqualTo(5);
    }

    @Test
    void oneOfFiveRecoversWhileAnotherIsDead() throws IOException {
        cluster = new ReplicaCluster(directory, 1, Map.of(), "a", "b", "c", "d", "e");
        cluster.awaitHealthy();
        cluster.fill("a", 5);
        cluster.node("e").crash();
        cluster.node("d").losePower();
        cluster.start("d");

        assertThat(cluster.countOn("d")).isEqualTo(5);
    }

    /** The dead one may hold an acknowledgement from before the reboot, which must never complete a majority. */
    @Test
    void theOthersThenLeaveTheirTerm() throws IOException {
        cluster = new ReplicaCluster(directory, 1, Map.of(), "a", "b", "c", "d", "e");
        cluster.awaitHealthy();
        cluster.makeLeader("a");
        cluster.fill("a", 5);
        DoubleSupplier elections = () -> Stream.of("a", "b", "c", "d")
                .mapToDouble(id -> cluster.node(id).count("elections"))
                .sum();
        cluster.node("e").crash();
        cluster.node("d").losePower();
        double before = elections.getAsDouble() - cluster.node("d").count("elections");

        cluster.start("d");

        eventually().until(() -> elections.getAsDouble() > before);
    }

    @Test
    void aGroupIsNotHealthyWhileANodeThatJustAnsweredIsBackWithoutItsDisk() throws IOException {
        cluster = ReplicaCluster.ofThree(directory, Map.of("replication.copy-bytes-per-second", "1"));
        cluster.node("c").stop();
        cluster.node("c").wipe();
        cluster.start("c");

        assertThat(cluster.node("a")
                        .replicas()
                        .status(ReplicaCluster.GROUP)
                        .join()
                        .orElseThrow()
                        .healthy())
                .isFalse();
    }

    @Test
    void twoEmptyDisksDoNotFoundTheGroupAgain() throws IOException {
        cluster = ReplicaCluster.ofThree(directory, Map.of());
        cluster.fill("a", 5);
        for (String id : List.of("a", "b")) {
            cluster.node(id).losePower();
            cluster.node(id).wipe();
        }
        cluster.start("a", "b");

        assertNoLeader("a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"log/0000000000000000000.log", "groups/1/rows/CURRENT", ".sst"})
    void aDamagedReplicaRejoinsUnderLoad(String fileEnding) throws IOException {
        cluster = ReplicaCluster.ofThree(directory, Map.of());
        cluster.fill("a", 20);
        ReplicaNode c = cluster.node("c");
        cluster.countOn("c");
        c.stop();
        for (Path file : c.files()) {
            if (file.toString().endsWith(fileEnding)) {
                byte[] bytes = Files.readAllBytes(file);
                bytes[Math.min(bytes.length / 2, 50_000)] ^= 1;
                Files.write(file, bytes);
            }
        }
        try (LedgerClients load = new LedgerClients(cluster, "a", "b")) {
            cluster.start("c");
            ReplicaCluster.eventually().ignoreExceptions().until(() -> {
                cluster.node("c")
                        .replicas()
                        .transferLeadership(ReplicaCluster.GROUP, "c")
                        .join();
                cluster.assertFilled("c", 20);
                return c.files().stream().anyMatch(file -> file.toString().endsWith(".damaged"));
            });
            cluster.awaitHealthy();
            load.verifyOn("c");
        }
    }

    @Test
    void damageThatNoRequestReadsIsFoundAndMended() throws IOException {
        cluster = ReplicaCluster.ofThree(directory, Map.of());
        cluster.fill("a", 20);
        ReplicaNode c = cluster.node("c");
        cluster.countOn("c");
        c.stop();
        for (Path file : c.files()) {
            if (file.toString().endsWith(".sst") && Files.size(file) > 100_000) {
                byte[] bytes = Files.readAllBytes(file);
                bytes[50_000] ^= 1;
                Files.write(file, bytes);
            }
        }

        cluster.start("c");

        ReplicaCluster.eventually()
                .ignoreExceptions()
                .until(() -> c.files().stream().anyMatch(file -> file.toString().contains("rows.damaged")));
        cluster.awaitHealthy();
        assertThat(cluster.countOn("c")).isEqualTo(20);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/MANIFEST-", ".sst", "/log/"})
    void aReplicaThatLostFilesRejoins(String partOfName) throws IOException {
        cluster = ReplicaCluster.ofThree(directory, Map.of());
        cluster.fill("a", 5);
        cluster.node("c").stop();
        for (Path file : cluster.node("c").files()) {
            if (file.toString().contains(partOfName)) {
                Files.delete(file);
            }
        }
        cluster.start("c");

        assertThat(cluster.countOn("c")).isEqualTo(5);
    }

    @Test
    void theDiskOfAReplacedIncarnationRejoinsAsANewOne() throws IOException {
        cluster = ReplicaCluster.ofThree(directory, Map.of());
        ReplicaNode c = cluster.node("c");
        c.stop();
        Path firstDisk = c.copyOfDisk();
        c.wipe();
        cluster.start("c");
        cluster.fill("a", 5);
        cluster.makeLeader("c");
        cluster.awaitHealthy();
        c.stop();
        c.restoreDisk(firstDisk);
        cluster.start("c");

        assertThat(cluster.countOn("c")).isEqualTo(5);
        cluster.awaitHealthy();
    }

    /** A query keeps looking for a leader for several election timeouts. */
    private void assertNoLeader(String via) {
        assertThat(ReplicationTest.failureOf(cluster.node(via).groups().query(ReplicaCluster.GROUP, ByteString.EMPTY)))
                .isEqualTo(Failure.UNAVAILABLE);
    }
}
