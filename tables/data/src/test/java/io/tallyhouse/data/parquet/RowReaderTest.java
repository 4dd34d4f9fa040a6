package io.tallyhouse.data.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.data.pruning.Filter;
import io.tallyhouse.model.catalog.FileEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Files in shapes that Iceberg's writers do not make. */
class RowReaderTest {
    @TempDir
    Path directory;

    @Test
    void aStructWithNoStoredFieldLeftIsNullOnlyWhereItWas() throws IOException {
        Path file = write("""
                optional group items (LIST) = 1 { repeated group list { optional group element = 2 {
                    optional group dropped (LIST) = 3 { repeated group list { optional int32 element = 4; } } } } }""", 1, (row, _) -> {
            Group items = row.addGroup("items");
            Group dropped = items.addGroup("list").addGroup("element").addGroup("dropped");
            dropped.addGroup("list").append("element", 1);
            dropped.addGroup("list").append("element", 2);
            items.addGroup("list");
            items.addGroup("list").addGroup("element");
        });
        Types.StructType item = Types.StructType.of(optional(5, "added", Types.LongType.get()));
        Schema schema = new Schema(optional(1, "items", Types.ListType.ofOptional(2, item)));
        Struct ofNull = struct((Object) null);

        assertThat(read(file, schema, Expressions.alwaysTrue(), _ -> false))
                .containsExactly(struct(Arrays.asList(ofNull, null, ofNull)));
    }

    @Test
    void readsOlderListsAndTypesThatIcebergLacks() throws IOException {
        Path file = write("""
                optional group numbers (LIST) = 1 { repeated int32 array = 2; }
                optional int32 unsigned (INTEGER(32, false)) = 3;
                optional int64 nanos (TIMESTAMP(NANOS, false)) = 4;
                optional int96 spark = 5;""", 1, (row, _) -> {
            row.addGroup("numbers").append("array", 1).append("array", 2);
            row.append("unsigned", -1).append("nanos", -1L).append("spark", new NanoTime(2_440_588, 5000));
        });
        Schema schema = new Schema(
                optional(1, "numbers", Types.ListType.ofOptional(2, Types.LongType.get())),
                optional(3, "unsigned", Types.LongType.get()),
                optional(4, "nanos", Types.TimestampType.withoutZone()),
                optional(5, "spark", Types.TimestampType.withZone()));

        assertThat(read(file, schema, Expressions.alwaysTrue(), _ -> false))
                .containsExactly(struct(List.of(1L, 2L), 0xFFFF_FFFFL, -1L, 5L));
    }

    @Test
    void positionsCountTheRowGroupsThatAFilterSkips() throws IOException {
        Path file = write("required int64 id = 1;", 30, (row, id) -> row.append("id", (long) id));
        Schema schema = new Schema(optional(1, "id", Types.LongType.get()));

        assertThat(read(file, schema, Expressions.equal("id", 15L), position -> position % 10 > 1 || position == 11))
                .containsExactly(struct(10L));
    }

    @Test
    void refusesAValueThatHasMoreBitsThanItsColumn() throws IOException {
        Path file = write("required int32 n (INTEGER(16, false)) = 1;", 2, (row, at) -> row.append("n", 65_535 + at));
        Schema schema = new Schema(optional(1, "n", Types.IntegerType.get()));

        assertThatThrownBy(() -> read(file, schema, Expressions.alwaysTrue(), _ -> false))
                .hasMessageContaining("65536 is outside the range");
    }

    @Test
    void refusesAColumnOfAnotherType() throws IOException {
        Path file = write("required int64 id = 1;", 1, (row, _) -> row.append("id", 1L));
        Schema schema = new Schema(optional(1, "id", Types.IntegerType.get()));

        assertThatThrownBy(() -> read(file, schema, Expressions.alwaysTrue(), _ -> false))
                .hasMessage("column id does not read as int");
    }

    @ParameterizedTest
    @EnumSource(names = {"UNCOMPRESSED", "SNAPPY", "GZIP", "ZSTD", "LZ4_RAW"})
    void readsBothVersionsOfPagesInFilesOfManyPagesAndRowGroups(CompressionCodecName codec) throws IOException {
        Schema schema = new Schema(
                optional(1, "id", Types.LongType.get()),
                optional(3, "never", Types.LongType.get()),
                optional(4, "numbers", Types.ListType.ofOptional(5, Types.LongType.get())));
        long[] ids = new SplittableRandom(1).longs(20_000).toArray();
        for (WriterVersion version : WriterVersion.values()) {
            Path file = write(
                    """
                    required int64 id = 1;
                    required int64 dropped = 2;
                    optional int64 never = 3;
                    optional group numbers (LIST) = 4 { repeated int64 array = 5; }""",
                    ids.length,
                    (row, position) -> {
                        row.append("id", ids[position]).append("dropped", 0L);
                        row.addGroup("numbers").append("array", position % 3L).append("array", 7L);
                    },
                    writer -> writer.withCompressionCodec(codec)
                            .withWriterVersion(version)
                            .withPageRowCountLimit(1000)
                            .withRowGroupRowCountLimit(7000));

            assertThat(read(file, schema, Expressions.alwaysTrue(), _ -> false))
                    .isEqualTo(IntStream.range(0, ids.length)
                            .mapToObj(position -> struct(ids[position], null, List.of(position % 3L, 7L)))
                            .toList());
        }
    }

    @Test
    void refusesAPageThatDoesNotMatchItsChecksum() throws IOException {
        Path file = write("required binary name = 1;", 1, (row, _) -> row.append("name", "as written"));
        Files.writeString(
                file, Files.readString(file, ISO_8859_1).replaceFirst("as written", "as damaged"), ISO_8859_1);
        Schema schema = new Schema(optional(1, "name", Types.StringType.get()));

        assertThatThrownBy(() -> read(file, schema, Expressions.alwaysTrue(), _ -> false))
                .hasMessage("a page does not match its checksum");
    }

    /** In row groups of ten. */
    private Path write(String columns, int rows, ObjIntConsumer<Group> fill) throws IOException {
        return write(columns, rows, fill, writer -> writer.withRowGroupRowCountLimit(10));
    }

    private Path write(
            String columns, int rows, ObjIntConsumer<Group> fill, UnaryOperator<ExampleParquetWriter.Builder> options)
            throws IOException {
        Path file = directory.resolve("rows.parquet");
        MessageType type = MessageTypeParser.parseMessageType("message table { " + columns + " }");
        try (ParquetWriter<Group> writer = options.apply(ExampleParquetWriter.builder(new LocalOutputFile(file)))
                .withType(type)
                .withWriteMode(ParquetFileWriter.Mode.OVERWRITE)
                .build()) {
            for (int position = 0; position < rows; position++) {
                Group row = new SimpleGroup(type);
                fill.accept(row, position);
                writer.write(row);
            }
        }
        return file;
    }

    private static List<StructLike> read(Path file, Schema schema, Expression filter, IntPredicate isDeleted)
            throws IOException {
        FileEntry entry = FileEntry.newBuilder().setSizeBytes(Files.size(file)).build();
        try (RowReader reader = new RowReader(schema, TableColumns.of(schema));
                ParquetFile parquet = reader.open(
                        entry,
                        PartitionSpec.unpartitioned(),
                        org.apache.iceberg.Files.localInput(file.toFile()).newStream())) {
            return Lists.newArrayList(parquet.rows(Filter.of(schema, filter), isDeleted));
        }
    }

    private static Struct struct(Object... values) {
        return new Struct(Arrays.asList(values));
    }
}
