package io.tallyhouse.replication;

import static io.tallyhouse.replication.ReplicaCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.RequestException;
import io.tallyhouse.replication.platform.Disk;
import io.tallyhouse.replication.wire.CopyRequest;
import io.tallyhouse.transport.Service;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One disk of three is damaged, hangs or is slow. A leads at first. */
class BadDiskTest {
    private ReplicaCluster cluster;
    private ReplicaNode a;
    private ReplicaNode b;
    private ReplicaNode c;

    @BeforeEach
    void start(@TempDir Path directory) {
        cluster = ReplicaCluster.ofThree(directory, Map.of());
        cluster.makeLeader("a");
        a = cluster.node("a");
        b = cluster.node("b");
        c = cluster.node("c");
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    /** Only A and B have the commands, and A never returns. B's rows are mended from those of C, and its own log. */
    @ParameterizedTest
    @ValueSource(strings = {".sst", "CURRENT"})
    void aDamagedReplicaKeepsTheCommandsThatOnlyItHas(String fileEnding) throws IOException {
        c.pause();
        cluster.fill("a", 20);
        b.awaitCommandsInRows(20);
        a.crash();
        c.crash();
        b.stop();
        b.damage(fileEnding);
        cluster.start("b", "c");

        eventually().ignoreExceptions().until(() -> Files.exists(b.directory.resolve("groups/1/rows.damaged")));
        eventually()
                .ignoreExceptionsInstanceOf(RequestException.class)
                .untilAsserted(() -> cluster.assertFilled("c", 20));
    }

    @Test
    void theOnlyReplicaKeepsItsDamagedRowsAndServesTheRest(@TempDir Path elsewhere) throws IOException {
        try (ReplicaCluster alone = new ReplicaCluster(elsewhere, 1, Map.of(), "a")) {
            alone.awaitHealthy();
            alone.fill("a", 20);
            alone.node("a").stop();
            alone.node("a").damage(".sst");
            alone.start("a");

            eventually()
                    .until(() -> alone.node("a")
                                    .metrics
                                    .get("replication.groups.damaged")
                                    .gauge()
                                    .value()
                            == 1);
            assertThat(alone.awaitCount("a")).isEqualTo(20);
            assertThat(alone.propose("a", "x").number()).isEqualTo(21);
        }
    }

    @Test
    void aGroupIsNotHealthyBeforeUnreadDamageIsMended() throws IOException {
        cluster.fill("a", 20);
        cluster.countOn("c");
        c.stop();
        c.damage(".sst");
        cluster.start("c");
        cluster.awaitHealthy();

        assertThat(c.directory.resolve("groups/1/rows.damaged")).exists();
    }

    /** Reading a directory fails as reading a bad sector does, with an error that tells of no checksum. */
    @Test
    void rowsThatGiveReadErrorsAreMended() throws IOException {
        cluster.fill("a", 20);
        c.stop();
        Path current = c.directory.resolve("groups/1/rows/CURRENT");
        Files.delete(current);
        Files.createDirectory(current);
        cluster.start("c");

        assertThat(cluster.countOn("c")).isEqualTo(20);
    }

    /** RocksDB makes no checkpoint where a directory is in the way, and writes a new file of options at each opening. */
    @Test
    void aCheckpointThatFailsLeavesHealthyRowsOpen() throws IOException {
        List<Path> openings = optionsFiles();
        Files.createDirectories(a.directory.resolve("groups/1/outgoing/0000000000000007"));
        CopyRequest open =
                CopyRequest.newBuilder().setGroup(1).setCopyId(7).setOpen(true).build();

        assertThat(cluster.network
                        .join("borrower")
                        .call("a", Service.CHECKPOINT, open.toByteString(), Duration.ofMinutes(1)))
                .failsWithin(Duration.ofMinutes(1));

        cluster.propose("a", "x");
        assertThat(cluster.countOn("a")).isOne();
        assertThat(optionsFiles()).isNotEmpty().isEqualTo(openings);
    }

    private List<Path> optionsFiles() throws IOException {
        return Disk.list(a.directory.resolve("groups/1/rows")).stream()
                .filter(file -> file.getFileName().toString().startsWith("OPTIONS"))
                .toList();
    }

    @Test
    void aLeaderWhoseSyncsHangHandsOver() {
        a.platform.syncs.shut();
        cluster.propose("b", "x");

        eventually().until(() -> a.groups().ledHere().isEmpty());
        assertThat(cluster.awaitCount("b")).isOne();
    }

    @Test
    void aLeaderWhoseReadsHangHandsOver() {
        cluster.propose("b", "x");
        a.platform.reads.shut();

        assertThat(cluster.awaitCount("b")).isOne();
    }

    @Test
    void aNodeWhoseSyncsOutlastACandidacyCanBeHandedTheLead() {
        b.platform.syncDelay = Duration.ofMillis(350);
        cluster.makeLeader("b");

        assertThat(cluster.awaitCount("b")).isZero();
    }

    /** Only B can win, since C lacks the last commands. B would need minutes to apply them. */
    @Test
    void aNewLeaderThatHasMuchLeftToApplyHandsOver() throws IOException {
        a.losesSharedRows = true;
        b.commandDelay = Duration.ofMillis(500);
        cluster.fill("a", 300);
        c.pause();
        cluster.fill("a", 1);
        a.crash();
        c.crash();
        cluster.start("c");

        assertThat(cluster.awaitCount("c")).isEqualTo(301);
    }
}
