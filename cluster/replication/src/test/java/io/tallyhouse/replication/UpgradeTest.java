package io.tallyhouse.replication;

import static io.tallyhouse.replication.ReplicaCluster.GROUP;
import static io.tallyhouse.replication.ReplicaCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Stoppage;
import io.tallyhouse.replication.rows.Database;
import io.tallyhouse.replication.rows.Databases;
import io.tallyhouse.replication.rows.RocksTuning;
import io.tallyhouse.replication.wire.Applied;
import io.tallyhouse.runtime.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each replica has rows of an earlier release, which differ from the others' in one row. C is behind. */
class UpgradeTest {
    private static final List<String> NODES = List.of("a", "b", "c");
    private static final byte[] APPLIED_KEY = {(byte) 0xFF};
    private static final int COMMANDS = 20;
    private static final int DIFFERING_ROW = 999;

    private ReplicaCluster cluster;
    private int currentRules;

    @BeforeEach
    void stopWithOutdatedRows(@TempDir Path directory) throws IOException {
        cluster = ReplicaCluster.ofThree(directory, Map.of());
        cluster.makeLeader("a");
        cluster.node("c").stop();
        cluster.fill("a", COMMANDS);
        // Until a follower has applied them, it has no rows to damage.
        cluster.node("b").awaitCommandsInRows(COMMANDS);
        for (String id : NODES) {
            cluster.node(id).stop();
            makeOutdated(cluster.node(id));
        }
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void allGoOnFromOneReplicasRowsAndCopyThemOnlyOnce() {
        cluster.start("a", "b", "c");

        assertAllAgree();
        assertThat(cluster.awaitCount("a")).isEqualTo(COMMANDS);

        cluster.node("a").stop();
        cluster.start("a");
        assertThat(cluster.countOn("a")).isEqualTo(COMMANDS);
        assertThat(cluster.node("a").count("copies")).isZero();
    }

    @Test
    void soDoMachinesThatHaveRebooted() throws IOException {
        for (String id : NODES) {
            Files.delete(cluster.node(id).mark());
        }
        cluster.start("a", "b", "c");

        assertAllAgree();
    }

    /** One of the two has the rows that would be chosen. */
    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void damagedRowsAreMendedBeforeTheyAreChosen(String id) throws IOException {
        cluster.node(id).damage(".sst");
        cluster.start("a", "b", "c");

        cluster.awaitHealthy();
        assertThat(NODES.stream().map(this::differingRowOn).distinct())
                .hasSize(1)
                .doesNotContain(id);
        cluster.assertFilled(id, COMMANDS);
    }

    @Test
    void chosenRowsThatGoBadBeforeTheirFirstCopyStopTheGroupUntilARebuild() throws IOException {
        setRulesVersion(cluster.node("b"), currentRules);
        cluster.node("b").damage(".sst");
        cluster.start("a", "b", "c");
        awaitStoppageFor("b");

        assertThat(Futures.await(cluster.node("c").replicas().rebuild(GROUP, Instant.MIN, false)))
                .isPresent();

        assertAllAgree();
    }

    /** A and B vote, and have just chosen their rows. The stranger's group has changed its members more often. */
    @Test
    void aStrangerInThePlaceOfAMemberThatIsOutCostsTheOthersNothing(@TempDir Path elsewhere) throws IOException {
        cluster.start("a", "b", "c");
        cluster.awaitHealthy();
        cluster.makeLeader("a");
        ReplicaNode c = cluster.node("c");
        c.losePower();
        try (ReplicaCluster other = ReplicaCluster.ofThree(elsewhere, Map.of())) {
            other.fill("a", 5 * COMMANDS);
            Futures.await(other.node("c").replicas().changeMembers(GROUP, List.of("c", "a")));
            other.fill("c", 1);
            other.node("c").stop();
            c.restoreDisk(other.node("c").copyOfDisk());
        }
        eventually()
                .until(() -> cluster.node("a")
                        .replicas()
                        .status(GROUP)
                        .join()
                        .filter(status -> status.learners().contains("c"))
                        .isPresent());
        cluster.start("c");

        // They ask around only while they have no leader.
        List<ReplicaNode> voters = List.of(cluster.node("a"), cluster.node("b"));
        voters.forEach(voter -> voter.losesRaftMessages = true);
        eventually()
                .during(Duration.ofSeconds(3))
                .until(() -> cluster.node("a").groups().ledHere().isEmpty());
        c.stop();
        voters.forEach(voter -> voter.losesRaftMessages = false);

        assertThat(cluster.countOn("b")).isEqualTo(COMMANDS);
    }

    @Test
    void theOthersWaitForAVoterAndSayWhich() {
        cluster.start("b", "c");
        awaitStoppageFor("a");

        cluster.start("a");

        assertAllAgree();
    }

    @Test
    void twoOfThreeVotersAreEnough() {
        cluster.start("b", "c");
        ReplicaNode b = cluster.node("b");

        ReplicaCluster.eventually()
                .until(() -> b.groups().leader(GROUP).isPresent()
                        || !b.replicas().stoppages().isEmpty());

        KnownBug.stillFails(
                "MEMBERS_SILENT", () -> assertThat(b.replicas().stoppages()).isEmpty());
    }

    @Test
    void aVouchCannotStandInForAVoterSoItIsNeitherAdvisedNorTaken() throws IOException {
        Files.delete(cluster.node("b").mark());
        Files.delete(cluster.node("c").mark());
        cluster.start("b", "c");
        awaitStoppageFor("a");

        Replicas b = cluster.node("b").replicas();
        assertThat(b.vouch(GROUP))
                .failsWithin(Duration.ofSeconds(20))
                .withThrowableThat()
                .withMessageContaining("rebuild");
        assertThat(b.stoppages())
                .containsExactly(new Stoppage("shard 1", Stoppage.Cause.MEMBERS_SILENT, List.of("a"), List.of()));
    }

    @Test
    void aRebuildGoesOnWithoutAVoterWhichThenCopiesTheRows() {
        cluster.start("b", "c");
        awaitStoppageFor("a");

        assertThat(Futures.await(cluster.node("c").replicas().rebuild(GROUP, Instant.MIN, false)))
                .isPresent();
        assertThat(cluster.awaitCount("c")).isEqualTo(COMMANDS + LedgerMachine.JUMP);
        cluster.start("a");

        assertAllAgree();
    }

    /** The stranger's group has changed its members, so its rows seem to show that the others were removed. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theDiskOfAnotherClusterCostsTheOthersNothing(boolean outdated, @TempDir Path elsewhere) throws IOException {
        ReplicaNode a = cluster.node("a");
        Path right = a.copyOfDisk();
        try (ReplicaCluster other = ReplicaCluster.ofThree(elsewhere, Map.of())) {
            other.fill("a", 2 * COMMANDS);
            Futures.await(other.node("a").replicas().changeMembers(GROUP, List.of("a", "b")));
            other.fill("a", 1);
            other.node("a").stop();
            if (outdated) {
                makeOutdated(other.node("a"));
            }
            a.restoreDisk(other.node("a").copyOfDisk());
        }
        cluster.start("a", "b", "c");
        eventually()
                .untilAsserted(() -> assertThat(cluster.node("b").replicas().stoppages())
                        .flatExtracting(Stoppage::nodes)
                        .containsExactly("a"));

        a.losePower();
        a.restoreDisk(right);
        cluster.start("a");

        assertAllAgree();
    }

    private void awaitStoppageFor(String silent) {
        for (ReplicaNode node : cluster.running()) {
            eventually()
                    .untilAsserted(() -> assertThat(node.replicas().stoppages())
                            .flatExtracting(Stoppage::nodes)
                            .containsExactly(silent));
        }
    }

    private void assertAllAgree() {
        cluster.awaitHealthy();
        Set<String> versions = NODES.stream().map(this::differingRowOn).collect(Collectors.toSet());
        assertThat(versions).hasSize(1).doesNotContain("c");
        cluster.assertFilled("c", COMMANDS);
    }

    private String differingRowOn(String id) {
        cluster.makeLeader(id);
        return eventually()
                .ignoreExceptionsInstanceOf(RequestException.class)
                .until(
                        () -> Futures.await(cluster.node(id)
                                .groups()
                                .query(GROUP, ByteString.copyFromUtf8(Integer.toString(DIFFERING_ROW)))),
                        _ -> true)
                .toStringUtf8();
    }

    private void makeOutdated(ReplicaNode node) throws IOException {
        currentRules = setRulesVersion(node, 0);
    }

    /** Returns the version that the rows had. */
    private static int setRulesVersion(ReplicaNode node, int version) throws IOException {
        try (Databases databases = new RocksTuning(new Settings(Map.of()), new SimpleMeterRegistry())) {
            Database rows = databases.open(node.directory.resolve("groups/" + GROUP + "/rows"));
            rows.run(writable -> {
                writable.put(LedgerMachine.key(DIFFERING_ROW), node.id.getBytes(UTF_8));
                return ByteString.EMPTY;
            });
            Applied applied = Applied.parseFrom(rows.stored(APPLIED_KEY));
            rows.store(
                    APPLIED_KEY,
                    applied.toBuilder().setRulesVersion(version).build().toByteArray());
            rows.flush();
            rows.close();
            return applied.getRulesVersion();
        }
    }
}
