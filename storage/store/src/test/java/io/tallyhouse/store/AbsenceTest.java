package io.tallyhouse.store;

import static io.tallyhouse.model.Stoppage.Cause.MAJORITY_LOST;
import static io.tallyhouse.model.Stoppage.Cause.MEMBERS_SILENT;
import static io.tallyhouse.model.Stoppage.Cause.WITNESSES_SILENT;
import static io.tallyhouse.store.StoreCluster.CLIENT;
import static io.tallyhouse.store.StoreCluster.assertFails;
import static io.tallyhouse.store.StoreCluster.bytes;
import static io.tallyhouse.store.StoreCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.RebuildPlan;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.format.Pact;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two nodes record that the third is out, recover from each other, and let it back in. */
class AbsenceTest {
    private final List<StoredObject> objects = new ArrayList<>();
    private StoreCluster cluster;

    @TempDir
    Path root;

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void withOneNodeOutAnyOtherRecoversFromAnythingAgainAndAgain(int size) throws IOException {
        start(size, 200);
        cluster.stop("a");
        Path old = cluster.backUp("a");
        cluster.start("a");
        putSome();
        cluster.stop("c");
        awaitPacts(size);

        for (String node : List.of("a", "b", "a", "b")) {
            putSome();
            reboot(node);
            cluster.awaitCaughtUp(node);
        }
        cluster.powerOff("a");
        cluster.restore("a", old);
        cluster.start("a");
        awaitRefilled("a");
        cluster.stop("b");
        cluster.wipe("b");
        cluster.start("b");
        awaitRefilled("b");
        reboot("a");

        assertAllThere();
    }

    @Test
    void aNodeIsNotOutUntilTheOthersHaveExchangedTheirFeeds() throws IOException {
        start(3, 200);
        cluster.refuse((to, request) -> request.hasFeed() || (to.equals("b") && request.hasAccept()));
        putSome();
        cluster.stop("c");
        awaitKeptOutBy("a", "b");

        reboot("a");

        cluster.awaitStoppage("a", WITNESSES_SILENT, List.of("c"), List.of("a"));
        cluster.awaitStoppage("b", WITNESSES_SILENT, List.of("c"), List.of("a"));
    }

    @Test
    void whatOnlyTheAbsenteeAndOneOtherHadOutlivesThatOnesDisk() throws IOException {
        cluster = new StoreCluster(root, 3);
        cluster.settings.put(StoreSettings.MAINTENANCE_INTERVAL.key(), "3600000");
        cluster.startAll();
        cluster.refuse((to, request) -> to.equals("b") && request.hasAccept());
        putSome();
        cluster.stop("c");
        cluster.heal();
        cluster.awaitPact("a", "b");

        cluster.stop("a");
        cluster.wipe("a");
        cluster.start("a");

        assertAllThere();
    }

    @Test
    void anEmptyDiskIsOutAtOnceSoThatTheOthersMayRebootBeforeItHasCopiedAnything() throws IOException {
        start(3, 3_600_000);
        putSome();
        cluster.stop("c");
        cluster.wipe("c");
        cluster.refuseFeedsTo("c");
        cluster.start("c");
        cluster.awaitPact("a", "b");

        reboot("a");
        assertAllThere();
        cluster.powerOff("a");
        reboot("b");
        cluster.start("a");

        assertAllThere();
        cluster.heal();
        cluster.awaitRepaired();
        cluster.stop("b");
        assertAllThere();
    }

