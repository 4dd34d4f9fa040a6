package io.tallyhouse.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.DiskMark;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.disk.Blocks;
import io.tallyhouse.store.disk.Index;
import io.tallyhouse.store.disk.IndexDatabase;
import io.tallyhouse.store.disk.LocalCopies;
import io.tallyhouse.store.disk.PackCompactor;
import io.tallyhouse.store.disk.RecentVotes;
import io.tallyhouse.store.disk.Section;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.disk.Syncer;
import io.tallyhouse.store.format.FeedEntry;
import io.tallyhouse.store.format.Payload;
import io.tallyhouse.store.format.Proposal;
import io.tallyhouse.store.format.Read;
import io.tallyhouse.store.format.Row;
import io.tallyhouse.store.format.Write;
import io.tallyhouse.store.repair.Acknowledgements;
import io.tallyhouse.store.repair.TombstoneSweeper;
import io.tallyhouse.transport.InProcessNetwork;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One real disk, with no partner to make good what it loses, against a map of what it has acknowledged. */
class PowerLossTest {
    private static final Settings SETTINGS = new Settings(Map.of(StoreSettings.LOG_BYTES.key(), "100000"));

    private final Coordinator coordinator = Coordinator.create(
            new InProcessNetwork().join("a"),
            Placement.following(new TestMap(List.of("a"), List.of(List.of("a")))),
            SETTINGS,
            InstantSource.system());
    private final Random random = new Random(0);
    private final SyncedImage image = new SyncedImage(random);
    private Map<String, Proposal> acknowledged = new TreeMap<>();
    /** What the disk may hold instead, from a failed batch until a good one. */
    private final List<Map<String, Proposal>> inDoubt = new ArrayList<>();

    private StoreDisk disk;

    @TempDir
    Path root;

