package io.tallyhouse.data.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.TableLayout;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.types.Types;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.format.BoundaryOrder;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever a reader may skip rows by is held against the rows. */
class FooterAuditTest {
    private static final Schema SCHEMA = new Schema(
            optional(1, "id", Types.LongType.get()),
            optional(2, "text", Types.StringType.get()),
            optional(3, "tags", Types.ListType.ofOptional(4, Types.LongType.get())));
    private static final int ID = 0;
    private static final int TEXT = 1;
    private static final int TAG = 2;

    /** A file whose footer can be changed, and to which other structures can be added. */
    static final class Draft {
        final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        final byte[] sound;
        final FileMetaData footer;

        Draft(byte[] sound) {
            this.sound = sound;
            int length = ByteBuffer.wrap(sound).order(ByteOrder.LITTLE_ENDIAN).getInt(sound.length - 8);
            footer = StoredFile.decode(from(sound.length - 8 - length), new FileMetaData());
            bytes.writeBytes(sound);
        }

        ColumnChunk chunk(int column) {
            return footer.row_groups.getFirst().columns.get(column);
        }

        Statistics statistics(int column) {
            return chunk(column).meta_data.statistics;
        }

        void bounds(int column, Consumer<ColumnIndex> change) throws IOException {
            ColumnIndex index = StoredFile.decode(from(chunk(column).column_index_offset), new ColumnIndex());
            change.accept(index);
            int start = bytes.size();
            Util.writeColumnIndex(index, bytes);
            chunk(column).setColumn_index_offset(start).setColumn_index_length(bytes.size() - start);
        }

        void places(int column, Consumer<OffsetIndex> change) throws IOException {
            OffsetIndex index = StoredFile.decode(from(chunk(column).offset_index_offset), new OffsetIndex());
            change.accept(index);
            int start = bytes.size();
            Util.writeOffsetIndex(index, bytes);
            chunk(column).setOffset_index_offset(start).setOffset_index_length(bytes.size() - start);
        }

        /** Moves the ids to the end, without their indexes, and gives their first page these statistics. */
        void firstPage(Statistics statistics) throws IOException {
            ColumnMetaData ids = chunk(ID).meta_data;
            ByteBuffer pages = from(ids.data_page_offset).slice().limit((int) ids.total_compressed_size);
            PageHeader header = StoredFile.decode(pages, new PageHeader());
            header.data_page_header.setStatistics(statistics);
            int start = bytes.size();
            Util.writePageHeader(header, bytes);
            bytes.write(sound, pages.arrayOffset() + pages.position(), pages.remaining());
            ids.setData_page_offset(start).setTotal_compressed_size(bytes.size() - start);
            chunk(ID).unsetColumn_index_offset();
            chunk(ID).unsetOffset_index_offset();
        }

        byte[] finish() throws IOException {
            int start = bytes.size();
            Util.writeFileMetaData(footer, bytes);
            bytes.write(plain(bytes.size() - start).array(), 0, Integer.BYTES);
            bytes.write(ParquetFileWriter.MAGIC);
            return bytes.toByteArray();
        }

        private ByteBuffer from(long offset) {
            return ByteBuffer.wrap(sound).position((int) offset);
        }
    }

    interface Fault {
        void apply(Draft file) throws IOException;
    }

    private Draft draft;

