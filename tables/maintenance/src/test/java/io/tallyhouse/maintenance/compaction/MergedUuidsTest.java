package io.tallyhouse.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.TableFileIO;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Iceberg's Java reader, which Spark uses, compares UUIDs as signed when it skips a row group. */
class MergedUuidsTest {
    private static final UUID LOW = UUID.fromString("10000000-0000-4000-8000-000000000000");
    private static final NestedField ID = NestedField.optional(1, "id", Types.UUIDType.get());
    private static final NestedField TAGS =
            NestedField.optional(2, "tags", Types.ListType.ofOptional(3, Types.StringType.get()));

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itSkipsNoneOfAMergedFile(boolean byColumns) throws IOException {
        Warehouse warehouse = new Warehouse();
        Schema schema = byColumns ? new Schema(ID) : new Schema(ID, TAGS);
        StockTable table = warehouse.createTable(schema, PartitionSpec.unpartitioned(), Map.of());
        for (int file = 0; file < 8; file++) {
            table.append(Collections.nCopies(300, table.row(LOW)));
        }
        warehouse.advance(Duration.ofHours(1));
        warehouse.maintain();
        assertThat(warehouse.worker.counted("compaction.column.merges")).isEqualTo(byColumns ? 1 : 0);

        String merged = TablePaths.uri(table.id, Iterables.getOnlyElement(table.livePaths()));
        try (CloseableIterable<Record> rows = Parquet.read(
                        new TableFileIO(warehouse.files, table.id).newInputFile(merged))
                .project(schema)
                .filter(Expressions.lessThan("id", UUID.fromString("f0000000-0000-4000-8000-000000000000")))
                .createReaderFunc(type -> GenericParquetReaders.buildReader(schema, type))
                .build()) {
            assertThat(Iterables.size(rows)).isEqualTo(2400);
        }
    }
}
