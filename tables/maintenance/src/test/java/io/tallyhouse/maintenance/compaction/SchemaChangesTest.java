package io.tallyhouse.maintenance.compaction;

import static io.tallyhouse.maintenance.StockTable.record;
import static io.tallyhouse.maintenance.Warehouse.QUIET;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaChangesTest {
    private static final NestedField ID = required(1, "id", Types.LongType.get());
    private static final NestedField REGION = optional(2, "region", Types.StringType.get());

    private final Warehouse warehouse = new Warehouse();

    @Test
    void keepsAValueOfEveryType() {
        StructType point = StructType.of(optional(30, "x", Types.DoubleType.get()));
        StockTable table = create(
                ID,
                REGION,
                optional(3, "flag", Types.BooleanType.get()),
                optional(4, "count", Types.IntegerType.get()),
                optional(5, "ratio", Types.FloatType.get()),
                optional(6, "price", Types.DecimalType.of(38, 4)),
                optional(7, "day", Types.DateType.get()),
                optional(8, "time", Types.TimeType.get()),
                optional(9, "local", Types.TimestampType.withoutZone()),
                optional(10, "instant", Types.TimestampType.withZone()),
                optional(11, "uuid", Types.UUIDType.get()),
                optional(12, "blob", Types.BinaryType.get()),
                optional(13, "path", Types.ListType.ofOptional(20, point)),
                optional(14, "tags", Types.MapType.ofOptional(21, 22, Types.StringType.get(), Types.StringType.get())));
        for (long id = 0; id < 4; id++) {
            Record full = table.row(
                    id,
                    "Zürich 🏔",
                    true,
                    Integer.MIN_VALUE,
                    id == 0 ? Float.NaN : -0.0f,
                    new BigDecimal("-1234567890123456789012345678901234.5678"),
                    LocalDate.of(1, 1, 1),
                    LocalTime.of(23, 59, 59, 999_999_000),
                    LocalDateTime.parse("1969-12-31T23:59:59.999999"),
                    OffsetDateTime.parse("2027-01-05T12:00:00.000001Z"),
                    new UUID(-id, id),
                    ByteBuffer.wrap(new byte[] {0, -1}),
                    Arrays.asList(record(point, 1.5), null, record(point)),
                    id == 0 ? Map.of() : Map.of("plan", ""));
            table.append(List.of(full, table.row(-id)));
        }

        assertCompactsToOneFileWithTheSameRows(table);
    }

    @Test
    void mergesThreeThousandColumnsAndKeepsStatisticsForTheOldestHundred() {
        StockTable table = create(IntStream.rangeClosed(1, 3000)
                .mapToObj(id -> id == 1 ? ID : optional(id, "c" + id, Types.StringType.get()))
                .toArray(NestedField[]::new));
        for (long id = 0; id < 4; id++) {
            table.append(List.of(table.row(id, "x".repeat(1 << 20) + id, "y")));
        }

        assertCompactsToOneFileWithTheSameRows(table);
        assertThat(table.dataFiles().getFirst().getColumnsList())
                .hasSize(100)
                .allMatch(column -> column.getFieldId() <= 100);
    }

    @Test
    void followsRenamesWideningsAndColumnsDroppedAndAddedAtAnyDepth() {
        StructType before = StructType.of(
                optional(10, "name", Types.StringType.get()),
                optional(11, "age", Types.IntegerType.get()),
                optional(12, "secret", Types.StringType.get()));
        StockTable table = create(
                required(1, "id", Types.IntegerType.get()),
                REGION,
                optional(3, "user", before),
                optional(4, "price", Types.DecimalType.of(5, 2)),
                optional(5, "ratio", Types.FloatType.get()));
        table.append(List.of(table.row(1, "eu", record(before, "ada", 36, "x"), new BigDecimal("9.99"), 0.1f)));
        table.append(List.of(table.row(2, "us")));

        // The names "name" and "region" now mean other fields.
        StructType after = StructType.of(
                optional(13, "name", Types.StringType.get()),
                optional(11, "years", Types.LongType.get()),
                optional(10, "login", Types.StringType.get()));
        table.evolve(
                ID,
                optional(3, "person", after),
                optional(4, "price", Types.DecimalType.of(30, 2)),
                optional(5, "ratio", Types.DoubleType.get()),
                optional(14, "region", Types.LongType.get()));
        table.append(List.of(table.row(1L << 40, record(after, "Grace", 1L << 33, "gh"), null, 0.1, 7L)));
        table.append(List.of(table.row(4L)));

        assertCompactsToOneFileWithTheSameRows(table);
        assertThat(table.rows())
                .contains(table.row(1L, record(after, null, 36L, "ada"), new BigDecimal("9.99"), (double) 0.1f));
    }

    @Test
    void recordsTrueStatisticsByFieldId() {
        StructType user = StructType.of(
                optional(4, "name", Types.StringType.get()), optional(5, "score", Types.DoubleType.get()));
        StockTable table = create(ID, REGION, optional(3, "user", user));
        table.append(List.of(table.row(7L, "us", record(user, "ada", Double.NaN))));
        table.append(List.of(table.row(-3L, "eu", record(user, "bob", 2.5))));
        table.append(List.of(table.row(5L, null, record(user))));
        table.append(List.of(table.row(6L, "asia")));
        assertCompactsToOneFileWithTheSameRows(table);

        Map<Integer, ColumnMetrics> columns =
                Maps.uniqueIndex(table.dataFiles().getFirst().getColumnsList(), ColumnMetrics::getFieldId);
        assertThat(bounds(table, columns.get(1))).containsExactly("-3", "7");
        assertThat(bounds(table, columns.get(2))).containsExactly("asia", "us");
        assertThat(bounds(table, columns.get(5))).containsExactly("2.5", "2.5");
        assertThat(List.of(1, 2, 4, 5))
                .map(id -> columns.get(id).getNullCount())
                .containsExactly(0L, 1L, 2L, 2L);
        assertThat(columns.values()).allMatch(column -> column.getValueCount() == 4);
        assertThat(columns.get(5).getNanCount()).isEqualTo(1);
    }

    @Test
    void appliesEqualityDeletesOnAColumnThatWasThenWidenedRenamedAndDropped() {
        StockTable table = create(ID, optional(2, "shard", Types.IntegerType.get()));
        table.append(List.of(table.row(1L, 10), table.row(2L, 20), table.row(3L, null)));
        deleteWhere(table, "shard", 10, null);
        table.evolve(ID, optional(2, "cell", Types.LongType.get()));
        table.append(List.of(table.row(4L, 10L), table.row(5L, 20L), table.row(6L, 30L)));
        deleteWhere(table, "cell", 20L);
        table.evolve(ID, optional(3, "shard", Types.IntegerType.get()));
        table.append(List.of(table.row(7L, 20)));
        table.append(List.of(table.row(8L, null)));

        assertCompactsToOneFileWithTheSameRows(table);
        assertThat(table.ids()).containsExactly(4L, 6L, 7L, 8L);
    }

    @Test
    void appliesEqualityDeletesOnARenamedNestedField() {
        StructType user = StructType.of(optional(3, "name", Types.StringType.get()));
        StockTable table = create(ID, optional(2, "user", user));
        for (long id = 0; id < 4; id++) {
            table.append(List.of(table.row(id, record(user, "user " + id))));
        }
        StructType renamed = StructType.of(optional(3, "login", Types.StringType.get()));
        table.evolve(ID, optional(2, "person", renamed));
        deleteWhere(table, "person", record(renamed, "user 2"));

        assertCompactsToOneFileWithTheSameRows(table);
        assertThat(table.ids()).containsExactly(0L, 1L, 3L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"before beginCompaction", "after beginCompaction", "after layout", "before commit"})
    void keepsTheValuesOfAColumnAddedAtAnyMoment(String moment) {
        StockTable table = create(ID, REGION);
        table.appendEach(0, 20);
        var added = warehouse.worker.calls.once(moment, () -> {
            table.evolve(ID, REGION, optional(3, "plan", Types.StringType.get()));
            table.append(List.of(table.row(20L, "eu", "gold")));
        });
        warehouse.worker.compactor.compact(table.id);
        warehouse.worker.compactor.compact(table.id);

        assertThat(added).isTrue();
        assertThat(table.dataFiles()).hasSizeLessThan(3);
        assertThat(table.rows()).hasSize(21).contains(table.row(20L, "eu", "gold"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"before beginCompaction", "after beginCompaction", "after layout", "before commit"})
    void keepsADeleteOnAColumnThatIsDroppedAtAnyMoment(String moment) {
        StockTable table = create(ID, REGION);
        table.appendEach(0, 20);
        table.append(List.of(table.row(20L, "us")));
        warehouse.worker.calls.once(moment, () -> {
            deleteWhere(table, "region", "us");
            table.evolve(ID);
        });
        warehouse.worker.compactor.compact(table.id);
        warehouse.worker.compactor.compact(table.id);

        assertThat(table.dataFiles()).hasSize(1);
        assertThat(table.ids()).isEqualTo(StockTable.range(0, 20));
    }

    @Test
    void keepsEachFileInItsOwnSpecAndPartition() {
        StockTable table = create(ID, REGION);
        table.appendEach(0, 4);
        table.partitionBy("region");
        for (long id = 4; id < 12; id++) {
            table.append(List.of(table.row(id, id % 2 == 0 ? "us" : null)));
        }
        var partitions = table.dataFiles().stream()
                .map(DeleteScope::partitionOf)
                .distinct()
                .toList();
        List<Record> rows = table.rows();
        settle(table);

        assertThat(table.dataFiles()).map(DeleteScope::partitionOf).hasSize(3).isEqualTo(partitions);
        assertThat(table.rows()).containsExactlyInAnyOrderElementsOf(rows);
    }

    private StockTable create(NestedField... columns) {
        return warehouse.createTable(new Schema(columns), PartitionSpec.unpartitioned(), Map.of());
    }

    private static void deleteWhere(StockTable table, String column, Object... values) {
        Schema key = table.layout().schema().select(column);
        table.delete(table.writer.equalityDeletes(
                key,
                Arrays.stream(values)
                        .map(value -> record(key.asStruct(), value))
                        .toList()));
    }

    private static List<String> bounds(StockTable table, ColumnMetrics column) {
        var type = table.layout().schema().findType(column.getFieldId());
        return List.of(column.getLower(), column.getUpper()).stream()
                .map(bound -> Conversions.<Object>fromByteBuffer(type, bound.asReadOnlyByteBuffer())
                        .toString())
                .toList();
    }

    private void assertCompactsToOneFileWithTheSameRows(StockTable table) {
        List<Record> rows = table.rows();
        settle(table);

        assertThat(table.files(table.head().getSnapshotId()))
                .map(FileEntry::getKind)
                .containsExactly(FileKind.DATA);
        assertThat(table.rows()).containsExactlyInAnyOrderElementsOf(rows);
    }

    private void settle(StockTable table) {
        warehouse.advance(QUIET);
        warehouse.worker.compactor.compact(table.id);
    }
}
