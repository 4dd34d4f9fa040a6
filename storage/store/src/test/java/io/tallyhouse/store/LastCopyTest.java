package io.tallyhouse.store;

import static io.tallyhouse.store.StoreCluster.CLIENT;
import static io.tallyhouse.store.StoreCluster.bytes;
import static io.tallyhouse.store.StoreCluster.eventually;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.Stoppage.Cause;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.DiskProbe;
import io.tallyhouse.store.agreement.BallotClock;
import io.tallyhouse.store.disk.Blocks;
import io.tallyhouse.store.disk.Formats;
import io.tallyhouse.store.format.Accept;
import io.tallyhouse.store.format.Keys;
import io.tallyhouse.store.format.Proposal;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one bad disk has lost, forgotten or cannot do costs no other node its copy. */
class LastCopyTest extends ThreeNodeTest {
    /** Enough objects for two laps of the redo log that each overshoot by a batch of 64, and so for a checkpoint. */
    private static final int LAPS = 400;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anIndexThatHasLostTheEndOfItsManifestDeletesAndRevivesNothing(boolean rebooted) throws IOException {
        List<StoredObject> kept = new ArrayList<>(putMany("a", "1/", LAPS));
        StoredObject doomed = cluster.put("a", "doomed", bytes(1, SMALL));
        kept.addAll(putMany("a", "2/", LAPS));
        cluster.restart("b");
        deleteAll("a", List.of(doomed));
        cluster.awaitRepaired();
        cluster.stop("c");
        kept.addAll(putMany("a", "3/", LAPS));
        // Each start flushes the index, and records that last in a new MANIFEST.
        cluster.restart("b");
        kept.addAll(putMany("a", "4/", LAPS));
        cluster.awaitPact("a", "b");
        if (rebooted) {
            cluster.powerOff("b");
        }
        cluster.stop("b");
        cutManifest("b");

        cluster.start("b");
        cluster.awaitCaughtUp("b");
        cluster.start("c");
        cluster.awaitRepaired();

        assertThat(cluster.via(CLIENT).list("", "", 10_000)).isEqualTo(kept);
        cluster.stop("a");
        cluster.restart("b");
        assertThat(cluster.via("b").list("", "", 10_000)).isEqualTo(kept);
        assertThat(cluster.metric("b", "store.objects")).isEqualTo(kept.size());
        for (StoredObject object : kept) {
            assertThat(readOwnCopy("b", object)).isEqualTo(contentOf(object.key()));
        }
    }

