package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.assertRefused;
import static io.tallyhouse.catalog.table.EventsTable.draft;
import static io.tallyhouse.catalog.table.EventsTable.key;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Pin;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.catalog.Upkeep.Chore;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.Settings;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Files that come attached to their commits, on their way from the shard's buffer through packs to collection. */
final class WriteBufferTest {
    private static final Duration LEASE = Duration.ofMinutes(1);
    private static final Duration LONG = Duration.ofHours(2);

    /** By the name of a method of the store, what happens just before its next call. */
    private final Map<String, Runnable> beforeNext = new HashMap<>();

    private final Map<String, Runnable> afterNext = new HashMap<>();
    private final Map<String, ByteString> sent = new TreeMap<>();
    private Random random = new Random(1);
    private EventsTable table = table(Map.of(), 1);

    static LongStream seeds() {
        return LongStream.range(0, 9);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyRetainedFileReadsAsItWasSentAndADropLeavesNothing(long seed) {
        random = new Random(seed);
        table = table(seed % 3 == 0 ? Map.of("buffer.shard-bytes", "200000") : Map.of(), 4);
        for (int step = 0; step < 80; step++) {
            Head head = table.head();
            switch (head.getSnapshotId() == 0 ? 0 : random.nextInt(9)) {
                case 0, 1, 2 -> attach(1 + random.nextInt(20), 1 + random.nextInt(3_000));
                case 3 -> attach(1 + random.nextInt(5), 60_000 + random.nextInt(7_000));
                case 4 ->
                    remove(live().stream().filter(_ -> random.nextInt(3) > 0).toList());
                case 5 -> table.catalog.commits().restore(table.ref, Math.max(1, head.getFloor()), List.of());
                case 6 -> table.collect();
                case 7 -> packAfter(Duration.ofMinutes(random.nextInt(90)));
                default -> packAfter(Duration.ZERO);
            }
            assertReadable(live());
            assertReadable(table.paths(Math.max(1, table.head().getFloor())));
        }

        table.memory.drop(table.id);
        for (int day = 0; day < 6; day++) {
            packAfter(Duration.ofDays(1));
            table.collect();
        }
        assertThat(table.storedPaths()).isEmpty();
        assertThat(table.memory.rowsOf(table.id)).isZero();
        assertThat(bufferedBytes()).isZero();
    }

    @Test
    void aWriteLeavesTheStoreAloneUntilManyShareAPack() {
        List<String> paths = attach(3, 100);
        packAfter(Duration.ofMinutes(1));
        assertThat(table.storedPaths()).isEmpty();
        assertThat(bufferedBytes()).isEqualTo(300);
        List<StoredObject> before = listed("", 1_000);

        packAfter(Duration.ofMinutes(5));

        assertThat(table.storedPaths()).hasSize(1);
        assertThat(bufferedBytes()).isZero();
        assertThat(listed("data/", 1)).hasSize(3).isEqualTo(before);
        assertReadable(paths);
    }

    @Test
    void aResendAddsNoSecondCopy() {
        Commit.Builder commit = attaching(1, 100).addKeys(key("once"));

        assertThat(Stream.of(commit, commit).map(table::commit)).containsExactly(1L, 1L);
        assertThat(bufferedBytes()).isEqualTo(100);
    }

    @Test
    void filesThatAFullBufferHasNoRoomForGoToTheStore() {
        table = table(Map.of("buffer.shard-bytes", "250"), 1);
        IntStream.range(0, 3).forEach(_ -> attach(1, 100));

        assertThat(bufferedBytes()).isEqualTo(200);
        assertThat(table.storedPaths()).hasSize(1).isSubsetOf(live());
        assertReadable(live());
    }

    @ParameterizedTest
    @CsvSource({"5, 0", "10000, 6000"})
    void aCommitOfSeveralPartsLandsWhetherOrNotTheBufferHasRoom(String room, long buffered) {
        table = table(Map.of("buffer.shard-bytes", room), 1);

        assertThat(table.commit(attaching(600, 10))).isEqualTo(1);
        assertThat(files().findIntact(Lists.transform(live(), this::keyOf)))
                .hasSize(600)
                .allMatch(Optional::isPresent);
        assertThat(bufferedBytes()).isEqualTo(buffered);
    }

    @Test
    void aListingMergesThemWithStoredFilesUnderAnyPrefix() {
        table.append(table.data("a"), table.data("data/a"), table.data("data/z"), table.data("e"));
        attach(20, 10);
        packAfter(LONG);
        String buffered = attach(5, 10).getFirst();

        for (int length = 0; length <= buffered.length(); length++) {
            String prefix = buffered.substring(0, length);
            assertThat(listed(prefix, 1 + length % 7).stream().map(object -> TablePaths.pathOfKey(object.key())))
                    .as(prefix)
                    .containsExactlyElementsOf(Stream.concat(live().stream(), table.storedPaths().stream())
                            .filter(path -> path.startsWith(prefix))
                            .sorted()
                            .distinct()
                            .toList());
        }
    }

    @Test
    void aCollectedFileLeavesAPackThatOthersKeepAndAPinnedOneStays() {
        List<String> paths = attach(3, 100);
        packAfter(LONG);
        remove(paths.subList(0, 1));
        Pin pin = table.catalog.pins().pin(table.ref, OptionalLong.empty(), LONG.multipliedBy(2));
        remove(paths.subList(1, 2));

        erase();
        assertThat(paths).filteredOn(this::isInTheStore).isEqualTo(paths.subList(1, 3));
        assertThat(files().find(keyOf(paths.getFirst()))).isEmpty();
        assertReadable(paths.subList(1, 3));

        table.catalog.pins().release(table.id, pin.getNumber());
        erase();
        assertThat(paths).filteredOn(this::isInTheStore).isEqualTo(paths.subList(2, 3));
    }

    @Test
    void aFileThatIsCollectedWhileItsPackIsUploadedIsErasedToo() {
        List<String> paths = attach(2, 100);
        remove(paths.subList(0, 1));
        beforeNext.put("put", table::collect);

        packAfter(LONG);
        assertThat(paths).allMatch(this::isInTheStore);
        assertThat(files().find(keyOf(paths.getFirst()))).isEmpty();

        erase();
        assertThat(paths).filteredOn(this::isInTheStore).isEqualTo(paths.subList(1, 2));
    }

    @Test
    void ofTwoWorkersPacksOneIsKeptAndLaterFilesStayInTheBuffer() {
        attach(2, 100);
        beforeNext.put("put", () -> {
            packAfter(LEASE.plusSeconds(1));
            attach(1, 50);
        });

        packAfter(LONG);
        table.collect();

        assertThat(table.storedPaths()).hasSize(1);
        assertThat(bufferedBytes()).isEqualTo(50);
        assertReadable(live());
    }

    @ParameterizedTest
    @CsvSource({"100, readAll", "60000, read"})
    void aReaderWhosePackIsReplacedFindsTheNewOne(int bytes, String method) {
        List<String> paths = attach(4, bytes);
        packAfter(LONG);
        remove(paths.subList(0, 1));
        beforeNext.put(method, this::erase);

        assertReadable(paths.subList(1, 2));
        assertThat(beforeNext).isEmpty();
    }

    @Test
    void aLostPackShowsAsItsFiles() {
        String path = attach(1, 100).getFirst();
        packAfter(LONG);
        StoredObject file = files().find(keyOf(path)).orElseThrow();
        table.memory.store().deleteAll(List.of(listed("rendered/", 1).getFirst().version()));

        assertThat(files().findIntact(List.of(file.key()))).containsExactly(Optional.empty());
        assertRefused(Failure.NOT_FOUND, "", () -> files().read(file, 0, 1));
    }

    @Test
    void aLostPackHoldsUpNoOther() {
        List<String> lost = attach(2, 100);
        packAfter(LONG);
        table.memory.store().deleteAll(List.of(listed("rendered/", 1).getFirst().version()));
        remove(lost.subList(0, 1));
        table.collect();
        attach(1, 100);

        packAfter(LONG);
        packAfter(Duration.ZERO);

        assertThat(bufferedBytes()).isZero();
    }

    @Test
    void aClientCannotAddOneAgainBeforeOrAfterItsCollection() {
        List<String> paths = attach(1, 100);
        FileEntry entry = table.files(FileScan.newBuilder()).getFirst();
        remove(paths);

        assertRefused(Failure.INVALID, "already added", () -> table.append(entry));
        table.collect();
        assertRefused(Failure.INVALID, "is missing", () -> table.append(entry));
    }

    /** Every new file's footer is checked after a rebuild or a restore from a backup. */
    @Test
    void aRebuiltShardStillBuffers() {
        attach(1, 100);
        table.memory.beginEra(1);
        attach(1, 100);
        attach(1, 100);

        assertThat(bufferedBytes()).isEqualTo(300);
        assertReadable(live());
    }

    @ParameterizedTest
    @CsvSource({"read, 100, 1", "read, 60000, 2", "audit, 100, 2", "backup, 100, 2", "sweep, 100, 1", "sweep, 60000, 3"
    })
    void aRebuildKeepsFilesThatWereRepackedSinceItsCopy(String firstUse, int bytes, int repacks) {
        List<String> paths = attach(5, bytes);
        List<String> kept = paths.subList(repacks, 5);
        packAfter(LONG);
        StoredObject last = files().find(keyOf(paths.getLast())).orElseThrow();
        List<String> packs = table.storedPaths().stream().map(this::keyOf).toList();
        repackAndRebuild(paths.subList(0, repacks));

        switch (firstUse) {
            case "read" -> assertThat(files().readWhole(last.sized())).isEqualTo(sent.get(paths.getLast()));
            case "audit" -> assertThat(files().findIntact(List.of(last.key()))).containsExactly(Optional.of(last));
            case "backup" -> {
                new TableShards(table.memory.groups(), () -> 1, table.memory.store(), Settings.DEFAULTS)
                        .packer()
                        .recoverPacksAmong(packs);
                assertThat(table.catalog.inventory().objects(table.id, "", 100))
                        .extracting(
                                known -> TablePaths.pathOfKey(known.version().key()))
                        .containsAll(table.storedPaths());
            }
            default -> passDays();
        }

        assertReadable(kept);
        assertThat(files().findIntact(List.of(keyOf(paths.getFirst())))).containsExactly(Optional.empty());
        remove(kept.subList(0, 1));
        erase();
        assertThat(paths).filteredOn(this::isInTheStore).isEqualTo(kept.subList(1, kept.size()));
        // The files that are gone outlive the row of their pack.
        remove(kept.subList(1, kept.size()));
        table.collect();
        table.memory.drop(table.id);
        passDays();
        assertThat(table.storedPaths()).isEmpty();
        assertThat(table.memory.rowsOf(table.id)).isZero();
    }

    @Test
    void aSweepAfterARebuildKeepsTheRepackedFilesOfALargeTable() {
        List<String> removed = new ArrayList<>();
        for (int pack = 0; pack < 25; pack++) {
            removed.add(attach(90, 10).getLast());
            packAfter(LONG);
        }
        repackAndRebuild(removed);

        passDays();

        assertReadable(live().stream().filter(path -> !removed.contains(path)).toList());
    }

    @Test
    void aRebuildDoesNotDelayErasureFromAPackThatItHasForgotten() {
        List<String> paths = attach(3, 100);
        packAfter(LONG);
        repackAndRebuild(paths.subList(0, 1));
        remove(paths.subList(1, 2));

        erase();
        packAfter(Duration.ZERO);
        table.collect();

        assertThat(paths).filteredOn(this::isInTheStore).isEqualTo(paths.subList(2, 3));
        assertReadable(paths.subList(2, 3));
    }

    @Test
    void twoReadersMayFindTheSamePackAfterARebuild() {
        List<String> paths = attach(2, 100);
        packAfter(LONG);
        repackAndRebuild(paths.subList(0, 1));
        beforeNext.put("list", () -> assertReadable(paths.subList(1, 2)));

        assertReadable(paths.subList(1, 2));
        List<String> stored = List.copyOf(table.storedPaths());
        passDays();

        assertThat(table.storedPaths()).containsExactlyElementsOf(stored);
        assertReadable(paths.subList(1, 2));
    }

    @Test
    void aPackThatAReaderFindsBeforeItsWorkerReportsItIsKept() {
        List<String> paths = attach(2, 100);
        packAfter(LONG);
        ObjectStore store = table.memory.store();
        StoredObject first = store.list("", "", 1).getFirst();
        remove(paths.subList(0, 1));
        afterNext.put("put", () -> {
            store.deleteAll(List.of(first.version()));
            assertReadable(paths.subList(1, 2));
        });

        erase();
        passDays();

        assertThat(afterNext).isEmpty();
        assertReadable(paths.subList(1, 2));
    }

    /** Erases each file in turn, and then takes the shard back to before that. */
    private void repackAndRebuild(List<String> removed) {
        Runnable rebuild = table.memory.groups().saveForRebuild(1);
        for (String path : removed) {
            remove(List.of(path));
            erase();
        }
        rebuild.run();
    }

    private void passDays() {
        for (int day = 0; day < 10; day++) {
            packAfter(Duration.ofDays(1));
            table.collect();
        }
    }

    private EventsTable table(Map<String, String> settings, int snapshots) {
        UnaryOperator<ObjectStore> watching = real -> Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
            Optional.ofNullable(beforeNext.remove(method.getName())).ifPresent(Runnable::run);
            try {
                Object result = method.invoke(real, arguments);
                Optional.ofNullable(afterNext.remove(method.getName())).ifPresent(Runnable::run);
                return result;
            } catch (InvocationTargetException failed) {
                throw failed.getCause();
            }
        });
        return new EventsTable(new MemoryCatalog(new Settings(settings), watching), EventsTable.keepingLast(snapshots));
    }

    private Commit.Builder attaching(int count, int bytes) {
        Commit.Builder commit = Commit.newBuilder();
        SnapshotDraft.Builder append = commit.addSnapshotsBuilder();
        for (int each = 0; each < count; each++) {
            byte[] content = new byte[bytes];
            random.nextBytes(content);
            String path = "data/" + random.nextLong();
            append.addAdd(table.entry(path, each % 2, 0, 9).toBuilder().setSizeBytes(bytes));
            commit.addAttachmentsBuilder().setPath(path).setContent(ByteString.copyFrom(content));
        }
        return commit;
    }

    /** Returns the paths that the table gave them. */
    private List<String> attach(int count, int bytes) {
        Commit.Builder commit = attaching(count, bytes);
        long snapshotId = table.commit(commit);
        List<String> paths = Lists.transform(
                table.changes(ChangeScan.Direction.ADDED, snapshotId - 1, snapshotId, 100), FileEntry::getPath);
        assertThat(paths).hasSize(count);
        IntStream.range(0, count)
                .forEach(each ->
                        sent.put(paths.get(each), commit.getAttachments(each).getContent()));
        return paths;
    }

    private void remove(List<String> paths) {
        table.commitAfterReading(
                table.head().getSnapshotId(), draft(Operation.DELETE, List.of(), paths.toArray(String[]::new)));
    }

    private void packAfter(Duration wait) {
        table.memory.advance(wait);
        Upkeep upkeep = table.catalog.upkeep();
        upkeep.claim(1, Chore.PACK, 10, LEASE)
                .forEach(due -> upkeep.pack(due, table.memory.groups().clock()));
    }

    private void erase() {
        table.collect();
        packAfter(LONG);
        table.collect();
    }

    private void assertReadable(List<String> paths) {
        List<StoredObject> found =
                Lists.transform(files().findIntact(Lists.transform(paths, this::keyOf)), Optional::orElseThrow);
        assertThat(files().readAll(Lists.transform(found, StoredObject::sized)))
                .isEqualTo(Lists.transform(paths, sent::get));
        assertThat(found).isSubsetOf(listed("data/", 50));
        for (StoredObject file : found) {
            int offset = random.nextInt((int) file.size());
            int end = offset + random.nextInt((int) file.size() - offset + 1);
            ByteString content = sent.get(TablePaths.pathOfKey(file.key()));
            assertThat(files().read(file, offset, end - offset))
                    .hasBinaryContent(content.substring(offset, end).toByteArray());
        }
    }

    private boolean isInTheStore(String path) {
        ObjectStore store = table.memory.store();
        return store.list("", "", 100).stream()
                .anyMatch(object -> Bytes.indexOf(
                                store.readWhole(object.sized()).toByteArray(),
                                sent.get(path).toByteArray())
                        >= 0);
    }

    private List<StoredObject> listed(String prefix, int pageSize) {
        List<StoredObject> all = new ArrayList<>();
        List<StoredObject> page;
        do {
            page = files().list(
                            keyOf(prefix), all.isEmpty() ? "" : all.getLast().key(), pageSize);
            all.addAll(page);
        } while (page.size() == pageSize);
        return all;
    }

    private List<String> live() {
        return table.paths(table.head().getSnapshotId());
    }

    private long bufferedBytes() {
        return table.memory.census(1).getBufferedBytes();
    }

    private String keyOf(String path) {
        return TablePaths.key(table.id, path);
    }

    private ObjectStore files() {
        return table.memory.files();
    }
}
