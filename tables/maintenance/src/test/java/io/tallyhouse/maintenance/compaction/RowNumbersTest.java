package io.tallyhouse.maintenance.compaction;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.RowNumbers;
import io.tallyhouse.model.catalog.StoredNumbers;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.SizedVersion;
import io.tallyhouse.model.upgrade.Level;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowNumbersTest {
    private final Warehouse warehouse = new Warehouse();
    private final StockTable table = warehouse.createTable(Map.of());
    private final Map<Long, Long> expected = new HashMap<>();

    /** A deleted row makes a merge go by rows. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowsKeepTheirNumbersThroughOneMergeAfterAnother(boolean byRows) throws IOException {
        for (int round = 0; round < 3; round++) {
            long first = 100L * round;
            append(first, first + (4 << 2 * round));
            if (byRows) {
                table.deleteIds(first);
                expected.remove(first);
            }
            compact();

            FileEntry merged = Iterables.getOnlyElement(table.dataFiles());
            assertThat(storedNumbers(merged)).isEqualTo(expected);
            assertThat(listedAfter(Collections.max(expected.values()))).isEmpty();
            assertThat(listedAfter(Collections.max(expected.values()) - 1)).containsExactly(merged);
        }
    }

    /** As when a table is copied from a backup. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void numbersThatWereStoredForAnotherTableDoNotCount(boolean byRows) throws IOException {
        StockTable other = warehouse.createTable(Map.of());
        other.appendEach(0, 4);
        warehouse.advance(Warehouse.QUIET.multipliedBy(2));
        warehouse.worker.compactor.compact(other.id);
        warehouse.advance(Warehouse.QUIET.multipliedBy(2));
        warehouse.worker.compactor.compact(other.id);
        FileEntry foreign = Iterables.getOnlyElement(other.dataFiles());

        append(10, 16);
        table.append(table.writer.bytes(content(other, foreign), 4).toBuilder()
                .setStoredNumbers(foreign.getStoredNumbers())
                .setNewestRowNumber(foreign.getNewestRowNumber())
                .build());
        StockTable.range(0, 4).forEach(id -> expected.put(id, table.head().getSnapshotId()));
        if (byRows) {
            table.deleteIds(10);
            expected.remove(10L);
        }
        compact();

        assertThat(storedNumbers(Iterables.getOnlyElement(table.dataFiles()))).isEqualTo(expected);
    }

    @Test
    void atLevelFiveAMergeStoresNoNumbers() {
        warehouse.memory.groups().setLevel(Level.FIVE);
        StockTable earlier = warehouse.createTableOn(2);
        earlier.appendEach(0, 16);
        warehouse.worker.compactor.compact(earlier.id);

        FileEntry merged = Iterables.getOnlyElement(earlier.dataFiles());
        assertThat(merged.getStoredNumbers()).isEqualTo(StoredNumbers.FOR_NO_ROW);
        assertThat(new String(content(earlier, merged), ISO_8859_1)).doesNotContain(RowNumbers.NAME);
    }

    private void append(long from, long until) {
        for (long id = from; id < until; id++) {
            table.append(id);
            expected.put(id, table.head().getSnapshotId());
        }
    }

    private void compact() {
        for (int turn = 0; turn < 4; turn++) {
            warehouse.advance(Warehouse.QUIET.multipliedBy(2));
            warehouse.worker.compactor.compact(table.id);
        }
    }

    private List<FileEntry> listedAfter(long snapshotId) {
        return warehouse
                .catalog
                .tables()
                .files(table.ref, FileScan.newBuilder().setRowsAfter(snapshotId).build())
                .getFilesList()
                .stream()
                .filter(file -> file.getKind() == FileKind.DATA)
                .toList();
    }

    private byte[] content(StockTable owner, FileEntry file) {
        return warehouse
                .files
                .readWhole(new SizedVersion(
                        TablePaths.key(owner.id, file.getPath()), file.getWriteId(), file.getSizeBytes()))
                .toByteArray();
    }

    /** By Iceberg's own reader. */
    private Map<Long, Long> storedNumbers(FileEntry file) throws IOException {
        Schema columns = new Schema(
                StockTable.EVENTS.findField("id"),
                Types.NestedField.optional(2147483539, "number", Types.LongType.get()));
        Map<Long, Long> numbers = new HashMap<>();
        try (CloseableIterable<Record> rows = Parquet.read(new InMemoryInputFile(content(table, file)))
                .project(columns)
                .createReaderFunc(stored -> GenericParquetReaders.buildReader(
                        columns, stored, Map.of(MetadataColumns.ROW_ID.fieldId(), 0L, RowNumbers.FIELD_ID, -1L)))
                .build()) {
            rows.forEach(row -> numbers.put(row.get(0, Long.class), row.get(1, Long.class)));
        }
        return numbers;
    }
}
