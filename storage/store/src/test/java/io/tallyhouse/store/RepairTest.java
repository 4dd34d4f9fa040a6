package io.tallyhouse.store;

import static io.tallyhouse.store.StoreCluster.assertFails;
import static io.tallyhouse.store.StoreCluster.bytes;
import static io.tallyhouse.store.StoreCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.store.agreement.BallotClock;
import io.tallyhouse.store.format.Request;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepairTest extends ThreeNodeTest {
    @Test
    void anOutageIsRepairedAtTheCostOfWhatWasMissed() throws IOException {
        putMany("a", "before/", 2_000);
        cluster.awaitRepaired();
        cluster.powerOff("c");
        List<StoredObject> missed = putMany("a", "missed/", 20);
        StoredObject large = cluster.put("a", "missed/large", bytes(1, LARGE));
        eventually(() -> assertThat(cluster.metric("a", "store.repair.backlog")).isEqualTo(21));
        assertThat(cluster.metric("a", "store.repair.backlog.age.seconds")).isPositive();
        long cursor = Duration.between(Instant.EPOCH, Instant.now()).toNanos() - 3_600 * BallotClock.SECOND;
        Queue<Request> sent = new ConcurrentLinkedQueue<>();
        cluster.refuse((_, request) -> !sent.add(request));

        cluster.start("c");
        cluster.awaitRepaired();

        assertThat(cluster.metric("c", "store.copies.repaired")).isEqualTo(21);
        assertThat(sent).noneMatch(request -> request.toString().contains("before/"));
        assertThat(sent)
                .noneMatch(request -> request.hasFeed() && request.getFeed().getAfter() < cursor);
        assertThat(readOwnCopy("c", large)).isEqualTo(bytes(1, LARGE));
        assertThat(readOwnCopy("c", missed.getFirst()))
                .isEqualTo(contentOf(missed.getFirst().key()));
    }

    @Test
    void aWantedCopyThatWasDeletedMeanwhileIsNotReportedAsLost() {
        cluster.stop("c");
        StoredObject object = cluster.put("a", "key", bytes(1, 100));
        cluster.refuse((_, request) -> request.hasRead() || request.hasReads());
        cluster.start("c");
        eventually(
                () -> assertThat(cluster.metric("c", "store.copies.unreadable")).isPositive());

        cluster.stop("c");
        cluster.via("a").deleteAll(List.of(object.version()));
        Queue<Request> sent = new ConcurrentLinkedQueue<>();
        cluster.refuse((_, request) -> sent.add(request) && request.hasFeed());
        cluster.start("c");

        eventually(() -> assertThat(sent).filteredOn(Request::hasRead).hasSizeGreaterThan(10));
        assertThat(cluster.metric("c", "store.copies.unreadable")).isZero();
    }

    @Test
    void aNodeIsRepairedFromOnePartnerWhileTheOtherIsDead() throws IOException {
        cluster.keepNobodyOut();
        cluster.stop("c");
        List<StoredObject> missed = putMany("a", "missed/", 100);
        cluster.stop("b");

        cluster.start("c");

        eventually(() -> assertThat(cluster.metric("c", "store.objects")).isEqualTo(100));
        assertThat(readOwnCopy("c", missed.getLast()))
                .isEqualTo(contentOf(missed.getLast().key()));
    }

    @Test
    void tombstonesStayUntilTheLastNodeHasThemAndThenAllSpaceReturns() throws IOException {
        List<StoredObject> objects = new ArrayList<>(putMany("a", "k/", 1_200));
        objects.add(cluster.put("a", "large", bytes(1, LARGE)));
        cluster.awaitRepaired();
        cluster.stop("c");
        deleteAll("a", objects);
        eventually(() -> assertThat(cluster.dataBytes("a")).isZero());
        assertThat(cluster.metric("a", "store.tombstones")).isEqualTo(1_201);
        assertThat(cluster.metric("a", "store.tombstones.age.seconds")).isPositive();
        StoredObject last = cluster.put("a", "z", new byte[0]);
        assertThat(cluster.via("a").list("", "", 1)).containsExactly(last);

        cluster.start("c");
        assertThat(cluster.via("c").list("", "", 10)).containsExactly(last);
        cluster.awaitRepaired();

        for (String node : cluster.holders) {
            assertThat(cluster.metric(node, "store.objects")).isEqualTo(1);
            eventually(() -> assertThat(cluster.dataFiles(node)).isEmpty());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {SMALL, 200_000, LARGE})
    void aRangedReadOfADamagedCopyFallsOverAndTheCopyIsReplaced(int size) throws IOException {
        byte[] bytes = bytes(1, size);
        StoredObject object = cluster.put("a", "k", bytes);
        cluster.awaitRepaired();
        cluster.flipByte("a", size - 500);

        try (InputStream range = cluster.via("a").read(object, size - 1_000, 1_000)) {
            assertThat(range.readAllBytes()).isEqualTo(Arrays.copyOfRange(bytes, size - 1_000, size));
        }

        eventually(
                () -> assertThat(cluster.metric("a", "store.copies.repaired")).isEqualTo(1));
        assertThat(cluster.metric("a", "store.copies.damaged")).isEqualTo(1);
        assertThat(readOwnCopy("a", object)).isEqualTo(bytes);
    }

    @Test
    void theScrubMendsThreeCopiesThatAreEachDamagedInADifferentPlace() throws IOException {
        StoredObject object = cluster.put("a", "k", bytes(1, LARGE));
        cluster.awaitRepaired();
        cluster.flipByte("a", 10);
        cluster.flipByte("b", 1_200_000);
        cluster.flipByte("c", 2_400_000);

        cluster.holders.forEach(node -> cluster.clockErrors.put(node, Duration.ofDays(2)));

        for (String node : cluster.holders) {
            eventually(() ->
                    assertThat(cluster.metric(node, "store.copies.repaired")).isEqualTo(1));
            eventually(() ->
                    assertThat(cluster.metric(node, "store.scrub.age.seconds")).isLessThan(3_600));
        }
        assertThat(readOwnCopy("b", object)).isEqualTo(bytes(1, LARGE));
    }

    @ParameterizedTest
    @ValueSource(ints = {200_000, LARGE})
    void copiesThatAreDamagedInNeighbouringBlocksAreReadAndMended(int size) throws IOException {
        StoredObject object = cluster.put("a", "k", bytes(1, size));
        cluster.awaitRepaired();
        cluster.flipByte("a", 10);
        cluster.flipByte("b", 70_000);
        cluster.flipByte("c", 140_000);

        assertThat(cluster.read("a", object)).isEqualTo(bytes(1, size));

        cluster.awaitRepaired();
        assertThat(readOwnCopy("b", object)).isEqualTo(bytes(1, size));
    }

    @Test
    void aCheckCountsNoCopyThatIsKnownToBeDamaged() throws IOException {
        StoredObject object = cluster.put("a", "k", bytes(1, SMALL));
        cluster.awaitRepaired();
        stopMaintenance();
        cluster.stop("c");
        Files.delete(cluster.dataFiles("a").getFirst());
        cluster.read("a", object);
        eventually(() -> assertThat(cluster.metric("a", "store.copies.wanted")).isEqualTo(1));

        assertThat(cluster.via("b").stat("k")).contains(object);

        assertThat(cluster.metric("a", "store.copies.wanted")).isZero();
    }

    @Test
    void anObjectWithNoGoodCopyIsAnErrorUntilItsBytesAreSentAgain() throws IOException {
        StoredObject object = cluster.put("a", "k", bytes(1, SMALL));
        cluster.awaitRepaired();
        for (String node : cluster.holders) {
            cluster.flipByte(node, 10);
        }

        ObjectStore caller = impatient();
        assertFails(
                Failure.UNAVAILABLE,
                "damaged",
                () -> caller.read(object, 0, SMALL).readAllBytes());
        assertFails(Failure.UNAVAILABLE, "too few intact copies", () -> caller.stat("k"));
        assertThat(cluster.metric("a", "store.copies.wanted.age.seconds")).isPositive();
        assertThat(cluster.via("a").findIntact(List.of("k"))).containsExactly(Optional.empty());

        assertThat(cluster.put("a", "k", bytes(1, SMALL))).isEqualTo(object);
        assertThat(cluster.read("b", object)).isEqualTo(bytes(1, SMALL));
        assertThat(cluster.via("a").findIntact(List.of("k"))).containsExactly(Optional.of(object));
    }
}
