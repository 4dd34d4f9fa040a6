package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.assertRefused;
import static io.tallyhouse.catalog.table.EventsTable.draft;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.table.TableModel.Entry;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.ColumnStatistics;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Inventory;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Pin;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.MemoryRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories long enough to reach each limit of a table's chunks and blocks, with compaction keeping up, behind, or passing files over. */
final class LongHistoryTest {
    private static final int KEPT = 1_500;

    private final EventsTable table = new EventsTable(EventsTable.keepingLast(KEPT));

    /** Every file there has been, in the order of adding. */
    private final Map<String, Entry> entries = new LinkedHashMap<>();

    private final Map<String, FileEntry> files = new LinkedHashMap<>();
    private final List<Commit> commits = new ArrayList<>();
    private final List<Pin> pins = new ArrayList<>();
    private Random random = new Random(0);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
    void everyAnswerIsWhatTheHistorySays(int seed) {
        random = new Random(seed);
        int upgradeAt = seed < 8 ? 0 : (seed - 7) * 7;
        for (int round = 0; round < 25; round++) {
            table.memory.followRules(round < upgradeAt ? CommandRules.RELEASE_0_3 : Level.NEWEST.rules());
            int days = random.nextInt(5) == 0 ? 40 : 1 + random.nextInt(2);
            int filesEach = random.nextInt(8) == 0 ? 1 + random.nextInt(40) : 1;
            boolean tidied = random.nextInt(3) > 0;
            for (int count = random.nextInt(random.nextInt(6) == 0 ? 1_300 : 150) / filesEach; count > 0; count--) {
                append(filesEach, days);
                if (tidied && count % 50 == 0) {
                    table.memory.tidyOnce();
                }
            }
            for (int count = random.nextInt(4); count > 0; count--) {
                remove();
            }
            if (head() > 0 && random.nextInt(4) == 0) {
                long snapshotId = Math.max(1, head() - random.nextInt(200));
                pins.add(table.catalog.pins().pin(table.ref, OptionalLong.of(snapshotId), Duration.ofHours(24)));
            } else if (!pins.isEmpty() && random.nextInt(6) == 0) {
                table.catalog.pins().release(table.id, pins.removeFirst().getNumber());
            }
            checkListings();
            checkResends();
            checkObjects(tidied);
            if (tidied) {
                table.collect();
                checkGarbage();
            }
        }
        table.memory.followRules(Level.NEWEST.rules());
        checkDrop();
    }

