package io.tallyhouse.store.bucket;

import static com.google.common.io.BaseEncoding.base64;
import static io.tallyhouse.store.StoreCluster.CLIENT;
import static io.tallyhouse.store.StoreCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.store.StoreSettings;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.bucket.LoopbackBucket.Blob;
import io.tallyhouse.store.disk.Surroundings;
import io.tallyhouse.store.format.DiskState;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of a cluster's directories read its files in the bucket, and change none until an operator says so. */
class BucketOwnershipTest extends BucketCase {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldCopiesOfTheDirectoriesNeitherSweepNorDeleteNorMove(boolean blockByBlock) throws IOException {
        set(StoreSettings.ERASE, 1);
        cluster.startAll();
        StoredObject shared = put("shared", JUST_LARGE);
        awaitMoved(1);
        Map<String, Path> copies = new HashMap<>();
        cluster.holders.forEach(cluster::stop);
        for (String node : cluster.holders) {
            copies.put(node, cluster.backUp(node));
        }
        cluster.holders.forEach(cluster::start);
        put("newer", JUST_LARGE);
        awaitMoved(2);
        List<String> live = bucket.copies();
        staysSo(() -> assertThat(bucket.copies()).isEqualTo(live));

        for (String node : cluster.holders) {
            cluster.powerOff(node);
            if (blockByBlock) {
                Files.move(
                        cluster.directory(node).resolve("origin"),
                        copies.get(node).resolve("origin"),
                        StandardCopyOption.REPLACE_EXISTING);
            }
            cluster.restore(node, copies.get(node));
        }
        cluster.holders.forEach(cluster::start);
        cluster.holders.forEach(cluster::awaitCaughtUp);
        assertReadable(shared);
        store().deleteAll(List.of(shared.version()));
        StoredObject own = put("own", JUST_LARGE);
        staysSo(() -> assertThat(bucket.copies()).isEqualTo(live));

        takeOver("b");

        awaitMoved(2);
        assertReadable(own);
        staysSo(() -> assertThat(bucket.copies()).hasSize(2).containsAnyElementsOf(live));
    }

