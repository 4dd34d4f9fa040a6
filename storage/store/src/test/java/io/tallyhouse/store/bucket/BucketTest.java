package io.tallyhouse.store.bucket;

import static io.tallyhouse.store.StoreCluster.CLIENT;
import static io.tallyhouse.store.StoreCluster.assertFails;
import static io.tallyhouse.store.StoreCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.store.StoreSettings;
import io.tallyhouse.store.Uploader;
import io.tallyhouse.store.bucket.LoopbackBucket.Blob;
import io.tallyhouse.store.bucket.LoopbackBucket.Step;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Objects go to the bucket, are read from it and leave it. */
class BucketTest extends BucketCase {
    @Test
    void largeObjectsMoveAreReadByRangeAndAreDeleted() throws IOException {
        cluster.startAll();
        List<StoredObject> objects =
                List.of(put("../é//" + "k".repeat(1000), JUST_LARGE), put("even", 2 << 20), put("parts", IN_PARTS));
        awaitMoved(3);
        StoredObject small = put("small", Uploader.PACKED_BYTES);

        Random random = new Random(1);
        for (StoredObject object : objects) {
            assertReadable(object);
            byte[] content = contentOf(object.key(), object.size());
            for (int read = 0; read < 10; read++) {
                int from = random.nextInt(content.length);
                int length = random.nextInt(Math.min(LARGE, content.length - from) + 1);
                try (InputStream range =
                        cluster.via("b").read(object, from, read % 2 == 0 ? length : content.length - from)) {
                    assertThat(range.readNBytes(length)).isEqualTo(Arrays.copyOfRange(content, from, from + length));
                }
            }
            assertThat(store().stat(object.key())).contains(object);
            assertThat(store().findIntact(List.of(object.key()))).containsExactly(Optional.of(object));
        }
        assertThat(put("even", 2 << 20)).isEqualTo(objects.get(1));
        assertFails(Failure.ALREADY_EXISTS, "other content", () -> put("even", LARGE));
        eventually(() -> assertThat(cluster.metric("a", "store.object.bytes")).isEqualTo((double) small.size()));

        store().deleteAll(objects.stream().map(StoredObject::version).toList());

        eventually(() -> assertThat(bucket.copies()).isEmpty());
        eventually(() -> assertThat(total("store.bucket.bytes")).isZero());
        assertFails(Failure.NOT_FOUND, "deleted", () -> assertReadable(objects.getFirst()));
    }

    @Test
    void aYoungObjectStaysUntilTheDisksAreNearlyFull() throws IOException {
        set(StoreSettings.BUCKET_AFTER, 3600);
        cluster.startAll();
        StoredObject object = put("k", LARGE);
        staysSo(() -> assertThat(bucket.copies()).isEmpty());
        assertThat(total("store.bucket.backlog.age.seconds")).isZero();

        set(StoreSettings.RESERVED_BYTES, Long.MAX_VALUE / 4);
        cluster.holders.forEach(cluster::restart);

        awaitMoved(1);
        assertReadable(object);
    }

    @Test
    void aReaderFollowsAnObjectThatMovesUnderIt() throws IOException {
        cluster.startAll();
        holdFirst(Step.PUT);
        StoredObject object = put("k", LARGE);
        try (InputStream content = store().read(object, 0, LARGE)) {
            byte[] start = content.readNBytes(100);
            released.complete(null);
            awaitMoved(1);

            assertThat(Bytes.concat(start, content.readAllBytes())).isEqualTo(contentOf("k", LARGE));
        }
    }

    @Test
    void aHolderThatDoesNotSeeTheCopyKeepsItsOwn() throws IOException {
        cluster.startAll();
        awaitOwners();
        try (LoopbackBucket another = new LoopbackBucket()) {
            // As on a server to which the prefix was copied. Without these, the mover would own and move nothing.
            for (String node : List.of("a", "b", "c")) {
                another.put("cold/ours/owners/" + node, bucket.get("cold/ours/owners/" + node));
            }
            set(StoreSettings.BUCKET_ENDPOINT, another.endpoint());
            cluster.restart(moverOf("k"));
            cluster.awaitRepaired();
            staysSo(() -> assertThat(total("store.recovering")).isZero());
            StoredObject object = put("k", LARGE);

            eventually(() -> assertThat(total("store.bucket.missing")).isGreaterThan(4));

            assertThat(total("store.object.bytes")).isGreaterThanOrEqualTo(2.0 * LARGE);
            assertReadable(object);
        }
    }

