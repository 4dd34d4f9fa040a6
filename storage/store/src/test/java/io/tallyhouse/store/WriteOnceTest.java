package io.tallyhouse.store;

import static io.tallyhouse.store.StoreCluster.CLIENT;
import static io.tallyhouse.store.StoreCluster.assertFails;
import static io.tallyhouse.store.StoreCluster.bytes;
import static io.tallyhouse.store.StoreCluster.eventually;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteOnceTest extends ThreeNodeTest {
    @ParameterizedTest
    @ValueSource(ints = {SMALL, LARGE})
    void ofTwoUploadsAcrossAPartitionOnlyTheMajoritysIsEverRead(int size) throws Exception {
        cluster.declineOffers();
        CompletableFuture<Void> proposed = new CompletableFuture<>();
        cluster.intercept((from, _, request) -> {
            if (from.equals("a") && request.hasAccept()) {
                cluster.network.partition(List.of("a"), List.of("b", "c"));
                proposed.complete(null);
            }
            return CompletableFuture.completedFuture(null);
        });
        cluster.restartWith("a", StoreSettings.REQUEST_TIMEOUT, 2_000);
        CompletableFuture<StoredObject> loser =
                CompletableFuture.supplyAsync(() -> cluster.put("a", "k", bytes(1, size)));
        proposed.get(30, SECONDS);
        eventually(() -> assertThat(cluster.metric("a", "store.objects")).isEqualTo(1));

        StoredObject winner = cluster.put("b", "k", bytes(2, size));
        assertFails(Failure.UNAVAILABLE, "too few", () -> cluster.via("a").stat("k"));
        assertFails(Failure.UNKNOWN, "may or may not", () -> Futures.await(loser));

        cluster.heal();
        cluster.stop("b");
        for (String node : List.of("a", "c", CLIENT)) {
            assertThat(cluster.via(node).stat("k")).contains(winner);
            assertThat(cluster.read(node, winner)).isEqualTo(bytes(2, size));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {SMALL, LARGE})
    void aKeyWhoseRacersAllLostGetsOneValueEvenWithANodeDead(int size) throws IOException {
        stopMaintenance();
        leaveOneCopy("a", bytes(1, size));
        // The second writer does not hear of the first.
        cluster.refuse((to, request) -> to.equals("a") || (request.hasAccept() && !to.equals("b")));
        ObjectStore second = impatient();
        assertFails(Failure.UNKNOWN, "may or may not", () -> second.put("k", stream(bytes(2, size))));
        cluster.stop("c");
        cluster.heal();

        StoredObject object = cluster.via("a").stat("k").orElseThrow();

        assertThat(readOwnCopy("a", object)).isEqualTo(bytes(2, size));
        assertThat(cluster.put("a", "k", bytes(2, size))).isEqualTo(object);
        assertFails(Failure.ALREADY_EXISTS, "other content", () -> cluster.put("a", "k", bytes(1, size)));
    }

    @ParameterizedTest
    @ValueSource(ints = {SMALL, LARGE})
    void aCheckThatFindsOneCopyMakesASecond(int size) throws IOException {
        cluster.keepNobodyOut();
        stopMaintenance();
        leaveOneCopy("a", bytes(1, size));
        cluster.stop("c");
        assertThat(cluster.metric("b", "store.objects")).isZero();

        StoredObject object = cluster.via("b").stat("k").orElseThrow();

        cluster.stop("a");
        cluster.start("c");
        assertThat(cluster.via("c").stat("k")).contains(object);
        assertThat(readOwnCopy("c", object)).isEqualTo(bytes(1, size));
    }

    @Test
    void repairDropsAWriteThatNeverExistedInsteadOfBringingItUpLater() {
        stopMaintenance();
        leaveOneCopy("a", bytes(1, LARGE));

        cluster.holders.forEach(cluster::stop);
        List.of("b", "c", "a").forEach(cluster::start);
        cluster.awaitRepaired();

        assertThat(cluster.via("a").stat("k")).isEmpty();
        eventually(() -> assertThat(cluster.dataFiles("a")).isEmpty());
    }

    @Test
    void aKeyIsFreeAgainIfItsOnlyUnacknowledgedCopyIsDamaged() throws IOException {
        stopMaintenance();
        leaveOneCopy("a", bytes(1, SMALL));
        Files.write(cluster.dataFiles("a").getFirst(), new byte[0]);

        assertThat(cluster.via("a").stat("k")).isEmpty();
        assertThat(cluster.read("c", cluster.put("b", "k", bytes(2, SMALL)))).isEqualTo(bytes(2, SMALL));
    }

    @Test
    void aProposalThatArrivesAfterThePurgeAndARestartRevivesNothing() {
        cluster.keepNobodyOut();
        cluster.declineOffers();
        CompletableFuture<Void> late = new CompletableFuture<>();
        cluster.intercept((from, to, request) -> from.equals(CLIENT) && to.equals("c") && request.hasAccept()
                ? late
                : CompletableFuture.completedFuture(null));
        deleteAll("a", List.of(cluster.put(CLIENT, "k", bytes(1, SMALL))));
        cluster.awaitRepaired();
        cluster.restart("c");

        late.complete(null);
        cluster.stop("a");
        // It takes the same way as the late proposal, so it is synced after it.
        StoredObject other = cluster.put(CLIENT, "other", bytes(1, SMALL));

        assertThat(cluster.via("c").list("", "", 10)).containsExactly(other);
    }

    @Test
    void wrongClocksChangeNoAnswer() {
        cluster.clockErrors.put("a", Duration.ofDays(400));
        cluster.clockErrors.put(CLIENT, Duration.ofDays(-400));
        deleteAll(CLIENT, List.of(cluster.put("a", "k", bytes(1, SMALL))));
        cluster.clockErrors.put("a", Duration.ofDays(-400));
        cluster.restart("a");

        StoredObject second = cluster.put("a", "k", bytes(2, SMALL));
        cluster.awaitRepaired();

        assertThat(cluster.via("c").stat("k")).contains(second);
    }

    @Test
    void anUnpairedSurrogateIsNoSecondSpellingOfAKey() {
        cluster.put("a", "k?", bytes(1, 1));

        assertFails(Failure.INVALID, "UTF-8", () -> cluster.put("a", "k\uD800", bytes(1, 1)));
        assertThat(cluster.via("a").stat("k\uD800")).isEmpty();
    }

    /** What a writer leaves that dies after its proposal has reached one node. */
    private void leaveOneCopy(String node, byte[] bytes) {
        cluster.declineOffers();
        ObjectStore writer = impatient();
        cluster.refuse((to, request) -> request.hasAccept() && !to.equals(node));
        assertFails(Failure.UNKNOWN, "may or may not", () -> writer.put("k", stream(bytes)));
        cluster.heal();
        eventually(() -> assertThat(cluster.metric(node, "store.objects")).isEqualTo(1));
    }

    private static InputStream stream(byte[] bytes) {
        return new ByteArrayInputStream(bytes);
    }
}
