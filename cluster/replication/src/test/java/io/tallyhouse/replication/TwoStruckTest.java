package io.tallyhouse.replication;

import static io.tallyhouse.replication.ReplicaCluster.GROUP;
import static io.tallyhouse.replication.ReplicaCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.RebuildPlan;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Stoppage;
import io.tallyhouse.model.Stoppage.Cause;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With two of three nodes struck, a group heals by itself where that is safe, and otherwise says why it is stopped. */
class TwoStruckTest {
    private ReplicaCluster cluster;
    private ReplicaNode a;
    private ReplicaNode b;
    private ReplicaNode c;

    @BeforeEach
    void start(@TempDir Path directory) {
        cluster = ReplicaCluster.ofThree(directory, Map.of());
        a = cluster.node("a");
        b = cluster.node("b");
        c = cluster.node("c");
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void besideADeadNodeEitherSurvivorRebootsAndHealsAgainAndAgain() throws IOException {
        killAndPutOut(c);
        long count = 0;
        for (ReplicaNode rebooted : List.of(a, b, a)) {
            cluster.fill("a", 5);
            count += 5;
            rebooted.losePower();
            cluster.start(rebooted.id);
            assertThat(cluster.awaitCount(rebooted.id)).isEqualTo(count);
        }

        cluster.start("c");
        cluster.awaitHealthy();
        a.crash();
        assertThat(cluster.countOn("c")).isEqualTo(count);
    }

    @Test
    void aPairOutlivesTheDiskOfOneIfTheOtherIsProvenCurrent() throws IOException {
        killAndPutOut(c);
        cluster.fill("a", 20);
        a.crash();
        a.wipe();
        cluster.start("a");

        assertThat(cluster.countOn("a")).isEqualTo(20);
    }

    /** Only B has the commands, and nothing tells it from a copy that lacks them. */
    @Test
    void anEmptyDiskAndARebootedOneWaitUntilAnOperatorVouches() throws IOException {
        c.crash();
        cluster.fill("a", 20);
        a.crash();
        a.wipe();
        b.losePower();
        cluster.start("a", "b", "c");

        awaitStoppage(Cause.MAJORITY_LOST, List.of("a"), List.of("b"));
        Futures.await(b.replicas().vouch(GROUP));
        cluster.awaitHealthy();
        assertThat(cluster.countOn("a")).isEqualTo(20);
    }

    @Test
    void anEmptyDiskAndOneThatIsKnownToBeOldWaitForARebuild() throws IOException {
        cluster.fill("a", 5);
        cluster.awaitHealthy();
        c.crash();
        b.pause();
        Path oldDisk = b.copyOfDisk();
        b.resume();
        cluster.fill("a", 20);
        a.crash();
        a.wipe();
        b.crash();
        b.restoreDisk(oldDisk);
        cluster.start("a", "b", "c");

        awaitStoppage(Cause.MAJORITY_LOST, List.of("a", "b"), List.of());
        assertThat(ReplicationTest.failureOf(b.replicas().vouch(GROUP))).isEqualTo(Failure.CONFLICT);
        assertThat(rebuild(a).unheard()).isEmpty();
        cluster.awaitHealthy();
        for (String id : List.of("a", "b", "c")) {
            assertThat(cluster.countOn(id)).isEqualTo(5 + LedgerMachine.JUMP);
        }
        cluster.assertFilled("a", 5);
        assertThat(a.replicas().stoppages()).isEmpty();
        assertThat(Futures.await(a.replicas().rebuild(GROUP, Instant.MIN, false)))
                .isEmpty();
    }

    /** Placement has gone from C to D, so only the members on A's old disk lead to C. */
    @Test
    void aRebuildGoesOnFromABetterCopyOnANodeThatTheGroupHasLeft() throws IOException {
        cluster.fill("a", 5);
        cluster.awaitHealthy();
        a.crash();
        Path oldDisk = a.copyOfDisk();
        cluster.start("a");
        cluster.awaitHealthy();
        cluster.fill("a", 20);
        assertThat(cluster.countOn("a")).isEqualTo(25);
        assertThat(cluster.countOn("c")).isEqualTo(25);
        a.crash();
        b.crash();
        c.crash();
        a.restoreDisk(oldDisk);
        b.wipe();
        cluster.start("c");
        cluster.setMembers("a", "b", "d");
        cluster.start("a", "b", "d");

        RebuildPlan done = rebuild(b);

        assertThat(done.sources()).containsExactly("c");
        assertThat(cluster.awaitCount("b")).isEqualTo(25 + LedgerMachine.JUMP);
        Futures.await(b.replicas().changeMembers(GROUP, List.of("a", "b", "d")));
        c.crash();
        assertThat(cluster.countOn("d")).isEqualTo(25 + LedgerMachine.JUMP);
        cluster.assertFilled("d", 5);
    }

    @Test
    void disksThatWereMissingAtAStartCanBePutBack() throws IOException {
        c.crash();
        cluster.fill("a", 20);
        List<ReplicaNode> struck = List.of(a, b);
        List<Path> newest = new ArrayList<>();
        for (ReplicaNode node : struck) {
            node.crash();
            newest.add(node.copyOfDisk());
            node.wipe();
        }
        cluster.start("a", "b", "c");
        awaitStoppage(Cause.MAJORITY_LOST, List.of("a", "b"), List.of());
        for (ReplicaNode node : struck) {
            node.stop();
            node.restoreDisk(newest.removeFirst());
        }
        cluster.start("a", "b");

        assertThat(cluster.countOn("c")).isEqualTo(20);
    }

    @Test
    void anOperatorRevivesAPairWhoseMemberDiedAndItsOldHistoryCannotComeBack() throws IOException {
        killAndPutOut(c);
        cluster.fill("a", 20);
        a.crash();
        awaitStoppage(Cause.MEMBERS_SILENT, List.of("a"), List.of());
        assertThat(ReplicationTest.failureOf(b.replicas().rebuild(GROUP, Instant.MIN, false)))
                .isEqualTo(Failure.CONFLICT);
        cluster.start("c");

        RebuildPlan plan = rebuild(c);
        assertThat(plan.sources()).containsExactly("b");
        assertThat(plan.unheard()).containsExactly("a");
        assertThat(cluster.countOn("c")).isEqualTo(20 + LedgerMachine.JUMP);
        cluster.start("a");
        assertThat(cluster.countOn("a")).isEqualTo(20 + LedgerMachine.JUMP);
        assertThat(a.files()).anyMatch(file -> file.toString().contains("rows.damaged"));
    }

    @Test
    void aRebuildTellsTheMachineHowFarTheClockIsBehindTheCopy() throws IOException {
        killAndPutOut(c);
        cluster.fill("a", 2);
        a.crash();
        b.platform.wallOffsetMs.set(Duration.ofMinutes(-330).toMillis());
        cluster.start("c");
        rebuild(c);
        cluster.awaitCount("b");

        ByteString gap = ByteString.copyFromUtf8(Long.toString(LedgerMachine.GAP));
        assertThat(eventually()
                        .ignoreExceptions()
                        .until(() -> Futures.await(b.groups().query(GROUP, gap)), _ -> true)
                        .toStringUtf8())
                .isEqualTo("-5");
    }

    /** B has every command, and its disk is proven current. */
    @Test
    void twoNodesGoOnThoughTheThirdDiedBeforeOneOfThemWasReadmitted() throws IOException {
        killAndPutOut(c);
        cluster.fill("a", 1);
        a.crash();
        cluster.start("c");

        KnownBug.stillFails(
                "the group's answer",
                () -> await("the group's answer")
                        .atMost(Duration.ofSeconds(5))
                        .ignoreExceptionsInstanceOf(RequestException.class)
                        .until(() -> Futures.await(b.groups().query(GROUP, ByteString.EMPTY)), _ -> true));
    }

    /** The first node is out by the time that it is back, and the second is stopped before it votes again. */
    @Test
    void aRollingRestartThatDoesNotWaitLeavesTwoVoters() throws IOException {
        killAndPutOut(c);
        cluster.fill("a", 50);
        cluster.start("c");
        b.stop();

        assertThat(cluster.countOn("c")).isEqualTo(50);
    }

    private void killAndPutOut(ReplicaNode node) throws IOException {
        node.crash();
        eventually()
                .until(() -> a.replicas()
                        .status(GROUP)
                        .join()
                        .filter(status -> status.learners().contains(node.id))
                        .isPresent());
    }

    private void awaitStoppage(Cause cause, List<String> nodes, List<String> unproven) {
        List<Stoppage> expected = List.of(new Stoppage("shard 1", cause, nodes, unproven));
        for (ReplicaNode node : cluster.running()) {
            eventually()
                    .untilAsserted(() -> assertThat(node.replicas().stoppages()).isEqualTo(expected));
        }
        assertThat(ReplicationTest.failureOf(b.groups().query(GROUP, ByteString.EMPTY)))
                .isEqualTo(Failure.UNAVAILABLE);
    }

    private static RebuildPlan rebuild(ReplicaNode via) {
        return eventually()
                .ignoreExceptions()
                .until(() -> via.replicas().rebuild(GROUP, Instant.MIN, false).join(), Optional::isPresent)
                .orElseThrow();
    }
}