    @AfterEach
    void close() throws IOException {
        disk.close();
        Files.delete(DiskMark.fileFor(directory()));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void whatWasAcknowledgedOutlivesFailedSyncsCrashesAndLossesOfPower(long seed) throws IOException {
        random.setSeed(seed);
        open(image);
        for (int life = 0; life < 25; life++) {
            for (int steps = random.nextInt(40); steps > 0; steps--) {
                if (random.nextInt(8) == 0) {
                    image.failAfter(random.nextBoolean() ? random.nextInt(3) : Integer.MAX_VALUE);
                }
                step();
            }
            assertThat(contents()).isEqualTo(acknowledged);
            disk.close();
            if (random.nextInt(3) > 0) {
                image.cutPower(directory());
            }
            image.failAfter(Integer.MAX_VALUE);
            open(image);

            inDoubt.add(acknowledged);
            acknowledged = contents();
            assertThat(inDoubt).contains(acknowledged);
            assertThat(disk.index().state().getRecovering()).isFalse();
            inDoubt.clear();
        }
    }

    @Test
    void aBatchOfSmallObjectsCostsOneSync() {
        open(image);
        int before = image.syncs();

        vote(List.of(put("a", 1_000), put("b", 1_000)));

        assertThat(image.syncs()).isEqualTo(before + 1);
    }

    @Test
    void soDoesABurstOfThemWhichOutgrowsTheLogsBuffer() throws IOException {
        open(image);
        int before = image.syncs();

        vote(IntStream.range(0, 500)
                .mapToObj(number -> put("k" + number, 5_000))
                .toList());

        assertThat(image.syncs()).isEqualTo(before + 1);
        disk.close();
        image.cutPower(directory(), () -> 0);
        open(image);
        assertThat(contents()).isEqualTo(acknowledged);
    }

    @Test
    void aBatchThatIsLargerThanALapIsReplayed() throws IOException {
        open(image);
        vote(IntStream.range(0, 3_000)
                .mapToObj(number -> put("k".repeat(200) + number, 10))
                .toList());
        disk.close();
        image.cutPower(directory());

        open(image);

        assertThat(contents()).isEqualTo(acknowledged);
    }

    @Test
    void anUnsyncedBatchThatARestartShowsIsNotLostLater() throws IOException {
        open(image);
        failToSync(() -> vote(List.of(put("a", 1_000))));
        disk.close();
        open(image);
        assertThat(contents()).containsOnlyKeys("a");

        disk.close();
        image.cutPower(directory(), () -> 0);
        open(image);

        assertThat(contents()).containsOnlyKeys("a");
    }

    @Test
    void aFailedBatchAtTheEndOfALapDoesNotHideTheNextLap() throws IOException {
        open(image);
        failToSync(() -> vote(List.of(put("failed", 1_000))));
        disk.log().startErasing();
        vote(List.of(put("a", 1_000)));

        disk.close();
        open(image);

        assertThat(contents()).containsOnlyKeys("a");
    }

    @Test
    void norDoesOneAtItsStart() throws IOException {
        open(image);
        disk.log().startErasing();
        failToSync(() -> vote(List.of(put("failed", 1_000))));
        disk.log().checkpoint();
        vote(List.of(put("a", 1_000)));
        disk.log().checkpoint();

        disk.close();
        open(image);

        assertThat(contents()).containsOnlyKeys("a");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDamagedLogLeavesAnOldDiskThatKnowsIt(boolean reboots) throws IOException {
        open(image);
        vote(List.of(put("a", 1_000)));
        Map<String, Proposal> old = acknowledged;
        vote(List.of(put("damaged", 1_000)));
        vote(List.of(put("c", 1_000)));
        disk.close();
        Path log = directory().resolve("redo/0");
        Files.writeString(log, Files.readString(log, ISO_8859_1).replace("damaged", "DAMAGED"), ISO_8859_1);
        if (reboots) {
            Files.delete(DiskMark.fileFor(directory()));
        }

        open(image);

        assertThat(contents()).isEqualTo(old);
        assertThat(disk.index().state().getLost()).isTrue();
    }

    @Test
    void aLogThatCannotBeReadLeavesAnOldDiskIfPartnersHaveTheRest() throws IOException {
        open(image);
        vote(List.of(put("a", 1_000)));
        Map<String, Proposal> old = acknowledged;
        vote(List.of(put("unreadable", 1_000)));
        disk.close();
        Files.delete(DiskMark.fileFor(directory()));
        Path log = directory().resolve("redo/0");
        byte[] whole = Files.readAllBytes(log);
        int unreadable = new String(whole, ISO_8859_1).indexOf("unreadable");
        // The replay syncs first, and then its reads beyond this point fail.
        Syncer cutting = (path, file) -> {
            if (path.equals(log) && file.size() == whole.length) {
                file.truncate(unreadable);
            }
        };
        assertThatThrownBy(() -> open(cutting)).hasMessageContaining("cannot read");
        Files.write(log, whole);

        Coordinator withPartner = Coordinator.create(
                new InProcessNetwork().join("a"),
                Placement.following(new TestMap(List.of("a", "b"), List.of(List.of("a", "b")))),
                SETTINGS,
                InstantSource.system());
        disk = StoreDisk.open(directory(), false, withPartner, SETTINGS, cutting);

        assertThat(contents()).isEqualTo(old);
        assertThat(disk.index().state().getLost()).isTrue();
        disk.close();
        open(image);
        assertThat(contents()).isEqualTo(old);
        assertThat(disk.index().state().getLost()).isTrue();
    }

    @Test
    void bytesThatAFailedSyncDroppedAreWrittenAgainBeforeTheLogLetsGoOfThem() throws IOException {
        List<Path> failed = new ArrayList<>();
        open((path, file) -> {
            if (path.getParent().endsWith("packs") && failed.isEmpty()) {
                failed.add(path);
                try (FileChannel pack = FileChannel.open(path, WRITE)) {
                    pack.write(ByteBuffer.allocate((int) pack.size()));
                }
                throw new IOException("the test's disk fails");
            }
        });
        vote(List.of(put("a", 60_000)));
        vote(List.of(put("b", 1_000)));
        assertThatThrownBy(disk.log()::checkpoint).hasMessageContaining("fails");

        compactor().eraseLogIfDue();

        assertThat(contents()).isEqualTo(acknowledged).hasSize(2);
    }

    @Test
    void aLargeBatchIsNotAcknowledgedIfAnotherSyncHeardOfItsLostBytes() {
        AtomicBoolean failNext = new AtomicBoolean();
        open((path, _) -> {
            if (path.getParent().endsWith("packs") && failNext.getAndSet(false)) {
                throw new IOException("the test's disk fails");
            }
        });
        vote(List.of(put("a", 60_000)));
        vote(List.of(put("b", 1_000)));

        assertThatThrownBy(() -> disk.writer().commit(batch -> {
                    List.of(put("c", 200_000), put("d", 200_000))
                            .forEach(vote -> batch.vote(coordinator.ballots().next(), vote));
                    failNext.set(true);
                    assertThatThrownBy(disk.log()::checkpoint).hasMessageContaining("fails");
                }))
                .hasMessageContaining("cannot write");
        assertThat(contents()).containsOnlyKeys("a", "b");
    }

    @Test
    void compactionKeepsTheOnlyCopyOfAnObjectThatItCouldNotRead() throws IOException {
        open(image);
        vote(List.of(put("deleted", 5_000), put("kept", 1_000)));
        vote(List.of(Proposal.newBuilder().setKey("deleted").build()));
        Path pack = MoreFiles.listFiles(directory().resolve("packs")).getFirst();
        Path away = Files.move(pack, root.resolve("away"));
        // It opens, and every read of it fails.
        Files.createDirectory(pack);

        compactor().compactAll();
        Files.move(away, pack, REPLACE_EXISTING);
        compactor().compactAll();

        assertThat(contents()).isEqualTo(acknowledged);
        assertThat(pack).doesNotExist();
    }

    @Test
    void aDiskWithRoomMovesALargePackOnlyOnceThreeQuartersAreGarbage() throws IOException {
        open(Syncer.REAL);
        List<String> keys =
                IntStream.range(0, 80).mapToObj(number -> "k" + number).toList();
        vote(Lists.transform(keys, key -> put(key, 250_000)).stream().toList());
        Path pack = MoreFiles.listFiles(directory().resolve("packs")).getFirst();

        deleteAndCompact(keys.subList(0, 59));
        assertThat(pack).exists();

        deleteAndCompact(keys.subList(59, 61));
        assertThat(pack).doesNotExist();
        assertThat(contents()).isEqualTo(acknowledged);
    }

    @Test
    void aVoteThatWasGivenUpOrNeverSyncedHasNoFingerprint() {
        open(image);
        long start = disk.index().state().getLastSequence();
        vote(List.of(put("a", 1_000)));
        failToSync(() -> vote(List.of(put("failed", 1_000))));
        RecentVotes recent = disk.index().recentVotes();
        List<Long> cast =
                recent.between(start, Long.MAX_VALUE, _ -> true).orElseThrow().getHashesList();
        assertThat(cast).hasSize(1).allMatch(recent::has);

        disk.writer().commit(batch -> batch.forget("a", batch.row("a").getSequence()));

        assertThat(cast).noneMatch(recent::has);
    }

    @Test
    void aFullDiskMovesNothingOutOfAPackThatItCannotEmpty() throws IOException {
        open(image);
        vote(List.of(put("deleted", 5_000), put("intact", 1_000), put("damaged", 1_000)));
        vote(List.of(Proposal.newBuilder().setKey("deleted").build()));
        disk.close();
        Settings full = new Settings(Map.of(StoreSettings.RESERVED_BYTES.key(), Long.toString(Long.MAX_VALUE)));
        disk = StoreDisk.open(directory(), false, coordinator, full, image);
        Path pack = MoreFiles.listFiles(directory().resolve("packs")).getFirst();
        byte[] bytes = Files.readAllBytes(pack);
        bytes[bytes.length - 100]++;
        Files.write(pack, bytes);

        compactor().compactAll();
        assertThat(MoreFiles.listFiles(directory().resolve("packs"))).containsExactly(pack);

        vote(List.of(Proposal.newBuilder().setKey("damaged").build()));
        compactor().compactAll();
        assertThat(pack).doesNotExist();
        assertThat(contents()).isEqualTo(acknowledged);
    }

    @Test
    void anIndexOfAnEarlierFormatIsHeldAgainstItsCountOfRows() throws IOException {
        open(image);
        vote(List.of(put("gone", 1_000), put("kept", 1_000)));
        compactor().eraseLogIfDue();
        disk.close();
        try (IndexDatabase database = new IndexDatabase(directory().resolve("index"))) {
            database.write(Stream.concat(
                            database.scan(Section.LINKS.key(), Section.LINKS.end(), 9).stream()
                                    .map(IndexDatabase.Edit::key),
                            Stream.of(Section.ROWS.key("gone")))
                    .map(key -> new IndexDatabase.Edit(key, null))
                    .iterator());
        }

        open(image);
        assertThat(disk.index().state().getLost()).isTrue();
        assertThat(contents()).containsOnlyKeys("kept");

        disk.writer().commit(batch -> batch.state().setRecovering(false).setLost(false));
        disk.close();
        open(image);
        assertThat(disk.index().state().getRecovering()).isFalse();
        assertThat(contents()).containsOnlyKeys("kept");
    }

    @Test
    void erasingLeavesNoBytesInTheLog() throws IOException {
        open(image);
        for (int number = 0; number < 20; number++) {
            vote(List.of(put("secret" + number, 5_000)));
        }
        assertThat(MoreFiles.listFiles(directory().resolve("redo")))
                .allSatisfy(file -> assertThat(file).content(ISO_8859_1).contains("secret"));

        compactor().eraseLogIfDue();

        assertThat(MoreFiles.listFiles(directory().resolve("redo")))
                .allSatisfy(file -> assertThat(file).content(ISO_8859_1).doesNotContain("secret"));
    }

    private void deleteAndCompact(List<String> keys) throws IOException {
        vote(Lists.transform(keys, key -> Proposal.newBuilder().setKey(key).build()));
        new PackCompactor(disk, copies(), coordinator.clock(), Duration.ofDays(1)).compactAll();
    }

    private void failToSync(ThrowingCallable call) {
        image.failAfter(0);
        assertThatThrownBy(call).hasMessageContaining("cannot write");
        image.failAfter(Integer.MAX_VALUE);
    }

    private void step() {
        try {
            switch (random.nextInt(16)) {
                case 0, 1 -> disk.log().keepUp();
                case 2 -> compactor().compactAll();
                case 3 -> compactor().eraseLogIfDue();
                case 4, 5 -> new TombstoneSweeper(disk, new Acknowledgements(Set::of)).purgeTombstones();
                default -> vote(randomVotes());
            }
        } catch (IOException | RequestException failed) {
            assertThat(failed).hasMessageMatching(".*(disk fails|cannot write).*");
        }
    }

    private List<Proposal> randomVotes() {
        return random.ints(1 + random.nextInt(5), 0, 40)
                .distinct()
                .mapToObj(number -> random.nextInt(3) == 0
                        ? Proposal.newBuilder().setKey("k" + number).build()
                        : put("k" + number, 1 + random.nextInt(random.nextInt(8) == 0 ? 250_000 : 3_000)))
                .toList();
    }

    private void vote(List<Proposal> votes) {
        Map<String, Proposal> next = new TreeMap<>(acknowledged);
        votes.forEach(vote -> next.compute(vote.getKey(), (_, _) -> vote.hasWrite() ? vote : null));
        inDoubt.add(next);
        long ballot = coordinator.ballots().next();
        disk.writer().commit(batch -> votes.forEach(vote -> batch.vote(ballot, vote)));
        acknowledged = next;
        inDoubt.clear();
    }

    private Proposal put(String key, int size) {
        long id = random.nextLong();
        return Proposal.newBuilder()
                .setKey(key)
                .setWrite(Write.newBuilder().setId(id).setSize(size).setSha256(ByteString.copyFromUtf8("" + id)))
                .setPayload(Payload.newBuilder().setBlocks(Blocks.frame(key, 0, StoreCluster.bytes(id, size))))
                .build();
    }

    /** Reads every object in pages, and holds the feed and the totals against the rows. */
    private Map<String, Proposal> contents() {
        Index index = disk.index();
        List<Map.Entry<String, Row>> rows = new ArrayList<>();
        for (List<Map.Entry<String, Row>> page = index.rows("", "", 3);
                !page.isEmpty();
                page = index.rows("", page.getLast().getKey(), 3)) {
            rows.addAll(page);
        }
        List<String> anyKeys =
                IntStream.range(0, 40).mapToObj(number -> "k" + number).toList();
        Map<String, Row> byKey = ImmutableMap.copyOf(rows);
        assertThat(index.rows(anyKeys))
                .isEqualTo(Lists.transform(anyKeys, key -> byKey.getOrDefault(key, Row.getDefaultInstance())));
        Map<String, Proposal> found = new TreeMap<>();
        for (Map.Entry<String, Row> row : rows) {
            assertThat(index.row(row.getKey())).isEqualTo(row.getValue());
            if (row.getValue().getVote().hasWrite()) {
                found.put(
                        row.getKey(),
                        read(row.getKey(), row.getValue().getVote().getWrite()));
            }
        }
        assertThat(index.entries(Section.FEED, 0, Long.MAX_VALUE, Integer.MAX_VALUE))
                .satisfies(feed -> assertThat(
                                feed.stream().map(FeedEntry::getKey).sorted().toList())
                        .isEqualTo(Lists.transform(rows, Map.Entry::getKey)));
        assertThat(index.entries(Section.TOMBSTONES, 0, Long.MAX_VALUE, Integer.MAX_VALUE))
                .hasSize(rows.size() - found.size());
        assertThat(index.state().getObjects()).isEqualTo(found.size());
        return found;
    }

    private Proposal read(String key, Write write) {
        Read whole = Read.newBuilder()
                .setKey(key)
                .setWriteId(write.getId())
                .setBlockCount(Blocks.CHUNK_BLOCKS)
                .build();
        return Proposal.newBuilder()
                .setKey(key)
                .setWrite(write)
                .setPayload(Payload.newBuilder().setBlocks(copies().readVerified(whole)))
                .build();
    }

    private void open(Syncer syncer) {
        boolean isNew = disk == null;
        disk = StoreDisk.open(directory(), false, coordinator, SETTINGS, syncer);
        if (isNew) {
            disk.writer().commit(batch -> batch.state().setRecovering(false).setLost(false));
        }
    }

    private PackCompactor compactor() {
        return new PackCompactor(disk, copies(), coordinator.clock(), Duration.ZERO);
    }

    private LocalCopies copies() {
        return new LocalCopies(disk, new SimpleMeterRegistry());
    }

    private Path directory() {
        return root.resolve("a");
    }
}
