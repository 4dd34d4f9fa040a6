package io.tallyhouse.maintenance.compaction;

import static io.tallyhouse.maintenance.StockTable.range;
import static io.tallyhouse.maintenance.Warehouse.QUIET;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.TestWorker;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which partitions a turn looks at, and at what cost. */
class WaitingPartitionsTest {
    private static final int LEFTOVERS = 4;
    private static final Set<String> READS = Set.of("before changes", "before files", "before stat", "before head");

    private final Warehouse warehouse = new Warehouse();
    private final TestWorker worker = warehouse.worker;
    private final StockTable table = warehouse.createTable(Map.of());
    private long rows;

    @BeforeEach
    void partition() {
        table.partitionBy("region");
    }

    @Test
    void aTurnReadsTwiceWhetherPartitionsWaitOrNot() {
        backfill("day ", 30);
        appendToday();
        assertThat(readsOfATurn()).containsExactly("before changes", "before files");

        appendToday();
        warehouse.collect();
        warehouse.memory.groups().rows(Warehouse.SHARD).resetCost();
        assertThat(readsOfATurn()).containsExactly("before changes", "before files");
        long keysRead = warehouse.memory.groups().rows(Warehouse.SHARD).cost().keysRead();
        assertThat(table.dataFiles()).hasSize(30 * LEFTOVERS + 2);

        backfill("earlier day ", 30);
        worker.compactor.compact(table.id);
        appendToday();
        warehouse.collect();
        warehouse.memory.groups().rows(Warehouse.SHARD).resetCost();
        worker.compactor.compact(table.id);
        assertThat(warehouse.memory.groups().rows(Warehouse.SHARD).cost().keysRead())
                .isLessThan(keysRead + 10);

        warehouse.advance(QUIET);
        appendToday();
        assertThat(readsOfATurn()).containsExactly("before changes", "before files");
        assertThat(table.dataFiles()).hasSize(60 + 4);
        assertThat(table.ids()).isEqualTo(range(0, rows));
    }

    @Test
    void aWriteToAWaitingPartitionPutsItsMergeOff() {
        backfill("day ", 2);
        worker.compactor.compact(table.id);
        warehouse.advance(QUIET.dividedBy(2));
        table.append(List.of(table.row(rows++, "day 0")));
        worker.compactor.compact(table.id);
        warehouse.advance(QUIET.dividedBy(2));
        worker.compactor.compact(table.id);
        assertThat(table.dataFiles()).hasSize(LEFTOVERS + 1 + 1);

        warehouse.advance(QUIET);
        warehouse.maintain();
        assertThat(table.dataFiles()).hasSize(2);
    }

    @Test
    void partitionsThatTheListHasNoRoomForAreMergedThoughTheTableIsBusy() {
        backfill("long ".repeat(380), 75);
        worker.compactor.compact(table.id);
        assertThat(table.head().getCompactedThrough()).isLessThan(table.head().getSnapshotId());

        warehouse.advance(QUIET);
        appendToday();
        worker.compactor.compact(table.id);
        assertThat(table.dataFiles()).hasSize(75 + 1);
    }

    @Test
    void partitionsThatWaitedWhileCompactionWasOffAreMergedAfterwards() {
        backfill("day ", 2);
        worker.compactor.compact(table.id);
        table.alter(definition -> definition.putProperties("compaction.enabled", "false"));
        assertThat(table.head().getCompactedThrough()).isZero();

        warehouse.advance(QUIET);
        table.alter(definition -> definition.removeProperties("compaction.enabled"));
        warehouse.advance(Duration.ofMinutes(1));
        warehouse.maintain();
        assertThat(table.dataFiles()).hasSize(2);
    }

    @Test
    void partitionsAreNotForgottenIfCompactionGoesOffWhileTheirTableAwaitsItsTurn() {
        backfill("day ", 2);
        worker.compactor.compact(table.id);
        StockTable before = warehouse.createTable(Map.of());
        before.appendEach(0, Tiers.FAN_IN);
        worker.calls.once("before commit", () -> {
            table.alter(definition -> definition.putProperties("compaction.enabled", "false"));
            warehouse.advance(Duration.ofSeconds(6));
        });
        var _ = worker.compactor.compact(List.of(before.id, table.id));

        warehouse.advance(QUIET);
        table.alter(definition -> definition.removeProperties("compaction.enabled"));
        warehouse.advance(Duration.ofMinutes(1));
        warehouse.maintain();
        assertThat(table.dataFiles()).hasSize(2);
    }

    @Test
    void aSlowWorkersTurnDoesNotForgetWhatALaterTurnLeftWaiting() {
        table.append(List.of(table.row(rows++, "today")));
        worker.calls.once("before finishCompaction", () -> {
            backfill("day ", 2);
            warehouse.newWorker().compactor.compact(table.id);
        });
        worker.compactor.compact(table.id);

        warehouse.advance(QUIET);
        warehouse.maintain();
        assertThat(table.dataFiles()).hasSize(1 + 2);
    }

    @Test
    void smallMergesShareACommitAndOneThatIsOvertakenHoldsUpNoOther() {
        backfill("day ", 70);
        warehouse.advance(QUIET);
        FileEntry removed = table.dataFiles().getFirst();
        worker.calls.once("before commit", () -> table.remove(removed));
        worker.compactor.compact(table.id);
        assertThat(table.dataFiles()).hasSize(69 + LEFTOVERS - 1);
        assertThat(table.ids()).hasSize(70 * LEFTOVERS - 1).doesNotHaveDuplicates();

        backfill("earlier day ", 70);
        warehouse.advance(QUIET);
        long before = table.head().getSnapshotId();
        worker.compactor.compact(table.id);
        assertThat(table.dataFiles()).hasSize(70 + 69 + LEFTOVERS - 1);
        assertThat(table.head().getSnapshotId()).isEqualTo(before + 2);
        assertThat(worker.counted("compaction.column.merges")).isEqualTo(140);
    }

    private List<String> readsOfATurn() {
        List<String> calls = new ArrayList<>();
        worker.calls.onAny(calls::add);
        worker.compactor.compact(table.id);
        worker.calls.clear();
        return calls.stream().filter(READS::contains).toList();
    }

    private void backfill(String prefix, int partitions) {
        append(IntStream.range(0, partitions * LEFTOVERS)
                .mapToObj(file -> prefix + file / LEFTOVERS)
                .toList());
    }

    private void appendToday() {
        append(IntStream.range(0, Tiers.FAN_IN).mapToObj(_ -> "today").toList());
    }

    private void append(List<String> regions) {
        List<FileEntry> files = regions.stream()
                .map(region -> table.writer.data(List.of(table.row(rows++, region))))
                .toList();
        table.commit(Operation.APPEND, files, List.of());
    }
}
