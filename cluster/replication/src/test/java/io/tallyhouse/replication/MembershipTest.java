package io.tallyhouse.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.Stoppage;
import io.tallyhouse.replication.log.GroupLog;
import io.tallyhouse.replication.log.SharedLog;
import io.tallyhouse.replication.platform.Messages;
import io.tallyhouse.replication.platform.SystemPlatform;
import io.tallyhouse.replication.replica.Probes;
import io.tallyhouse.replication.wire.Entry;
import io.tallyhouse.replication.wire.Envelope;
import io.tallyhouse.replication.wire.LogPoint;
import io.tallyhouse.replication.wire.MemberChange;
import io.tallyhouse.replication.wire.Probe;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipTest {
    @TempDir
    Path directory;

    @Test
    void aGroupMovesOffItsLeaderAndBackWithoutFailingARequest() throws IOException {
        try (ReplicaCluster cluster = ReplicaCluster.ofThree(directory, Map.of());
                LedgerClients load = new LedgerClients(cluster, "b", "c")) {
            cluster.start("d");
            move(cluster, "b", "c", "d");
            cluster.node("a").replicas().retire(ReplicaCluster.GROUP);
            ReplicaCluster.eventually()
                    .until(() -> !Files.exists(cluster.node("a").directory.resolve("groups/1")));
            load.awaitMore(20);
            move(cluster, "a", "b", "c");

            load.verifyOn("a");
            assertThat(load.failures()).isZero();
        }
    }

    @Test
    void aFounderWhoseListNobodyTookJoinsTheGroupThatTheOthersFounded() throws IOException {
        try (ReplicaCluster cluster = new ReplicaCluster(directory, 1, Map.of())) {
            cluster.setMembers("b", "c", "silent");
            cluster.start("b", "c");
            ReplicaNode a = cluster.node("a");
            a.start();
            a.replicas().host(ReplicaCluster.GROUP, List.of("a", "b", "c"), new LedgerMachine(a::beforeCommand));
            Transport asker = cluster.network.join("asker");
            Probe probe = Probe.newBuilder().setGroup(ReplicaCluster.GROUP).build();
            ReplicaCluster.eventually()
                    .until(() -> Probes.ask(asker, List.of("a"), probe).join().stream()
                            .anyMatch(standing -> standing.getCommitted().getVotersCount() == 3));
            a.crash();

            cluster.running().forEach(node -> node.replicas().route(ReplicaCluster.GROUP, List.of("b", "c")));
            cluster.awaitCount("b");
            cluster.fill("b", 3);
            cluster.setMembers("a", "b", "c");
            cluster.start("a");
            move(cluster, "a", "b", "c");

            cluster.awaitHealthy();
            assertThat(cluster.countOn("a")).isEqualTo(3);
        }
    }

    @Test
    void aSoleVoterThatMayHaveForgottenEntriesDoesNotLeadAlone() throws IOException {
        try (ReplicaCluster cluster = new ReplicaCluster(directory, 1, Map.of(), "a");
                SystemPlatform platform = new SystemPlatform(Settings.DEFAULTS, InstantSource.system())) {
            cluster.awaitHealthy();
            ReplicaNode a = cluster.node("a");
            a.stop();
            try (SharedLog log = SharedLog.open(
                    a.directory.resolve("log"), Settings.DEFAULTS, platform, new SimpleMeterRegistry())) {
                GroupLog own = log.group(ReplicaCluster.GROUP);
                own.update(
                        state -> state.setFloor(LogPoint.newBuilder().setTerm(9).setIndex(99)));
                own.syncNow();
            }

            cluster.setMembers("a", "b");
            cluster.start("a");

            ReplicaCluster.eventually()
                    .untilAsserted(() -> assertThat(a.replicas().stoppages()).hasSize(1));
            assertThat(a.groups().ledHere()).isEmpty();
        }
    }

    @Test
    void aDeadNodeIsReplacedAndTheNewMembershipSurvivesARestart() throws IOException {
        try (ReplicaCluster cluster = ReplicaCluster.ofThree(directory, Map.of())) {
            cluster.fill("a", 10);
            cluster.node("a").losePower();
            cluster.start("d");
            move(cluster, "b", "c", "d");
            for (ReplicaNode node : cluster.running()) {
                node.losePower();
            }
            cluster.start("b", "c", "d");

            assertThat(cluster.countOn("d")).isEqualTo(10);
        }
    }

    @Test
    void aGroupGrowsFromOneAndShrinksToAnother() throws IOException {
        try (ReplicaCluster cluster = new ReplicaCluster(directory, 1, Map.of(), "a")) {
            cluster.start("b", "c");
            try (LedgerClients load = new LedgerClients(cluster, "b")) {
                move(cluster, "a", "b", "c");
                move(cluster, "c");
                load.awaitMore(20);
                load.verifyOn("c");
            }
        }
    }

    @Test
    void aVoterThatMissedItsRemovalDoesNotGoOnWithoutItsSuccessorsDisk() throws IOException {
        try (ReplicaCluster cluster = new ReplicaCluster(directory, 1, Map.of(), "a", "b")) {
            cluster.awaitHealthy();
            ReplicaNode b = cluster.node("b");
            b.loses = message -> changesIn(message).contains(MemberChange.Kind.REMOVE);
            Futures.await(b.replicas().changeMembers(ReplicaCluster.GROUP, List.of("b")));
            cluster.fill("b", 1);
            b.stop();
            Path whole = b.copyOfDisk();
            b.wipe();
            cluster.start("b");

            ReplicaCluster.eventually()
                    .untilAsserted(() -> assertThat(cluster.node("a").replicas().stoppages())
                            .extracting(Stoppage::cause)
                            .containsExactly(Stoppage.Cause.MAJORITY_LOST));
            b.losePower();
            b.restoreDisk(whole);
            cluster.start("b");
            assertThat(cluster.awaitCount("b")).isEqualTo(1);
        }
    }

    @Test
    void aLeaderThatLeavesHandsOverBeforeThereAreFourVoters() throws IOException {
        try (ReplicaCluster cluster = ReplicaCluster.ofThree(directory, Map.of())) {
            cluster.makeLeader("a");
            cluster.start("d");
            Map<MemberChange.Kind, String> senders = new ConcurrentHashMap<>();
            for (ReplicaNode node : cluster.running()) {
                node.loses = message -> {
                    changesIn(message).forEach(kind -> senders.putIfAbsent(kind, node.id));
                    return false;
                };
            }
            move(cluster, "b", "c", "d");
            assertThat(senders.get(MemberChange.Kind.PROMOTE)).isNotEqualTo("a");
        }
    }

    /** Every move passes through this state, and a and d may share a zone. */
    @Test
    void aGroupGoesOnIfItLosesBothItsLeaverAndItsNewcomer() throws IOException {
        try (ReplicaCluster cluster = ReplicaCluster.ofThree(directory, Map.of())) {
            cluster.start("d");
            move(cluster, "a", "b", "c", "d");
            cluster.network.leave("a");
            cluster.network.leave("d");

            ReplicaNode b = cluster.node("b");
            ReplicaCluster.eventually()
                    .ignoreExceptions()
                    .until(() -> !b.replicas().stoppages().isEmpty()
                            || cluster.propose("b", "x").number() > 0);
            KnownBug.stillFails(
                    "MEMBERS_SILENT",
                    () -> assertThat(b.replicas().stoppages())
                            .extracting(Stoppage::cause)
                            .isEmpty());
        }
    }

    @Test
    void aDiskFromBeforeTheGroupGrewDoesNotServeAlone() throws IOException {
        try (ReplicaCluster cluster = new ReplicaCluster(directory, 1, Map.of(), "a")) {
            ReplicaNode a = cluster.node("a");
            cluster.awaitHealthy();
            a.stop();
            Path alone = a.copyOfDisk();
            cluster.start("a", "b", "c");
            move(cluster, "a", "b", "c");
            cluster.fill("b", 5);

            a.losePower();
            a.restoreDisk(alone);
            cluster.network.partition(List.of("a"), List.of("b", "c"));
            cluster.start("a");
            assertThat(ReplicationTest.failureOf(a.groups().query(ReplicaCluster.GROUP, ByteString.EMPTY)))
                    .isEqualTo(Failure.UNAVAILABLE);

            cluster.network.heal();
            assertThat(cluster.countOn("a")).isEqualTo(5);
        }
    }

    @Test
    void aRemovedNodeThatKeptItsRowsCanBeAddedAgain() throws IOException {
        try (ReplicaCluster cluster = ReplicaCluster.ofThree(directory, Map.of())) {
            cluster.fill("a", 3);
            move(cluster, "a", "b");
            move(cluster, "a", "b", "c");

            assertThat(cluster.countOn("c")).isEqualTo(3);
        }
    }

    private static List<MemberChange.Kind> changesIn(ByteString message) {
        return Messages.parse(Envelope.parser(), message).getAppend().getEntriesList().stream()
                .filter(Entry::hasChange)
                .map(entry -> entry.getChange().getKind())
                .toList();
    }

    private static void move(ReplicaCluster cluster, String... members) {
        cluster.setMembers(members);
        Futures.await(cluster.node("b")
                .replicas()
                .changeMembers(ReplicaCluster.GROUP, List.of(members))
                .orTimeout(60, TimeUnit.SECONDS));
        assertThat(cluster.awaitHealthy().getFirst().voters()).containsExactlyInAnyOrder(members);
    }
}
