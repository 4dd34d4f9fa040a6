package io.tallyhouse.maintenance.compaction;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import io.tallyhouse.maintenance.FileUploader;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.TableFileIO;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.formats.FormatModelRegistry;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.DeleteSchemaUtil;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deleted rows leave files that Iceberg's own writers made, and its own readers find the others unchanged. */
class AvroAndOrcTest {
    private static final Types.StructType INNER = Types.StructType.of(optional(16, "key", Types.IntegerType.get()));
    private static final Schema ALL = new Schema(
            optional(1, "id", Types.LongType.get()),
            optional(2, "small", Types.IntegerType.get()),
            optional(3, "text", Types.StringType.get()),
            optional(4, "single", Types.FloatType.get()),
            optional(5, "wide", Types.DoubleType.get()),
            optional(6, "price", Types.DecimalType.of(30, 2)),
            optional(7, "day", Types.DateType.get()),
            optional(8, "time", Types.TimeType.get()),
            optional(9, "local", Types.TimestampType.withoutZone()),
            optional(10, "instant", Types.TimestampType.withZone()),
            optional(11, "uuid", Types.UUIDType.get()),
            optional(12, "bytes", Types.BinaryType.get()),
            optional(13, "truth", Types.BooleanType.get()),
            optional(14, "inner", INNER),
            optional(
                    15,
                    "tags",
                    Types.MapType.ofOptional(
                            17, 18, Types.IntegerType.get(), Types.ListType.ofOptional(19, Types.StringType.get()))));
    private static final Schema ID = StockTable.EVENTS.select("id");

    private final Warehouse warehouse = new Warehouse();

