package io.tallyhouse.store;

import static io.tallyhouse.store.StoreCluster.assertFails;
import static io.tallyhouse.store.StoreCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.store.StoredObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Placement groups that move from one node to another. */
class MovesTest {
    private static final int OBJECTS = 60;

    private StoreCluster cluster;
    private final Map<StoredObject, byte[]> stored = new HashMap<>();

    @BeforeEach
    void start(@TempDir Path root) {
        cluster = new StoreCluster(root, 3, 3);
        cluster.settings.put(StoreSettings.REQUEST_TIMEOUT.key(), "2000");
        cluster.startAll();
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void objectsOutliveAllTheirFirstHoldersWhoseDisksAreFreed() throws IOException {
        putSome("first");
        move("a", "d");
        move("b", "e");
        move("c", "f");

        for (String node : List.of("a", "b", "c")) {
            eventually(() -> assertThat(cluster.dataBytes(node)).isZero());
            cluster.stop(node);
        }
        cluster.stop("d");
        assertAllReadable();
    }

    @Test
    void aDeadNodesOnlyWitnessPassesOnWhatTheThirdMissed() throws IOException {
        cluster.keepNobodyOut();
        cluster.stop("b");
        putSome("missed");
        cluster.stop("c");
        cluster.start("b");
        move("c", "d");

        cluster.stop("a");
        assertAllReadable();
    }

    @Test
    void aMoveEndsOnlyWhenTheNewcomerHasTheBytes() {
        putSome("first");
        cluster.refuse((_, request) -> request.hasRead() || request.hasReads());
        cluster.beginMove("c", "d");
        cluster.tellAll();
        eventually(() -> assertThat(cluster.metric("d", "store.copies.wanted")).isEqualTo(OBJECTS));

        await().during(Duration.ofSeconds(1)).until(() -> !cluster.areMovesComplete());
        cluster.heal();
        cluster.endMoves();
    }

    @Test
    void aDamagedObjectHoldsAMoveUpOnlyWhileTheLeaverHasOrMayHaveTheLastCopyOfABlock() throws IOException {
        cluster.put("a", "k", StoreCluster.bytes(1, 1_500_000));
        cluster.awaitRepaired();
        cluster.flipByte("a", 1_200_000);
        cluster.flipByte("b", 1_200_000);
        for (String node : List.of("a", "b", "c")) {
            cluster.flipByte(node, 10);
        }
        cluster.beginMove("c", "d");
        cluster.tellAll();
        eventually(
                () -> assertThat(cluster.metric("d", "store.copies.unreadable")).isPositive());
        await().during(Duration.ofSeconds(1)).until(() -> !cluster.areMovesComplete());
        cluster.stop("c");
        await().during(Duration.ofSeconds(3)).until(() -> !cluster.areMovesComplete());

        cluster.flipByte("c", 1_200_000);
        cluster.start("c");

        cluster.endMoves();
    }

    @Test
    void norDoesACopyThatIsCutShortOnANodeThatStays() throws IOException {
        cluster.put("a", "k", StoreCluster.bytes(1, 1_500_000));
        cluster.awaitRepaired();
        Files.write(cluster.dataFiles("a").getFirst(), new byte[0]);
        cluster.flipByte("b", 10);
        cluster.flipByte("c", 10);

        cluster.beginMove("c", "d");
        cluster.tellAll();

        eventually(() -> assertThat(cluster.areMovesComplete()).isTrue());
    }

    @Test
    void oneNodeMayDieDuringAMove() throws IOException {
        putSome("first");
        cluster.beginMove("c", "d");
        cluster.tellAll();
        cluster.stop("a");

        putSome("second");
        assertAllReadable();
    }

    @Test
    void aMoveThatCanEndAtAnyMomentLetsTheOldMajorityDecideNothingAlone() {
        cluster.beginMove("c", "d");
        cluster.tellAll();
        eventually(() -> assertThat(cluster.areMovesComplete()).isTrue());
        cluster.stop("b");
        cluster.stop("d");

        assertFails(Failure.UNAVAILABLE, "too few", () -> cluster.put("a", "key", StoreCluster.bytes(1, 10)));
    }

    @Test
    void nodesWithAnOldMapCanNeitherWriteAKeyAgainNorCallItAbsent() {
        cluster.beginMove("c", "d");
        List.of("a", "b", "d").forEach(cluster::tell);
        cluster.endMoves();
        List.of("a", "b", "d").forEach(cluster::tell);
        cluster.network.isolate("b");
        cluster.put("a", "key", StoreCluster.bytes(1, 10));
        cluster.network.heal();
        cluster.network.isolate("a");
        cluster.network.isolate("d");

        assertFails(Failure.UNAVAILABLE, "placement", () -> cluster.via("c").stat("key"));
        // A relayed write has gone to the silent holder, so its writer cannot know that it is refused there too.
        RequestException relayed =
                catchThrowableOfType(RequestException.class, () -> cluster.put("c", "key", StoreCluster.bytes(2, 10)));
        assertThat(relayed).hasMessageContaining("placement");
        assertThat(relayed.failure()).isIn(Failure.UNAVAILABLE, Failure.UNKNOWN);
        cluster.declineOffers();
        assertFails(Failure.UNAVAILABLE, "placement", () -> cluster.put("c", "key", StoreCluster.bytes(2, 10)));
        for (String node : List.of("b", "c")) {
            assertThat(cluster.metric(node, "store.objects")).isZero();
        }
    }

    @Test
    void aNodeThatRejoinsBringsBackNothingThatWasDeletedWhileItWasOut() {
        putSome("first");
        cluster.awaitRepaired();
        cluster.stop("c");
        move("c", "d");
        deleteAll(List.of("a", "b", "d"));
        cluster.beginMove("d", "c");
        cluster.tellAll();
        cluster.start("c");
        cluster.endMoves();
        cluster.tellAll();

        assertThat(cluster.metric("c", "store.objects")).isZero();
        cluster.stop("a");
        assertThat(cluster.via("c").list("", "", OBJECTS)).isEmpty();
    }

    @Test
    void anOldDiskBringsBackNothingThoughAllWhoSawTheDeletesHaveLeft() throws IOException {
        putSome("first");
        cluster.awaitRepaired();
        cluster.stop("a");
        Path backup = cluster.backUp("a");
        cluster.start("a");
        deleteAll(List.of("a", "b", "c"));
        move("b", "d");
        move("c", "e");

        cluster.stop("a");
        cluster.restore("a", backup);
        cluster.start("a");
        cluster.awaitCaughtUp("a");
        assertThat(cluster.metric("a", "store.objects")).isZero();
    }

    @Test
    void aDiskFromBeforeItsNodeJoinedCatchesUpAndCannotBeVouchedFor() throws IOException {
        putSome("first");
        cluster.stop("d");
        Path backup = cluster.backUp("d");
        cluster.start("d");
        move("c", "d");
        cluster.stop("d");
        cluster.stop("a");
        cluster.restore("d", backup);
        cluster.start("d");

        cluster.service("d").vouch();
        assertThat(cluster.service("d").isCaughtUp()).isFalse();
        cluster.start("a");
        cluster.awaitCaughtUp("d");
        assertThat(cluster.metric("d", "store.objects")).isEqualTo(OBJECTS);
    }

    @Test
    void aNewcomerThatRebootsDoesNotWaitForTheDeadNodeThatItReplaces() throws IOException {
        putSome("first");
        cluster.stop("c");
        cluster.powerOff("d");
        cluster.beginMove("c", "d");
        cluster.tellAll();
        cluster.start("d");

        cluster.endMoves();
        assertThat(cluster.metric("d", "store.objects")).isEqualTo(OBJECTS);
    }

    private void move(String leaver, String newcomer) {
        cluster.beginMove(leaver, newcomer);
        cluster.tellAll();
        cluster.endMoves();
        cluster.tellAll();
    }

    private void putSome(String prefix) {
        for (int number = 0; number < OBJECTS; number++) {
            byte[] bytes = StoreCluster.bytes(stored.size(), number % 20 == 0 ? 1_500_000 : 500);
            stored.put(cluster.put(StoreCluster.CLIENT, prefix + "/" + number, bytes), bytes);
        }
    }

    private void deleteAll(List<String> holders) {
        cluster.via(StoreCluster.CLIENT)
                .deleteAll(stored.keySet().stream().map(StoredObject::version).toList());
        for (String node : holders) {
            eventually(
                    () -> assertThat(cluster.metric(node, "store.objects") + cluster.metric(node, "store.tombstones"))
                            .isZero());
        }
    }

    private void assertAllReadable() throws IOException {
        assertThat(cluster.via(StoreCluster.CLIENT).list("", "", 1_000))
                .containsExactlyInAnyOrderElementsOf(stored.keySet());
        for (Map.Entry<StoredObject, byte[]> object : stored.entrySet()) {
            assertThat(cluster.read(StoreCluster.CLIENT, object.getKey())).isEqualTo(object.getValue());
        }
    }
}