    @Test
    void aNodeThatReturnsAfterARebuildKeepsWhatOnlyItHasAndDeletesNothing() throws IOException {
        StoredObject undeleted = cluster.put("a", "undeleted", bytes(2, SMALL));
        cluster.awaitRepaired();
        cluster.keepNobodyOut();
        cluster.stop("c");
        deleteAll("a", List.of(undeleted));
        StoredObject object = cluster.put("a", "k", bytes(1, SMALL));
        List.of("a", "b").forEach(cluster::stop);
        cluster.wipe("b");
        List.of("b", "c").forEach(node -> cluster.restartWith(node, StoreSettings.REQUEST_TIMEOUT, 1_000));
        cluster.awaitStoppage("c", Cause.MEMBERS_SILENT, List.of("a"), List.of());
        assertThat(cluster.service(CLIENT).rebuild(Instant.MIN).join()).isPresent();
        cluster.awaitCaughtUp("b");
        cluster.restart("b");
        StoreCluster.eventually(
                () -> assertThat(cluster.service("b").awaitedNodes()).containsExactly("a"));

        cluster.start("a");
        cluster.awaitRepaired();

        StoreCluster.eventually(
                () -> assertThat(cluster.service("b").awaitedNodes()).isEmpty());
        assertThat(readOwnCopy("b", object)).isEqualTo(bytes(1, SMALL));
        assertThat(readOwnCopy("a", undeleted)).isEqualTo(bytes(2, SMALL));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesOneWhoseClockWasAhead(boolean rebooted) throws IOException {
        StoredObject replaced = cluster.put("a", "replaced", bytes(3, SMALL));
        StoredObject undeleted = cluster.put("a", "undeleted", bytes(2, SMALL));
        StoredObject last = rebuildWithoutChangesTo(replaced, undeleted);

        if (rebooted) {
            cluster.powerOff("a");
        }
        // It must not count even before it has learned of the rebuild.
        cluster.refuse((to, request) -> !to.equals("a") && request.hasRollCall());
        cluster.start("a");
        assertThat(cluster.via("a").stat("undeleted")).contains(undeleted);
        // One partner's word of the rebuild comes before the other's.
        cluster.intercept((from, to, request) -> from.equals("a") && to.equals("c") && request.hasRollCall()
                ? new CompletableFuture<>().completeOnTimeout(to, 300, TimeUnit.MILLISECONDS)
                : CompletableFuture.completedFuture(to));

        assertComesBackToB(last, 2);
        assertThat(cluster.via("b").list("", "", 10)).containsExactly(last, replaced, undeleted);
        assertThat(readOwnCopy("a", undeleted)).isEqualTo(bytes(2, SMALL));
        cluster.stop("c");
        assertThat(cluster.read("a", replaced)).isEqualTo(bytes(3, SMALL));
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "c"})
    void evenIfAPartnerIsDownWhenItReturns(String down) throws IOException {
        StoredObject replaced = cluster.put("a", "replaced", bytes(3, SMALL));
        StoredObject last = rebuildWithoutChangesTo(replaced, cluster.put("a", "undeleted", bytes(2, SMALL)));
        cluster.stop(down);

        cluster.start("a");
        cluster.restartWith(StoreCluster.CLIENT, StoreSettings.REQUEST_TIMEOUT, 60_000);

        assertThat(cluster.via(CLIENT).stat("replaced")).contains(replaced);
        cluster.start(down);
        assertComesBackToB(last, 2);
        assertThat(readOwnCopy("a", replaced)).isEqualTo(bytes(3, SMALL));
    }

    /** A ran on an empty disk meanwhile, so its partners' cursors have passed all that its own disk has. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDiskThatTurnsUpAfterARebuildBringsBackWhatOnlyItHas(boolean afterAPurge) throws IOException {
        StoredObject object = putOnAAndBAndLoseB();
        Path found = cluster.backUp("a");
        cluster.wipe("a");
        rebuildOn("a", "b", "c");
        if (afterAPurge) {
            deleteAll("a", List.of(cluster.put("a", "brief", bytes(2, SMALL))));
        } else {
            cluster.put("a", "later", bytes(2, SMALL));
        }
        cluster.awaitRepaired();

        cluster.powerOff("a");
        cluster.restore("a", found);
        cluster.start("a");

        assertComesBackToB(object, afterAPurge ? 0 : 1);
    }

    /** B and c both repair it, and one's ballot can shut out the other's when only a has voted in that. */
    @Test
    void evenIfARepairOfItWasCutShort() throws IOException {
        StoredObject object = putOnAAndBAndLoseB();
        rebuildOn("b", "c");
        AtomicBoolean mayRepair = new AtomicBoolean();
        cluster.refuse((to, request) -> to.equals("a") && request.hasFeed() && !mayRepair.get());
        cluster.start("a");
        cluster.awaitCaughtUp("a");
        Transport repairer = cluster.network.join("repairer");
        Response own =
                askA(repairer, Request.newBuilder().setLookup(Keys.newBuilder().addKeys("k")));
        long ballot = askA(repairer, Request.newBuilder().setFence(0)).getClock() + 2 * BallotClock.SECOND;
        Accept.Builder accept = Accept.newBuilder()
                .setBallot(ballot)
                .addProposals(Proposal.newBuilder()
                        .setKey("k")
                        .setWrite(own.getVotes(0).getWrite()));
        assertThat(askA(repairer, Request.newBuilder().setAccept(accept)).getGranted(0))
                .isTrue();

        mayRepair.set(true);

        assertComesBackToB(object, 0);
    }

