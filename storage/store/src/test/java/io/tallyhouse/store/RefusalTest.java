package io.tallyhouse.store;

import static io.tallyhouse.store.StoreCluster.CLIENT;
import static io.tallyhouse.store.StoreCluster.assertFails;
import static io.tallyhouse.store.StoreCluster.bytes;
import static io.tallyhouse.store.StoreCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.store.format.Request;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A put is refused only if nobody has read its bytes or ever will. Each of these loses touch after one vote. */
class RefusalTest extends ThreeNodeTest {
    private static final CompletableFuture<?> AT_ONCE = CompletableFuture.completedFuture(null);

    private final CompletableFuture<Void> backInTouch = new CompletableFuture<>();
    private volatile BiPredicate<String, Request> lost = (_, _) -> false;

    @BeforeEach
    void bePatient() {
        cluster.keepNobodyOut();
        cluster.restartWith(CLIENT, StoreSettings.REQUEST_TIMEOUT, 60_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {SMALL, LARGE})
    void aPutThatOthersCompletedDeletedAndReplacedIsNotRefused(int size) throws IOException {
        stopMaintenance();
        CompletableFuture<StoredObject> first = putToOneHolder(bytes(1, size));
        deleteAll("a", List.of(completeAndRead(bytes(1, size))));
        cluster.put("b", "k", bytes(2, size));

        assertEnds(first, Failure.UNKNOWN);
    }

    @Test
    void norIfTheHoldersHaveRestartedSince() throws IOException {
        stopMaintenance();
        CompletableFuture<StoredObject> first = putToOneHolder(bytes(1, SMALL));
        deleteAll("a", List.of(completeAndRead(bytes(1, SMALL))));
        cluster.holders.forEach(cluster::restart);
        cluster.awaitRepaired();
        cluster.put("b", "k", bytes(2, SMALL));

        assertEnds(first, Failure.UNKNOWN);
    }

    @Test
    void norIfTheDeleteReachedOnlyAHolderThatIsNowSilent() throws IOException {
        stopMaintenance();
        CompletableFuture<StoredObject> first = putToOneHolder(bytes(1, SMALL));
        StoredObject object = completeAndRead(bytes(1, SMALL));
        cluster.restartWith("c", StoreSettings.REQUEST_TIMEOUT, 500);
        cluster.awaitCaughtUp("c");
        lost = (_, request) -> request.hasAccept();
        assertFails(Failure.UNKNOWN, "may or may not", () -> deleteAll("c", List.of(object)));
        lost = (to, request) -> to.equals("b") && request.hasPrepare();
        cluster.put("a", "k", bytes(2, SMALL));
        cluster.stop("c");
        lost = (_, _) -> false;

        assertEnds(first, Failure.UNKNOWN);
    }

    @ParameterizedTest
    @ValueSource(ints = {SMALL, LARGE})
    void aPutThatLostARaceIsRefusedEvenWithANodeDead(int size) {
        deleteAll("a", List.of(cluster.put("a", "k", bytes(0, SMALL))));
        stopMaintenance();
        CompletableFuture<StoredObject> first = putToOneHolder(bytes(1, size));
        lost = (to, _) -> to.equals("a");
        cluster.put("b", "k", bytes(2, size));
        cluster.stop("c");
        lost = (_, _) -> false;

        assertEnds(first, Failure.ALREADY_EXISTS);
    }

    @Test
    void norIsAPutWhoseOfferWonUnheard() throws IOException {
        CompletableFuture<StoredObject> first = offerUnheard(bytes(1, SMALL));
        deleteAll("a", List.of(completeAndRead(bytes(1, SMALL))));
        cluster.put("b", "k", bytes(2, SMALL));

        assertEnds(first, Failure.UNKNOWN);
    }

    @Test
    void aPutOverAnOlderObjectIsRefusedThoughItsOfferHangsAndTheHoldersRestart() {
        cluster.put(CLIENT, "k", bytes(2, SMALL));
        cluster.awaitRepaired();
        CompletableFuture<Void> offered = new CompletableFuture<>();
        cluster.intercept((from, _, request) -> {
            if (request.hasOffer()) {
                offered.complete(null);
                return new CompletableFuture<>();
            }
            return from.equals(CLIENT) ? backInTouch : AT_ONCE;
        });
        CompletableFuture<StoredObject> put =
                CompletableFuture.supplyAsync(() -> cluster.put(CLIENT, "k", bytes(1, SMALL)));
        offered.join();
        cluster.holders.forEach(cluster::restart);

        assertEnds(put, Failure.ALREADY_EXISTS);
    }

    /** Returns once the offer has been decided. The put does not hear so, and its rounds wait for {@link #backInTouch}. */
    private CompletableFuture<StoredObject> offerUnheard(byte[] bytes) {
        warmUp();
        cluster.loseAnswers(Request::hasOffer);
        cluster.intercept((from, _, request) -> from.equals(CLIENT) && request.hasPrepare() ? backInTouch : AT_ONCE);
        CompletableFuture<StoredObject> put = CompletableFuture.supplyAsync(() -> cluster.put(CLIENT, "k", bytes));
        eventually(() -> assertThat(cluster.metric("a", "store.objects")).isEqualTo(1));
        return put;
    }

    /** Teaches the caller a ballot that the restarted holders will take, and leaves none of them idle. */
    private void warmUp() {
        cluster.holders.forEach(cluster::awaitCaughtUp);
        deleteAll(CLIENT, List.of(cluster.put(CLIENT, "warm-up", bytes(0, 1))));
        eventually(() -> assertThat(cluster.holders).allMatch(node -> cluster.metric(node, "store.objects") == 0));
    }

    /** Returns once holder {@code a} has voted. The put's next round waits for {@link #backInTouch}. */
    private CompletableFuture<StoredObject> putToOneHolder(byte[] bytes) {
        cluster.declineOffers();
        warmUp();
        Set<String> proposedTo = ConcurrentHashMap.newKeySet();
        cluster.intercept((from, to, request) -> {
            if (!from.equals(CLIENT) || backInTouch.isDone()) {
                return lost.test(to, request) ? loss() : AT_ONCE;
            }
            if (request.hasAccept()) {
                proposedTo.add(to);
                return to.equals("a") ? AT_ONCE : loss();
            }
            return proposedTo.isEmpty() || !request.hasPrepare() ? AT_ONCE : backInTouch;
        });
        CompletableFuture<StoredObject> put = CompletableFuture.supplyAsync(() -> cluster.put(CLIENT, "k", bytes));
        eventually(() -> assertThat(cluster.metric("a", "store.objects")).isEqualTo(1));
        return put;
    }

    private StoredObject completeAndRead(byte[] expected) throws IOException {
        StoredObject object = cluster.via("a").stat("k").orElseThrow();
        assertThat(cluster.read("b", object)).isEqualTo(expected);
        return object;
    }

    private void assertEnds(CompletableFuture<StoredObject> put, Failure expected) {
        backInTouch.complete(null);
        assertFails(expected, " k ", () -> Futures.await(put));
    }

    private static CompletableFuture<?> loss() {
        return CompletableFuture.failedFuture(Failure.UNKNOWN.because("lost by the test"));
    }
}
