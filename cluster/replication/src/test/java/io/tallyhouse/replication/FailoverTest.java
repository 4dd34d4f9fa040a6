package io.tallyhouse.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest {
    private static final ByteString COMMAND = ByteString.copyFromUtf8("x");

    @TempDir
    Path directory;

    private ReplicaCluster cluster;

    @BeforeEach
    void start() {
        cluster = ReplicaCluster.ofThree(directory, Map.of());
        cluster.makeLeader("a");
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aCrashedLeaderIsReplacedAndCatchesUp() throws IOException {
        try (LedgerClients load = new LedgerClients(cluster, "b", "c")) {
            load.awaitMore(100);
            cluster.node("a").crash();
            load.awaitMore(100);
            cluster.start("a");
            load.awaitMore(100);
            load.verifyOn("a");
        }
    }

    @Test
    void aPausedLeaderServesNoStaleRead() {
        cluster.propose("a", "old");
        cluster.node("a").pause();
        cluster.network.isolate("a");
        long newest = ReplicaCluster.eventually()
                .ignoreExceptions()
                .until(() -> cluster.propose("b", "new").number(), _ -> true);

        assertThat(cluster.node("a").groups().ledHere())
                .as("it still believes that it leads")
                .contains(ReplicaCluster.GROUP);
        CompletableFuture<ByteString> read = cluster.node("a").groups().query(ReplicaCluster.GROUP, ByteString.EMPTY);
        cluster.node("a").resume();

        assertThat(ReplicationTest.failureOf(read)).isEqualTo(Failure.UNAVAILABLE);
        cluster.network.heal();
        assertThat(cluster.awaitCount("a")).isGreaterThanOrEqualTo(newest);
    }

    @Test
    void aCommandThatReachedOnlyItsLeaderIsUnknownAndIsOverwritten() {
        cluster.network.isolate("a");
        assertThat(ReplicationTest.failureOf(cluster.node("a").groups().propose(ReplicaCluster.GROUP, COMMAND)))
                .isEqualTo(Failure.UNKNOWN);
        assertThat(cluster.awaitCount("b")).isZero();
        cluster.network.heal();

        assertThat(cluster.countOn("a")).isZero();
    }

    @Test
    void aCommandThatADeposedLeaderTookIsAppliedOnceByItsSuccessor() {
        cluster.propose("a", "past the founding");
        cluster.propose("a", "and the entries that follow it");
        cluster.node("a").pause();
        cluster.network.isolate("a");
        ReplicaCluster.eventually().ignoreExceptions().until(() -> cluster.propose("b", "new"), _ -> true);
        long before = cluster.awaitCount("b");
        long entries = cluster.node("a").entriesMade();

        CompletableFuture<ByteString> reply = cluster.node("a").groups().propose(ReplicaCluster.GROUP, COMMAND);
        cluster.node("a").resume();
        ReplicaCluster.eventually().until(() -> cluster.node("a").entriesMade() > entries);
        cluster.network.heal();

        assertThat(ReplicationTest.failureOf(reply)).isNull();
        assertThat(cluster.countOn("a")).isEqualTo(before + 1);
    }

    @Test
    void aCommandThatOutlivesItsLeadersTermGetsItsOwnReply() {
        cluster.propose("a", "past the founding");
        long before = cluster.propose("a", "and the entries that follow it").number();
        List.of("b", "c").forEach(follower -> cluster.network.cut(follower, "a"));
        long entries = cluster.node("a").entriesMade();
        CompletableFuture<ByteString> reply = cluster.node("a").groups().propose(ReplicaCluster.GROUP, COMMAND);
        ReplicaCluster.eventually()
                .pollDelay(java.time.Duration.ofMillis(100))
                .until(() -> cluster.node("a").entriesMade() > entries);
        cluster.node("a").pause();
        assertThat(cluster.awaitCount("b")).isEqualTo(before + 1);

        cluster.network.heal();
        cluster.node("a").resume();

        assertThat(LedgerMachine.Receipt.of(reply.join()).number()).isEqualTo(before + 1);
        assertThat(cluster.countOn("a")).isEqualTo(before + 1);
    }

    @Test
    void aNodeWithoutAReplicaFindsThePausedLeadersSuccessor() {
        cluster.start("outsider");
        cluster.propose("outsider", "x");
        cluster.node("a").pause();

        assertThat(cluster.read("outsider").number()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ab", "bc"})
    void nothingIsAcknowledgedUntilAMajorityHasSynced(String stalled) {
        cluster.propose("a", "x");
        stalled.chars()
                .forEach(id ->
                        cluster.node(Character.toString(id)).platform.syncs.shut());

        assertThat(ReplicationTest.failureOf(cluster.node("a").groups().propose(ReplicaCluster.GROUP, COMMAND)))
                .isEqualTo(Failure.UNKNOWN);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void oneStalledDiskStopsNothing(String stalled) {
        cluster.propose("a", "x");
        cluster.node(stalled).platform.syncs.shut();
        cluster.fill("c", 20);

        assertThat(cluster.read("c").number()).isEqualTo(21);
    }

    @Test
    void aFollowerWhoseRowsHangStillAcknowledges() {
        cluster.propose("a", "x");
        cluster.node("b").platform.applies.shut();
        cluster.network.isolate("c");
        cluster.fill("a", 20);

        assertThat(cluster.read("a").number()).isEqualTo(21);
    }

    @Test
    void aLeaderWhoseRowsHangServesNoReadWithoutTheEntryAndIsReplaced() {
        cluster.propose("a", "x");
        cluster.node("a").platform.applies.shut();

        assertThat(ReplicationTest.failureOf(cluster.node("a").groups().propose(ReplicaCluster.GROUP, COMMAND)))
                .isEqualTo(Failure.UNKNOWN);
        assertThat(cluster.awaitCount("a")).isEqualTo(2);
        assertThat(cluster.node("a").groups().ledHere()).doesNotContain(ReplicaCluster.GROUP);
    }

    @Test
    void aFullQueueRefusesAtOnce() {
        cluster.node("a").pause();
        ByteString large = ByteString.copyFrom(new byte[1 << 20]);
        List<CompletableFuture<ByteString>> replies = Stream.generate(
                        () -> cluster.node("a").groups().propose(ReplicaCluster.GROUP, large))
                .limit(20)
                .toList();

        assertThat(replies.getFirst()).isNotDone();
        assertThat(replies.getLast()).isDone();
        assertThat(ReplicationTest.failureOf(replies.getLast())).isEqualTo(Failure.UNAVAILABLE);
    }

    /** Each command fills an entry, and several arrive during each, so the one that is taken has waited all it may. */
    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aGroupThatCannotKeepUpStillConfirmsWhatItTakes(String via) {
        cluster.running().forEach(node -> node.platform.syncDelay = Duration.ofMillis(200));
        ByteString large = ByteString.copyFrom(new byte[256 << 10]);
        AtomicBoolean refusing = new AtomicBoolean();
        AtomicInteger confirmedSince = new AtomicInteger();

        ReplicaCluster.eventually().pollInterval(Duration.ofMillis(40)).until(() -> {
            var _ = cluster.node(via)
                    .groups()
                    .propose(ReplicaCluster.GROUP, large)
                    .whenComplete((_, problem) -> {
                        if (problem != null) {
                            refusing.set(true);
                        } else if (refusing.get()) {
                            confirmedSince.incrementAndGet();
                        }
                    });
            return confirmedSince.get() >= 5;
        });
    }

    @Test
    void aStateMachineErrorHaltsTheReplica() {
        assertThat(ReplicationTest.failureOf(cluster.node("a")
                        .groups()
                        .propose(ReplicaCluster.GROUP, ByteString.copyFromUtf8(LedgerMachine.POISON))))
                .isEqualTo(Failure.UNKNOWN);
        ReplicaCluster.eventually().until(() -> cluster.node("a").count("halts") == 1);

        assertThat(ReplicationTest.failureOf(cluster.node("a").groups().query(ReplicaCluster.GROUP, ByteString.EMPTY)))
                .isEqualTo(Failure.UNAVAILABLE);
    }

    @Test
    void handoversAndAGracefulStopFailNoRequest() {
        try (LedgerClients load = new LedgerClients(cluster, "b", "c")) {
            for (String next : List.of("b", "c", "a", "c", "b", "a")) {
                load.awaitMore(30);
                cluster.makeLeader(next);
            }
            cluster.node("a").stop();
            load.awaitMore(30);
            load.verifyOn("b");
            assertThat(load.failures()).isZero();
        }
    }

    @Test
    void aCommandThatArrivesDuringAReadNeedsNoHeartbeatToTravel() throws IOException {
        cluster.node("c").crash();
        try (LedgerClients load = new LedgerClients(cluster, "a", "b")) {
            load.awaitMore(10);
            cluster.node("a").platform.dropsTimers = true;
            load.awaitMore(1000);

            assertThat(load.failures()).isZero();
            assertThat(cluster.node("b").count("elections")).isZero();
        }
    }

    @Test
    void aCommandDoesNotWaitForTheEntryBeforeIt() {
        ReplicaNode leader = cluster.node("a");
        cluster.propose("a", "past the founding");
        cluster.propose("a", "and the entries that follow it");
        List.of("b", "c")
                .forEach(follower -> cluster.node(follower).platform.syncs.shut());

        for (int command = 0; command < 2; command++) {
            long before = leader.entriesMade();
            var _ = leader.groups().propose(ReplicaCluster.GROUP, COMMAND);
            ReplicaCluster.eventually().until(() -> leader.entriesMade() > before);
        }
    }

    /** Its log is whole, but it would serve nothing until it had applied it. */
    @Test
    void leadershipIsNotHandedToANodeWhoseRowsAreBehind() {
        cluster.node("c").platform.applies.shut();
        cluster.propose("a", "x".repeat(2 << 20));
        cluster.propose("a", "after it, which says that it is committed");
        for (int rollCall = 0; rollCall < 2; rollCall++) {
            ReplicaCluster.eventually()
                    .until(() -> cluster.node("a")
                            .replicas()
                            .status(ReplicaCluster.GROUP)
                            .join()
                            .filter(Replicas.Status::healthy)
                            .isPresent());
        }

        assertThat(ReplicationTest.failureOf(
                        cluster.node("a").replicas().transferLeadership(ReplicaCluster.GROUP, "c")))
                .isEqualTo(Failure.UNAVAILABLE);
        assertThat(cluster.node("a").groups().ledHere()).contains(ReplicaCluster.GROUP);

        cluster.node("c").platform.applies.open();
        cluster.makeLeader("c");
    }

    @Test
    void leadershipIsNotHandedToANodeThatIsDown() throws IOException {
        cluster.node("c").crash();

        assertThat(ReplicationTest.failureOf(
                        cluster.node("b").replicas().transferLeadership(ReplicaCluster.GROUP, "c")))
                .isEqualTo(Failure.UNAVAILABLE);
        assertThat(cluster.node("b")
                        .replicas()
                        .status(ReplicaCluster.GROUP)
                        .join()
                        .orElseThrow()
                        .healthy())
                .isFalse();
    }

    @Test
    void aLeadersWrongClockMovesNeitherTime() {
        long startNanos = System.nanoTime();
        LogPosition before = cluster.propose("a", "x").position();
        cluster.node("a").platform.wallOffsetMs.set(Duration.ofDays(1).toMillis());
        LogPosition stepped = cluster.propose("a", "x").position();
        cluster.node("b").platform.wallOffsetMs.set(-Duration.ofDays(1).toMillis());
        cluster.makeLeader("b");
        LogPosition after = cluster.propose("b", "x").position();

        assertThat(stepped.wallTimeMs()).isBetween(before.wallTimeMs(), after.wallTimeMs());
        assertThat(after.wallTimeMs()).isLessThanOrEqualTo(System.currentTimeMillis() + 1000);
        assertThat(after.logTimeMs() - before.logTimeMs())
                .isBetween(0L, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) + 1);
        ReplicaCluster.eventually()
                .until(() -> cluster.propose("b", "x").position().logTimeMs() > after.logTimeMs() + 50);
    }
}
