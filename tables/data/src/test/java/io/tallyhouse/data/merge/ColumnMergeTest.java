package io.tallyhouse.data.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.data.parquet.MeasuredFile;
import io.tallyhouse.data.parquet.ParquetFile;
import io.tallyhouse.data.parquet.RowReader;
import io.tallyhouse.data.parquet.RowWriter;
import io.tallyhouse.data.parquet.Struct;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileMetrics;
import io.tallyhouse.model.catalog.TableLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.parquet.InternalReader;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.apache.parquet.schema.PrimitiveType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A merge by columns must give what a merge by rows gives, or leave the files to that. */
class ColumnMergeTest {
    private static final List<String> TYPES = List.of(
            "boolean",
            "int",
            "long",
            "float",
            "double",
            "date",
            "time",
            "timestamp",
            "timestamptz",
            "string",
            "uuid",
            "fixed[20]",
            "binary",
            "decimal(9, 2)",
            "decimal(18, 0)",
            "decimal(38, 5)");
    private static final List<Double> ODD_NUMBERS = List.of(0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY);
    private static final List<String> LETTERS = List.of("a", "z", "\u00e9", "\uffff", "\ud83d\ude00");
    private static final List<CompressionCodecName> CODECS = List.of(
            CompressionCodecName.UNCOMPRESSED,
            CompressionCodecName.ZSTD,
            CompressionCodecName.SNAPPY,
            CompressionCodecName.GZIP);

    @SuppressWarnings("ArrayRecordComponent")
    private record Input(byte[] bytes, int rows) {
        FileEntry entry() {
            return FileEntry.newBuilder()
                    .setPath("input")
                    .setRecordCount(rows)
                    .setSizeBytes(bytes.length)
                    .build();
        }
    }

    @TempDir
    Path directory;

    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void givesTheRowsAndStatisticsOfAMergeByRows(int seed) throws IOException {
        Random random = new Random(seed * 7919L);
        List<NestedField> fields = IntStream.range(0, TYPES.size())
                .mapToObj(index -> NestedField.builder()
                        .withId(index + 1)
                        .withName("column " + index)
                        .ofType(Types.fromPrimitiveString(TYPES.get(index)))
                        .isOptional(random.nextInt(4) > 0)
                        .build())
                .toList();
        String mode = pick(random, List.of("truncate(16)", "truncate(2)", "full", "counts", "none"));
        TableLayout layout = layout(new Schema(fields), Map.of("write.metadata.metrics.default", mode));
        int distinct = pick(random, List.of(1, 5, 300, Integer.MAX_VALUE));
        List<Input> inputs = new ArrayList<>();
        for (int left = 1 + random.nextInt(4); left > 0; left--) {
            List<NestedField> stored = fields.stream()
                    .filter(field -> field.isRequired() || random.nextInt(8) > 0)
                    .map(field -> random.nextInt(4) == 0 ? field.asRequired() : field)
                    .toList();
            MessageType columns = ParquetSchemaUtil.convert(new Schema(stored), "table");
            inputs.add(write(columns, 1 + random.nextInt(seed % 4 == 0 ? 3000 : 30), distinct, random));
        }

        MergedFile merged = merge(layout, inputs);

        List<StructLike> rows = rows(layout, inputs);
        assertThat(rows(layout, List.of(output(merged)))).isEqualTo(rows);
        InMemoryOutputFile byRows = new InMemoryOutputFile();
        RowWriter writer = new RowWriter(
                byRows, layout.schema(), RowWriter.statistics(layout.definition(), layout.schema()), rows.size());
        rows.forEach(writer::add);
        MeasuredFile measured = new MeasuredFile(
                "", 0, new Struct(List.of()), 0, writer.finish().metrics(), List.of());
        assertThat(withoutSizes(merged.entry().getColumnsList()))
                .isEqualTo(withoutSizes(FileMetrics.of(measured, layout.measuredColumns())));
        assertThat(readByIceberg(layout, merged.content().toByteArray()))
                .isEqualTo(readByIceberg(layout, byRows.toByteArray()));
        assertThat(merged.content().size()).isLessThan(byRows.toByteArray().length * 11 / 10);
        requireSameFooter(footer(merged.content().toByteArray()), footer(byRows.toByteArray()));
    }

