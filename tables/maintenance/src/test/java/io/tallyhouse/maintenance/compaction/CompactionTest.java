package io.tallyhouse.maintenance.compaction;

import static io.tallyhouse.maintenance.StockTable.range;
import static io.tallyhouse.maintenance.Warehouse.KEEP_HEAD_ONLY;
import static io.tallyhouse.maintenance.Warehouse.QUIET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.TestWorker;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.Upkeep.Chore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionTest {
    private static final int TOGETHER = 40;

    private final Warehouse warehouse = new Warehouse();
    private final TestWorker worker = warehouse.worker;
    private final StockTable table = warehouse.createTable(KEEP_HEAD_ONLY);

    @Test
    void aTableWhoseTurnsEndTheirWorkersIsOfferedEverMoreSeldom() {
        table.appendEach(0, 130);
        int lostTurns = 0;
        for (int minute = 0; minute < 24 * 60; minute++) {
            lostTurns += warehouse
                    .catalog
                    .upkeep()
                    .claim(Warehouse.SHARD, Chore.COMPACT_CROWDED, 10, TestWorker.LEASE)
                    .size();
            warehouse.advance(TestWorker.LEASE);
        }
        assertThat(lostTurns).isBetween(3, 8);

        warehouse.advance(Duration.ofDays(1));
        warehouse.maintain();
        assertThat(table.dataFiles()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"before beginCompaction", "before read", "before put", "before commit"})
    void anHourOfRefusalsCostsNoLongWaitAfterIt(String refused) {
        table.appendEach(0, 130);
        worker.calls.on(refused, () -> {
            throw Failure.UNAVAILABLE.because("no room");
        });
        for (int minute = 0; minute < 60; minute++) {
            assertThatThrownBy(warehouse::maintain).hasMessageEndingWith("no room");
            warehouse.advance(TestWorker.LEASE);
        }

        worker.calls.clear();
        warehouse.maintain();

        assertThat(table.dataFiles()).hasSize(1);
        assertThat(table.ids()).isEqualTo(range(0, 130));
    }

    @Test
    void mergesSmallFilesUnaskedAndThenRests() {
        table.appendEach(0, 70);
        warehouse.maintain();

        assertThat(table.ids()).isEqualTo(range(0, 70));
        assertThat(table.stored()).hasSize(1).isEqualTo(table.livePaths());
        assertThat(warehouse.catalog.tables().snapshot(table.ref, 71).getOperation())
                .isEqualTo(Operation.REPLACE);
        assertThat(worker.counted("compaction.files", "change", "removed")).isEqualTo(70);

        warehouse.advance(QUIET);
        warehouse.maintain();
        AtomicInteger turns = worker.calls.count("after finishCompaction");
        warehouse.advance(Duration.ofDays(1));
        warehouse.maintain();
        assertThat(turns).hasValue(0);
        assertThat(table.head().getCompactedThrough()).isEqualTo(71);
    }

    @Test
    void yieldsToAWriteThatReservesItsInputsMidwayAndMergesThemAfterwards() {
        List<FileEntry> reserved = table.appendEach(0, 70);
        AtomicLong pin = new AtomicLong();
        worker.calls.once(
                "before commit",
                () -> pin.set(warehouse
                        .catalog
                        .pins()
                        .reserve(table.ref, Duration.ofDays(1))
                        .getNumber()));
        warehouse.maintain();
        table.appendEach(70, 140);
        warehouse.advance(QUIET);
        warehouse.maintain();

        assertThat(worker.counted("compaction.commits", "outcome", "refused")).isPositive();
        assertThat(table.livePaths())
                .hasSize(71)
                .containsAll(reserved.stream().map(FileEntry::getPath).toList());

        warehouse.catalog.pins().release(table.id, pin.get());
        warehouse.advance(QUIET);
        warehouse.maintain();
        assertThat(table.livePaths()).hasSizeLessThan(3);
        assertThat(table.ids()).isEqualTo(range(0, 140));
    }

    @Test
    void keepsARefusedOutputThatTheTenantHasCommitted() {
        List<FileEntry> inputs = table.appendEach(0, 16);
        worker.calls.once("before commit", () -> {
            String output = Iterables.getOnlyElement(
                    Sets.difference(Set.copyOf(table.stored()), Set.copyOf(table.livePaths())));
            long sizeBytes = warehouse
                    .store
                    .stat(TablePaths.key(table.id, output))
                    .orElseThrow()
                    .size();
            table.remove(inputs.toArray(FileEntry[]::new));
            // A refused merge pins the head, to see what got in its way.
            worker.calls.once(
                    "before pin",
                    () -> table.append(FileEntry.newBuilder()
                            .setPath(output)
                            .setRecordCount(16)
                            .setSizeBytes(sizeBytes)
                            .build()));
        });
        worker.compactor.compact(table.id);
        warehouse.collectForDays();

        assertThat(worker.counted("compaction.commits", "outcome", "refused")).isEqualTo(1);
        assertThat(table.ids()).isEqualTo(range(0, 16));
    }

    @Test
    void tablesShareATurnsCommandsAndOneThatFailsOrIsGoneHoldsUpNoOther() {
        StockTable failing = warehouse.createTable(Map.of());
        StockTable gone = warehouse.createTable(Map.of());
        StockTable last = warehouse.createTable(Map.of());
        gone.drop();
        warehouse.collectForDays();
        List.of(failing, table, last).forEach(each -> each.appendEach(0, 16));
        AtomicInteger finishes = worker.calls.count("after finishCompaction");
        worker.calls.once("before readAll", () -> {
            throw Failure.UNAVAILABLE.because("the store is busy");
        });

        assertThatThrownBy(() -> worker.compactor.compact(List.of(failing.id, gone.id, table.id, last.id)))
                .hasMessageContaining("the store is busy");

        assertThat(finishes).hasValue(1);
        assertThat(failing.dataFiles()).hasSize(16);
        assertThat(List.of(table, last)).allSatisfy(each -> {
            assertThat(each.dataFiles()).hasSize(1);
            assertThat(each.ids()).isEqualTo(range(0, 16));
        });
        assertThat(warehouse.memory.census(Warehouse.SHARD).getHeldSnapshots()).isZero();
    }

    @Test
    void tablesBehindALongMergeGoBackToTheQueueWithoutTheirPins() {
        StockTable next = warehouse.createTable(Map.of());
        List.of(table, next).forEach(each -> each.appendEach(0, 16));
        worker.calls.once("before commit", () -> warehouse.advance(Duration.ofSeconds(6)));

        assertThat(worker.compactor.compact(List.of(table.id, next.id))).isTrue();

        assertThat(next.dataFiles()).hasSize(16);
        assertThat(warehouse.memory.census(Warehouse.SHARD).getHeldSnapshots()).isZero();
        assertThat(claim(Chore.COMPACT)).containsExactly(next.id);
    }

    @Test
    void aCrowdedTableIsAnnouncedAndQueuesApartFromTheOthers() {
        StockTable few = warehouse.createTable(Map.of());
        StockTable slow = warehouse.createTable(Map.of());
        List<Integer> announced = new ArrayList<>();
        warehouse.catalog.upkeep().onDue((_, shard, _) -> announced.add(shard));
        appendAtOnce(few, 5);
        warehouse.advance(Duration.ofHours(1));
        appendAtOnce(slow, 60);
        warehouse.advance(Duration.ofMinutes(1));
        appendAtOnce(slow, 4);
        appendAtOnce(table, 64);

        assertThat(announced).containsExactly(Warehouse.SHARD);
        assertThat(claim(Chore.COMPACT_CROWDED)).containsExactly(table.id);
        assertThat(claim(Chore.COMPACT)).containsExactly(few.id);
        appendAtOnce(slow, 63);
        assertThat(claim(Chore.COMPACT_CROWDED)).isEmpty();
        appendAtOnce(slow, 1);
        assertThat(claim(Chore.COMPACT_CROWDED)).containsExactly(slow.id);
    }

    @Test
    void aTableThatFillsSlowlyGetsItsTurnHalfAMinuteAfter64Files() {
        appendAtOnce(table, 60);
        warehouse.advance(Duration.ofMinutes(1));
        appendAtOnce(table, 4);
        assertThat(claim(Chore.COMPACT)).isEmpty();

        warehouse.advance(Duration.ofSeconds(30));
        assertThat(claim(Chore.COMPACT)).containsExactly(table.id);
    }

    @Test
    void tablesThatStartTogetherFallDueApartAndBeforeTheyAreCrowded() {
        List<Integer> turnsAtFiles = turnsOfTablesWrittenTogether(128, Duration.ofSeconds(3));

        assertThat(turnsAtFiles).hasSize(TOGETHER).allMatch(files -> files > 64);
        assertThat(Set.copyOf(turnsAtFiles)).hasSizeGreaterThan(TOGETHER / 2);
    }

    @Test
    void seldomWrittenTablesFallDueApartWithinAQuarterOfAnHour() {
        List<Integer> turnsAtFiles = turnsOfTablesWrittenTogether(31, Duration.ofSeconds(30));

        assertThat(turnsAtFiles).hasSize(TOGETHER).allMatch(files -> files > 20);
        assertThat(Set.copyOf(turnsAtFiles)).hasSizeGreaterThan(6);
    }

    /** How many files each table had when it fell due. */
    private List<Integer> turnsOfTablesWrittenTogether(int files, Duration between) {
        List<StockTable> waiting = new ArrayList<>(Stream.generate(() -> warehouse.createTable(Map.of()))
                .limit(TOGETHER)
                .toList());
        List<Integer> turnsAtFiles = new ArrayList<>();
        for (int file = 1; file <= files; file++) {
            waiting.forEach(each -> each.append(each.writer.bytes(new byte[1], 1)));
            for (Chore chore : List.of(Chore.COMPACT, Chore.COMPACT_CROWDED)) {
                for (TableId due : warehouse.catalog.upkeep().claim(Warehouse.SHARD, chore, TOGETHER, QUIET)) {
                    waiting.removeIf(each -> each.id.equals(due));
                    turnsAtFiles.add(file);
                }
            }
            warehouse.advance(between);
        }
        return turnsAtFiles;
    }

    private List<TableId> claim(Chore chore) {
        return warehouse.catalog.upkeep().claim(Warehouse.SHARD, chore, 3, TestWorker.LEASE);
    }

    private static void appendAtOnce(StockTable to, int files) {
        to.commit(
                Operation.APPEND,
                Stream.generate(() -> to.writer.bytes(new byte[1], 1))
                        .limit(files)
                        .toList(),
                List.of());
    }

    @Test
    void mergesLeftoversOnceTheirPartitionIsQuietThoughTheTableIsNot() {
        table.partitionBy("region");
        LongStream.range(0, 6).forEach(id -> table.append(List.of(table.row(id, "yesterday"))));
        worker.compactor.compact(table.id);
        assertThat(table.dataFiles()).hasSize(6);

        warehouse.advance(QUIET);
        LongStream.range(6, 12).forEach(id -> table.append(List.of(table.row(id, "today"))));
        warehouse.maintain();

        assertThat(table.dataFiles())
                .extracting(FileEntry::getRecordCount)
                .containsExactlyInAnyOrder(6L, 1L, 1L, 1L, 1L, 1L, 1L);
        assertThat(table.scan(table.head().getSnapshotId()))
                .allMatch(row -> row.file().getRecordCount() == (row.id() < 6 ? 6 : 1));
    }

    @Test
    void readsNothingOfPartitionsThatDidNotChange() {
        table.partitionBy("region");
        long fewPartitions = keysReadByATurn();
        List<FileEntry> elsewhere = LongStream.range(0, 300)
                .mapToObj(id -> table.writer.data(List.of(table.row(id, "region " + id))))
                .toList();
        table.commit(Operation.APPEND, elsewhere, List.of());

        assertThat(keysReadByATurn()).isLessThan(fewPartitions + 20);
    }

    @Test
    void readsNoMoreAsAPartitionGathersFullFiles() {
        long fewFullFiles = keysReadByATurnAfterFullFiles(300);

        // Both counts leave as many appends in the open chunk, which is sealed after 256.
        assertThat(keysReadByATurnAfterFullFiles(300 + 11 * 256)).isLessThan(fewFullFiles + 20);
        assertThat(table.dataFiles()).hasSize(600 + 11 * 256 + 2);
        // Until then, an append is read for the changes, for the listing and for the seal.
        assertThat(keysReadByATurnAfterFullFiles(300 + 140)).isLessThan(fewFullFiles + 3 * 140 + 20);
    }

    private long keysReadByATurnAfterFullFiles(int count) {
        for (int file = 0; file < count; file++) {
            table.append(table.writer.bytes(new byte[1], 100_000_000));
        }
        return keysReadByATurn();
    }

    private long keysReadByATurn() {
        warehouse.advance(QUIET);
        worker.compactor.compact(table.id);
        table.appendEach(0, Tiers.FAN_IN);
        warehouse.collect();
        warehouse.memory.groups().rows(Warehouse.SHARD).resetCost();
        worker.compactor.compact(table.id);
        return warehouse.memory.groups().rows(Warehouse.SHARD).cost().keysRead();
    }

    @Test
    void aPartitionThatHasLostAFileHoldsUpNoOtherAndIsNotRetried() {
        table.partitionBy("region");
        FileEntry lost = table.appendEach(0, 32).getFirst();
        LongStream.range(32, 64).forEach(id -> table.append(List.of(table.row(id, "us"))));
        warehouse.store.deleteAll(List.of(warehouse
                .store
                .stat(TablePaths.key(table.id, lost.getPath()))
                .orElseThrow()
                .version()));
        for (int turn = 0; turn < 3; turn++) {
            warehouse.maintain();
            warehouse.advance(QUIET);
        }

        assertThat(table.dataFiles()).hasSize(32 + 1);
        assertThat(worker.counted("compaction.failed.partitions")).isEqualTo(1);
    }

    @Test
    void aMergeWhoseFileWasSweptBeforeItsCommitIsMadeAgain() {
        table.appendEach(0, 70);
        worker.calls.once("before commit", () -> {
            throw Failure.INVALID.because("file 'merged' " + Commits.MISSING_UPLOAD + " does not exist in the store");
        });
        assertThatThrownBy(warehouse::maintain).hasMessageContaining(Commits.MISSING_UPLOAD);
        warehouse.advance(TestWorker.LEASE.multipliedBy(2));
        warehouse.maintain();

        assertThat(worker.counted("compaction.failed.partitions")).isZero();
        assertThat(table.dataFiles()).hasSize(1);
        assertThat(table.ids()).isEqualTo(StockTable.range(0, 70));
    }

    @Test
    void aMergeWhosePinRanOutInAnOutageIsMadeAgain() {
        table.appendEach(0, 70);
        worker.calls.once("before commit", () -> {
            warehouse.memory.advance(Duration.ofMinutes(5));
            throw Failure.NOT_FOUND.because("a file of the pinned snapshot has been collected");
        });
        assertThatThrownBy(() -> worker.compactor.compact(table.id)).hasMessageContaining("pin");
        warehouse.advance(TestWorker.LEASE.multipliedBy(2));
        warehouse.maintain();

        assertThat(worker.counted("compaction.failed.partitions")).isZero();
        assertThat(table.dataFiles()).hasSize(1);
    }

    @Test
    void leavesATableAloneUntilCompactionIsEnabled() {
        StockTable disabled = warehouse.createTable(Map.of("compaction.enabled", "false"));
        disabled.appendEach(0, 70);
        warehouse.maintain();
        worker.compactor.compact(disabled.id);
        assertThat(disabled.dataFiles()).hasSize(70);

        disabled.alter(definition -> definition.removeProperties("compaction.enabled"));
        warehouse.maintain();
        assertThat(disabled.dataFiles()).hasSize(1);
    }

    @Test
    void appendsEveryTenthOfASecondAndAHalfMinuteCompactionBothSucceed() {
        table.appendEach(0, 20);
        AtomicLong nextId = new AtomicLong(20);
        worker.calls.on("after read", () -> {
            for (int append = 0; append < 15; append++) {
                warehouse.advance(Duration.ofMillis(100));
                table.append(nextId.getAndIncrement());
            }
            warehouse.memory.tidy();
        });
        worker.compactor.compact(table.id);

        assertThat(table.ids()).isEqualTo(range(0, 320));
        assertThat(table.dataFiles()).hasSize(301);
    }

    @Test
    void renewsItsPinWhileTheSnapshotThatItStartedFromExpires() {
        table.appendEach(0, Tiers.MAX_INPUTS);
        AtomicLong nextId = new AtomicLong(Tiers.MAX_INPUTS);
        Runnable stall = () -> {
            table.append(nextId.getAndIncrement());
            warehouse.advance(Duration.ofSeconds(40));
            warehouse.memory.tidy();
        };
        List.of("after files", "before readAll", "before put").forEach(moment -> worker.calls.on(moment, stall));
        worker.compactor.compact(table.id);

        assertThat(nextId.get() - Tiers.MAX_INPUTS).as("stalls").isGreaterThanOrEqualTo(4);
        assertThat(table.head().getFloor()).isGreaterThan(Tiers.MAX_INPUTS);
        assertThat(table.dataFiles()).extracting(FileEntry::getRecordCount).contains((long) Tiers.MAX_INPUTS);
        assertThat(table.ids()).isEqualTo(range(0, nextId.get()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"after beginCompaction", "after files", "after read", "before put", "before commit"})
    void failsCleanlyIfItStallsWhileItsInputsAreReplacedAndCollected(String moment) {
        table.appendEach(0, 20);
        var stalled = worker.calls.once(moment, () -> {
            table.commit(Operation.OVERWRITE, List.of(table.writer.data(List.of(table.row(99L)))), table.dataFiles());
            warehouse.advance(Duration.ofHours(1));
            warehouse.memory.tidy();
            warehouse.newWorker().collector.collect(List.of(table.id));
        });
        try {
            worker.compactor.compact(table.id);
        } catch (RequestException failed) {
            assertThat(failed.failure()).isEqualTo(Failure.EXPIRED);
        }
        warehouse.collectForDays();

        assertThat(stalled).isTrue();
        assertThat(table.ids()).containsExactly(99L);
        assertThat(table.stored()).isEqualTo(table.livePaths());
        assertThat(worker.counted("compaction.unreadable.files")).isZero();
    }

    @Test
    void ofTwoWorkersOnOneTableOneLandsAndTheOthersOutputIsSwept() {
        table.appendEach(0, 20);
        worker.calls.once("before commit", () -> warehouse.newWorker().compactor.compact(table.id));
        worker.compactor.compact(table.id);
        warehouse.collectForDays();

        assertThat(table.ids()).isEqualTo(range(0, 20));
        assertThat(table.stored()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1000})
    void lostRepliesToItsCommitLoseNoFile(int lost) {
        table.appendEach(0, 20);
        AtomicInteger replies = new AtomicInteger();
        worker.calls.on("after commit", () -> {
            if (replies.incrementAndGet() <= lost) {
                throw Failure.UNKNOWN.because("the reply was lost");
            }
        });
        if (lost == 1) {
            worker.compactor.compact(table.id);
        } else {
            assertThatThrownBy(() -> worker.compactor.compact(table.id)).hasMessage("the reply was lost");
        }
        warehouse.collectForDays();

        assertThat(table.head().getSnapshotId()).isEqualTo(21);
        assertThat(table.ids()).isEqualTo(range(0, 20));
    }

    @Test
    void aWorkerStoppedAtAnyStepIsMadeGoodByTheNextTurn() {
        int step = 0;
        while (stopAtStep(++step)) {
            assertThat(step).isLessThan(500);
        }
        assertThat(step).isGreaterThan(30);
    }

    private boolean stopAtStep(int step) {
        StockTable stopped = warehouse.createTable(KEEP_HEAD_ONLY);
        stopped.appendEach(0, 4);
        stopped.deleteIds(3);
        warehouse.advance(QUIET);
        TestWorker dying = warehouse.newWorker();
        AtomicInteger events = new AtomicInteger();
        dying.calls.onAny(_ -> {
            if (events.incrementAndGet() >= step) {
                throw Failure.UNAVAILABLE.because("stopped");
            }
        });
        try {
            dying.compactor.compact(stopped.id);
        } catch (RequestException failed) {
            assertThat(failed).hasMessageEndingWith("stopped");
        }
        worker.compactor.compact(stopped.id);
        warehouse.collectForDays();

        assertThat(dying.counted("compaction.unreadable.files")).isZero();
        assertThat(stopped.ids()).as("after step %d", step).isEqualTo(range(0, 3));
        assertThat(stopped.stored()).as("after step %d", step).hasSize(1);
        return events.get() >= step;
    }
}