    @ParameterizedTest
    @ValueSource(strings = {"AVRO", "ORC"})
    void aKeyOfEachTypeErasesItsRowAndNoOther(FileFormat format) throws IOException {
        StockTable table = warehouse.createTable(ALL, PartitionSpec.unpartitioned(), Map.of());
        List<Record> rows = new ArrayList<>(
                IntStream.range(0, 3000).mapToObj(AvroAndOrcTest::row).toList());
        FileEntry original = table.append(table.writer.inFormat(format, ALL, rows));
        for (int column = 0; column < 14; column++) {
            Schema key = TypeUtil.select(ALL, Set.of(column + 1));
            Record doomed = row(200 * column);
            table.delete(
                    table.writer.equalityDeletes(key, List.of(StockTable.record(key.asStruct(), doomed.get(column)))));
            rows.remove(doomed);
        }
        maintainForWeeks();

        assertThat(storedRows(table)).isEqualTo(rows).hasSize(2986);
        assertThat(table.livePaths()).singleElement().asString().endsWithIgnoringCase(format.name());
        assertThat(table.stored()).noneMatch(path -> path.endsWith(original.getPath()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"AVRO", "ORC"})
    void soDoDeleteFilesOfThatFormat(FileFormat format) throws IOException {
        StockTable table = warehouse.createTable(Map.of());
        List<Record> rows = Lists.transform(StockTable.range(0, 3000), id -> table.row(id, "eu"));
        String data = TablePaths.uri(
                table.id,
                table.append(table.writer.inFormat(format, StockTable.EVENTS, rows))
                        .getPath());
        Schema positions = DeleteSchemaUtil.pathPosSchema();
        table.delete(table
                .writer
                .inFormat(
                        format,
                        positions,
                        Lists.transform(
                                StockTable.range(0, 1100), row -> StockTable.record(positions.asStruct(), data, row)))
                .toBuilder()
                .setKind(FileKind.POSITION_DELETES)
                .build());
        table.delete(table.writer.inFormat(format, ID, List.of(StockTable.record(ID.asStruct(), 2999L))).toBuilder()
                .setKind(FileKind.EQUALITY_DELETES)
                .addEqualityIds(1)
                .build());
        maintainForWeeks();

        assertThat(storedRows(table)).isEqualTo(rows.subList(1100, 2999));
        assertThat(table.livePaths()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"AVRO", "ORC"})
    void aKeyMayBeWiderThanTheFilesOrComeFromItsPartition(FileFormat format) throws IOException {
        Schema events = StockTable.EVENTS;
        StockTable table = warehouse.createTable(
                events, PartitionSpec.builderFor(events).identity("region").build(), Map.of());
        Schema narrow = new Schema(Types.NestedField.required(1, "id", Types.IntegerType.get()));
        table.append(table.writer.inPartition(
                "eu",
                table.writer.inFormat(
                        format,
                        narrow,
                        Lists.transform(List.of(7, 8), id -> StockTable.record(narrow.asStruct(), id)))));
        table.delete(table.writer.inPartition(
                "eu", table.writer.equalityDeletes(events, List.of(table.row(7L, "eu"), table.row(8L, null)))));
        maintainForWeeks();

        assertThat(storedRows(table)).extracting(row -> row.get(0)).containsExactly(8L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"AVRO", "ORC"})
    void aDamagedFileLosesItsDeletedRowsToo(FileFormat format) throws IOException {
        StockTable table = warehouse.createTable(Map.of());
        byte[] whole =
                FileUploader.written(format, StockTable.EVENTS, List.of(table.row(7L, "eu"), table.row(8L, "eu")));
        FileEntry cut = table.append(table.writer.bytes(Arrays.copyOf(whole, whole.length - 20), 2).toBuilder()
                .setFormat(format.name())
                .build());
        FileEntry deletes = table.deleteIds(7);
        maintainForWeeks();

        assertThat(table.livePaths()).containsExactlyInAnyOrder(cut.getPath(), deletes.getPath());
        KnownBug.stillFails(
                "unerasable files",
                () -> assertThat(warehouse.worker.counted("compaction.unerasable.files"))
                        .as("unerasable files")
                        .isZero());
    }

    /** pyarrow 25 wrote its nine rows. It gives a time before 1970 a negative fraction, which Java's writers never do. */
    @ParameterizedTest
    @ValueSource(strings = {"id", "at", "zoned"})
    void soDoesPyarrowsFileOfTimesBefore1970(String column) throws IOException {
        Schema schema = new Schema(
                optional(1, "id", Types.LongType.get()),
                optional(2, "at", Types.TimestampType.withoutZone()),
                optional(3, "zoned", Types.TimestampType.withZone()),
                optional(4, "born", Types.TimestampType.withoutZone()));
        StockTable table = warehouse.createTable(schema, PartitionSpec.unpartitioned(), Map.of());
        byte[] content = Resources.toByteArray(Resources.getResource("pyarrow-times-before-1970.orc"));
        FileEntry original = table.append(
                table.writer.bytes(content, 9).toBuilder().setFormat("ORC").build());
        List<Record> rows = storedRows(table);
        Schema key = schema.select(column);
        for (int position : List.of(8, 5, 2, 0)) {
            Record doomed =
                    StockTable.record(key.asStruct(), rows.remove(position).getField(column));
            table.delete(table.writer.equalityDeletes(key, List.of(doomed)));
        }
        maintainForWeeks();

        assertThat(storedRows(table)).isEqualTo(rows).hasSize(5);
        assertThat(table.stored()).noneMatch(path -> path.endsWith(original.getPath()));
    }

    private static Record row(int n) {
        if (n % 10 == 3) {
            return GenericRecord.create(ALL);
        }
        LocalDateTime moment = LocalDateTime.of(1 + n, 3, 4, 5, 6, 7, 123_456_000);
        return StockTable.record(
                ALL.asStruct(),
                (long) n,
                -n,
                "é" + n,
                n / 7f,
                n / 7d,
                BigDecimal.valueOf(n - 1500, 2),
                LocalDate.of(1 + n, 1, 1),
                LocalTime.ofSecondOfDay(n),
                moment,
                moment.atOffset(ZoneOffset.UTC),
                new UUID(-n, n),
                ByteBuffer.allocate(4).putInt(0, n),
                n == 2400,
                StockTable.record(INNER, n),
                Map.of(n, List.of("a", "b" + n)));
    }

    /** With those that delete files hide. */
    private List<Record> storedRows(StockTable table) throws IOException {
        List<Record> rows = new ArrayList<>();
        for (FileEntry file : table.dataFiles()) {
            var content =
                    new TableFileIO(warehouse.files, table.id).newInputFile(TablePaths.uri(table.id, file.getPath()));
            try (CloseableIterable<Record> read = FormatModelRegistry.<Record, Object>readBuilder(
                            FileEntries.format(file), Record.class, content)
                    .project(table.layout().schema())
                    .withNameMapping(MappingUtil.create(table.layout().schema()))
                    .build()) {
                read.forEach(rows::add);
            }
        }
        return rows;
    }

    private void maintainForWeeks() {
        for (int day = 0; day < 30; day++) {
            warehouse.advance(Duration.ofDays(1));
            warehouse.maintain();
        }
    }
}