    @Test
    void aDamagedFileIsLeftToTheMergeByRowsOrGivesTheSameRows() throws IOException {
        Random random = new Random(1);
        Schema schema = new Schema(
                NestedField.optional(1, "a", Types.LongType.get()),
                NestedField.optional(2, "b", Types.StringType.get()),
                NestedField.required(3, "c", Types.BooleanType.get()),
                NestedField.optional(4, "d", Types.DecimalType.of(9, 2)));
        TableLayout layout = layout(schema, Map.of());
        int taken = 0;
        for (int file = 0; file < 12; file++) {
            Input whole = write(ParquetSchemaUtil.convert(schema, "table"), 25, 5, random);
            for (int trial = 0; trial < 250; trial++) {
                byte[] bytes = whole.bytes().clone();
                bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                List<Input> inputs = List.of(new Input(bytes, whole.rows()));
                MergedFile merged;
                try {
                    merged = merge(layout, inputs);
                } catch (IOException | RuntimeException declined) {
                    continue;
                }
                taken++;
                assertThat(rows(layout, List.of(output(merged)))).isEqualTo(rows(layout, inputs));
            }
        }
        assertThat(taken).isBetween(300, 2700);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "required int32 n = 1;",
                "required int64 n (INTEGER(64, false)) = 1;",
                "required int64 n = 1; optional int64 t (TIMESTAMP(MILLIS, false)) = 2;",
                "required int64 n = 1; optional int64 unknown = 9;",
                "optional int64 n = 1;",
                "required int64 n = 1; optional int32 small (INTEGER(16, false)) = 3;",
                "optional int64 t (TIMESTAMP(MICROS, false)) = 2;"
            })
    void declinesWhatACopyOfBytesWouldChange(String columns) throws IOException {
        Schema schema = new Schema(
                NestedField.required(1, "n", Types.LongType.get()),
                NestedField.optional(2, "t", Types.TimestampType.withoutZone()),
                NestedField.optional(3, "small", Types.IntegerType.get()));
        Input input =
                write(MessageTypeParser.parseMessageType("message m { %s }".formatted(columns)), 100, 5, new Random(3));

        assertThatIllegalArgumentException().isThrownBy(() -> merge(layout(schema, Map.of()), List.of(input)));
    }

    private static void requireSameFooter(ParquetMetadata merged, ParquetMetadata byRows) {
        assertThat(merged.getFileMetaData().getSchema())
                .isEqualTo(byRows.getFileMetaData().getSchema());
        var expected = byRows.getBlocks().getFirst().getColumns().iterator();
        for (var column : merged.getBlocks().getFirst().getColumns()) {
            var wanted = expected.next().getStatistics();
            assertThat(column.getStatistics().getNumNulls()).isEqualTo(wanted.getNumNulls());
            if (column.getStatistics().hasNonNullValue()) {
                assertThat(column.getStatistics().getMinBytes()).isEqualTo(wanted.getMinBytes());
                assertThat(column.getStatistics().getMaxBytes()).isEqualTo(wanted.getMaxBytes());
            }
        }
    }

    private ParquetMetadata footer(byte[] file) throws IOException {
        try (var reader = ParquetFileReader.open(new LocalInputFile(Files.write(directory.resolve("read"), file)))) {
            return reader.getFooter();
        }
    }

    private static List<StructLike> readByIceberg(TableLayout layout, byte[] file) throws IOException {
        try (var rows = Parquet.read(new InMemoryInputFile(file))
                .project(layout.schema())
                .createReaderFunc(columns -> InternalReader.create(layout.schema(), columns))
                .<StructLike>build()) {
            List<StructLike> all = new ArrayList<>();
            rows.forEach(all::add);
            return all;
        }
    }

    private static List<ColumnMetrics> withoutSizes(List<ColumnMetrics> columns) {
        return columns.stream()
                .map(column -> column.toBuilder().clearSizeBytes().build())
                .toList();
    }

    private static Input output(MergedFile merged) {
        return new Input(merged.content().toByteArray(), (int) merged.entry().getRecordCount());
    }

    private static MergedFile merge(TableLayout layout, List<Input> inputs) throws IOException {
        try (RowReader reader = new RowReader(layout.schema(), TableColumns.of(layout))) {
            ColumnMerge merge = new ColumnMerge(
                    layout, reader, inputs.stream().mapToInt(Input::rows).sum());
            for (Input input : inputs) {
                merge.add(input.entry(), input.bytes());
            }
            return merge.finish();
        }
    }

    private static List<StructLike> rows(TableLayout layout, List<Input> inputs) throws IOException {
        List<StructLike> rows = new ArrayList<>();
        try (RowReader reader = new RowReader(layout.schema(), TableColumns.of(layout))) {
            for (Input input : inputs) {
                try (ParquetFile file = reader.open(
                        input.entry(), layout.defaultSpec(), new InMemoryInputFile(input.bytes()).newStream())) {
                    file.forEachRow(layout.schema(), (row, _) -> rows.add(row));
                }
            }
        }
        return rows;
    }

    private static TableLayout layout(Schema schema, Map<String, String> properties) {
        DefinitionChange first =
                Definitions.first(schema, PartitionSpec.unpartitioned(), SortOrder.unsorted(), properties);
        return TableLayout.parse(first.getNext(), first.getAddedPartsList().subList(0, 2));
    }

    /** The second version of pages comes with delta encodings, unless a dictionary serves. */
    private Input write(MessageType columns, int rows, int distinct, Random random) throws IOException {
        Path file = directory.resolve("input");
        boolean isSecondVersion = distinct == 1 && rows > 20 && random.nextBoolean();
        double nulls = isSecondVersion ? 0.1 : pick(random, List.of(0.0, 0.3, 0.3, 1.0));
        try (ParquetWriter<Group> writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(columns)
                .withWriteMode(ParquetFileWriter.Mode.OVERWRITE)
                .withWriterVersion(isSecondVersion ? WriterVersion.PARQUET_2_0 : WriterVersion.PARQUET_1_0)
                .withDictionaryEncoding(isSecondVersion || random.nextBoolean())
                .withCompressionCodec(pick(random, CODECS))
                .withPageWriteChecksumEnabled(random.nextBoolean())
                .withPageRowCountLimit(pick(random, List.of(100, 20_000)))
                .withRowGroupRowCountLimit(isSecondVersion ? rows : pick(random, List.of(rows / 2 + 1, rows)))
                .build()) {
            for (int left = rows; left > 0; left--) {
                Group row = new SimpleGroup(columns);
                for (var column : columns.getFields()) {
                    if (column.isRepetition(org.apache.parquet.schema.Type.Repetition.REQUIRED)
                            || random.nextDouble() >= nulls) {
                        add(row, column.asPrimitiveType(), new Random(7919L * random.nextInt(distinct)));
                    }
                }
                writer.write(row);
            }
        }
        return new Input(Files.readAllBytes(file), rows);
    }

    private static void add(Group row, PrimitiveType column, Random random) {
        String name = column.getName();
        double number = random.nextInt(8) == 0 ? pick(random, ODD_NUMBERS) : random.nextGaussian();
        switch (column.getPrimitiveTypeName()) {
            case BOOLEAN -> row.add(name, random.nextBoolean());
            case INT32 -> row.add(name, random.nextInt(-999_999, 999_999));
            case INT64 -> row.add(name, random.nextLong(-1L << 36, 1L << 36));
            case FLOAT -> row.add(name, (float) number);
            case DOUBLE -> row.add(name, number);
            case BINARY ->
                row.add(
                        name,
                        String.join(
                                "",
                                Stream.generate(() -> pick(random, LETTERS))
                                        .limit(random.nextInt(25))
                                        .toList()));
            default -> {
                byte[] bytes = new byte[column.getTypeLength()];
                random.nextBytes(bytes);
                // Within the digits of a decimal.
                bytes[0] >>= 2;
                row.add(name, Binary.fromConstantByteArray(bytes));
            }
        }
    }

    private static <T> T pick(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
