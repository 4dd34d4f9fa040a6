package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.assertRefused;
import static io.tallyhouse.catalog.table.EventsTable.draft;
import static io.tallyhouse.catalog.table.EventsTable.key;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.ColumnStatistics;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.FileTotals;
import io.tallyhouse.model.catalog.Inventory;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.Pin;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Totals;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.model.upgrade.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs random histories against the state machine and against {@link TableModel}. */
final class TableModelTest {
    private static final int STEPS = 150;

    private final TableModel model = new TableModel();
    private final EventsTable table = new EventsTable(Map.of(
            "history.expire.max-snapshots-to-keep", Integer.toString(TableModel.MAX_SNAPSHOTS),
            "history.expire.max-snapshot-age-ms", Long.toString(TableModel.MAX_AGE_MS)));
    private final Catalog catalog = table.catalog;
    private final Map<Commit, Long> resendable = new LinkedHashMap<>();
    private final Map<String, FileEntry> uploaded = new HashMap<>();
    private Random random;
    private int uploads;
    private int keys;

    static IntStream seeds() {
        return IntStream.range(0, 120);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingNeededIsDeletedAndEverythingElseIs(int seed) {
        random = new Random(seed);
        // A third of the histories begin under the last release, whose rows the upgrade leaves as they are.
        int upgradeAt = seed % 3 == 0 ? seed : 0;
        for (int step = 0; step < STEPS; step++) {
            table.memory.followRules(step < upgradeAt ? CommandRules.RELEASE_0_3 : Level.NEWEST.rules());
            step();
            checkReads();
        }
        table.memory.drop(table.id);
        model.dropped = true;
        while (!model.pins.isEmpty()) {
            table.collect();
            assertThat(table.storedPaths()).containsExactlyInAnyOrderElementsOf(model.neededPaths());
            checkReads();
            advance(Duration.ofHours(3).toMillis());
        }
        table.collect();
        assertThat(table.storedPaths()).isEmpty();
        table.memory.advance(Duration.ofHours(2));
        table.collect();
        assertThat(table.memory.rowsOf(table.id)).isZero();
        assertThat(table.memory.census(1).getAllFields().values()).containsOnly(0L);
    }

    private void step() {
        switch (random.nextInt(22)) {
            case 16, 17, 18 -> compact();
            case 19 -> collectSome();
            case 20 -> addKnownFile();
            case 21 -> checkChanges(false);
            case 0, 1, 2 -> append();
            case 3, 4, 5, 6, 7 -> changeAfterReading();
            case 8 -> resend();
            case 9 -> pin();
            case 10 -> renewOrRelease();
            case 11 -> tagOrUntag();
            case 12 -> restore();
            case 13 ->
                advance(random.nextLong(
                        Duration.ofHours(random.nextBoolean() ? 1 : 8).toMillis()));
            case 14 -> table.ref = table.memory.rename(table.id, "name" + random.nextInt());
            default -> {
                table.collect();
                followFloor();
                assertThat(table.storedPaths()).containsExactlyInAnyOrderElementsOf(model.neededPaths());
                checkChanges(true);
            }
        }
    }

    /** Appends to one day, with other things between, and then replaces most of its files. */
    private void compact() {
        int day = random.nextInt(3);
        for (int count = random.nextInt(8); count > 0; count--) {
            attempt(Commit.newBuilder().addSnapshots(draft(Operation.APPEND, List.of(upload(day)))), false);
            switch (random.nextInt(12)) {
                case 0 -> pin();
                case 1 -> tagOrUntag();
                case 2 -> append();
                default -> {}
            }
        }
        long read = Math.max(0, model.head() - random.nextInt(3));
        FileEntry output = upload(day);
        String[] inputs = model.files(read).values().stream()
                .filter(file -> TableModel.isData(file) && file.getPartition().equals(output.getPartition()))
                .filter(_ -> random.nextInt(8) > 0)
                .limit(100)
                .map(FileEntry::getPath)
                .toArray(String[]::new);
        SnapshotDraft.Builder draft =
                draft(inputs.length == 0 ? Operation.APPEND : Operation.REPLACE, List.of(output), inputs);
        attempt(Commit.newBuilder().setReadSnapshotId(read).addSnapshots(draft), model.conflicts(read, draft.build()));
    }

    /** Leaves a collection half done, and has the audit's list agree with the collector's. */
    private void collectSome() {
        table.memory.tidy();
        followFloor();
        List<ObjectVersion> deleted = catalog.upkeep().doomed(table.id, 1 + random.nextInt(20)).stream()
                .filter(_ -> random.nextBoolean())
                .toList();
        catalog.upkeep()
                .forget(
                        table.id,
                        deleted.stream()
                                .map(object -> new ObjectVersion(object.key(), object.writeId() + 1))
                                .toList(),
                        true);
        checkObjects();
        table.memory.store().deleteAll(deleted);
        catalog.upkeep().forget(table.id, deleted, true);
        catalog.upkeep().forget(table.id, deleted, true);
        checkObjects();
    }

    private void checkObjects() {
        List<Inventory.KnownObject> known = new ArrayList<>();
        for (String after = table.id.keyPrefix();
                ;
                after = known.getLast().version().key()) {
            if (!known.addAll(catalog.inventory().objects(table.id, after, 1 + random.nextInt(200)))) {
                break;
            }
        }
        assertThat(known.stream().map(Inventory.KnownObject::version).toList())
                .isEqualTo(table.memory.store().list(table.id.keyPrefix(), "", Integer.MAX_VALUE).stream()
                        .map(StoredObject::version)
                        .toList());
        Set<String> needed = model.neededPaths();
        Set<ObjectVersion> doomed = Set.copyOf(catalog.upkeep().doomed(table.id, 0));
        for (Inventory.KnownObject object : known) {
            boolean garbage =
                    !needed.contains(TablePaths.pathOfKey(object.version().key()));
            assertThat(object.doomed()).isEqualTo(garbage);
            assertThat(doomed.contains(object.version())).isEqualTo(garbage);
        }
        assertThat(table.memory.census(1).getDoomedObjects()).isEqualTo(doomed.size());
    }

    /** Whatever the store still has is known to the table: live, removed or doomed. */
    private void addKnownFile() {
        List<String> stored = table.storedPaths();
        assertThat(catalog.upkeep()
                        .unknownKeys(table.id, Lists.transform(stored, path -> TablePaths.key(table.id, path))))
                .isEmpty();
        for (int tries = Math.min(10, stored.size()); tries > 0; tries--) {
            FileEntry file = uploaded.get(stored.get(random.nextInt(stored.size())));
            if (file != null) {
                assertRefused(Failure.INVALID, "already added", () -> table.append(file));
            }
        }
    }

    /** @param collected no garbage is left, so nothing more than what is needed may be listed */
    private void checkChanges(boolean collected) {
        long after = random.nextLong(model.head() + 1);
        long through = random.nextBoolean() ? model.head() : after + random.nextInt(20);
        for (ChangeScan.Direction direction : List.of(ChangeScan.Direction.ADDED, ChangeScan.Direction.REMOVED)) {
            ToLongFunction<TableModel.Entry> changedAt =
                    direction == ChangeScan.Direction.ADDED ? TableModel.Entry::added : TableModel.Entry::removed;
            Set<TableModel.Entry> all = model.entries().stream()
                    .filter(entry -> changedAt.applyAsLong(entry) > after && changedAt.applyAsLong(entry) <= through)
                    .collect(Collectors.toSet());
            Set<TableModel.Entry> needed = Sets.filter(all, model::isNeeded);
            List<TableModel.Entry> listed = Lists.transform(
                    table.changes(direction, after, through, 1 + random.nextInt(1 + all.size())), TableModel.Entry::of);
            assertThat(listed).isSortedAccordingTo(Comparator.comparingLong(changedAt));
            assertThat(Set.copyOf(listed)).hasSameSizeAs(listed);
            assertThat(Sets.difference(needed, Set.copyOf(listed))).isEmpty();
            assertThat(Sets.difference(Set.copyOf(listed), collected ? needed : all))
                    .isEmpty();
        }
    }

    private void append() {
        int count = random.nextInt(150) == 0 ? 600 : 1 + random.nextInt(3);
        Commit.Builder commit = Commit.newBuilder()
                .addSnapshots(draft(
                        Operation.APPEND,
                        IntStream.range(0, count)
                                .mapToObj(each -> upload(random.nextInt(3)))
                                .toList()));
        if (random.nextBoolean()) {
            commit.setBaseSnapshotId(Math.max(0, model.head() - random.nextInt(2)));
        }
        attempt(commit, commit.hasBaseSnapshotId() && commit.getBaseSnapshotId() != model.head());
    }

    private void changeAfterReading() {
        long read = Math.max(0, model.head() - random.nextInt(4));
        List<FileEntry> files = List.copyOf(model.files(read).values());
        if (files.isEmpty()) {
            return;
        }
        FileEntry file = files.get(random.nextInt(files.size()));
        int day = Partitions.decode(EventsTable.SPEC, file.getPartition()).get(0, Integer.class);
        SnapshotDraft.Builder draft = switch (TableModel.isData(file) ? random.nextInt(6) : 0) {
            case 0 -> draft(Operation.DELETE, List.of(), file.getPath());
            case 1 -> draft(Operation.REPLACE, List.of(upload(day)), file.getPath());
            case 2 -> draft(Operation.OVERWRITE, List.of(upload(day)), file.getPath());
            case 3 -> draft(Operation.DELETE, List.of(table.positionDeletes(nextPath(), day, file.getPath())));
            case 4 ->
                draft(
                        Operation.OVERWRITE,
                        List.of(table.positionDeletes(nextPath(), day, file.getPath()), upload(day)));
            default -> draft(Operation.DELETE, List.of(table.equalityDeletes(nextPath(), day)));
        };
        attempt(Commit.newBuilder().setReadSnapshotId(read).addSnapshots(draft), model.conflicts(read, draft.build()));
    }

    private void attempt(Commit.Builder commit, boolean conflicts) {
        commit.addKeys(key(nextKey()));
        if (!conflicts) {
            model.apply(commit.getSnapshots(0));
            assertThat(table.commit(commit)).isEqualTo(model.head());
            resendable.put(commit.build(), model.head());
            return;
        }
        table.memory.groups().rows(1).resetCost();
        assertRefused(Failure.CONFLICT, "", () -> table.commit(commit));
        if (commit.getSnapshots(0).getAddCount() < 500) {
            assertThat(table.memory.groups().rows(1).cost().keysWritten()).isZero();
        }
        for (FileEntry unused : commit.getSnapshots(0).getAddList()) {
            table.memory
                    .store()
                    .deleteAll(List.of(table.memory
                            .store()
                            .stat(TablePaths.key(table.id, unused.getPath()))
                            .orElseThrow()
                            .version()));
        }
    }

    private void resend() {
        resendable.values().removeIf(snapshotId -> !model.remembersKeyOf(snapshotId));
        resendable.forEach(
                (commit, first) -> assertThat(table.commit(commit.toBuilder())).isEqualTo(first));
    }

    private void pin() {
        long snapshotId = anySnapshot();
        Duration lease = Duration.ofHours(1 + random.nextInt(12));
        if (model.isListed(snapshotId)) {
            Pin pin = catalog.pins().pin(table.ref, OptionalLong.of(snapshotId), lease);
            model.pins.put(pin.getNumber(), new TableModel.Lease(snapshotId, model.nowMs + lease.toMillis()));
        } else {
            assertRefused(
                    Failure.EXPIRED,
                    "expired",
                    () -> catalog.pins().pin(table.ref, OptionalLong.of(snapshotId), lease));
        }
    }

    private void renewOrRelease() {
        if (model.pins.isEmpty()) {
            return;
        }
        long number = List.copyOf(model.pins.keySet()).get(random.nextInt(model.pins.size()));
        TableModel.Lease lease = model.pins.remove(number);
        if (random.nextBoolean()) {
            catalog.pins().release(table.id, number);
        } else {
            catalog.pins().renew(table.id, number, Duration.ofHours(1));
            model.pins.put(
                    number, new TableModel.Lease(lease.snapshotId(), Math.max(lease.endMs(), model.nowMs + 3_600_000)));
        }
    }

    private void tagOrUntag() {
        String name = "tag" + random.nextInt(3);
        long snapshotId = anySnapshot();
        if (random.nextBoolean()) {
            table.redefine(next -> next.removeTags(name));
            model.tags.remove(name);
        } else if (model.isListed(snapshotId)) {
            table.redefine(next -> next.putTags(name, snapshotId));
            model.tags.put(name, snapshotId);
        } else {
            assertRefused(Failure.EXPIRED, "expired", () -> table.redefine(next -> next.putTags(name, snapshotId)));
        }
    }

    private void restore() {
        long snapshotId = model.tags.getOrDefault("tag0", anySnapshot());
        if (model.isListed(snapshotId)) {
            model.restore(snapshotId);
            assertThat(catalog.commits()
                            .restore(table.ref, snapshotId, List.of())
                            .getSnapshotId())
                    .isEqualTo(model.head());
        } else {
            assertRefused(
                    Failure.EXPIRED, "expired", () -> catalog.commits().restore(table.ref, snapshotId, List.of()));
        }
    }

    private void advance(long millis) {
        model.advance(millis);
        table.memory.advance(Duration.ofMillis(millis));
        table.memory.tidy();
        if (!model.dropped) {
            followFloor();
        }
    }

    /** Expiry by age works in batches, so it may be up to a tenth of the period late. */
    private void followFloor() {
        long floor = table.head().getFloor();
        assertThat(floor)
                .isBetween(model.floorByAge(TableModel.MAX_AGE_MS * 11 / 10), model.floorByAge(TableModel.MAX_AGE_MS));
        model.floor = floor;
    }

    private void checkReads() {
        for (long id = Math.max(0, model.head() - 40); id <= model.head(); id++) {
            long snapshotId = id;
            if (!model.isReadable(snapshotId)) {
                assertRefused(Failure.EXPIRED, "expired", () -> table.paths(snapshotId));
                continue;
            }
            Set<String> expected = model.files(snapshotId).keySet();
            List<FileEntry> listed = table.files(
                    FileScan.newBuilder().setSnapshotId(snapshotId).setLimit(1 + random.nextInt(1 + expected.size())));
            assertThat(listed.stream().map(FileEntry::getPath).sorted().toList())
                    .isEqualTo(List.copyOf(expected));
            Totals.Builder totals = Totals.newBuilder();
            listed.forEach(file -> FileTotals.add(totals, file));
            assertThat(catalog.tables()
                            .snapshot(TableRef.byId(table.id), snapshotId)
                            .getTotals())
                    .isEqualTo(totals.build());
        }
        assertThat(Sets.difference(model.neededPaths(), Set.copyOf(table.storedPaths())))
                .isEmpty();
        long dataFiles = model.files(model.head()).values().stream()
                .filter(TableModel::isData)
                .count();
        assertThat(catalog.tables().statistics(TableRef.byId(table.id)).getColumnsList().stream()
                        .mapToLong(ColumnStatistics::getNullCount)
                        .sum())
                .isEqualTo(dataFiles);
    }

    private long anySnapshot() {
        return Math.max(0, model.head() - random.nextInt(2 * TableModel.MAX_SNAPSHOTS));
    }

    private FileEntry upload(int day) {
        FileEntry file = table.data(nextPath(), day, 0, 9);
        uploaded.put(file.getPath(), file);
        return file;
    }

    /** Most carry a time, and of those most are in order. */
    private String nextKey() {
        long nowMs = table.memory.groups().clock().millis();
        long timeMs = switch (random.nextInt(20)) {
            case 0, 1, 2 -> nowMs - random.nextInt(50);
            case 3 -> nowMs + random.nextInt(20) / 19 * 600_000L;
            default -> nowMs - 50 + (keys += random.nextInt(3)) % 1_000;
        };
        return random.nextInt(5) == 0 ? "key-" + nextPath() : EventsTable.timedKey(timeMs, random.nextLong());
    }

    private String nextPath() {
        return "data/" + uploads++;
    }
}