    private Response askA(Transport caller, Request.Builder request) {
        request.setEpoch(cluster.map().placementGroups().getFirst().epoch());
        return Formats.parse(
                Response.parser(),
                caller.call("a", Service.STORE_DATA, request.build().toByteString(), Duration.ofSeconds(60))
                        .join());
    }

    @Test
    void soDoesOneThatFindsARebuiltNodeOnYetAnotherDisk() throws IOException {
        StoredObject object = putOnAAndBAndLoseB();
        rebuildOn("b", "c");
        cluster.settings.remove(StoreSettings.ABSENCE.key());
        for (String node : List.of("b", "c")) {
            cluster.restart(node);
        }
        cluster.awaitPact("b", "c");
        for (String node : List.of("b", "c")) {
            cluster.stop(node);
            cluster.wipe(node);
            cluster.start(node);
            cluster.awaitCaughtUp(node);
        }

        cluster.start("a");

        assertComesBackToB(object, 0);
    }

    private StoredObject putOnAAndBAndLoseB() throws IOException {
        cluster.keepNobodyOut();
        cluster.stop("c");
        StoredObject object = cluster.put("a", "k", bytes(1, SMALL));
        List.of("a", "b").forEach(cluster::stop);
        cluster.wipe("b");
        return object;
    }

    private void rebuildOn(String... nodes) {
        List.of(nodes).forEach(node -> cluster.restartWith(node, StoreSettings.REQUEST_TIMEOUT, 1_000));
        StoreCluster.eventually(() ->
                assertThat(cluster.service(CLIENT).rebuild(Instant.MIN).join()).isPresent());
        List.of(nodes).forEach(cluster::awaitCaughtUp);
    }

    private StoredObject rebuildWithoutChangesTo(StoredObject replaced, StoredObject undeleted) throws IOException {
        cluster.awaitRepaired();
        cluster.keepNobodyOut();
        cluster.stop("c");
        cluster.clockErrors.put("a", Duration.ofHours(1));
        deleteAll("a", List.of(replaced, undeleted));
        cluster.put("a", "replaced", bytes(4, SMALL));
        StoredObject last = cluster.put("a", "k", bytes(1, SMALL));
        List.of("a", "b").forEach(cluster::stop);
        cluster.clockErrors.clear();
        cluster.wipe("b");
        rebuildOn("b", "c");
        assertThat(cluster.via("b").list("", "", 10)).containsExactly(replaced, undeleted);
        return last;
    }

    private void assertComesBackToB(StoredObject object, int otherObjects) throws IOException {
        StoreCluster.eventually(
                () -> assertThat(cluster.metric("b", "store.objects")).isEqualTo(otherObjects + 1));
        cluster.awaitRepaired();
        assertThat(readOwnCopy("b", object)).isEqualTo(bytes(1, SMALL));
    }

