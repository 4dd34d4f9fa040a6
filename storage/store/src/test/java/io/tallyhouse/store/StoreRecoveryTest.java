package io.tallyhouse.store;

import static io.tallyhouse.model.Stoppage.Cause.MAJORITY_LOST;
import static io.tallyhouse.store.StoreCluster.CLIENT;
import static io.tallyhouse.store.StoreCluster.assertFails;
import static io.tallyhouse.store.StoreCluster.bytes;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.store.agreement.BallotClock;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.format.Accept;
import io.tallyhouse.store.format.Proposal;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Write;
import io.tallyhouse.transport.Service;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoreRecoveryTest extends ThreeNodeTest {
    enum Loss {
        EMPTY_DISK,
        OLD_DISK,
        OLD_DISK_AFTER_REBOOT
    }

    @Test
    void aNodeCatchesUpThoughAPageOfObjectsArrivesForEachThatItReads() throws IOException {
        cluster.stop("c");
        cluster.wipe("c");
        putMany("a", "old/", Placement.BATCH_KEYS);
        AtomicInteger pages = new AtomicInteger();
        cluster.intercept((from, to, request) -> from.equals("c") && to.equals("a") && request.hasInspect()
                ? CompletableFuture.runAsync(
                        () -> putMany("a", pages.incrementAndGet() + "/", Placement.BATCH_KEYS),
                        Thread::startVirtualThread)
                : CompletableFuture.completedFuture(null));

        cluster.start("c");

        await().atMost(Duration.ofMinutes(5))
                .until(() -> pages.get() > 12 || cluster.service("c").isCaughtUp());
        assertThat(pages).hasValueLessThanOrEqualTo(12);
        cluster.heal();
        cluster.awaitRepaired();
        assertThat(cluster.metric("c", "store.objects")).isEqualTo(cluster.metric("a", "store.objects"));
    }

    @ParameterizedTest
    @EnumSource(Loss.class)
    void aNodeThatLostWritesSaysNothingUntilItHasCaughtUp(Loss loss) throws IOException {
        cluster.stop("b");
        Path old = cluster.backUp("b");
        cluster.start("b");
        cluster.stop("c");
        StoredObject object = cluster.put("a", "k", bytes(1, SMALL));
        cluster.stop("a");
        cluster.stop("b");
        switch (loss) {
            case EMPTY_DISK -> cluster.wipe("b");
            case OLD_DISK -> cluster.restore("b", old);
            case OLD_DISK_AFTER_REBOOT -> {
                cluster.powerOff("b");
                cluster.restore("b", old);
            }
        }
        cluster.start("b");
        cluster.start("c");
        // Its own writes since must not pass for proof that it is current.
        cluster.restart("b");

        ObjectStore caller = impatient();
        assertFails(Failure.UNAVAILABLE, "b: catching up", () -> caller.stat("k"));
        assertFails(Failure.UNAVAILABLE, "b: catching up", () -> caller.list("", "", 10));
        assertFails(Failure.UNAVAILABLE, "b: catching up", () -> caller.put("k", InputStream.nullInputStream()));

        cluster.start("a");
        cluster.awaitRepaired();
        cluster.stop("a");
        assertThat(cluster.via("b").stat("k")).contains(object);
        assertThat(readOwnCopy("b", object)).isEqualTo(bytes(1, SMALL));
    }

    @Test
    void aCrashedProcessServesAtOnceThoughAnotherNodeIsDead() {
        cluster.stop("c");
        StoredObject object = cluster.put("a", "k", bytes(1, SMALL));

        cluster.restart("b");

        assertThat(cluster.via("b").stat("k")).contains(object);
        assertThat(cluster.put("b", "next", bytes(1, 1)).size()).isEqualTo(1);
        cluster.awaitCaughtUp("b");
    }

    @Test
    void anOperatorCanVouchForARebootedDiskButNotForAnEmptyOne() throws IOException {
        cluster.keepNobodyOut();
        cluster.stop("c");
        StoredObject object = cluster.put("a", "k", bytes(1, SMALL));
        cluster.powerOff("b");
        cluster.start("b");
        assertFails(Failure.UNAVAILABLE, "b: catching up", () -> impatient().stat("k"));

        cluster.service("b").vouch();
        assertThat(cluster.via("b").stat("k")).contains(object);

        cluster.stop("b");
        cluster.wipe("b");
        cluster.start("b");
        cluster.restart("b");
        cluster.service("b").vouch();
        assertFails(Failure.UNAVAILABLE, "b: catching up", () -> impatient().stat("k"));
    }

    @Test
    void aRebootOfAllNodesWithOneDiskEmptyWaitsForAnOperatorAndLosesNothing() throws IOException {
        cluster.keepNobodyOut();
        List<StoredObject> objects = new ArrayList<>(putMany("a", "first/", 1_500));
        cluster.stop("c");
        objects.addAll(putMany("a", "second/", 100));
        StoredObject large = cluster.put("a", "third", bytes(1, LARGE));
        objects.add(large);
        for (String node : cluster.holders) {
            cluster.powerOff(node);
        }
        cluster.wipe("b");

        cluster.holders.forEach(cluster::start);
        // Nothing tells this from a having been rolled back too.
        cluster.awaitStoppage("b", MAJORITY_LOST, List.of("b"), List.of("a", "c"));
        assertFails(Failure.UNAVAILABLE, "catching up", () -> impatient().stat("third"));
        cluster.service("a").vouch();
        cluster.service("c").vouch();
        cluster.awaitRepaired();
        cluster.stop("a");

        assertThat(cluster.via("b").list("", "", 5_000)).isEqualTo(objects);
        assertThat(readOwnCopy("b", large)).isEqualTo(bytes(1, LARGE));
        assertThat(readOwnCopy("c", objects.get(1_550)))
                .isEqualTo(contentOf(objects.get(1_550).key()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing else", "all reboot", "the others were replaced"})
    void anOldDiskRevivesNothingWhoseTombstonesAreGone(String meanwhile) throws IOException {
        List<StoredObject> doomed = putMany("a", "doomed/", 50);
        List<StoredObject> kept = putMany("a", "kept/", 50);
        cluster.awaitRepaired();
        cluster.stop("c");
        Path old = cluster.backUp("c");
        cluster.start("c");
        deleteAll("a", doomed);
        cluster.awaitRepaired();
        for (String node : meanwhile.equals("the others were replaced") ? List.of("a", "b") : List.<String>of()) {
            cluster.stop(node);
            cluster.wipe(node);
            cluster.start(node);
            cluster.awaitRepaired();
        }
        List<String> down = meanwhile.equals("all reboot") ? cluster.holders : List.of("c");
        for (String node : down) {
            cluster.powerOff(node);
        }

        cluster.restore("c", old);
        down.forEach(cluster::start);
        if (down.size() > 1) {
            cluster.awaitStoppage("c", MAJORITY_LOST, List.of("c"), List.of("a", "b"));
            cluster.service("c").rebuild(Instant.MIN).join();
        }
        cluster.awaitRepaired();

        assertThat(cluster.via("c").list("", "", 500)).isEqualTo(kept);
        assertThat(cluster.metric("c", "store.objects")).isEqualTo(50);
    }

    @Test
    void aVoteThatWasLostWithItsDiskDoesNotCountTowardAnAcknowledgement() throws Exception {
        cluster.declineOffers();
        stopMaintenance();
        CompletableFuture<Void> late = new CompletableFuture<>();
        cluster.intercept((from, to, request) -> !from.equals(CLIENT) || !request.hasAccept() || to.equals("a")
                ? CompletableFuture.completedFuture(null)
                : to.equals("b") ? late : new CompletableFuture<>().orTimeout(1, MILLISECONDS));
        cluster.restartWith(CLIENT, StoreSettings.REQUEST_TIMEOUT, 60_000);
        CompletableFuture<StoredObject> put =
                CompletableFuture.supplyAsync(() -> cluster.put(CLIENT, "k", bytes(1, SMALL)));
        StoreCluster.eventually(
                () -> assertThat(cluster.metric("a", "store.objects")).isEqualTo(1));
        cluster.stop("a");
        cluster.wipe("a");
        cluster.restartWith("a", StoreSettings.MAINTENANCE_INTERVAL, 3_600_000);
        cluster.awaitCaughtUp("a");

        late.complete(null);
        StoredObject object = put.get(60, SECONDS);

        cluster.stop("b");
        assertThat(cluster.via("c").stat("k")).contains(object);
    }

    @Test
    void aPromiseThatWasLostWithItsDiskOverwritesNothingHoweverFastTheProposersClock() throws Exception {
        cluster.settings.put(StoreSettings.MAINTENANCE_INTERVAL.key(), "3600000");
        cluster.keepNobodyOut();
        cluster.declineOffers();
        cluster.restartWith(CLIENT, StoreSettings.REQUEST_TIMEOUT, 60_000);
        cluster.clockErrors.put(CLIENT, Duration.ofHours(1));
        CompletableFuture<Void> late = new CompletableFuture<>();
        CompletableFuture<Void> atOnce = CompletableFuture.completedFuture(null);
        CompletableFuture<Void> lost = CompletableFuture.failedFuture(Failure.UNKNOWN.because("lost by the test"));
        // Only a hears of the ballot in time, and it cannot pass it on.
        CompletableFuture<Void> asked = new CompletableFuture<>();
        cluster.intercept((from, to, _) -> {
            if (from.equals(CLIENT) && to.equals("b")) {
                asked.complete(null);
                return late;
            }
            return from.equals(CLIENT) && to.equals("a") ? atOnce : lost;
        });
        CompletableFuture<StoredObject> slow =
                CompletableFuture.supplyAsync(() -> cluster.put(CLIENT, "k", bytes(1, SMALL)));
        asked.get(60, SECONDS);
        // Time for a to answer. Without it the test would pass, but show nothing.
        Thread.sleep(300);
        cluster.stop("a");
        cluster.wipe("a");
        cluster.refuse((to, request) -> to.equals("b") && request.hasAccept());
        cluster.start("a");
        cluster.awaitCaughtUp("a");
        StoredObject first = cluster.put("c", "k", bytes(2, SMALL));

        cluster.heal();
        late.complete(null);

        assertThat(slow).failsWithin(60, SECONDS);
        assertThat(cluster.read("b", first)).isEqualTo(bytes(2, SMALL));
    }

    @Test
    void norDoesOneThatItHadRelayed() throws IOException {
        cluster.stop("a");
        cluster.wipe("a");
        cluster.start("a");
        cluster.awaitCaughtUp("a");
        cluster.stop("a");
        Accept.Builder relayed = Accept.newBuilder()
                .setRelayed(true)
                .setBallot(new BallotClock(InstantSource.system()).next() + 3_600 * BallotClock.SECOND)
                .addProposals(Proposal.newBuilder()
                        .setKey("k")
                        .setWrite(Write.newBuilder().setId(1))
                        .setBytesMayFollow(true));
        Request request = Request.newBuilder()
                .setEpoch(cluster.map().placementGroups().getFirst().epoch())
                .setAccept(relayed)
                .build();

        assertThat(cluster.network
                        .join("a")
                        .call("b", Service.STORE_WRITES, request.toByteString(), Duration.ofMinutes(1)))
                .failsWithin(60, SECONDS)
                .withThrowableThat()
                .withMessageContaining("may have forgotten the promise");
    }

    @Test
    void aRowThatKeepsMovingToTheEndOfTheFeedIsCopiedBeforeTheNodeVotes() throws IOException {
        cluster.settings.put(StoreSettings.MAINTENANCE_INTERVAL.key(), "3600000");
        cluster.keepNobodyOut();
        cluster.put("a", "k", contentOf("k"));
        cluster.stop("c");
        cluster.wipe("c");
        AtomicBoolean copying = new AtomicBoolean();
        cluster.intercept((from, _, request) -> CompletableFuture.runAsync(
                () -> {
                    if (from.equals("c") && request.hasInspect()) {
                        copying.set(true);
                    } else if (from.equals("c") && request.hasFeed() && !copying.get()) {
                        cluster.via("a")
                                .deleteAll(List.of(
                                        cluster.via("a").stat("k").orElseThrow().version()));
                        cluster.put("a", "k", contentOf("k"));
                    }
                },
                Thread::startVirtualThread));

        cluster.start("c");
        cluster.awaitCaughtUp("c");

        assertThat(copying).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void opensADirectoryOfAnEarlierFormatAndRaisesIt(int version) throws IOException {
        StoredObject object = cluster.put("a", "k", bytes(1, SMALL));
        cluster.awaitRepaired();
        cluster.stop("b");
        Path format = Files.writeString(cluster.directory("b").resolve("FORMAT"), "tallyhouse-store " + version + "\n");

        cluster.start("b");

        assertThat(readOwnCopy("b", object)).isEqualTo(bytes(1, SMALL));
        assertThat(format).hasContent("tallyhouse-store 3");
    }

    @Test
    void refusesADirectoryThatItCannotTrust() throws IOException {
        cluster.stop("a");
        cluster.stop("b");

        cluster.restore("a", cluster.backUp("b"));
        assertThatThrownBy(() -> cluster.start("a")).hasMessageContaining("belongs to another node");

        MoreFiles.deleteRecursively(cluster.directory("b").resolve("index"));
        assertThatThrownBy(() -> cluster.start("b")).hasMessageContaining("has lost its index");

        Files.writeString(cluster.directory("b").resolve("FORMAT"), "tallyhouse-store 99");
        assertThatThrownBy(() -> cluster.start("b")).hasMessageContaining("has the format 'tallyhouse-store 99'");
    }
}
