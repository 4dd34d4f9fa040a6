package io.tallyhouse.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.scheduler.Payer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest {
    @TempDir
    Path directory;

    @Test
    void anyNodeReachesEveryLeaderAndLeadersAreSpread() throws IOException {
        // Nothing here would give a group back to a first leader that stalled and was replaced.
        Map<String, String> firstLeadersStay = Map.of(ReplicationSettings.LEADER_TIMEOUT.key(), "3600000");
        try (ReplicaCluster cluster = new ReplicaCluster(directory, 6, firstLeadersStay, "a", "b", "c")) {
            cluster.start("outsider");
            assertThat(cluster.awaitHealthy())
                    .extracting(Replicas.Status::leader)
                    .containsExactly("a", "b", "c", "a", "b", "c");
            assertThat(cluster.node("b").groups().ledHere()).containsExactlyInAnyOrder(2, 5);

            long count = 0;
            for (ReplicaNode writer : cluster.running()) {
                assertThat(cluster.propose(writer.id, "x").number()).isEqualTo(++count);
                for (ReplicaNode reader : cluster.running()) {
                    assertThat(cluster.read(reader.id).number()).isEqualTo(count);
                }
            }
            assertThat(cluster.node("outsider").groups().leader(ReplicaCluster.GROUP))
                    .contains("a");
        }
    }

    @Test
    void waitingCommandsShareEntriesAndEachGetsItsOwnReply() throws IOException {
        try (ReplicaCluster cluster = ReplicaCluster.ofThree(directory, Map.of())) {
            Groups groups = cluster.node("b").groups();
            List<LedgerMachine.Receipt> receipts = IntStream.range(0, 2000)
                    .mapToObj(i -> groups.propose(ReplicaCluster.GROUP, ByteString.copyFromUtf8("command " + i)))
                    .toList()
                    .stream()
                    .map(reply -> LedgerMachine.Receipt.of(reply.join()))
                    .toList();

            assertThat(receipts.stream()
                            .map(receipt -> receipt.position().index())
                            .distinct()
                            .count())
                    .isLessThan(1000);
            for (int i = 0; i < receipts.size(); i += 37) {
                ByteString number =
                        ByteString.copyFromUtf8(Long.toString(receipts.get(i).number()));
                assertThat(groups.query(ReplicaCluster.GROUP, number).join().toStringUtf8())
                        .isEqualTo("command " + i);
            }
        }
    }

    /** A short query's sender waits for three seconds. */
    @Test
    void theNodeThatForwardsALongQueryWaitsForItsTurnToo() throws IOException {
        Map<String, String> firstLeaderStays = Map.of(ReplicationSettings.LEADER_TIMEOUT.key(), "3600000");
        try (ReplicaCluster cluster = ReplicaCluster.ofThree(directory, firstLeaderStays)) {
            cluster.propose("a", "x");
            FaultyPlatform leader = cluster.node("a").platform;
            leader.longQueries = CompletableFuture.delayedExecutor(3_500, TimeUnit.MILLISECONDS, leader.queries());

            assertThat(new Payer(1, true).call(() -> cluster.read("b")).number())
                    .isEqualTo(1);
        }
    }

    @Test
    void aLongQueryIsDroppedOnceItsSenderHasGivenUp() throws IOException {
        try (ReplicaCluster cluster = new ReplicaCluster(directory, 1, Map.of(), "a")) {
            cluster.awaitHealthy();
            cluster.propose("a", "x");
            FaultyPlatform platform = cluster.node("a").platform;
            platform.longQueries = query -> {
                platform.skippedNanos.addAndGet(Groups.LONG_QUERY_PATIENCE.toNanos() + 1);
                platform.queries().execute(query);
            };

            assertThat(failureOf(new Payer(1, true)
                            .call(() -> cluster.node("a").groups().query(ReplicaCluster.GROUP, ByteString.EMPTY))))
                    .isEqualTo(Failure.UNAVAILABLE);
        }
    }

    @Test
    void aQueryThatOnlyWaitedForItsTenantsTurnIsAnswered() throws IOException {
        try (ReplicaCluster cluster = new ReplicaCluster(directory, 1, Map.of(), "a")) {
            cluster.awaitHealthy();
            cluster.propose("a", "x");
            FaultyPlatform platform = cluster.node("a").platform;
            platform.longQueries = query -> {
                platform.skippedNanos.addAndGet(Duration.ofMillis(2100).toNanos());
                platform.queries().execute(query);
            };

            assertThat(new Payer(1, true).call(() -> cluster.read("a")).number())
                    .isEqualTo(1);
        }
    }

    @Test
    void aQueryIsGivenTheIndexOfTheRowsThatItReads() throws IOException {
        try (ReplicaCluster cluster = new ReplicaCluster(directory, 1, Map.of(), "a")) {
            cluster.awaitHealthy();
            Groups groups = cluster.node("a").groups();
            List<CompletableFuture<ByteString>> commands = new ArrayList<>();
            List<LedgerMachine.Receipt> reads = new ArrayList<>();
            for (int round = 0; round < 2000; round++) {
                commands.add(groups.propose(ReplicaCluster.GROUP, ByteString.copyFromUtf8("x")));
                reads.add(cluster.read("a"));
            }

            NavigableMap<Long, Long> countAtIndex = new TreeMap<>(Map.of(0L, 0L));
            commands.stream()
                    .map(reply -> LedgerMachine.Receipt.of(reply.join()))
                    .forEach(receipt -> countAtIndex.merge(receipt.position().index(), receipt.number(), Math::max));
            assertThat(reads)
                    .filteredOn(read -> read.number()
                            != countAtIndex.floorEntry(read.position().index()).getValue())
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"stop", "crash", "power loss"})
    void restartOfAllNodesLosesNothing(String how) throws IOException {
        try (ReplicaCluster cluster = ReplicaCluster.ofThree(directory, ReplicaCluster.SMALL_LOG)) {
            cluster.fill("a", 100);
            cluster.network.close();
            for (ReplicaNode node : cluster.running()) {
                switch (how) {
                    case "stop" -> node.stop();
                    case "crash" -> node.crash();
                    default -> node.losePower();
                }
            }
            cluster.start("a", "b", "c");

            assertThat(cluster.awaitCount("b")).isEqualTo(100);
            assertThat(cluster.propose("c", "x").number()).isEqualTo(101);
        }
    }

    @Test
    void aGroupOfOneWorksAndSurvivesPowerLoss() throws IOException {
        try (ReplicaCluster cluster = new ReplicaCluster(directory, 1, Map.of(), "a")) {
            cluster.awaitHealthy();
            cluster.fill("a", 5);
            cluster.node("a").losePower();
            cluster.start("a");

            assertThat(cluster.awaitCount("a")).isEqualTo(5);
        }
    }

    @Test
    void aRefusedQueryOrOversizedCommandFailsAlone() throws IOException {
        try (ReplicaCluster cluster = ReplicaCluster.ofThree(directory, Map.of())) {
            Groups groups = cluster.node("b").groups();

            assertThat(failureOf(groups.query(1, ByteString.copyFromUtf8("7")))).isEqualTo(Failure.NOT_FOUND);
            assertThat(failureOf(groups.query(1, ByteString.copyFromUtf8("no number"))))
                    .isEqualTo(Failure.UNKNOWN);
            assertThat(failureOf(groups.propose(9, ByteString.EMPTY))).isEqualTo(Failure.UNAVAILABLE);
            assertThat(failureOf(groups.propose(1, ByteString.copyFrom(new byte[Groups.MAX_COMMAND_BYTES + 1]))))
                    .isEqualTo(Failure.TOO_LARGE);
            assertThat(LedgerMachine.Receipt.of(
                                    groups.propose(1, ByteString.copyFrom(new byte[Groups.MAX_COMMAND_BYTES]))
                                            .join())
                            .number())
                    .isEqualTo(1);
        }
    }

    /** Null if it succeeded. */
    static Failure failureOf(CompletableFuture<?> reply) {
        try {
            Futures.await(reply);
            return null;
        } catch (RequestException problem) {
            return problem.failure();
        }
    }
}