    private void checkDrop() {
        table.memory.drop(table.id);
        table.collect();
        pins.forEach(pin -> assertThat(Set.copyOf(table.paths(pin.getSnapshot().getId())))
                .isEqualTo(paths(entry -> isIn(entry, pin.getSnapshot().getId()))));
        assertThat(Set.copyOf(table.storedPaths())).isEqualTo(paths(this::isPinned));
        pins.forEach(pin -> table.catalog.pins().release(table.id, pin.getNumber()));
        table.collect();
        assertThat(table.storedPaths()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void everyAnswerIsRightWhileEmptyingsAreMarked(int seed) {
        random = new Random(seed);
        for (int round = 0; round < 6; round++) {
            // The oldest releases' rows are among the first that go.
            table.memory.followRules(round == 0 && seed % 2 == 0 ? CommandRules.RELEASE_0_3 : Level.NEWEST.rules());
            int days = List.of(1, 5, 400).get(random.nextInt(3));
            while (live().count() < 700) {
                append(1 + random.nextInt(1 + random.nextInt(60)), days);
                if (random.nextInt(15) == 0) {
                    remove();
                }
            }
            long read = head();
            table.memory.followRules(Level.NEWEST.rules());
            pins.add(table.catalog.pins().pin(table.ref, OptionalLong.of(read), Duration.ofHours(24)));
            IntStream.range(0, random.nextInt(4)).forEach(_ -> append(3, days));
            empty(read);
            for (int steps = random.nextInt(6); steps >= 0; steps--) {
                checkChanges(read, head());
                checkSnapshot(head());
                checkSnapshot(read);
                append(2, days);
                remove();
                table.memory.tidyOnce();
            }
        }
        checkObjects(false);
        if (seed < 3) {
            table.memory.tidy();
            checkListings();
        }
        pins.add(table.catalog.pins().pin(table.ref, OptionalLong.empty(), Duration.ofHours(24)));
        checkDrop();
    }

    @Test
    void aSmallFilesWholeLifeTakesFewWrites() {
        MemoryRows rows = table.memory.groups().rows(1);
        for (int turn = 0; turn < 60; turn++) {
            if (turn == 40) {
                rows.resetCost();
            }
            IntStream.range(0, 100).forEach(_ -> append(1, 1));
            replace(live().filter(entry -> !entry.path().startsWith(TablePaths.COMPACTED))
                    .toList());
            table.memory.advance(Duration.ofMinutes(5));
            table.collect();
        }
        assertThat(table.storedPaths().size()).isLessThan(KEPT + 200);
        assertThat(rows.cost().keysWritten() / 2_000.0).isLessThan(5);
    }

    @Test
    void eachFileCountsOnceAtEveryStepOfSettlingAnEarlierReleasesTail() {
        table.memory.followRules(CommandRules.RELEASE_0_3);
        IntStream.range(0, 800).forEach(each -> append(each < 40 ? 7 : 0, 2));
        table.memory.followRules(Level.NEWEST.rules());
        table.memory.advance(Duration.ofSeconds(1));

        assertThat(table.memory.tidyOnce()).isTrue();
        do {
            checkListings();
            assertThat(changes(ChangeScan.Direction.ADDED, 0, head())).isEqualTo(live().toList());
        } while (table.memory.tidyOnce());
    }

    @Test
    void filesOutliveTheSnapshotsWhoseRowsHoldThem() {
        EventsTable brief = new EventsTable(EventsTable.keepingLast(1));
        List<String> paths = new ArrayList<>();
        for (int each = 0; each < 600; each++) {
            paths.add("f" + each);
            long head = brief.append(brief.data(paths.getLast()));
            if (each % 7 == 0) {
                brief.memory.advance(Duration.ofHours(2));
                brief.memory.tidy();
                assertThat(brief.memory.census(1).getExpiredSnapshots()).isZero();
                assertThat(brief.paths(head)).isEqualTo(paths);
            }
        }
        brief.commitAfterReading(600, draft(Operation.DELETE, List.of(), "f0"));
        assertThat(brief.memory.rowsOf(brief.id)).isLessThan(40);
    }

    @Test
    void pathsWithOneHashAreToldApart() {
        // "Aa" and "BB" have the same hash code.
        List<FileEntry> twins = IntStream.range(512, 1024)
                .mapToObj(bits -> table.data(
                        Integer.toBinaryString(bits).replace("0", "Aa").replace("1", "BB")))
                .toList();
        twins.forEach(table::append);
        twins.forEach(file -> assertRefused(Failure.INVALID, "already added", () -> table.append(file)));
    }

    @Test
    void positionDeletesThatNameNoFileConflictWithALaterMerge() {
        IntStream.range(0, 10).forEach(_ -> append(1, 1));
        long read = head();
        replace(live().toList());
        FileEntry deletes = table.positionDeletes("deletes", 0, "");
        assertRefused(
                Failure.CONFLICT,
                "may name was removed",
                () -> table.commitAfterReading(read, draft(Operation.DELETE, List.of(deletes))));
        table.commitAfterReading(read, draft(Operation.DELETE, List.of(table.positionDeletes("other day", 1, ""))));
    }

    @Test
    void aListingWithoutStatisticsHasAllTheRest() {
        IntStream.range(0, 10).forEach(_ -> append(1, 1));
        replace(live().limit(5).toList());
        FileScan.Builder scan = FileScan.newBuilder().setSnapshotId(10);
        List<FileEntry> expected = table.files(scan.clone()).stream()
                .map(file -> file.toBuilder().clearColumns().clearSplitOffsets().build())
                .toList();
        assertThat(table.files(scan.setWithoutStatistics(true))).hasSize(10).isEqualTo(expected);
        ChangeScan changes = ChangeScan.newBuilder()
                .setThroughSnapshot(10)
                .setWithoutStatistics(true)
                .build();
        assertThat(table.catalog.tables().changes(table.id, changes).getFilesList())
                .isEqualTo(expected);
    }

    private void append(int count, int days) {
        commit(
                Commit.newBuilder(),
                draft(
                        Operation.APPEND,
                        IntStream.range(0, count)
                                .mapToObj(_ -> upload("data/", random.nextInt(days)))
                                .toList()));
    }

    /** Mostly a merge of a day's newest or oldest files, and now and then one too large for one command. */
    private void remove() {
        List<Entry> live = live().toList();
        if (live.isEmpty()) {
            return;
        }
        FileEntry one = files.get(live.get(random.nextInt(live.size())).path());
        List<Entry> day = (random.nextBoolean() ? live : live.reversed())
                .stream()
                        .filter(entry -> files.get(entry.path()).getPartition().equals(one.getPartition()))
                        .filter(_ -> random.nextInt(100) > 0)
                        .limit(random.nextInt(8) == 0 ? 600 : 250)
                        .toList();
        if (day.isEmpty() || random.nextInt(6) == 0) {
            commit(Commit.newBuilder().setReadSnapshotId(head()), draft(Operation.DELETE, List.of(), one.getPath()));
        } else {
            replace(day);
        }
    }

    private void empty(long read) {
        List<Entry> gone = where(entry -> isIn(entry, read));
        commits.add(table.empty(read));
        gone.forEach(entry -> entries.put(entry.path(), new Entry(entry.path(), entry.added(), head())));
        assertThat(table.head().getTotals().getDataFiles()).isEqualTo(live().count());
    }

    private void replace(List<Entry> inputs) {
        commit(
                Commit.newBuilder().setReadSnapshotId(head()),
                draft(
                        Operation.REPLACE,
                        List.of(upload(TablePaths.COMPACTED, 0)),
                        inputs.stream().map(Entry::path).toArray(String[]::new)));
    }

    private void commit(Commit.Builder commit, SnapshotDraft.Builder draft) {
        table.memory.advance(Duration.ofMillis(random.nextInt(40)));
        long keyMs = table.memory.groups().clock().millis() - random.nextInt(5);
        commit.addKeys(EventsTable.key(EventsTable.timedKey(keyMs, random.nextLong())))
                .addSnapshots(draft);
        commits.add(commit.build());
        assertThat(table.commit(commit)).isEqualTo(head());
        draft.getAddList().forEach(file -> entries.put(file.getPath(), new Entry(file.getPath(), head(), 0)));
        draft.getRemoveList()
                .forEach(path ->
                        entries.put(path, new Entry(path, entries.get(path).added(), head())));
    }

    private FileEntry upload(String directory, int day) {
        FileEntry file = table.data(directory + files.size(), day, 0, files.size());
        files.put(file.getPath(), file);
        return file;
    }

    private void checkListings() {
        LongStream.concat(
                        random.longs(4, floor(), head() + 1),
                        pins.stream().mapToLong(pin -> pin.getSnapshot().getId()))
                .forEach(this::checkSnapshot);
        long after = random.nextLong(floor(), head() + 1);
        long through = random.nextLong(after, head() + 1);
        checkChanges(after, through);
        assertThat(table.catalog.tables().snapshots(table.ref, after, 100).stream()
                        .map(Snapshot::getId)
                        .toList())
                .isEqualTo(LongStream.rangeClosed(after + 1, head())
                        .limit(100)
                        .boxed()
                        .toList());
        assertThat(table.catalog.tables().statistics(table.ref).getColumnsList().stream()
                        .mapToLong(ColumnStatistics::getNullCount)
                        .sum())
                .isEqualTo(live().count());
    }

    private void checkChanges(long after, long through) {
        assertThat(changes(ChangeScan.Direction.ADDED, after, through))
                .isEqualTo(where(entry -> entry.added() > after && entry.added() <= through));
        assertThat(changes(ChangeScan.Direction.REMOVED, after, through))
                .isEqualTo(where(entry -> entry.removed() > after && entry.removed() <= through).stream()
                        .sorted(Comparator.comparingLong(Entry::removed))
                        .toList());
    }

    private void checkSnapshot(long snapshotId) {
        List<FileEntry> listed =
                table.files(FileScan.newBuilder().setSnapshotId(snapshotId).setLimit(50 + random.nextInt(500)));
        assertThat(listed.stream()
                        .sorted(Comparator.comparingLong(FileEntry::getAddedSnapshot)
                                .thenComparingInt(FileEntry::getOrdinal))
                        .map(Entry::of)
                        .toList())
                .isEqualTo(where(entry -> isIn(entry, snapshotId)));
        assertThat(listed)
                .allMatch(file ->
                        file.getColumnsList().equals(files.get(file.getPath()).getColumnsList()));
    }

    private void checkResends() {
        random.longs(Math.min(30, head()), 0, Math.max(1, head()))
                .forEach(index -> assertThat(table.commit(commits.get((int) index).toBuilder()))
                        .isEqualTo(index + 1));
    }

    private void checkGarbage() {
        assertThat(Set.copyOf(table.storedPaths())).isEqualTo(paths(this::isNeeded));
    }

    /** The table knows every object that the store still has, whichever row holds its path. */
    private void checkObjects(boolean afterTidying) {
        if (afterTidying) {
            table.memory.tidy();
        }
        List<String> stored = table.storedPaths();
        List<String> keys = Lists.transform(stored, path -> TablePaths.key(table.id, path));
        assertThat(table.catalog.upkeep().unknownKeys(table.id, keys)).isEmpty();
        List<Inventory.KnownObject> known = new ArrayList<>();
        String after = table.id.keyPrefix();
        while (known.addAll(table.catalog.inventory().objects(table.id, after, 700))) {
            after = known.getLast().version().key();
        }
        assertThat(Lists.transform(known, object -> object.version().key())).isEqualTo(keys);
        for (Inventory.KnownObject object : known) {
            boolean isNeeded =
                    isNeeded(entries.get(TablePaths.pathOfKey(object.version().key())));
            if (isNeeded || afterTidying) {
                assertThat(object.doomed()).isEqualTo(!isNeeded);
            }
        }
        for (int each = 0; each < stored.size(); each += 37) {
            FileEntry file = files.get(stored.get(each));
            assertRefused(Failure.INVALID, "already added", () -> table.append(file));
        }
    }

    private boolean isNeeded(Entry entry) {
        return entry.removed() == 0 || entry.removed() > floor() || isPinned(entry);
    }

    private boolean isPinned(Entry entry) {
        return pins.stream().anyMatch(pin -> isIn(entry, pin.getSnapshot().getId()));
    }

    private Set<String> paths(Predicate<Entry> test) {
        return where(test).stream().map(Entry::path).collect(Collectors.toSet());
    }

    private List<Entry> changes(ChangeScan.Direction direction, long after, long through) {
        return table.changes(direction, after, through, 50 + random.nextInt(500)).stream()
                .map(Entry::of)
                .toList();
    }

    private Stream<Entry> live() {
        return entries.values().stream().filter(entry -> entry.removed() == 0);
    }

    private List<Entry> where(Predicate<Entry> test) {
        return entries.values().stream().filter(test).toList();
    }

    private static boolean isIn(Entry entry, long snapshotId) {
        return entry.added() <= snapshotId && (entry.removed() == 0 || entry.removed() > snapshotId);
    }

    private long head() {
        return commits.size();
    }

    private long floor() {
        return Math.max(0, head() - KEPT + 1);
    }
}