    @ParameterizedTest
    @CsvSource({"b, here", "a, beside"})
    void aCopyOfTheBlocksThatStartsFirstIsKnownByItsSecretOrAddresses(String secret, String address)
            throws IOException {
        cluster.startAll();
        restartWith("a", "here");
        StoredObject shared = put("shared", JUST_LARGE);
        awaitMoved(1);
        restartWith("a", "here");
        awaitOwners();

        restartWith(secret, address);
        store().deleteAll(List.of(shared.version()));

        staysSo(() -> assertThat(bucket.copies()).hasSize(1));
        assertThat(total("store.bucket.owned")).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"owners/elsewhere", "in-use"})
    void newDisksClaimNoPlaceThatOtherNodesHaveUsed(String sign) throws IOException {
        bucket.put("cold/ours/" + sign, new Blob(ByteString.EMPTY, Map.of()));
        cluster.startAll();
        put("k", JUST_LARGE);

        staysSo(() -> assertThat(total("store.bucket.owned")).isZero());

        Blob former = new Blob(ByteString.EMPTY, Map.of("key", "aw=="));
        bucket.put("cold/ours/owners/elsewhere", former);
        takeOver("a");
        assertThat(bucket.get("cold/ours/owners/elsewhere")).isNotEqualTo(former);
    }

    /** As when only some nodes of a trial copy are given a prefix of their own. */
    @Test
    void partnersThatOwnAnotherPrefixGiveNoTitleToThisOne() throws IOException {
        Blob originals = new Blob(ByteString.copyFromUtf8("another-directory 7"), Map.of());
        bucket.put("cold/ours/owners/c", originals);
        set(StoreSettings.BUCKET, "s3://bucket/trial");
        cluster.startAll();
        awaitOwners();

        set(StoreSettings.BUCKET, "s3://bucket/cold");
        cluster.restart("c");
        cluster.awaitCaughtUp("c");
        staysSo(() -> {
            assertThat(cluster.metric("c", "store.bucket.owned")).isZero();
            assertThat(bucket.get("cold/ours/owners/c").content()).isEqualTo(originals.content());
        });

        set(StoreSettings.BUCKET, "s3://bucket/trial/");
        cluster.restart("c");
        awaitOwners();
    }

    @Test
    void norDoThoseThatOwnTheSamePrefixOnAnotherServer() throws IOException {
        cluster.startAll();
        awaitOwners();
        try (LoopbackBucket originals = new LoopbackBucket()) {
            Blob mark =
                    new Blob(ByteString.EMPTY, Map.of("key", base64().encode("another-directory 7".getBytes(UTF_8))));
            cluster.holders.forEach(node -> originals.put("cold/ours/owners/" + node, mark));
            set(StoreSettings.BUCKET_ENDPOINT, originals.endpoint());

            cluster.restart("c");
            cluster.awaitCaughtUp("c");

            staysSo(() -> {
                assertThat(cluster.metric("c", "store.bucket.owned")).isZero();
                assertThat(originals.get("cold/ours/owners/c")).isEqualTo(mark);
            });
        }
    }

    @Test
    void aTakeoverDeposesNoNodeOfItsOwnCluster() throws IOException {
        bucket.put("cold/ours/owners/elsewhere", new Blob(ByteString.EMPTY, Map.of()));
        cluster.startAll();
        takeOver("a");

        // As if a's write had arrived only after b had taken over with its own code.
        Blob deposing = bucket.get("cold/ours/owners/elsewhere");
        bucket.put("cold/ours/owners/b", deposing);
        eventually(() -> assertThat(bucket.get("cold/ours/owners/b")).isNotEqualTo(deposing));
        awaitOwners();
    }

    @Test
    void theOwnerGoesOnWithABucketThatWasEmptied() {
        cluster.startAll();
        put("lost", JUST_LARGE);
        awaitMoved(1);
        cluster.holders.forEach(cluster::stop);
        bucket.copies().forEach(bucket::delete);
        cluster.holders.forEach(node -> bucket.delete("cold/ours/owners/" + node));

        cluster.holders.forEach(cluster::start);
        put("later", JUST_LARGE);
        awaitMoved(1);
    }

    /** That release heeds no marks, so it may begin to move files after its copy has claimed the place. */
    @Test
    void aCopyOfRelease040OwnsNotEvenAnUnusedPlace() throws IOException {
        set(StoreSettings.ERASE, 1);
        cluster.settings.remove(StoreSettings.BUCKET.key());
        cluster.startAll();
        for (String node : cluster.holders) {
            cluster.stop(node);
            cluster.changeState(node, DiskState.Builder::clearOwningDirectory);
        }
        // A new disk gets the bucket first.
        cluster.wipe("c");
        List.of("a", "b").forEach(cluster::start);
        set(StoreSettings.BUCKET, "s3://bucket/cold");
        cluster.start("c");
        cluster.awaitCaughtUp("c");
        staysSo(() -> assertThat(cluster.metric("c", "store.bucket.owned")).isZero());
        cluster.holders.forEach(cluster::restart);
        cluster.holders.forEach(cluster::awaitCaughtUp);
        staysSo(() -> assertThat(total("store.bucket.owned")).isZero());
        takeOver("a");

        StoredObject shared = put("k", JUST_LARGE);
        awaitMoved(1);
        CopyName originals = new CopyName(new Placement(cluster.map()).groupOf("k"), 1, shared.writeId());
        bucket.put("cold/ours/" + originals, new Blob(ByteString.copyFromUtf8("rows"), Map.of("key", "aw==")));
        eventually(() -> assertThat(total("store.bucket.strays.kept")).isPositive());
        bucket.put("cold/ours/" + new CopyName(originals.group(), 2, 1), bucket.get("cold/ours/" + originals));
        staysSo(() -> assertThat(bucket.copies()).hasSize(3));
    }

    @Test
    void norWhileItsOnlyCopiedNodeIsDown() throws IOException {
        cluster.settings.remove(StoreSettings.BUCKET.key());
        cluster.startAll();
        cluster.holders.forEach(cluster::stop);
        cluster.changeState("a", DiskState.Builder::clearOwningDirectory);
        set(StoreSettings.BUCKET, "s3://bucket/cold");

        List.of("b", "c").forEach(cluster::start);
        List.of("b", "c").forEach(cluster::awaitCaughtUp);

        staysSo(() -> assertThat(cluster.metric("b", "store.bucket.owned")).isZero());
    }

    @Test
    void onceTheOperatorHasGivenUpLaterStraysGoUnlessRelease040MadeThem() throws IOException {
        set(StoreSettings.ERASE, 1);
        bucket.put("cold/ours/in-use", new Blob(ByteString.EMPTY, Map.of()));
        cluster.startAll();
        takeOver("a");
        staysSo(this::awaitOwners);
        set(StoreSettings.BUCKET_GIVEN_UP, Instant.now());
        cluster.holders.forEach(cluster::restart);
        staysSo(this::awaitOwners);
        StoredObject object = put("k", JUST_LARGE);
        awaitMoved(1);
        String name = bucket.copies().getFirst();
        Blob late = bucket.get(name);
        store().deleteAll(List.of(object.version()));
        awaitMoved(0);
        staysSo(this::awaitOwners);

        bucket.put(name, late);
        awaitMoved(0);

        staysSo(this::awaitOwners);
        bucket.put(name, new Blob(late.content(), Map.of("key", "aw==")));
        staysSo(() -> assertThat(bucket.copies()).hasSize(1));
    }

    @Test
    void oldDirectoriesFindAFileThatAResendHasMovedAgain() throws IOException {
        set(StoreSettings.ERASE, 1);
        cluster.startAll();
        StoredObject object = put("k", JUST_LARGE);
        awaitMoved(1);
        List<String> first = bucket.copies();
        Map<String, Path> copies = new HashMap<>();
        cluster.holders.forEach(cluster::stop);
        for (String node : cluster.holders) {
            copies.put(node, cluster.backUp(node));
        }
        cluster.holders.forEach(cluster::start);
        put("k", JUST_LARGE);
        eventually(() -> assertThat(bucket.copies()).hasSize(1).isNotEqualTo(first));

        for (String node : cluster.holders) {
            cluster.powerOff(node);
            cluster.restore(node, copies.get(node));
        }
        cluster.holders.forEach(cluster::start);

        eventually(() -> assertThat(store().findIntact(List.of("k"))).containsExactly(Optional.of(object)));
        assertReadable(object);
    }

    private void restartWith(String secret, String address) throws IOException {
        for (String node : cluster.holders) {
            cluster.stop(node);
            Surroundings.note(cluster.directory(node), new ClusterSecret(secret.repeat(32)), address);
        }
        cluster.holders.forEach(cluster::start);
        cluster.holders.forEach(cluster::awaitCaughtUp);
    }

    /** The archive has the directories of four holders, and the bucket to which they had moved one object of zeros. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatRelease040MovedIsReadAndItsCopiedDirectoriesOwnNothing(boolean blockByBlock) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(Path.of("src/test/released-buckets/0.4.0.zip"));
                Stream<Path> files = Files.walk(archive.getPath(""))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (file.startsWith("cold")) {
                    bucket.put(
                            file.toString(),
                            new Blob(ByteString.copyFrom(Files.readAllBytes(file)), Map.of("key", "aw==")));
                } else {
                    Path target = cluster.directory(file.toString());
                    Files.createDirectories(target.getParent());
                    Files.copy(file, target);
                }
            }
        }
        if (blockByBlock) {
            // In such a copy, as in the original, the files are older than what they tell of.
            for (String node : cluster.holders) {
                cluster.changeState(
                        node, state -> state.clearOwningDirectory().setLogErasedAtMs(System.currentTimeMillis()));
            }
        }
        cluster.startAll();
        StoredObject object = store().stat("k").orElseThrow();
        assertThat(cluster.read(CLIENT, object)).isEqualTo(new byte[JUST_LARGE]);

        store().deleteAll(List.of(object.version()));
        staysSo(() -> assertThat(bucket.copies()).hasSize(1));
        takeOver("a");
        awaitMoved(0);
    }
}
