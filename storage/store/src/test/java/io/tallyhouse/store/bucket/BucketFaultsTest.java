package io.tallyhouse.store.bucket;

import static io.tallyhouse.store.StoreCluster.assertFails;
import static io.tallyhouse.store.StoreCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.util.concurrent.RateLimiter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.membership.ClusterIdentity;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.store.StoreSettings;
import io.tallyhouse.store.bucket.LoopbackBucket.Step;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No fault of a node or of the bucket during a move costs an object. */
class BucketFaultsTest extends BucketCase {
    @Test
    void whileTheBucketIsDownDisksBufferAndOnlyColdReadsFail() throws IOException {
        cluster.startAll();
        StoredObject cold = put("cold", LARGE);
        StoredObject doomed = put("doomed", LARGE);
        awaitMoved(2);

        bucket.stop();
        store().deleteAll(List.of(doomed.version()));
        cluster.holders.forEach(cluster::restart);
        StoredObject buffered = put("buffered", LARGE);
        assertReadable(buffered);
        assertReadable(put("small", SMALL));
        assertThat(store().stat("cold")).contains(cold);
        assertUnreadable(cold, "cannot be used for now");
        assertFails(Failure.UNAVAILABLE, "bucket", () -> store().findIntact(List.of("cold")));
        eventually(() ->
                assertThat(cluster.metric("a", "store.bucket.backlog.bytes")).isEqualTo(LARGE));
        assertThat(cluster.metric("a", "store.bucket.backlog.age.seconds")).isPositive();

        bucket.start();
        awaitMoved(2);
        assertReadable(cold);
        assertReadable(buffered);
    }

    @Test
    void aRequestThatComesWhileItsNodeStopsIsRefusedForNow() {
        BucketClient client = new BucketClient(
                BucketAddress.parse("s3://bucket/cold"),
                () -> ClusterIdentity.NONE,
                new Settings(Map.of("store.bucket.endpoint", bucket.endpoint())),
                new SimpleMeterRegistry());
        client.close();

        assertFails(Failure.UNAVAILABLE, "bucket", client::requireListable);
    }

    @Test
    void aReadOfABucketThatHangsEnds() throws IOException {
        cluster.startAll();
        StoredObject object = put("k", LARGE);
        awaitMoved(1);
        bucket.before(_ -> released.join());

        assertUnreadable(object, "cannot be used for now");
        assertReadable(put("next", LARGE));
    }