    @Test
    void damageAndLossInTheBucketAreReported() throws IOException {
        cluster.startAll();
        StoredObject object = put("k", LARGE);
        awaitMoved(1);

        Blob sound = bucket.get(bucket.copies().getFirst());
        String copy = damageTheCopy();
        assertUnreadable(object, "damaged bytes");
        assertThatThrownBy(() -> cluster.read(CLIENT, object)).hasMessageContaining("damaged bytes");
        assertThat(store().findIntact(List.of("k"))).containsExactly(Optional.empty());
        bucket.put(copy, sound);
        assertThat(store().findIntact(List.of("k"))).containsExactly(Optional.of(object));

        bucket.delete(copy);
        assertUnreadable(object, "has lost");
        assertThat(store().findIntact(List.of("k"))).containsExactly(Optional.empty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyThatTheServerCannotReadIsToldFromAnOutage(boolean hasNeighbour) throws IOException {
        cluster.startAll();
        StoredObject object = put("k", JUST_LARGE);
        awaitMoved(1);
        String copy = bucket.copies().getFirst();
        if (hasNeighbour) {
            put("neighbour", JUST_LARGE);
            awaitMoved(2);
        }
        cluster.restartWith(CLIENT, StoreSettings.REQUEST_TIMEOUT, 1_000);

        bucket.refuse((step, _) -> step == Step.GET);
        eventually(() -> assertThatThrownBy(() -> cluster.read(CLIENT, object)).hasMessageContaining("for now"));
        assertThatThrownBy(() -> store().findIntact(List.of("k"))).hasMessageContaining("for now");

        bucket.refuse((step, request) -> step == Step.GET && request.contains(copy), LoopbackBucket::internalError);
        assertThat(store().findIntact(List.of("k"))).containsExactly(Optional.empty());
        bucket.refuse((_, request) -> request.contains(copy), LoopbackBucket::internalError);
        assertThat(store().findIntact(List.of("k"))).containsExactly(Optional.empty());

        AtomicInteger refusals = new AtomicInteger(4);
        bucket.refuse((_, request) -> request.contains(copy) && refusals.getAndDecrement() > 0);
        assertThat(store().findIntact(List.of("k"))).containsExactly(Optional.of(object));
    }

    @Test
    void aThrottledCopyCountsAsDamagedOnlyAfterALongTime() {
        cluster.startAll();
        put("k", JUST_LARGE);
        awaitMoved(1);
        String copy = bucket.copies().getFirst();
        cluster.restartWith(CLIENT, StoreSettings.REQUEST_TIMEOUT, 300);

        bucket.refuse((_, request) -> request.contains(copy));

        assertThatThrownBy(() -> store().findIntact(List.of("k"))).isInstanceOf(RequestException.class);
        await().atMost(Duration.ofMinutes(2))
                .ignoreExceptions()
                .until(() -> store().findIntact(List.of("k")).getFirst().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendingAnObjectAgainMendsItsCopy(boolean lost) throws IOException {
        cluster.startAll();
        StoredObject object = put("k", JUST_LARGE);
        awaitMoved(1);
        String copy = damageTheCopy();
        if (lost) {
            bucket.delete(copy);
        }

        assertThat(put("k", JUST_LARGE)).isEqualTo(object);

        assertReadable(object);
        awaitMoved(1);
        assertReadable(object);
    }

    @Test
    void oneNearlyFullNodeHasItsPartnersMoveYoungObjects() {
        set(StoreSettings.BUCKET_AFTER, 3600);
        cluster.startAll();
        put("k", JUST_LARGE);
        cluster.awaitRepaired();

        cluster.restartWith(moverOf("k").equals("a") ? "b" : "a", StoreSettings.RESERVED_BYTES, Long.MAX_VALUE / 4);

        awaitMoved(1);
    }

    @Test
    void aFailedUploadInPartsIsAbortedWithoutASweep() {
        cluster.startAll();
        CompletableFuture<Void> aborted = new CompletableFuture<>();
        bucket.before(step -> {
            if (step == Step.ABORT) {
                aborted.complete(null);
            }
            if (step == Step.COMPLETE || step == Step.HEAD) {
                reached.complete(null);
                throw LoopbackBucket.slowDown();
            }
        });
        StoredObject object = put("parts", IN_PARTS);
        eventually(() -> assertThat(reached).isDone());

        // The object stays, and no holder can look for its copies, so only the mover can abort.
        eventually(() -> assertThat(aborted).isDone());
        bucket.before(_ -> {});
        store().deleteAll(List.of(object.version()));

        eventually(() -> assertThat(bucket.unfinishedUploads()).isZero());
    }

    @Test
    void anUploadThatHangsHoldsUpNoOther() {
        cluster.startAll();
        holdFirst(Step.PUT);
        put("k", JUST_LARGE);
        eventually(() -> assertThat(reached).isDone());
        String key = IntStream.range(0, 100)
                .mapToObj(number -> "k" + number)
                .filter(other -> moverOf(other).equals(moverOf("k")))
                .findFirst()
                .orElseThrow();

        StoredObject later = put(key, JUST_LARGE + 1);

        eventually(() -> assertThat(total("store.bucket.bytes")).isEqualTo(3.0 * later.size()));
    }

    @Test
    void repairAndMovesCopyNoBytes() throws IOException {
        cluster.startAll();
        StoredObject object = put("k", LARGE);
        awaitMoved(1);
        bucket.stop();

        cluster.stop("b");
        cluster.wipe("b");
        cluster.start("b");
        cluster.awaitRepaired();
        cluster.beginMove("a", "d");
        cluster.tellAll();
        cluster.endMoves();
        cluster.tellAll();
        eventually(() -> assertThat(cluster.metric("a", "store.objects")).isZero());

        bucket.start();
        assertThat(cluster.metric("d", "store.bucket.bytes")).isEqualTo(LARGE);
        staysSo(() -> assertReadable(object));
        store().deleteAll(List.of(object.version()));
        awaitMoved(0);
    }

    @Test
    void aSweepTakesOnlyThisClustersStrays() throws IOException {
        set(StoreSettings.ERASE, 1);
        cluster.startAll();
        bucket.before(step -> {
            if ((step == Step.COMPLETE || step == Step.ABORT) && !released.isDone()) {
                reached.complete(null);
                throw LoopbackBucket.slowDown();
            }
        });
        StoredObject object = put("k", JUST_LARGE);
        awaitMoved(1);
        String stray = bucket.copies().getFirst();
        Blob blob = bucket.get(stray);
        StoredObject unfinished = put("parts", IN_PARTS);
        eventually(() -> assertThat(reached).isDone());
        assertThat(bucket.unfinishedUploads()).isPositive();
        store().deleteAll(List.of(object.version(), unfinished.version()));
        released.complete(null);
        awaitMoved(0);

        String ofAnother = stray.replace("/ours/", "/ours2/");
        String ofNoNode = stray.replaceAll("-.*", "-0123456789abcdef");
        bucket.put(ofAnother, blob);
        bucket.put(ofNoNode, new Blob(blob.content(), Map.of()));
        bucket.put(stray, blob);
        bucket.beginUpload(ofNoNode);
        eventually(() -> assertThat(total("store.bucket.strays.kept")).isEqualTo(1));

        eventually(() -> assertThat(bucket.unfinishedUploads()).isZero());
        staysSo(() -> assertThat(bucket.copies()).containsExactlyInAnyOrder(ofAnother, ofNoNode));
    }

    @Test
    void wrongSettingsAreReportedAtTheStart() {
        cluster.startAll();
        put("k", LARGE);
        awaitMoved(1);
        cluster.stop("a");

        assertStartFails("s3://absent/cold", "cannot use the bucket s3://absent/cold/");
        set(StoreSettings.BUCKET, "s3://bucket/other");
        List.of(CLIENT, "d").forEach(cluster::restart);
        assertStartFails("s3://bucket/other", "s3://bucket/other/ours/in-use is missing");
        assertStartFails("", "needs store.bucket.url");
        assertStartFails("bucket", "s3://bucket/prefix");
        System.setProperty(LoopbackBucket.SECRET, "wrong");
        assertStartFails("s3://bucket/cold", "403");
    }

    private void assertStartFails(String url, String reason) {
        set(StoreSettings.BUCKET, url);
        assertThatThrownBy(() -> cluster.restart("a")).hasMessageContaining(reason);
    }
}
