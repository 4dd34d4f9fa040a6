package io.tallyhouse.store;

import static io.tallyhouse.store.StoreCluster.assertFails;
import static io.tallyhouse.store.StoreCluster.bytes;
import static io.tallyhouse.store.StoreCluster.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.common.io.ByteStreams;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.SizedVersion;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.store.disk.Blocks;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskUseTest extends ThreeNodeTest {
    @Test
    void compactionFreesDeletedBytesAndKeepsTheRestReadable() throws IOException {
        List<StoredObject> objects = putMany("a", "k/", 1_000);
        cluster.awaitRepaired();
        assertThat(cluster.dataFiles("a")).hasSizeLessThan(5);
        List<StoredObject> kept =
                objects.stream().filter(object -> object.key().endsWith("7")).toList();

        deleteAll("a", objects.stream().filter(object -> !kept.contains(object)).toList());

        eventually(() -> {
            for (StoredObject object : kept) {
                assertThat(cluster.read("a", object)).isEqualTo(contentOf(object.key()));
            }
            assertThat(cluster.dataBytes("a")).isEqualTo(kept.size() * Blocks.framedSize(SMALL));
        });
        assertThat(cluster.metric("a", "store.copies.damaged")).isZero();
        cluster.restart("a");
        for (StoredObject object : kept) {
            assertThat(readOwnCopy("a", object)).isEqualTo(contentOf(object.key()));
        }
    }

    @Test
    void oneDeletedObjectAmongManyLeavesTheDiskInTime() throws IOException {
        List<StoredObject> objects = putMany("a", "k/", 100);
        cluster.awaitRepaired();
        deleteAll("a", objects.subList(0, 1));
        assertThat(cluster.dataBytes("a")).isEqualTo(100 * Blocks.framedSize(SMALL));

        cluster.restartWith("a", StoreSettings.ERASE, 1);

        eventually(() -> assertThat(cluster.dataBytes("a")).isEqualTo(99 * Blocks.framedSize(SMALL)));
        assertThat(readOwnCopy("a", objects.getLast()))
                .isEqualTo(contentOf(objects.getLast().key()));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.9, 1_000})
    void aDiskThatIsFullOrNearlySoGivesBackALittleGarbageToo(double reserveOverFree) throws IOException {
        List<StoredObject> objects = putMany("a", "k/", 100);
        cluster.awaitRepaired();
        deleteAll("a", objects.subList(0, 2));
        assertThat(cluster.dataBytes("a")).isEqualTo(100 * Blocks.framedSize(SMALL));

        long free = cluster.directory("a").toFile().getUsableSpace();
        cluster.restartWith("a", StoreSettings.RESERVED_BYTES, (long) (free * reserveOverFree));

        eventually(() -> assertThat(cluster.dataBytes("a")).isEqualTo(98 * Blocks.framedSize(SMALL)));
        for (StoredObject object : objects.subList(2, 100)) {
            assertThat(readOwnCopy("a", object)).isEqualTo(contentOf(object.key()));
        }
    }

    @Test
    void aDeletedKeyAndItsBytesLeaveEveryFileThoughADamagedObjectKeepsTheirPack() throws IOException {
        StoredObject secret = cluster.put("a", "data/person=Quetzalcoatl/1", "Tlaloc".getBytes(UTF_8));
        cluster.put("a", "damaged", "kept, though hurt".getBytes(UTF_8));
        cluster.awaitRepaired();
        for (String node : cluster.holders) {
            cluster.restartWith(node, StoreSettings.ERASE, 1);
            eventually(() -> assertThat(filesWith(cluster.directory(node).resolve("redo"), "hurt"))
                    .isEmpty());
        }
        cluster.holders.forEach(cluster::awaitCaughtUp);
        for (String node : cluster.holders) {
            Path pack = filesWith(cluster.directory(node).resolve("packs"), "Tlaloc")
                    .getFirst();
            Files.writeString(pack, Files.readString(pack, ISO_8859_1).replace("hurt", "HURT"), ISO_8859_1);
        }

        deleteAll("a", List.of(secret));

        for (String text : List.of("Tlaloc", "Quetzalcoatl")) {
            eventually(() -> assertThat(filesWith(cluster.directory("a"), text)).isEmpty());
        }
        assertThat(filesWith(cluster.directory("a").resolve("packs"), "kept, though HURT"))
                .hasSize(1);
    }

    /** Files come and go meanwhile. */
    private static List<Path> filesWith(Path directory, String text) {
        return Streams.stream(com.google.common.io.Files.fileTraverser().breadthFirst(directory.toFile()))
                .map(File::toPath)
                .filter(file -> {
                    try {
                        return Files.readString(file, ISO_8859_1).contains(text);
                    } catch (IOException goneOrADirectory) {
                        return false;
                    }
                })
                .toList();
    }

    @Test
    void aStartWithAFastClockPutsOffNeitherErasureNorTheScrub() throws IOException {
        cluster.clockErrors.put("a", Duration.ofDays(30));
        eventually(
                () -> assertThat(cluster.metric("a", "store.scrub.age.seconds")).isLessThan(3_600));
        List<StoredObject> objects = new ArrayList<>(putMany("a", "early/", 10));
        cluster.clockErrors.clear();
        objects.addAll(putMany("b", "late/", 10));
        cluster.awaitRepaired();

        deleteAll("a", List.of(objects.getFirst(), objects.getLast()));

        for (String node : cluster.holders) {
            cluster.restartWith(node, StoreSettings.ERASE, 1);
            eventually(() -> assertThat(cluster.dataBytes(node)).isEqualTo(18 * Blocks.framedSize(SMALL)));
        }
        eventually(
                () -> assertThat(cluster.metric("a", "store.scrub.age.seconds")).isPositive());
    }

    @ParameterizedTest
    @ValueSource(ints = {SMALL, LARGE})
    void aFullNodeAndOneCopyServeReadsWhileTheThirdIsDead(int size) throws IOException {
        cluster.restartWith("c", StoreSettings.RESERVED_BYTES, Long.MAX_VALUE);
        StoredObject object = cluster.put("a", "k", bytes(1, size));
        eventually(() -> assertThat(cluster.metric("c", "store.copies.wanted")).isEqualTo(1));

        cluster.stop("b");

        assertThat(cluster.via("c")
                        .readWhole(new SizedVersion("k", object.writeId(), size))
                        .toByteArray())
                .isEqualTo(bytes(1, size));
        assertFails(
                Failure.UNAVAILABLE, "too few intact copies", () -> impatient().stat("k"));
    }

    @ParameterizedTest
    @ValueSource(ints = {SMALL, LARGE})
    void soTheyDoIfTheFullNodeHadYetToHearOfTheObject(int size) throws IOException {
        cluster.keepNobodyOut();
        cluster.stop("c");
        StoredObject object = cluster.put("a", "k", bytes(1, size));
        cluster.stop("b");

        cluster.restartWith(
                "c",
                StoreSettings.RESERVED_BYTES,
                cluster.directory("c").toFile().getUsableSpace() * 7 / 5);

        assertThat(cluster.metric("c", "store.disk.full")).isEqualTo(1);
        assertThat(cluster.read("a", object)).isEqualTo(bytes(1, size));
        StoredObject result = cluster.put("a", ObjectStore.QUERY_RESULTS + "page", bytes(2, size));
        assertThat(cluster.read("c", result)).isEqualTo(bytes(2, size));
        cluster.put("a", "table/rendered/manifest", bytes(3, size));
        assertFails(
                Failure.UNAVAILABLE, "disk is full", () -> cluster.put("a", "table/data/rendered/x", bytes(3, size)));
        assertFails(Failure.UNAVAILABLE, "disk is full", () -> cluster.put("a", "refused", bytes(2, SMALL)));
    }

    @Test
    void fullDisksRefuseNewObjectsButServeReadsAndDeletes() throws IOException {
        StoredObject kept = cluster.put("a", "kept", bytes(1, LARGE));
        StoredObject deleted = cluster.put("a", "deleted", bytes(1, SMALL));
        cluster.awaitRepaired();
        cluster.restartWith("c", StoreSettings.RESERVED_BYTES, Long.MAX_VALUE);
        StoredObject onTwo = cluster.put("c", "on two", bytes(2, SMALL));
        cluster.restartWith("b", StoreSettings.RESERVED_BYTES, Long.MAX_VALUE);

        assertFails(Failure.UNAVAILABLE, "disk is full", () -> cluster.put("a", "refused", bytes(1, SMALL)));
        assertFails(Failure.UNAVAILABLE, "disk is full", () -> cluster.put("a", "refused", bytes(1, LARGE)));
        deleteAll("b", List.of(deleted));
        assertThat(cluster.via("c").list("", "", 10)).containsExactly(kept, onTwo);
        assertThat(cluster.via("c").stat("on two")).contains(onTwo);
        assertThat(cluster.read("b", kept)).isEqualTo(bytes(1, LARGE));
        assertThat(cluster.metric("c", "store.disk.full")).isEqualTo(1);

        cluster.restart("b");
        cluster.restart("c");
        cluster.awaitRepaired();
        assertThat(readOwnCopy("c", onTwo)).isEqualTo(bytes(2, SMALL));
    }

    @Test
    void aNodeWhoseWritesFailKeepsAnsweringAndWritesAgainWhenItCan() throws IOException {
        StoredObject before = cluster.put("a", "before", bytes(1, LARGE));
        cluster.awaitRepaired();
        cluster.stop("c");
        Path packs = cluster.directory("a").resolve("packs");
        Files.delete(packs);

        ObjectStore caller = impatient();
        assertFails(Failure.UNKNOWN, "may or may not", () -> caller.put("k", new ByteArrayInputStream(new byte[9])));
        assertThat(cluster.via("a").stat("before")).contains(before);

        Files.createDirectory(packs);
        assertThat(readOwnCopy("a", cluster.put("a", "k", new byte[9]))).isEqualTo(new byte[9]);
    }

    @Test
    void uploadsThatNeverBecomeObjectsLeaveNoFiles() throws IOException {
        cluster.put("a", "k", bytes(1, LARGE));
        cluster.awaitRepaired();
        assertFails(Failure.ALREADY_EXISTS, "other content", () -> cluster.put("a", "k", bytes(2, LARGE)));
        eventually(() -> assertThat(cluster.dataFiles("a")).hasSize(1));

        cluster.refuse((_, request) -> request.hasPrepare() || request.hasDiscardUpload());
        ObjectStore dying = impatient();
        assertFails(Failure.UNAVAILABLE, "too few", () -> dying.put("x", new ByteArrayInputStream(bytes(2, LARGE))));
        eventually(() -> assertThat(cluster.dataBytes("b")).isEqualTo(2 * Blocks.framedSize(LARGE)));
        cluster.restart("a");
        cluster.clockErrors.put("b", Duration.ofHours(1));

        eventually(() -> assertThat(cluster.dataFiles("a")).hasSize(1));
        eventually(() -> assertThat(cluster.dataFiles("b")).hasSize(1));
    }

    @Test
    void aHolderThatMissesItsVoteKeepsNoSecondFile() {
        cluster.refuse((to, request) -> to.equals("c") && request.hasAccept());

        cluster.put("a", "k", bytes(1, LARGE));

        cluster.awaitRepaired();
        eventually(() -> assertThat(cluster.dataFiles("c")).hasSize(1));
    }

    @Test
    void anUploadReadsOnlyALittleAheadOfTheDisksAndOutrunsASilentNode() throws IOException {
        int size = 40 << 20;
        cluster.network.isolate("c");
        AtomicLong mostAhead = new AtomicLong();
        InputStream content = new ByteArrayInputStream(new byte[size]) {
            @Override
            public synchronized int read(byte[] target, int offset, int length) {
                try {
                    if (pos % Blocks.CHUNK_BYTES == 0) {
                        mostAhead.accumulateAndGet(pos - cluster.dataBytes("b"), Math::max);
                    }
                } catch (IOException problem) {
                    throw new UncheckedIOException(problem);
                }
                return super.read(target, offset, length);
            }
        };

        StoredObject object = cluster.via("a").put("k", content);

        assertThat(mostAhead.get()).isLessThanOrEqualTo(3 * Blocks.CHUNK_BYTES);
        assertThat(ByteStreams.exhaust(cluster.via("b").read(object, 0, size))).isEqualTo(size);
    }
}
