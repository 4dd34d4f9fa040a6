package io.tallyhouse.maintenance.compaction;

import static io.tallyhouse.maintenance.StockTable.range;
import static io.tallyhouse.maintenance.Warehouse.QUIET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.maintenance.FileUploader;
import io.tallyhouse.maintenance.StockReader.Row;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.TestWorker;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowDeletesTest {
    private static final Schema ID = StockTable.EVENTS.select("id");

    private final Warehouse warehouse = new Warehouse(new Settings(Map.of("compaction.target-file-bytes", "40000")));
    private final TestWorker worker = warehouse.worker;
    private final StockTable table = warehouse.createTable(Map.of());
    private final List<Long> expected = new ArrayList<>();

    @Test
    void appliesEachKindOfDeleteAndDropsItsFiles() {
        appendFiles(20, 3);
        deletePositions(true, 4);
        deletePositions(false, 0, 7, 59);
        deleteIds(10, 11);
        append(11);
        worker.compactor.compact(table.id);

        assertThat(table.ids()).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(table.files(FileKind.EQUALITY_DELETES)).isEmpty();
        assertThat(table.head().getTotals().getRecords()).isEqualTo(expected.size());

        settle();
        assertThat(table.livePaths()).hasSize(1);
    }

    @Test
    void appliesMoreEqualityDeletesThanItHoldsInMemoryAtOnce() {
        appendFiles(4, 3);
        for (long id = 0; id < 3; id++) {
            long first = 1_000_000 * (id + 1);
            table.deleteIds(LongStream.concat(LongStream.range(first, first + 150_000), LongStream.of(4 * id))
                    .toArray());
        }
        append(4);
        worker.compactor.compact(table.id);

        assertThat(table.files(FileKind.EQUALITY_DELETES)).isEmpty();
        assertThat(table.ids()).containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L, 9L, 10L, 11L);
    }

    @Test
    void aPartitionWhoseRowsAreAllDeletedEndsEmpty() {
        appendFiles(2, 2);
        deleteIds(0, 1, 2, 3);
        worker.compactor.compact(table.id);

        assertThat(table.livePaths()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"equality", "referenced", "unreferenced"})
    void makesProgressWhileDeletesStreamInAndNoDeletedRowReturns(String kind) {
        appendFiles(20, 5);
        deletePositions(true, 1, 2);
        Random random = new Random(1);
        Runnable deleteOne = () -> {
            long id = expected.get(random.nextInt(expected.size()));
            if (kind.equals("equality")) {
                deleteIds(id);
            } else {
                deletePositions(kind.equals("referenced"), id);
            }
        };
        // A row is deleted whenever it reads a data file, and just before each of its first three commits.
        var commits = worker.calls.count("before commit");
        worker.calls.onAny(event -> {
            if (event.equals("after read") ? commits.get() == 0 : event.equals("before commit") && commits.get() <= 3) {
                deleteOne.run();
            }
        });
        worker.compactor.compact(table.id);

        assertThat(table.dataFiles()).extracting(FileEntry::getRecordCount).containsExactly(98L);
        assertThat(table.ids()).isEqualTo(expected).hasSizeLessThan(80);
        settle();
        assertThat(table.ids()).isEqualTo(expected);
        assertThat(table.livePaths()).hasSize(1);
    }

    @Test
    void positionDeletesForAFileThatHasBeenCompactedAreRefused() {
        appendFiles(20, 1);
        List<Row> first = table.scan(1);
        List<FileEntry> late =
                List.of(table.writer.positionDeletes(first, true), table.writer.positionDeletes(first, false));
        worker.compactor.compact(table.id);

        for (FileEntry deletes : late) {
            assertThatThrownBy(() -> table.commit(20, Operation.DELETE, List.of(deletes), List.of()))
                    .hasFieldOrPropertyWithValue("failure", Failure.CONFLICT);
        }
        assertThat(table.ids()).isEqualTo(range(0, 20));
    }

    @Test
    void aDeleteThatIsUndoneDuringCompactionIsNotBakedIn() {
        appendFiles(20, 1);
        table.deleteIds(5);
        worker.calls.once("before commit", () -> warehouse.catalog.commits().restore(table.ref, 20, List.of()));
        worker.compactor.compact(table.id);

        assertThat(table.ids()).isEqualTo(range(0, 20));
    }

    @Test
    void aDeleteThatIsRestoredDuringCompactionStillApplies() {
        appendFiles(20, 1);
        deleteIds(5);
        warehouse.catalog.commits().restore(table.ref, 20, List.of());
        worker.calls.once("before commit", () -> warehouse.catalog.commits().restore(table.ref, 21, List.of()));
        worker.compactor.compact(table.id);

        assertThat(table.ids()).isEqualTo(expected);
    }

    @Test
    void mergesTheDeletesOfFullFilesWithoutRewritingThem() {
        List<FileEntry> full = List.of(appendFull(), appendFull());
        for (long id = 0; id < 20; id++) {
            deletePositions(id % 2 == 0, id);
            deletePositions(false, 100 + id, 2100 + id);
            deleteIds(200 + id);
        }
        worker.compactor.compact(table.id);

        assertThat(table.dataFiles())
                .extracting(FileEntry::getPath)
                .containsExactly(full.getFirst().getPath(), full.getLast().getPath());
        assertThat(table.files(FileKind.POSITION_DELETES))
                .extracting(FileEntry::getRecordCount)
                .containsExactlyInAnyOrder(40L, 20L);
        assertThat(table.files(FileKind.EQUALITY_DELETES))
                .extracting(FileEntry::getRecordCount)
                .containsExactly(20L);
        assertThat(table.ids()).isEqualTo(expected);
    }

    @Test
    void neverMergesEqualityDeletesAcrossAFileWrittenBetweenThem() {
        appendFull();
        LongStream.range(0, 16).forEach(this::deleteIds);
        table.append(LongStream.range(0, 2000)
                .mapToObj(id -> table.row(id == 0 ? 0 : -id, noise(id)))
                .toList());
        LongStream.range(16, 32).forEach(this::deleteIds);
        worker.compactor.compact(table.id);

        assertThat(table.files(FileKind.EQUALITY_DELETES)).hasSize(2);
        assertThat(table.ids()).contains(0L).doesNotContain(1L, 31L);
    }

    @Test
    void rewritesAFullFileOnceMuchOfItIsDeleted() {
        appendFull();
        deletePositions(true, LongStream.range(0, 700).toArray());
        worker.compactor.compact(table.id);

        assertThat(table.livePaths()).hasSize(1);
        assertThat(table.ids()).isEqualTo(range(700, 2000));
    }

    @ParameterizedTest
    @ValueSource(strings = {"position", "unreferenced position", "equality", "equality for all partitions"})
    void oneDeletedRowLeavesAFullFileInTimeAndNothingIsRewrittenTwice(String kind) {
        if (kind.contains("partitions")) {
            table.partitionBy("region");
        }
        appendFull();
        if (kind.startsWith("equality")) {
            deleteIds(7);
        } else {
            deletePositions(kind.equals("position"), 7);
        }
        maintainForDays(6);
        assertThat(table.head().getTotals().getRecords()).isEqualTo(2000);

        maintainForDays(6);
        assertThat(table.head().getTotals().getRecords()).isEqualTo(1999);
        assertThat(table.head().getTotals().getDeleteFiles()).isZero();
        assertThat(table.ids()).isEqualTo(expected);
        long settled = table.head().getSnapshotId();
        maintainForDays(10);
        assertThat(table.head().getSnapshotId()).isEqualTo(settled);
    }

    @Test
    void aDeletedRowLeavesThoughCompactionWasOffForAMoment() {
        appendFull();
        deletePositions(true, 7);
        maintainForDays(2);
        table.alter(next -> next.putProperties("compaction.enabled", "false"));
        table.alter(next -> next.putProperties("compaction.enabled", "true"));

        maintainForDays(10);

        assertThat(table.head().getTotals().getRecords()).isEqualTo(1999);
    }

    @Test
    void aDeletedRowLeavesAFileOfManyTimesTheTargetSize() {
        FileEntry large = table.append(
                range(0, 25_000).stream().map(id -> table.row(id, noise(id))).toList());
        table.deleteIds(7);
        maintainForDays(12);

        assertThat(large.getSizeBytes()).isGreaterThan(8 * 40_000);
        assertThat(table.head().getTotals().getRecords()).isEqualTo(24_999);
    }

    @Test
    void aDeletedRowLeavesAFileThatCannotBeCopiedExactly() {
        Schema wider = new Schema(
                StockTable.EVENTS.findField(1), Types.NestedField.optional(9, "unknown", Types.LongType.get()));
        table.append(table.writer.parquet(wider, List.of(StockTable.record(wider.asStruct(), 7L, 1L))));
        table.deleteIds(7);
        maintainForDays(12);

        assertThat(table.ids()).as("rows that readers see").isEmpty();
        assertThat(table.livePaths()).isEmpty();
    }

    @Test
    void aStreamOfUpsertsLeavesFewFiles() {
        appendFull();
        Random random = new Random(2);
        for (int commit = 0; commit < 200; commit++) {
            long id = random.nextInt(50);
            FileEntry key = table.writer.equalityDeletes(ID, List.of(StockTable.record(ID.asStruct(), id)));
            table.commit(
                    Operation.OVERWRITE,
                    List.of(key, table.writer.data(List.of(table.row(id, "v" + commit)))),
                    List.of());
            warehouse.maintain();
        }

        assertThat(table.livePaths()).hasSizeLessThan(64);
        assertThat(table.ids()).isEqualTo(range(0, 2000));
    }

    @Test
    void keepsADeleteForAllPartitionsUntilNoneNeedsIt() {
        append(0);
        table.partitionBy("region");
        appendFull();
        FileEntry other = table.append(List.of(table.row(5000L, "us"), table.row(5001L, "us")));
        expected.addAll(List.of(5000L, 5001L));
        table.delete(FileUploader.inPartitionOf(
                other, table.writer.equalityDeletes(ID, List.of(StockTable.record(ID.asStruct(), 2L)))));
        deleteIds(0, 1, 5000);
        settle();

        assertThat(table.ids()).isEqualTo(expected);
        assertThat(table.files(FileKind.EQUALITY_DELETES))
                .extracting(FileEntry::getRecordCount)
                .containsExactly(3L);
    }

    @Test
    void keepsUpsertedRowsWhenTheTableIsFirstPartitionedDuringAMerge() {
        appendFiles(20, 1);
        deleteIds(5);
        worker.calls.once("after commit", () -> {
            table.partitionBy("region");
            for (long id = 100; id < 120; id++) {
                FileEntry key = table.writer.equalityDeletes(ID, List.of(StockTable.record(ID.asStruct(), id)));
                table.commit(
                        Operation.OVERWRITE, List.of(key, table.writer.data(List.of(table.row(id, "eu")))), List.of());
                expected.add(id);
            }
        });
        worker.compactor.compact(table.id);

        assertThat(table.ids()).isEqualTo(expected).hasSize(39);
    }

    @Test
    void keepsADeleteForAllPartitionsThatArrivesDuringAMergeWithTheFirstPartition() {
        appendFiles(20, 1);
        deleteIds(LongStream.range(0, 20).toArray());
        worker.calls.once("after commit", () -> {
            table.partitionBy("region");
            append(100, 101);
            deleteIds(100);
        });
        worker.compactor.compact(table.id);

        assertThat(table.ids()).containsExactly(101L);
    }

    @Test
    void removesADeleteFileAfterTheRemovalOfItsLastDataFileHasExpired() {
        table.alter(definition -> definition.putAllProperties(Warehouse.KEEP_HEAD_ONLY));
        table.partitionBy("region");
        FileEntry full = appendFull();
        table.delete(FileUploader.inPartitionOf(
                full, table.writer.equalityDeletes(ID, List.of(StockTable.record(ID.asStruct(), 2L)))));
        settle();
        table.remove(full);
        warehouse.collect();
        warehouse.advance(QUIET);
        warehouse.collect();
        worker.compactor.compact(table.id);

        assertThat(table.livePaths()).isEmpty();
    }

    private void maintainForDays(int days) {
        for (int step = 0; step < days * 4; step++) {
            warehouse.advance(Duration.ofHours(6));
            warehouse.maintain();
        }
    }

    private void settle() {
        for (int turn = 0; turn < 4; turn++) {
            warehouse.advance(QUIET);
            worker.compactor.compact(table.id);
        }
    }

    private void appendFiles(int files, int rowsEach) {
        for (long file = 0; file < files; file++) {
            append(LongStream.range(file * rowsEach, (file + 1) * rowsEach).toArray());
        }
    }

    private void append(long... ids) {
        table.append(ids);
        LongStream.of(ids).forEach(expected::add);
    }

    /** Its regions do not compress, and disagree with its partition if it has one. */
    private FileEntry appendFull() {
        List<Long> ids = range(expected.size(), expected.size() + 2000);
        expected.addAll(ids);
        return table.appendUnseen(table.writer.data(
                ids.stream().map(id -> table.row(id, noise(id))).toList()));
    }

    private static String noise(long seed) {
        Random random = new Random(seed);
        return Long.toHexString(random.nextLong()) + Long.toHexString(random.nextLong());
    }

    private void deleteIds(long... ids) {
        table.deleteIds(ids);
        expected.removeAll(LongStream.of(ids).boxed().toList());
    }

    private void deletePositions(boolean referenced, long... ids) {
        List<Long> wanted = LongStream.of(ids).boxed().toList();
        List<Row> rows = table.scan(table.head().getSnapshotId()).stream()
                .filter(row -> wanted.contains(row.id()))
                .toList();
        table.delete(table.writer.positionDeletes(rows, referenced));
        expected.removeAll(wanted);
    }
}
