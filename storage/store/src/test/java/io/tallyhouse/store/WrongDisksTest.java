package io.tallyhouse.store;

import static io.tallyhouse.store.StoreCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.Stoppage;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.DiskMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Disks that name no cluster: empty ones, and those of an earlier release. */
class WrongDisksTest extends ThreeNodeTest {
    private static final String SERVING = "whether the disk serves";

    @Test
    void aStoreThatHasLostEveryDiskDoesNotStartAgainEmpty() throws IOException {
        putMany("a", "ours/", 1);
        for (String node : cluster.holders) {
            cluster.powerOff(node);
            cluster.wipe(node);
        }
        cluster.holders.forEach(cluster::start);

        assertThat(servesInTheEnd("a")).as(SERVING).isFalse();
        cluster.awaitStoppage("a", Stoppage.Cause.MAJORITY_LOST, cluster.holders, List.of());
        eventually(() ->
                assertThat(cluster.service("a").rebuild(Instant.MIN).join()).isPresent());
        cluster.holders.forEach(cluster::awaitCaughtUp);
        assertThat(cluster.via("a").list("", "", 100)).isEmpty();
    }

    @Test
    void anUploadThatABackupLacksIsNotTakenOnTrust() throws IOException {
        Map<String, Path> backups = new HashMap<>();
        for (String node : cluster.holders) {
            cluster.stop(node);
            backups.put(node, cluster.backUp(node));
        }
        cluster.holders.forEach(cluster::start);
        cluster.holders.forEach(cluster::awaitCaughtUp);
        StoredObject lost = putMany("a", "lost/", 1).getFirst();
        for (String node : cluster.holders) {
            cluster.powerOff(node);
            cluster.restore(node, backups.get(node));
        }
        cluster.holders.forEach(cluster::start);
        cluster.holders.forEach(cluster::awaitCaughtUp);

        StoredObject later = putMany("a", "later/", 1).getFirst();
        eventually(() -> assertThat(cluster.via("a").hasLostNothingFrom(later.writtenAtMs()))
                .isTrue());
        assertThat(cluster.via("a").stat(lost.key())).isEmpty();
        assertThat(cluster.via("a").hasLostNothingFrom(lost.writtenAtMs())).isFalse();
    }

    @Test
    void theDiskOfAnotherStoreNeverServesAndCostsTheOthersNothing(@TempDir Path elsewhere) throws IOException {
        List<StoredObject> ours = putMany("a", "ours/", 5);
        cluster.awaitRepaired();
        startAOnTheDiskOfAnotherStore(elsewhere);

        assertThat(servesInTheEnd("a")).as(SERVING).isFalse();

        cluster.awaitPact("b", "c");
        cluster.powerOff("b");
        cluster.start("b");
        cluster.awaitCaughtUp("b");
        cluster.powerOff("a");
        cluster.wipe("a");
        cluster.start("a");
        cluster.awaitRepaired();
        assertThat(cluster.via("a").list("", "", 100)).isEqualTo(ours);
        assertThat(cluster.metric("a", "store.objects")).isEqualTo(ours.size());
    }

    /** Only the disks that a store was founded on record its founders. */
    @Test
    void norDoesOneThatJoinedItsStoreLater(@TempDir Path elsewhere) throws IOException {
        putMany("a", "ours/", 5);
        cluster.powerOff("a");
        try (StoreCluster other = new StoreCluster(elsewhere, 3).startAll()) {
            other.put("a", "theirs", contentOf("theirs"));
            other.powerOff("a");
            other.wipe("a");
            other.start("a");
            other.awaitCaughtUp("a");
            other.powerOff("a");
            cluster.restore("a", other.backUp("a"));
        }
        cluster.start("a");

        assertThat(servesInTheEnd("a")).as(SERVING).isFalse();
    }

    /** The node was pointed at a directory that last ran on this machine, so it asks nobody before it serves. */
    @Test
    void oneThatTheMarkProvesCurrentIsKeptOut(@TempDir Path elsewhere) throws IOException {
        List<StoredObject> ours = putMany("a", "ours/", 5);
        cluster.awaitRepaired();
        cluster.powerOff("a");
        try (StoreCluster other = new StoreCluster(elsewhere, 3).startAll()) {
            other.powerOff("a");
            other.wipe("a");
            other.start("a");
            other.awaitCaughtUp("a");
            other.put("a", "theirs", contentOf("theirs"));
            other.awaitRepaired();
            other.stop("a");
            cluster.restore("a", other.backUp("a"));
            Files.copy(DiskMark.fileFor(other.directory("a")), DiskMark.fileFor(cluster.directory("a")));
        }
        cluster.start("a");

        cluster.awaitStoppage("a", Stoppage.Cause.MEMBERS_SILENT, List.of("b", "c"), List.of());
        cluster.awaitPact("b", "c");
        assertThat(cluster.via("b").list("ours/", "", 100)).isEqualTo(ours);
    }

    @Test
    void ourOwnIsNotDisownedByADiskThatWasReplacedWhileItWasAway() throws IOException {
        StoredObject gone = putMany("a", "gone/", 1).getFirst();
        cluster.awaitRepaired();
        cluster.via("a").deleteAll(List.of(gone.version()));
        cluster.awaitRepaired();
        cluster.powerOff("c");
        cluster.awaitPact("a", "b");
        List<StoredObject> missed = putMany("a", "missed/", 5);
        replaceDiskOf("b");

        cluster.start("c");

        assertAllHold(missed);
    }

    @Test
    void norIsAnOldCopyOfOursWhoseObjectsWereAllDeletedSince() throws IOException {
        replaceDiskOf("c");
        List<StoredObject> gone = putMany("a", "gone/", 5);
        cluster.awaitRepaired();
        cluster.stop("c");
        Path backup = cluster.backUp("c");
        cluster.start("c");
        cluster.via("a").deleteAll(gone.stream().map(StoredObject::version).toList());
        List<StoredObject> kept = putMany("a", "kept/", 5);
        cluster.awaitRepaired();
        cluster.powerOff("c");
        cluster.restore("c", backup);

        cluster.start("c");

        assertAllHold(kept);
    }

    private void replaceDiskOf(String node) throws IOException {
        cluster.powerOff(node);
        cluster.wipe(node);
        cluster.start(node);
        cluster.awaitCaughtUp(node);
    }

    private void assertAllHold(List<StoredObject> objects) {
        cluster.awaitRepaired();
        assertThat(cluster.holders)
                .allSatisfy(node ->
                        assertThat(cluster.metric(node, "store.objects")).isEqualTo(objects.size()));
    }

    /** Its cursors are past the ends of our feeds. */
    private void startAOnTheDiskOfAnotherStore(Path elsewhere) throws IOException {
        cluster.powerOff("a");
        try (StoreCluster other = new StoreCluster(elsewhere, 3).startAll()) {
            for (int number = 0; number < 30; number++) {
                other.put("a", "theirs/" + number, contentOf("theirs"));
            }
            other.awaitRepaired();
            other.powerOff("a");
            cluster.restore("a", other.backUp("a"));
        }
        cluster.start("a");
    }

    private boolean servesInTheEnd(String node) {
        StoreService store = cluster.service(node);
        eventually(() -> assertThat(store.isCaughtUp() || !store.stoppages().isEmpty())
                .as("it serves, or says why not")
                .isTrue());
        return store.isCaughtUp();
    }
}
