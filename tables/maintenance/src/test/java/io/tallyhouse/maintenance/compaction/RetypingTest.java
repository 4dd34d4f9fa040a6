package io.tallyhouse.maintenance.compaction;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.runtime.Settings;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.Test;

/** After a column is widened, the files that store its former type are rewritten. */
class RetypingTest {
    private static final NestedField ID = required(1, "id", Types.LongType.get());
    private static final NestedField INT = optional(2, "n", Types.IntegerType.get());
    private static final NestedField LONG = optional(2, "n", Types.LongType.get());
    private static final NestedField SHORT_PRICE = optional(3, "price", Types.DecimalType.of(3, 2));
    private static final NestedField LONG_PRICE = optional(3, "price", Types.DecimalType.of(4, 2));

    /** Every file counts as full, so nothing else would rewrite it. */
    private final Warehouse warehouse = new Warehouse(new Settings(Map.of("compaction.target-file-bytes", "100")));

    private final StockTable table =
            warehouse.createTable(new Schema(ID, INT), PartitionSpec.unpartitioned(), Map.of());

    @Test
    void onlyTheFilesThatStoreTheFormerTypeAreRewrittenAndOnlyOnce() {
        FileEntry withoutColumn = table.append(List.of(table.row(1L, 1)));
        table.evolve(ID, INT, SHORT_PRICE);
        FileEntry narrow = table.append(List.of(table.row(2L, 2, new BigDecimal("1.25"))));
        table.evolve(ID, INT, LONG_PRICE);
        FileEntry wide = table.append(List.of(table.row(3L, 3, new BigDecimal("11.25"))));
        var rows = table.rows();

        warehouse.maintain();
        assertThat(table.livePaths()).contains(narrow.getPath());
        maintainAfterAMinute();

        assertThat(table.livePaths())
                .contains(withoutColumn.getPath(), wide.getPath())
                .doesNotContain(narrow.getPath());
        assertThat(table.rows()).containsExactlyInAnyOrderElementsOf(rows);
        assertThat(table.head().getSnapshotId()).isEqualTo(4);
        assertThat(table.head().hasNarrowFiles()).isFalse();
    }

    @Test
    void soIsOneThatARestoreBringsBackEvenDuringATurn() {
        FileEntry narrow = table.append(List.of(table.row(1L, 1)));
        table.evolve(ID, LONG);
        table.alter(next -> {
            Definitions.raiseEdition(next.build(), next.getViewBuilder());
            return next;
        });
        var restored = warehouse.worker.calls.once(
                "before finishCompaction", () -> warehouse.catalog.commits().restore(table.ref, 1, List.of()));

        maintainAfterAMinute();
        maintainAfterAMinute();

        assertThat(restored).isTrue();
        assertThat(table.livePaths()).hasSize(1).doesNotContain(narrow.getPath());
    }

    @Test
    void deletesFromBeforeAndDuringTheRewriteHold() {
        FileEntry narrow = table.append(
                LongStream.range(0, 10).mapToObj(id -> table.row(id, 1)).toList());
        table.deleteIds(0);
        table.evolve(ID, LONG);
        var deleted = warehouse.worker.calls.once("before commit", () -> table.deleteIds(1));

        maintainAfterAMinute();

        assertThat(deleted).isTrue();
        assertThat(table.livePaths()).doesNotContain(narrow.getPath());
        assertThat(table.ids()).isEqualTo(StockTable.range(2, 10));
    }

    @Test
    void aWideningDuringATurnIsNotTakenForDone() {
        table.evolve(ID, INT, SHORT_PRICE);
        table.append(List.of(table.row(1L, 1, new BigDecimal("1.25"))));
        table.evolve(ID, LONG, SHORT_PRICE);
        warehouse.worker.calls.once("before finishCompaction", () -> table.evolve(ID, LONG, LONG_PRICE));
        maintainAfterAMinute();
        List<String> halfWidened = table.livePaths();

        maintainAfterAMinute();

        assertThat(table.livePaths()).hasSize(1).doesNotContainAnyElementsOf(halfWidened);
    }

    @Test
    void anotherWorkerFinishesWhatATurnHadNoTimeFor() {
        LongStream.range(0, 3).forEach(id -> table.append(List.of(table.row(id, 1))));
        List<String> narrow = table.livePaths();
        table.evolve(ID, LONG);
        warehouse.worker.calls.once("before commit", () -> warehouse.advance(Duration.ofSeconds(6)));

        warehouse.worker.compactor.compact(table.id);
        assertThat(table.livePaths()).containsAnyElementsOf(narrow);
        warehouse.newWorker().compactor.compact(table.id);

        assertThat(table.livePaths()).hasSize(3).doesNotContainAnyElementsOf(narrow);
    }

    @Test
    void itWaitsWhileCompactionIsOff() {
        table.alter(definition -> definition.putProperties("compaction.enabled", "false"));
        FileEntry narrow = table.append(List.of(table.row(1L, 1)));
        table.evolve(ID, LONG);
        maintainAfterAMinute();
        assertThat(table.livePaths()).contains(narrow.getPath());

        table.alter(definition -> definition.removeProperties("compaction.enabled"));
        maintainAfterAMinute();

        assertThat(table.livePaths()).hasSize(1).doesNotContain(narrow.getPath());
    }

    private void maintainAfterAMinute() {
        warehouse.advance(Duration.ofMinutes(1));
        warehouse.maintain();
    }
}
