package io.tallyhouse.store;

import static io.tallyhouse.store.StoreCluster.CLIENT;
import static io.tallyhouse.store.StoreCluster.assertFails;
import static io.tallyhouse.store.StoreCluster.bytes;
import static io.tallyhouse.store.StoreCluster.eventually;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.store.agreement.BallotClock;
import io.tallyhouse.store.disk.Blocks;
import io.tallyhouse.store.disk.Formats;
import io.tallyhouse.store.format.Accept;
import io.tallyhouse.store.format.Keys;
import io.tallyhouse.store.format.Outcome;
import io.tallyhouse.store.format.Payload;
import io.tallyhouse.store.format.Prepare;
import io.tallyhouse.store.format.Proposal;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.store.format.Vote;
import io.tallyhouse.store.format.Write;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A small put in one round trip. Most cases make the offer themselves, so that no round follows and hides its effect. */
class RelayTest extends ThreeNodeTest {
    private static final CompletableFuture<?> AT_ONCE = CompletableFuture.completedFuture(null);
    private static final long OFFERED_ID = 77;

    private final BallotClock ballots = new BallotClock(InstantSource.system());
    private Transport offerer;

    @BeforeEach
    void join() {
        offerer = cluster.network.join("offerer");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", CLIENT})
    void aPutOfANewKeySendsItsBytesOnceToEachHolderAndNoPrepare(String caller) {
        Queue<Request> sent = new ConcurrentLinkedQueue<>();
        cluster.refuse((_, request) ->
                (request.hasOffer() || request.hasAccept() || request.hasPrepare()) && !sent.add(request));

        // An idle node declines, and a slow one is overtaken.
        eventually(() -> {
            sent.clear();
            cluster.put(caller, "k" + ballots.next(), bytes(1, SMALL));
            assertThat(sent)
                    .filteredOn(request -> request.getAccept().getRelayed())
                    .hasSize(2);
            assertThat(sent).hasSize(caller.equals(CLIENT) ? 3 : 2);
        });
    }

    @Test
    void inAStoreThatIsSlowAllOverOnlySomeLatePutsRunRoundsToo() {
        cluster.settings.put(StoreSettings.REQUEST_TIMEOUT.key(), "600000");
        cluster.keepNobodyOut();
        cluster.restart(CLIENT);
        cluster.put(CLIENT, "first", bytes(1, SMALL));
        CompletableFuture<Void> quickAgain = new CompletableFuture<>();
        Set<String> inRounds = ConcurrentHashMap.newKeySet();
        cluster.intercept((from, _, request) -> {
            if (!from.equals(CLIENT) || !(request.hasOffer() || request.hasPrepare())) {
                return AT_ONCE;
            }
            inRounds.addAll(request.getPrepare().getKeysList());
            return quickAgain;
        });

        List<CompletableFuture<StoredObject>> puts = IntStream.range(0, 200)
                .mapToObj(key -> CompletableFuture.supplyAsync(
                        () -> cluster.put(CLIENT, "k" + key, bytes(key, 10)), Thread::startVirtualThread))
                .toList();

        eventually(() -> assertThat(inRounds).hasSizeGreaterThan(32));
        await().during(Duration.ofSeconds(1)).atMost(Duration.ofMinutes(1)).until(() -> inRounds.size() <= 64);
        quickAgain.complete(null);
        assertThat(puts).allMatch(put -> put.join().size() == 10);
    }

    @Test
    void theRelayVotesTooSoOneSilentHolderStopsNothing() throws Exception {
        cluster.keepNobodyOut();
        long ballot = freshBallot();
        cluster.network.isolate("c");
        cluster.refuse((_, request) -> mayStartARepair(request));

        assertThat(offer("a", ballot).get(30, SECONDS)).isEqualTo(Outcome.DECIDED);

        assertThat(cluster.via("b").stat("k").orElseThrow().writeId()).isEqualTo(OFFERED_ID);
    }

    @Test
    void writesThatShareAMessageKeepTheirOwnBallotsAndAnswers() throws Exception {
        cluster.settings.put(StoreSettings.RELAY_GAP.key(), "3600000");
        cluster.keepNobodyOut();
        long ballot = freshBallot();
        Queue<Accept> sent = new ConcurrentLinkedQueue<>();
        cluster.refuse(
                (_, request) -> mayStartARepair(request) || (request.hasAccept() && !sent.add(request.getAccept())));
        for (String node : List.of("b", "c")) {
            promise(node, ballot + 2).get(30, SECONDS);
        }
        assertThat(offer("a", "first", ballot + 1, 9).get(30, SECONDS)).isEqualTo(Outcome.DECIDED);

        CompletableFuture<Outcome> before = offer("a", "before", ballot + 3, 9);
        CompletableFuture<Outcome> overtaken = offer("a", "k", ballot + 1, 9);
        CompletableFuture<Outcome> filling = offer("a", "filling", ballot + 4, 200_000);

        assertThat(List.of(before, overtaken, filling))
                .map(outcome -> outcome.get(30, SECONDS))
                .containsExactly(Outcome.DECIDED, Outcome.DECLINED, Outcome.DECIDED);
        eventually(() -> assertThat(sent).map(Accept::getProposalsCount).containsExactlyInAnyOrder(1, 1, 3, 3));
        Request.Builder lookUp =
                Request.newBuilder().setLookup(Keys.newBuilder().addAllKeys(List.of("before", "k", "filling")));
        eventually(() -> assertThat(call("b", lookUp).join().getVotesList())
                .map(Vote::getBallot)
                .containsExactly(ballot + 3, 0L, ballot + 4));
    }

    @Test
    void oneVoteDecidesNothing() throws Exception {
        stopMaintenance();
        long ballot = freshBallot();
        cluster.intercept((_, to, request) ->
                !request.hasAccept() ? AT_ONCE : to.equals("b") ? promise("a", ballot + 1) : lost());

        assertThat(offer("a", ballot).get(30, SECONDS)).isEqualTo(Outcome.OPEN);
        assertThat(cluster.holders)
                .map(node -> cluster.metric(node, "store.objects"))
                .containsExactly(0.0, 1.0, 0.0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aHolderThatMissedAnObjectCannotReplaceIt(String missedBy) throws Exception {
        stopMaintenance();
        cluster.refuse((to, request) -> to.equals(missedBy) && (request.hasAccept() || request.hasFeed()));
        StoredObject object = cluster.put("c", "k", bytes(1, SMALL));
        cluster.heal();

        assertThat(offer("a", freshBallot()).get(30, SECONDS)).isEqualTo(Outcome.DECLINED);

        cluster.stop("c");
        assertThat(cluster.via("a").stat("k")).contains(object);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aBallotThatARivalDrewTooGetsNoVote(String promisedBy) throws Exception {
        cluster.keepNobodyOut();
        cluster.refuse((to, request) -> to.equals("c") && request.hasAccept());
        long ballot = freshBallot();
        promise(promisedBy, ballot).get(30, SECONDS);

        assertThat(offer("a", ballot).get(30, SECONDS)).isNotEqualTo(Outcome.DECIDED);
        assertThat(cluster.metric("b", "store.objects")).isZero();
    }

    @Test
    void aNodeThatIsKeptOutMakesNoQuorumWithEitherOfTheOthers() throws Exception {
        keepOutC();

        assertThat(offer("c", freshBallot()).get(30, SECONDS)).isEqualTo(Outcome.DECLINED);
        long ballot = freshBallot();
        promise("b", ballot).get(30, SECONDS);
        assertThat(offer("a", ballot).get(30, SECONDS)).isEqualTo(Outcome.DECLINED);
        assertThat(cluster.holders)
                .map(node -> cluster.metric(node, "store.objects"))
                .containsOnly(0.0);
    }

    @Test
    void theOtherTwoGoOnRelayingMeanwhile() throws Exception {
        keepOutC();

        // An idle node declines.
        eventually(() -> assertThat(offer("a", freshBallot()).get(30, SECONDS)).isEqualTo(Outcome.DECIDED));

        for (String node : List.of("a", "b")) {
            assertThat(cluster.metric(node, "store.objects")).isEqualTo(1);
        }
        cluster.heal();
        eventually(() -> assertThat(cluster.metric("c", "store.objects")).isEqualTo(1));
    }

    @Test
    void aNodeThatIsCatchingUpOffersItsWritesToAnother() throws IOException {
        cluster.put("a", "old", bytes(1, SMALL));
        cluster.awaitRepaired();
        cluster.stop("c");
        cluster.wipe("c");
        Queue<Request> sent = new ConcurrentLinkedQueue<>();
        cluster.intercept((from, _, request) -> {
            if (from.equals("c") && (request.hasOffer() || request.hasPrepare())) {
                sent.add(request);
            }
            return from.equals("c") && request.hasFeed() ? lost() : AT_ONCE;
        });
        cluster.start("c");

        // An idle node declines, and a slow one is overtaken.
        eventually(() -> {
            sent.clear();
            cluster.put("c", "k" + ballots.next(), bytes(1, SMALL));
            assertThat(sent).singleElement().matches(Request::hasOffer);
        });

        assertThat(cluster.service("c").isCaughtUp()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOfferThatArrivesAfterThePurgeRevivesNothing(boolean restart) throws Exception {
        long ballot = freshBallot();
        deleteAll("a", List.of(cluster.put("b", "k", bytes(1, SMALL))));
        cluster.awaitRepaired();
        if (restart) {
            cluster.keepNobodyOut();
        }

        assertThat(offer("a", ballot).get(30, SECONDS)).isEqualTo(Outcome.DECLINED);
    }

    @Test
    void ofTwoUploadsAcrossAPartitionOnlyTheMajoritysIsEverRead() throws Exception {
        cluster.keepNobodyOut();
        long ballot = freshBallot();
        CompletableFuture<Void> relayed = new CompletableFuture<>();
        CompletableFuture<Void> late = new CompletableFuture<>();
        cluster.intercept((from, to, request) -> {
            if (from.equals("a") && request.getAccept().getRelayed()) {
                relayed.complete(null);
            }
            return from.equals("a") || to.equals("a") ? late : AT_ONCE;
        });
        CompletableFuture<Outcome> loser = offer("a", ballot);
        relayed.get(30, SECONDS);
        StoredObject winner = cluster.put("b", "k", bytes(2, SMALL));

        late.complete(null);

        assertThat(loser.get(30, SECONDS)).isIn(Outcome.DECLINED, Outcome.OPEN);
        cluster.stop("b");
        for (String node : List.of("a", "c", CLIENT)) {
            assertThat(cluster.via(node).stat("k")).contains(winner);
            assertThat(cluster.read(node, winner)).isEqualTo(bytes(2, SMALL));
        }
    }

    @Test
    void aVoteThatWasLostWithItsDiskDoesNotCountTowardAnAcknowledgement() throws Exception {
        cluster.keepNobodyOut();
        stopMaintenance();
        long ballot = freshBallot();
        CompletableFuture<Void> late = new CompletableFuture<>();
        cluster.intercept((_, to, request) ->
                !request.getAccept().getRelayed() ? AT_ONCE : to.equals("b") ? promise("a", ballot + 1) : late);
        CompletableFuture<Outcome> outcome = offer("a", ballot);
        eventually(() -> assertThat(cluster.metric("b", "store.objects")).isEqualTo(1));
        cluster.stop("b");
        cluster.wipe("b");
        cluster.start("b");
        cluster.awaitCaughtUp("b");

        late.complete(null);

        assertThat(outcome.get(30, SECONDS)).isEqualTo(Outcome.OPEN);
    }

    @Test
    void aPutWhoseOfferMayHaveWonDoesNotSayThatNothingWasStored() {
        ObjectStore caller = impatient();
        cluster.intercept((from, _, request) ->
                !from.equals(CLIENT) ? AT_ONCE : request.hasOffer() ? new CompletableFuture<>() : lost());

        assertFails(Failure.UNKNOWN, "may or may not", () -> caller.put("k", new ByteArrayInputStream(new byte[9])));
    }

    @Test
    void aPutWhoseOfferIsRefusedLateSaysThatNothingWasStored() {
        cluster.restartWith(CLIENT, StoreSettings.REQUEST_TIMEOUT, 1);
        CompletableFuture<Void> late = new CompletableFuture<>();
        cluster.intercept((from, _, request) -> {
            if (!from.equals(CLIENT)) {
                return AT_ONCE;
            } else if (request.hasOffer()) {
                return late.thenCompose(_ -> CompletableFuture.failedFuture(Failure.UNAVAILABLE.because("refused")));
            }
            var _ = late.completeOnTimeout(null, 50, MILLISECONDS);
            return lost();
        });

        assertFails(Failure.UNAVAILABLE, "too few", () -> cluster.put(CLIENT, "k", new byte[9]));
    }

    @Test
    void aPutGoesOnWithoutARelayThatHangs() throws IOException {
        cluster.intercept((_, _, request) -> request.hasOffer() ? new CompletableFuture<>() : AT_ONCE);

        assertThat(cluster.read("a", cluster.put(CLIENT, "k", bytes(1, SMALL)))).isEqualTo(bytes(1, SMALL));
    }

    /** It still answers everything but roll calls, and does not learn that it is out. */
    private void keepOutC() {
        cluster.settings.put(StoreSettings.ABSENCE.key(), "100");
        cluster.holders.forEach(cluster::restart);
        cluster.holders.forEach(cluster::awaitCaughtUp);
        StoreCluster.Interceptor unheard = (from, to, request) ->
                request.hasRollCall() && List.of(from, to).contains("c") ? lost() : AT_ONCE;
        cluster.intercept(unheard);
        cluster.awaitPact("a", "b");
        cluster.intercept(
                (from, to, request) -> mayStartARepair(request) ? lost() : unheard.release(from, to, request));
    }

    /** A holder that finds a vote in a partner's feed before its answer has arrived outbids the relay. */
    private static boolean mayStartARepair(Request request) {
        return request.hasFeed();
    }

    private static CompletableFuture<?> lost() {
        return CompletableFuture.failedFuture(Failure.UNKNOWN.because("lost by the test"));
    }

    /** Above all that the holders have promised, and one that they can promise without another sync. */
    private long freshBallot() {
        for (String node : cluster.holders) {
            ballots.observe(call(node, Request.newBuilder().setFence(0)).join().getClock());
        }
        long ballot = ballots.next();
        Prepare.Builder other = Prepare.newBuilder().setBallot(ballot).addKeys("other");
        cluster.holders.forEach(
                node -> call(node, Request.newBuilder().setPrepare(other)).join());
        return ballot;
    }

    private CompletableFuture<Response> promise(String node, long ballot) {
        return call(
                node,
                Request.newBuilder()
                        .setPrepare(Prepare.newBuilder().setBallot(ballot).addKeys("k")));
    }

    private CompletableFuture<Outcome> offer(String relay, long ballot) {
        return offer(relay, "k", ballot, 9);
    }

    private CompletableFuture<Outcome> offer(String relay, String key, long ballot, int size) {
        Proposal.Builder proposal = Proposal.newBuilder()
                .setKey(key)
                .setWrite(
                        Write.newBuilder().setId(OFFERED_ID).setSize(size).setSha256(ByteString.copyFromUtf8("other")))
                .setPayload(Payload.newBuilder().setBlocks(Blocks.frame(key, 0, new byte[size])));
        return call(
                        relay,
                        Request.newBuilder()
                                .setOffer(Accept.newBuilder().setBallot(ballot).addProposals(proposal)))
                .thenApply(Response::getOutcome);
    }

    private CompletableFuture<Response> call(String node, Request.Builder request) {
        request.setEpoch(cluster.map().placementGroups().getFirst().epoch());
        return offerer.call(node, Service.STORE_DATA, request.build().toByteString(), Duration.ofSeconds(60))
                .thenApply(bytes -> Formats.parse(Response.parser(), bytes));
    }
}