    @BeforeEach
    void write(@TempDir Path folder) throws IOException {
        MessageType type = ParquetSchemaUtil.convert(SCHEMA, "t");
        Path file = folder.resolve("rows.parquet");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(type)
                .withDictionaryEncoding("id", false)
                .withBloomFilterEnabled(true)
                .withMaxBloomFilterBytes(1024)
                .withPageRowCountLimit(100)
                .build()) {
            for (long id = 0; id < 400; id++) {
                Group row = new SimpleGroup(type).append("id", id);
                if (id >= 100) {
                    row.append("text", "é".repeat((int) id % 50) + id % 3);
                }
                if (id % 5 > 0) {
                    Group tags = row.addGroup("tags");
                    for (int tag = 1; tag < id % 5; tag++) {
                        Group element = tags.addGroup("list");
                        if (tag != 2) {
                            element.append("element", -id);
                        }
                    }
                }
                writer.write(row);
            }
        }
        draft = new Draft(Files.readAllBytes(file));
    }

    static Stream<Named<Fault>> faults() {
        return Stream.of(
                named("crossed bounds", file -> file.statistics(ID).setMin_value(plain(500))),
                named(
                        "one bound",
                        file -> file.statistics(ID).setMin_value(plain(5)).unsetMax_value()),
                named("the older bounds", file -> file.statistics(ID).setMax(plain(5))),
                named("a bound of another width", file -> file.statistics(ID).setMax_value(new byte[4])),
                named("half a character", file -> file.statistics(TEXT).setMax_value(new byte[] {(byte) 0xC3})),
                named("bounds in no stated order", file -> {
                    file.footer.unsetColumn_orders();
                    file.statistics(TEXT).setMax_value("z".getBytes(UTF_8));
                }),
                named(
                        "an exact bound that no row has",
                        file -> file.statistics(ID).setMax_value(plain(500)).setIs_max_value_exact(true)),
                named("more nulls than values", file -> file.statistics(ID).setNull_count(401)),
                named("a list's bounds", file -> file.statistics(TAG).setMin_value(plain(-5))),
                named("a list's nulls", file -> file.statistics(TAG).setNull_count(0)),
                named(
                        "another column's filter",
                        file -> file.chunk(TAG)
                                .meta_data
                                .setBloom_filter_offset(file.chunk(ID).meta_data.bloom_filter_offset)),
                named("a filter that is none", file -> file.chunk(ID).meta_data.bloom_filter_offset++),
                named("a page's bounds", file -> file.firstPage(new Statistics().setMax_value(plain(98)))),
                named("a page's nulls", file -> file.firstPage(new Statistics().setNull_count(100))),
                named("indexed bounds", file -> file.bounds(ID, index -> index.max_values.set(1, plain(198)))),
                named("indexed nulls", file -> file.bounds(TEXT, index -> index.null_counts.set(0, 0L))),
                named("a page of nulls", file -> file.bounds(TEXT, index -> index.null_pages.set(1, true))),
                named(
                        "the order of pages",
                        file -> file.bounds(TAG, index -> index.setBoundary_order(BoundaryOrder.ASCENDING))),
                named("a page's row", file -> file.places(TAG, index -> index.page_locations.get(2).first_row_index++)),
                named("a page's place", file -> file.places(ID, index -> index.page_locations.get(1).offset++)),
                named("a page left out", file -> file.places(ID, index -> index.page_locations.removeLast())),
                named(
                        "values outside the dictionary",
                        file -> file.chunk(ID)
                                .meta_data
                                .encoding_stats
                                .forEach(pages -> pages.setEncoding(Encoding.RLE_DICTIONARY))));
    }

    @Test
    void aSoundFileHolds() throws IOException {
        assertThat(holds(draft.sound)).isTrue();

        draft.firstPage(new Statistics().setMax_value(plain(99)).setNull_count(0));
        draft.bounds(TAG, index -> index.min_values.set(3, plain(-500)));
        draft.places(TAG, _ -> {});
        draft.statistics(ID).setMin_value(plain(-1)).unsetMax_value();
        assertThat(holds(draft.finish())).isTrue();
    }

    @ParameterizedTest
    @MethodSource("faults")
    void anUntrueStatisticDoesNot(Fault fault) throws IOException {
        fault.apply(draft);

        assertThat(holds(draft.finish())).isFalse();
    }

    private static boolean holds(byte[] content) throws IOException {
        PartitionSpec spec = PartitionSpec.unpartitioned();
        TableLayout layout = new TableLayout(
                Definition.newBuilder().setLastColumnId(4).build(),
                SCHEMA,
                Map.of(0, spec),
                TableLayout.measuredColumns(SCHEMA));
        PostedFooter footer = PostedFooter.of(content);
        FooterAudit audit = new FileShape(footer, layout).audit(footer, _ -> {});
        FileEntry entry = FileEntry.newBuilder().setSizeBytes(content.length).build();
        try (RowReader reader = new RowReader(SCHEMA, TableColumns.of(SCHEMA));
                ParquetFile file = reader.open(entry, spec, new InMemoryInputFile(content).newStream())) {
            file.forEachRow(SCHEMA, (row, _) -> audit.add(row));
        }
        return audit.holds();
    }

    private static ByteBuffer plain(long value) {
        return ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(0, value);
    }
}