    @Test
    void aNodeThatReturnsAfterAnOldDiskWasVouchedForKeepsWhatOnlyItHas() throws IOException {
        cluster.keepNobodyOut();
        List.of("b", "c").forEach(cluster::stop);
        Path old = cluster.backUp("b");
        cluster.start("b");
        StoredObject object = cluster.put("a", "k", bytes(1, SMALL));
        cluster.stop("a");
        cluster.powerOff("b");
        cluster.restore("b", old);
        List.of("b", "c").forEach(cluster::start);
        cluster.service("b").vouch();

        cluster.start("a");
        cluster.awaitRepaired();

        assertThat(readOwnCopy("c", object)).isEqualTo(bytes(1, SMALL));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesItDeleteWhatTheVouchedDisksHaveKept(boolean hadWrittenItAnew) throws IOException {
        StoredObject undeleted = cluster.put("a", "undeleted", bytes(2, SMALL));
        cluster.awaitRepaired();
        cluster.keepNobodyOut();
        List.of("b", "c").forEach(cluster::stop);
        Path old = cluster.backUp("b");
        cluster.start("b");
        deleteAll("a", List.of(undeleted));
        if (hadWrittenItAnew) {
            cluster.put("a", "undeleted", bytes(3, SMALL));
        }
        cluster.stop("a");
        cluster.powerOff("b");
        cluster.powerOff("c");
        cluster.restore("b", old);
        List.of("b", "c").forEach(node -> cluster.restartWith(node, StoreSettings.REQUEST_TIMEOUT, 1_000));
        List.of("b", "c")
                .forEach(node -> cluster.awaitStoppage(node, Cause.WITNESSES_SILENT, List.of("a"), List.of("b", "c")));
        List.of("b", "c").forEach(node -> cluster.service(node).vouch());
        cluster.restartWith(CLIENT, StoreSettings.REQUEST_TIMEOUT, 60_000);
        assertThat(cluster.via(CLIENT).stat("undeleted")).contains(undeleted);

        cluster.stop("c");
        cluster.start("a");

        Optional<StoredObject> found = cluster.via(CLIENT).stat("undeleted");
        if (hadWrittenItAnew) {
            KnownBug.stillFails(
                    "the kept write",
                    () -> assertThat(found).as("the kept write").contains(undeleted));
        }
        assertThat(found).contains(undeleted);
        cluster.start("c");
        cluster.awaitRepaired();
        assertThat(readOwnCopy("a", undeleted)).isEqualTo(bytes(2, SMALL));
    }

    @Test
    void aTrueVouchUndoesNeitherADeleteNorAWriteThatItsDiskHadMissed() throws IOException {
        StoredObject deleted = cluster.put("a", "deleted", bytes(2, SMALL));
        StoredObject replaced = cluster.put("a", "replaced", bytes(3, SMALL));
        cluster.awaitRepaired();
        cluster.keepNobodyOut();
        cluster.powerOff("b");
        deleteAll("a", List.of(deleted, replaced));
        StoredObject replacement = cluster.put("a", "replaced", bytes(4, SMALL));
        cluster.stop("a");
        cluster.start("b");

        cluster.service("b").vouch();

        assertThat(cluster.via("b").list("", "", 10)).containsExactly(replacement);
        cluster.start("a");
        cluster.awaitRepaired();
        assertThat(cluster.via("a").list("", "", 10)).containsExactly(replacement);
    }

    @Test
    void theObjectsOfAMissingPackAreFetchedWithoutWaitingForTheScrub() throws IOException {
        StoredObject object = cluster.put("a", "k", bytes(1, SMALL));
        cluster.awaitRepaired();
        cluster.stop("b");
        Files.delete(cluster.dataFiles("b").getFirst());

        cluster.start("b");
        cluster.awaitRepaired();

        eventually(() -> assertThat(cluster.dataBytes("b")).isEqualTo(Blocks.framedSize(SMALL)));
        assertThat(readOwnCopy("b", object)).isEqualTo(bytes(1, SMALL));
    }

    @Test
    void aNodeWhoseDiskFailsIsKeptOutSoThatAnotherCanReboot() throws IOException {
        Path probe = cluster.directory("c").resolve(DiskProbe.FILE);
        eventually(() -> {
            Files.deleteIfExists(probe);
            assertThat(probe.toFile().mkdir()).isTrue();
        });
        cluster.awaitPact("a", "b");
        assertThat(cluster.metric("c", "store.disk.failing")).isEqualTo(1);

        cluster.refuse((to, request) -> to.equals("c") && request.hasFence());
        cluster.powerOff("b");
        cluster.start("b");
        cluster.awaitCaughtUp("b");
        StoredObject object = cluster.put("a", "k", bytes(1, SMALL));

        cluster.heal();
        Files.delete(probe);
        cluster.awaitRepaired();
        cluster.stop("a");
        assertThat(cluster.read("c", object)).isEqualTo(bytes(1, SMALL));
    }

    private void cutManifest(String node) throws IOException {
        Path index = cluster.directory(node).resolve("index");
        Path manifest = index.resolve(Files.readString(index.resolve("CURRENT")).strip());
        try (FileChannel file = FileChannel.open(manifest, WRITE)) {
            file.truncate(file.size() - 100);
        }
    }
}