    @ParameterizedTest
    @EnumSource(names = {"PUT", "GET", "HEAD"})
    void aMoverCanDieAtEachRequestAndLoseItsDisk(Step step) throws Exception {
        set(StoreSettings.ERASE, 1);
        cluster.startAll();
        holdFirst(step);
        StoredObject object = put("k", LARGE);
        reached.get(1, TimeUnit.MINUTES);

        cluster.stop(moverOf("k"));
        cluster.wipe(moverOf("k"));
        assertReadable(object);
        released.complete(null);
        cluster.start(moverOf("k"));

        cluster.awaitRepaired();
        awaitMoved(1);
        assertReadable(object);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVoteThatOnlyTheMoverCastFreesNothing(boolean ofTheCopy) throws Exception {
        cluster.startAll();
        String mover = moverOf("k");
        cluster.intercept((from, to, request) -> {
            if (from.equals(mover)
                    && proposes(request, write -> write.getClaim() != 0 && write.getInBucket() == ofTheCopy)) {
                reached.complete(null);
            }
            return reached.isDone() && (from.equals(mover) || to.equals(mover))
                    ? CompletableFuture.failedFuture(Failure.UNAVAILABLE.because("cut off by the test"))
                    : CompletableFuture.completedFuture(null);
        });
        StoredObject object = put("k", LARGE);
        reached.get(1, TimeUnit.MINUTES);
        staysSo(() -> assertThat(cluster.metric(mover, "store.bucket.bytes")).isZero());

        cluster.stop(mover);
        cluster.heal();
        String other = mover.equals("a") ? "b" : "a";
        eventually(() -> assertThat(cluster.metric(other, "store.bucket.bytes")).isEqualTo(LARGE));
        cluster.start(mover);

        awaitMoved(1);
        assertReadable(object);
    }

    @Test
    void aSweepSparesACopyThatIsYetToBeRecorded() throws Exception {
        set(StoreSettings.ERASE, 1);
        cluster.startAll();
        holdFirst(Step.GET);
        StoredObject object = put("k", LARGE);
        reached.get(1, TimeUnit.MINUTES);
        List<String> uploaded = bucket.copies();
        staysSo(() -> assertThat(bucket.copies()).hasSize(1));

        released.complete(null);

        awaitMoved(1);
        assertThat(bucket.copies()).isEqualTo(uploaded);
        assertReadable(object);
    }

    @ParameterizedTest
    @EnumSource(names = {"PUT", "GET"})
    void aPausedMoverNeitherRevivesAnObjectNorSpeaksForItsSuccessor(Step step) throws Exception {
        cluster.startAll();
        holdFirst(step);
        StoredObject first = put("k", JUST_LARGE);
        reached.get(1, TimeUnit.MINUTES);
        store().deleteAll(List.of(first.version()));
        StoredObject second = put("k", JUST_LARGE);

        released.complete(null);

        awaitMoved(1);
        assertThat(bucket.copies().getFirst()).endsWith(HexFormat.of().toHexDigits(second.writeId()));
        assertReadable(second);
    }

    @Test
    void aCopyThatReadsBackWrongIsMadeAgain() throws Exception {
        cluster.startAll();
        holdFirst(Step.GET);
        StoredObject object = put("k", LARGE);
        reached.get(1, TimeUnit.MINUTES);
        String bad = damageTheCopy();

        released.complete(null);

        awaitMoved(1);
        assertThat(bucket.copies()).doesNotContain(bad);
        assertReadable(object);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatARebuildForgotWaitsForItsDiskOrForTheOperator(boolean diskReturns) throws IOException {
        set(StoreSettings.ERASE, 1);
        cluster.startAll();
        StoredObject object = put("k", LARGE);
        awaitMoved(1);
        cluster.holders.forEach(cluster::stop);
        Path disk = cluster.backUp("c");
        wipeAll();
        startAndRebuild();

        staysSo(() -> assertThat(total("store.bucket.strays.kept")).isPositive());
        assertThat(bucket.copies()).hasSize(1);

        if (diskReturns) {
            cluster.stop("c");
            cluster.restore("c", disk);
            cluster.start("c");
            eventually(() -> assertThat(total("store.bucket.bytes")).isEqualTo(3.0 * LARGE));
            assertReadable(object);
        } else {
            takeOver("a");
            staysSo(() -> assertThat(bucket.copies()).hasSize(1));
            set(StoreSettings.BUCKET_GIVEN_UP, Instant.now().plusSeconds(60));
            cluster.holders.forEach(cluster::restart);
            awaitMoved(0);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neitherAnEarlierConsentNorAFastClockGivesUpOnARebuild(boolean fastClock) throws IOException {
        set(StoreSettings.ERASE, 1);
        if (fastClock) {
            cluster.clockErrors.put("c", Duration.ofDays(1));
        } else {
            set(StoreSettings.BUCKET_GIVEN_UP, Instant.now().plus(Duration.ofDays(1)));
        }
        cluster.startAll();
        cluster.clockErrors.clear();
        StoredObject object = put("k", JUST_LARGE);
        awaitMoved(1);
        cluster.holders.forEach(cluster::stop);
        set(StoreSettings.REQUEST_TIMEOUT, 1_000);
        for (String node : List.of("a", "b", "d")) {
            cluster.wipe(node);
            cluster.start(node);
        }
        eventually(() ->
                assertThat(cluster.service("a").rebuild(Instant.MIN).join()).isPresent());
        staysSo(() -> assertThat(cluster.metric("a", "store.bucket.strays.kept")
                        + cluster.metric("b", "store.bucket.strays.kept"))
                .isPositive());

        // Its partners become owners again before they have its rows.
        cluster.intercept((_, to, request) -> to.equals("c") && request.hasFeed() && !released.isDone()
                ? CompletableFuture.failedFuture(Failure.UNAVAILABLE.because("refused by the test"))
                : CompletableFuture.completedFuture(null));
        cluster.start("c");
        awaitOwners();
        staysSo(() -> assertThat(bucket.copies()).hasSize(1));
        released.complete(null);

        eventually(() -> assertThat(total("store.bucket.bytes")).isEqualTo(3.0 * JUST_LARGE));
        assertReadable(object);
    }

    @Test
    void aRebuildFromAVoteWithoutBytesTakesThemFromTheBucket() throws Exception {
        cluster.startAll();
        String old = moverOf("k").equals("c") ? "b" : "c";
        holdFirst(Step.GET);
        StoredObject object = put("k", LARGE);
        reached.get(1, TimeUnit.MINUTES);
        cluster.awaitRepaired();
        cluster.stop(old);
        for (Path file : cluster.dataFiles(old)) {
            Files.delete(file);
        }
        Path disk = cluster.backUp(old);
        cluster.start(old);
        released.complete(null);
        awaitMoved(1);

        cluster.holders.forEach(cluster::stop);
        wipeAll();
        cluster.restore(old, disk);
        startAndRebuild();
        eventually(() -> assertThatCode(() -> assertReadable(object)).doesNotThrowAnyException());
        takeOver("a");

        eventually(() -> assertThat(total("store.bucket.bytes")).isEqualTo(3.0 * LARGE));
        assertReadable(object);
    }

    @Test
    void nothingIsLostOrLeftBehindWhileNodesAndTheBucketFailUnderLoad() throws Exception {
        set(StoreSettings.ERASE, 1);
        cluster.startAll();
        Random random = new Random(1);
        Random flaky = new Random(2);
        bucket.before(_ -> {
            if (flaky.nextInt(4) == 0) {
                throw LoopbackBucket.slowDown();
            }
        });
        Future<List<StoredObject>> writer =
                CompletableFuture.supplyAsync(this::writeUntilReleased, Thread::startVirtualThread);
        for (int fault = 0; fault < 6; fault++) {
            String node = cluster.holders.get(random.nextInt(3));
            cluster.stop(node);
            Path old = cluster.backUp(node);
            cluster.start(node);
            double moved = cluster.metric(node, "store.bucket.bytes");
            eventually(
                    () -> assertThat(cluster.metric(node, "store.bucket.bytes")).isGreaterThan(moved));
            cluster.powerOff(node);
            if (fault % 3 == 0) {
                cluster.wipe(node);
            } else if (fault % 3 == 1) {
                cluster.restore(node, old);
            }
            cluster.start(node);
            cluster.awaitCaughtUp(node);
            eventually(() ->
                    assertThat(cluster.metric(node, "store.copies.wanted")).isZero());
        }
        released.complete(null);
        List<StoredObject> kept = writer.get(1, TimeUnit.MINUTES);
        bucket.before(_ -> {});

        cluster.awaitRepaired();
        awaitMoved(store().list("", "", Integer.MAX_VALUE).size());
        assertThat(kept).isNotEmpty();
        for (StoredObject object : kept) {
            assertReadable(object);
        }
    }

    /** Returns the acknowledged objects that it did not try to delete. */
    private List<StoredObject> writeUntilReleased() {
        List<StoredObject> kept = new ArrayList<>();
        RateLimiter pace = RateLimiter.create(15);
        for (int number = 0; !released.isDone(); number++) {
            pace.acquire();
            try {
                if (number % 3 == 0 && !kept.isEmpty()) {
                    store().deleteAll(List.of(kept.removeLast().version()));
                }
                kept.add(put("k" + number, JUST_LARGE));
            } catch (RequestException failure) {
                assertThat(failure.failure()).isIn(Failure.UNAVAILABLE, Failure.UNKNOWN);
            }
        }
        return kept;
    }

    private void wipeAll() throws IOException {
        for (String node : cluster.holders) {
            cluster.wipe(node);
        }
    }

    private void startAndRebuild() {
        set(StoreSettings.REQUEST_TIMEOUT, 1_000);
        cluster.holders.forEach(cluster::start);
        eventually(() ->
                assertThat(cluster.service("a").rebuild(Instant.MIN).join()).isPresent());
    }

    private static boolean proposes(Request request, Predicate<Write> test) {
        return request.getAccept().getProposalsList().stream().anyMatch(proposal -> test.test(proposal.getWrite()));
    }
}