    @ParameterizedTest
    @CsvSource({"true,abc", "false,abc", "true,a", "false,a", "false,b"})
    void besideAnEmptyDiskTheOthersMayRebootWhileALaggardIsStillCopying(boolean oneHasSettled, String rebooted)
            throws IOException {
        start(3, 3_600_000);
        emptyADiskBesideALaggard(oneHasSettled);

        rebootAndExpectEverything(rebooted);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "c", "abc"})
    void evenIfThatDiskHadJustBegunToKeepTheLaggardOut(String rebooted) throws IOException {
        start(3, 200);
        cluster.refuse((_, request) -> request.hasFeed());
        cluster.stop("c");
        putSome();
        awaitKeptOutBy("a", "b");
        cluster.stop("b");
        emptyThePartnerAndBringBackTheAbsentee();

        rebootAndExpectEverything(rebooted);
    }

    @Test
    void thatDiskMayComeBackWithASettledHalfSoNothingIsDecidedWithoutIt() throws IOException {
        start(3, 200);
        cluster.stop("c");
        cluster.awaitPact("a", "b");
        putSome();
        cluster.stop("b");
        Path unmounted = cluster.backUp("b");
        emptyThePartnerAndBringBackTheAbsentee();
        cluster.refuseFeedsTo("b");
        reboot("a");
        cluster.awaitCaughtUp("a");

        assertFails(Failure.UNAVAILABLE, "too few", () -> cluster.via("a").stat("k0"));
        cluster.stop("b");
        cluster.restore("b", unmounted);
        cluster.heal();
        cluster.start("b");
        assertAllThere();
    }

    @Test
    void anOldDisksHalfOfAnEarlierPactDoesNotPassForOneOfThePresent() throws IOException {
        start(3, 200);
        cluster.stop("c");
        cluster.awaitPact("a", "b");
        cluster.settings.put(StoreSettings.ABSENCE.key(), "3600000");
        List.of("a", "b").forEach(cluster::stop);
        Path old = cluster.backUp("a");
        // Or a cursor would give the old disk away.
        cluster.refuse((to, request) -> to.equals("a") && request.hasFeed());
        cluster.holders.forEach(cluster::start);
        cluster.holders.forEach(cluster::awaitCaughtUp);
        emptyADiskBesideALaggard(true);

        cluster.powerOff("a");
        cluster.powerOff("b");
        cluster.restore("a", old);
        cluster.heal();
        List.of("a", "b").forEach(cluster::start);

        cluster.awaitStoppage("b", MAJORITY_LOST, List.of("c"), List.of("a"));
        cluster.restartWith(CLIENT, StoreSettings.REQUEST_TIMEOUT, 300);
        assertFails(Failure.UNAVAILABLE, "too few", () -> cluster.via(CLIENT).list("", "", 10));
    }

    @Test
    void theVotesOfANodeThatIsOutDecideNothingThoughCallersReachIt() {
        start(3, 200);
        putSome();
        cluster.refuse((to, request) -> to.equals("c") && request.hasRollCall());
        cluster.network.cut("c", "a");
        cluster.network.cut("c", "b");
        cluster.awaitPact("a", "b");

        cluster.stop("b");

        cluster.restartWith(CLIENT, StoreSettings.REQUEST_TIMEOUT, 300);
        ObjectStore store = cluster.via(CLIENT);
        assertFails(Failure.UNAVAILABLE, "too few", () -> cluster.put(CLIENT, "new", bytes(1, 10)));
        assertFails(Failure.UNAVAILABLE, "too few", () -> store.stat("new"));
        assertFails(Failure.UNAVAILABLE, "too few", () -> store.list("", "", 10));
    }

    @Test
    void onceANodeIsBackNeitherOfTheOthersRecoversWithoutIt() throws IOException {
        start(3, 200);
        cluster.stop("c");
        cluster.awaitPact("a", "b");
        cluster.stop("a");
        Path old = cluster.backUp("a");
        cluster.start("a");
        cluster.start("c");
        cluster.awaitCaughtUp("c");
        cluster.stop("b");
        putSome();
        cluster.stop("c");

        cluster.powerOff("a");
        cluster.restore("a", old);
        cluster.start("a");
        cluster.start("b");

        cluster.awaitStoppage("b", WITNESSES_SILENT, List.of("c"), List.of("a"));
        cluster.start("c");
        assertAllThere();
    }

    @Test
    void twoOldDisksDoNotReviveAPactThatHasEnded() throws IOException {
        start(3, 200);
        cluster.stop("c");
        cluster.awaitPact("a", "b");
        List.of("a", "b").forEach(cluster::stop);
        Map<String, Path> old = Map.of("a", cluster.backUp("a"), "b", cluster.backUp("b"));
        cluster.holders.forEach(cluster::start);
        putSome();
        cluster.awaitRepaired();
        cluster.stop("c");

        for (String node : old.keySet()) {
            cluster.powerOff(node);
            cluster.restore(node, old.get(node));
        }
        old.keySet().forEach(cluster::start);

        cluster.awaitStoppage("a", WITNESSES_SILENT, List.of("c"), List.of("a", "b"));
        cluster.start("c");
        cluster.awaitStoppage("c", MAJORITY_LOST, List.of("a", "b"), List.of());
        cluster.service("c").rebuild(Instant.MIN).join();
        assertAllThere();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOperatorRevivesAPairThatHasLostOne(boolean absenteeIsEmpty) throws IOException {
        start(3, 200);
        cluster.stop("c");
        cluster.awaitPact("a", "b");
        putSome();
        cluster.stop("b");
        if (absenteeIsEmpty) {
            cluster.wipe("c");
        }
        cluster.start("c");
        cluster.awaitStoppage("c", MEMBERS_SILENT, List.of("b"), List.of());

        cluster.service("a").vouch();

        assertAllThere();
        putSome();
        cluster.start("b");
        cluster.awaitRepaired();
        cluster.stop("a");
        assertAllThere();
    }

    @Test
    void aDiskThatIsKnownToBeOldStaysSoThroughRebootsUntilARebuild() throws IOException {
        start(3, 3_600_000);
        putSome();
        cluster.awaitRepaired();
        cluster.holders.forEach(cluster::stop);
        Map<String, Path> old = Map.of("a", cluster.backUp("a"), "b", cluster.backUp("b"));
        old.keySet().forEach(cluster::start);
        cluster.put(CLIENT, "lost", bytes(1, 10));
        old.keySet().forEach(cluster::stop);
        for (String node : old.keySet()) {
            cluster.restore(node, old.get(node));
            cluster.start(node);
            reboot(node);
            cluster.service(node).vouch();
        }
        cluster.start("c");
        cluster.awaitStoppage("c", MAJORITY_LOST, List.of("a", "b"), List.of());

        Instant lastWrite = Instant.ofEpochMilli(objects.getLast().writtenAtMs());
        RebuildPlan plan = new RebuildPlan("store", cluster.holders, lastWrite, List.of());
        assertThat(cluster.service("a").planRebuild().join()).contains(plan);
        assertThat(cluster.service("a").isCaughtUp()).isFalse();
        assertThat(cluster.service("c").serves().join()).isFalse();
        assertThatThrownBy(() ->
                        cluster.service("c").rebuild(lastWrite.plusMillis(1)).join())
                .hasMessageContaining("is now older");
        assertThat(cluster.service("c").rebuild(lastWrite).join()).contains(plan);

        cluster.awaitRepaired();
        assertThat(cluster.service("c").serves().join()).isTrue();
        assertAllThere();
        eventually(() -> assertThat(cluster.service("a").planRebuild().join()).isEmpty());
    }

    @Test
    void puttingTheNewestDisksBackEndsAStoppage() throws IOException {
        start(3, 3_600_000);
        cluster.stop("a");
        Path old = cluster.backUp("a");
        cluster.start("a");
        cluster.awaitCaughtUp("a");
        cluster.stop("c");
        putSome();
        List.of("a", "b").forEach(cluster::stop);
        Map<String, Path> newest = Map.of("a", cluster.backUp("a"), "b", cluster.backUp("b"));
        cluster.restore("a", old);
        cluster.wipe("b");
        cluster.holders.forEach(cluster::start);
        cluster.awaitStoppage("c", MAJORITY_LOST, List.of("a", "b"), List.of());

        for (String node : newest.keySet()) {
            cluster.stop(node);
            cluster.restore(node, newest.get(node));
        }
        newest.keySet().forEach(cluster::start);

        assertAllThere();
    }

    @Test
    void onlyTheGroupsThatLostTwoDisksStop() throws IOException {
        emptyTwoOfFiveDisks();

        cluster.restartWith(CLIENT, StoreSettings.REQUEST_TIMEOUT, 60_000);
        Placement placement = new Placement(cluster.map());
        Map<Boolean, List<StoredObject>> byStopped = objects.stream()
                .collect(Collectors.partitioningBy(
                        object -> placement.holders(object.key()).all().containsAll(List.of("a", "b"))));
        assertThat(byStopped.get(false))
                .isNotEmpty()
                .allSatisfy(object ->
                        assertThat(cluster.via(CLIENT).stat(object.key())).contains(object));
        assertFails(
                Failure.UNAVAILABLE,
                "too few",
                () -> cluster.via("c").stat(byStopped.get(true).getFirst().key()));

        cluster.service("d").rebuild(Instant.MIN).join();
        cluster.awaitRepaired();
        assertAllThere();
    }

    @Test
    void aNodeOfAStoppedGroupStillRecoversItsOtherGroups() throws IOException {
        emptyTwoOfFiveDisks();

        KnownBug.stillFails(
                "greater than",
                () -> assertThat(cluster.metric("a", "store.objects")).isPositive());
    }

    private void emptyTwoOfFiveDisks() throws IOException {
        start(5, 3_600_000);
        putSome();
        cluster.awaitRepaired();
        for (String node : List.of("a", "b")) {
            cluster.stop(node);
            cluster.wipe(node);
        }
        List.of("a", "b").forEach(cluster::start);
        cluster.awaitStoppage("c", MAJORITY_LOST, List.of("a", "b"), List.of());
    }

    private void start(int size, long absenceMs) {
        cluster = new StoreCluster(root, size);
        cluster.settings.put(StoreSettings.ABSENCE.key(), Long.toString(absenceMs));
        cluster.settings.put(StoreSettings.REQUEST_TIMEOUT.key(), "1000");
        cluster.startAll().restartWith(CLIENT, StoreSettings.REQUEST_TIMEOUT, 60_000);
    }

    /** With five nodes, {@code c} shares groups with a and b, b and d, and d and e. */
    private void awaitPacts(int size) {
        Map<String, Integer> halves = size == 3 ? Map.of("a", 1, "b", 1) : Map.of("a", 1, "b", 2, "d", 2, "e", 1);
        halves.forEach((node, count) -> eventually(
                () -> assertThat(cluster.metric(node, "store.pacts.settled")).isEqualTo((double) count)));
    }

    /** Waits until each has begun its half, which shows when it asks for the other's feed to the very end. */
    private void awaitKeptOutBy(String... nodes) {
        Set<String> asking = ConcurrentHashMap.newKeySet();
        cluster.intercept((from, _, request) -> {
            if (request.getFeed().getThrough() == Long.MAX_VALUE) {
                asking.add(from);
            }
            return request.hasFeed()
                    ? CompletableFuture.failedFuture(Failure.UNKNOWN.because("lost by the test"))
                    : CompletableFuture.completedFuture(null);
        });
        eventually(() -> assertThat(asking).contains(nodes));
    }

    /** Only {@code a} is left with the objects, and {@code b} has begun its half but cannot copy them. */
    private void emptyADiskBesideALaggard(boolean oneSettles) throws IOException {
        cluster.refuse((to, request) -> request.hasFeed() || (to.equals("b") && request.hasAccept()));
        putSome();
        cluster.stop("c");
        cluster.wipe("c");
        cluster.start("c");
        awaitKeptOutBy("a", "b");
        if (oneSettles) {
            cluster.refuse((to, request) -> to.equals("a") && request.hasFeed());
            cluster.awaitPact("a");
        }
    }

    private void emptyThePartnerAndBringBackTheAbsentee() throws IOException {
        cluster.refuse((_, request) -> request.hasFeed());
        cluster.wipe("b");
        List.of("b", "c").forEach(cluster::start);
        // A stall while the cluster was founded can have left c with a half that is ending.
        eventually(() -> assertThat(cluster.lastReport("c", "a").getPactsList())
                .anyMatch(half -> half.getPartnerSince() != 0 && half.getStage() != Pact.Stage.ENDING));
    }

    private void rebootAndExpectEverything(String rebooted) throws IOException {
        List<String> nodes = List.of(rebooted.split(""));
        for (String node : nodes) {
            cluster.powerOff(node);
        }
        cluster.heal();
        nodes.forEach(cluster::start);

        assertAllThere();
        putSome();
        cluster.awaitRepaired();
        cluster.stop("a");
        assertAllThere();
    }

    private void awaitRefilled(String node) {
        cluster.awaitCaughtUp(node);
        eventually(() -> assertThat(cluster.metric(node, "store.copies.wanted")).isZero());
    }

    private void reboot(String node) throws IOException {
        cluster.powerOff(node);
        cluster.start(node);
    }

    private void putSome() {
        for (int count = 0; count < 20; count++) {
            String key = "k" + objects.size();
            objects.add(cluster.put(CLIENT, key, ThreeNodeTest.contentOf(key)));
        }
    }

    private void assertAllThere() throws IOException {
        cluster.restartWith(CLIENT, StoreSettings.REQUEST_TIMEOUT, 60_000);
        assertThat(cluster.via(CLIENT).list("", "", 1_000)).containsExactlyInAnyOrderElementsOf(objects);
        for (StoredObject object : objects) {
            assertThat(cluster.read(CLIENT, object)).isEqualTo(ThreeNodeTest.contentOf(object.key()));
        }
    }
}
