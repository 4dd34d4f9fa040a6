package io.tallyhouse.replication;

import static io.tallyhouse.replication.ReplicaCluster.GROUP;
import static io.tallyhouse.replication.ReplicaCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RebuildPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A is gone, B has every command and is damaged, and C has been out since the first few. */
class DamagedCopyTest {
    private static final int EARLY = 20;
    private static final int ALL = 100;

    @TempDir
    Path directory;

    private ReplicaCluster cluster;

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRebuildPassesOverRowsThatCannotBeMended(boolean knownBeforehand) throws IOException {
        stopAll(ReplicaCluster.SMALL_LOG);
        if (knownBeforehand) {
            cluster.node("b").damage(".sst");
        }
        cluster.start("b", "c");
        if (!knownBeforehand) {
            assertThat(awaitPlan().sources()).containsExactly("b");
            cluster.node("b").damage(".sst");
        }

        assertThat(rebuild().sources()).containsExactly("c");
        assertThat(cluster.countOn("b")).isEqualTo(EARLY + LedgerMachine.JUMP);
    }

    @Test
    void itWaitsForRowsThatCanBe() throws IOException {
        stopAll(Map.of("replication.copy-bytes-per-second", "30000"));
        cluster.node("b").damage(".sst");
        cluster.start("b", "c");

        assertThat(rebuild().sources()).containsExactly("b");
        assertThat(cluster.node("b").directory.resolve("groups/1/rows.damaged")).exists();
    }

    @Test
    void itWaitsForALongCheckOfTheRows() throws Exception {
        stopAll(Map.of());
        cluster.start("b", "c");
        awaitPlan();
        cluster.node("b").platform.diskWorkDelay = Duration.ofSeconds(31);

        CompletableFuture<Optional<RebuildPlan>> rebuilt =
                cluster.node("c").replicas().rebuild(GROUP, Instant.MIN, false);
        Thread.sleep(Duration.ofSeconds(5));
        cluster.node("b").platform.diskWorkDelay = Duration.ZERO;

        assertThat(rebuilt.get().orElseThrow().sources()).containsExactly("b");
    }

    @Test
    void itIsRefusedIfEveryCopyIsDamaged() throws IOException {
        stopAll(Map.of());
        cluster.node("b").damage(".sst");
        cluster.node("c").damage(".sst");
        cluster.start("b", "c");

        eventually()
                .untilAsserted(() -> assertThatThrownBy(
                                () -> Futures.await(cluster.node("c").replicas().rebuild(GROUP, Instant.MIN, false)))
                        .hasMessageContaining("every copy that answers has damaged rows"));
    }

    @Test
    void aDamagedLogIsKeptAndTheGroupWaitsForTheOtherCopyOfItsCommands() throws IOException {
        stopAll(Map.of());
        ReplicaNode b = cluster.node("b");
        Path segment = b.files().stream()
                .filter(file ->
                        file.getParent().endsWith("log") && file.toString().endsWith(".log"))
                .findFirst()
                .orElseThrow();
        byte[] bytes = Files.readAllBytes(segment);
        bytes[50_000] ^= 1;
        Files.write(segment, bytes);
        cluster.start("b", "c");

        eventually().until(() -> !b.replicas().stoppages().isEmpty());
        assertThat(b.directory.resolve("log.damaged").resolve(segment.getFileName()))
                .hasBinaryContent(bytes);
        cluster.start("a");
        assertThat(cluster.countOn("c")).isEqualTo(ALL);
    }

    private void stopAll(Map<String, String> settings) throws IOException {
        cluster = ReplicaCluster.ofThree(directory, settings);
        cluster.makeLeader("a");
        cluster.fill("a", EARLY);
        assertThat(cluster.countOn("c")).isEqualTo(EARLY);
        cluster.makeLeader("a");
        cluster.node("c").stop();
        eventually()
                .until(() -> cluster.node("a")
                        .replicas()
                        .status(GROUP)
                        .join()
                        .filter(status -> status.learners().contains("c"))
                        .isPresent());
        cluster.fill("a", ALL - EARLY);
        cluster.node("b").awaitCommandsInRows(ALL);
        if (settings.equals(ReplicaCluster.SMALL_LOG)) {
            eventually().until(() -> cluster.node("b").logBytes() < 400_000);
        }
        cluster.node("a").crash();
        cluster.node("b").stop();
    }

    private RebuildPlan awaitPlan() {
        return eventually()
                .until(() -> cluster.node("c").replicas().planRebuild(GROUP).join(), Optional::isPresent)
                .orElseThrow();
    }

    private RebuildPlan rebuild() {
        return eventually()
                .ignoreExceptions()
                .until(
                        () -> cluster.node("c")
                                .replicas()
                                .rebuild(GROUP, Instant.MIN, false)
                                .join(),
                        Optional::isPresent)
                .orElseThrow();
    }
}
