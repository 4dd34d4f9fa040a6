package io.tallyhouse.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.maintenance.StockReader;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.runtime.Settings;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.iceberg.SortOrder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SortingTest {
    private static final int ROWS = 130_000;

    private final Warehouse warehouse = new Warehouse(new Settings(Map.of("compaction.target-file-bytes", "100000")));
    private final StockTable table = warehouse.createTable(Map.of());

    @BeforeEach
    void sortByFallingId() {
        SortOrder order = SortOrder.builderFor(StockTable.EVENTS).desc("id").build();
        table.alter(definition -> definition.setDefaultSortOrderId(1).addSortOrderIds(1), Definitions.part(order));
    }

    @Test
    void aFullFileIsSortedOnceItsPartitionIsQuietAndOnlyOnce() {
        FileEntry posted = table.append(LongStream.range(0, ROWS).toArray());
        table.deleteIds(0);
        warehouse.worker.compactor.compact(table.id);
        assertThat(table.livePaths()).contains(posted.getPath());

        compactWhenQuiet();
        assertThat(idsAsStored()).isEqualTo(StockTable.range(1, ROWS).reversed());
        FileEntry sorted = table.dataFiles().getFirst();
        assertThat(sorted.getSortOrderId()).isEqualTo(1);
        assertThat(sorted.getSplitOffsetsList()).as("row groups").hasSize(2);

        table.append(-1);
        compactWhenQuiet();
        assertThat(table.livePaths()).contains(sorted.getPath());
    }

    @Test
    void aRowThatIsDeletedByPositionDuringTheSortIsTheOneThatGoes() {
        FileEntry posted = table.append(LongStream.range(0, ROWS).toArray());
        warehouse.worker.calls.once(
                "before commit",
                () -> table.delete(table.writer.positionDeletes(List.of(new StockReader.Row(posted, 0, null)), true)));

        compactWhenQuiet();
        compactWhenQuiet();

        assertThat(idsAsStored()).isEqualTo(StockTable.range(1, ROWS).reversed());
    }

    private void compactWhenQuiet() {
        warehouse.advance(Warehouse.QUIET);
        warehouse.worker.compactor.compact(table.id);
    }

    private List<Long> idsAsStored() {
        return table.scan(table.head().getSnapshotId()).stream()
                .map(StockReader.Row::id)
                .toList();
    }
}
