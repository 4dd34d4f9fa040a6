package io.tallyhouse.data.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import com.sun.management.ThreadMXBean;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageEncodingStats;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SizeStatistics;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;

class PostedFooterTest {
    private static final TableId TABLE = new TableId(1, 1, 0);
    private static final Schema SCHEMA = new Schema(
            required(1, "id", Types.LongType.get()),
            optional(2, "text", Types.StringType.get()),
            optional(3, "level", Types.DoubleType.get()),
            optional(4, "price", Types.DecimalType.of(9, 2)),
            optional(5, "total", Types.DecimalType.of(30, 2)),
            optional(6, "token", Types.UUIDType.get()),
            optional(7, "tags", Types.ListType.ofOptional(8, Types.IntegerType.get())));
    private static final PartitionSpec BY_THOUSAND =
            PartitionSpec.builderFor(SCHEMA).truncate("id", 1000).build();

    private final InMemoryOutputFile output = new InMemoryOutputFile();
    private final Metrics written = write();
    private final byte[] file = output.toByteArray();

    @Test
    void statisticsFromTheFooterAreThoseThatTheWriterGathered() {
        DataFile described = describe(file, BY_THOUSAND).orElseThrow();

        assertThat(described.splitOffsets()).hasSizeGreaterThan(2);
        assertThat(described.partition().get(0, Long.class)).isEqualTo(3000);
        assertThat(described.valueCounts()).isEqualTo(written.valueCounts());
        assertThat(described.nullValueCounts()).isEqualTo(written.nullValueCounts());
        assertThat(described.lowerBounds()).hasSize(5).isEqualTo(Maps.filterKeys(written.lowerBounds(), id -> id != 6));
        assertThat(described.upperBounds()).hasSize(5).isEqualTo(Maps.filterKeys(written.upperBounds(), id -> id != 6));
        assertThat(described.nanValueCounts()).isEmpty();
    }

    @Test
    void aPartitionThatTheBoundsDoNotProveNeedsTheRows() {
        assertThat(List.of(
                        PartitionSpec.builderFor(SCHEMA).truncate("id", 100).build(),
                        PartitionSpec.builderFor(SCHEMA).bucket("id", 1).build(),
                        PartitionSpec.builderFor(SCHEMA).truncate("text", 1).build()))
                .allSatisfy(spec -> assertThat(describe(file, spec)).isEmpty());
    }

    @Test
    void oneRowGroupWithoutSoundBoundsLeavesTheFileWithout() throws IOException {
        List<Consumer<FileMetaData>> faults = List.of(
                footer -> statistics(footer, 0).unsetMax_value(),
                footer -> statistics(footer, 0).setMin_value(new byte[4]),
                footer -> statistics(footer, 0).setMax_value(new byte[8]),
                footer -> footer.row_groups.get(1).columns.get(0).meta_data.unsetStatistics(),
                FileMetaData::unsetColumn_orders);
        for (Consumer<FileMetaData> fault : faults) {
            byte[] changed = withFooter(fault);
            DataFile described =
                    describe(changed, PartitionSpec.unpartitioned()).orElseThrow();

            assertThat(described.lowerBounds()).doesNotContainKey(1);
            assertThat(described.upperBounds()).doesNotContainKey(1);
            assertThat(describe(changed, BY_THOUSAND)).isEmpty();
        }
    }

    @Test
    void nanAndHalfACharacterAreNoBoundsAndAMissingCountIsNotZero() throws IOException {
        byte[] changed = withFooter(footer -> {
            statistics(footer, 1).setMax_value(new byte[] {'z', (byte) 0xC3}).unsetNull_count();
            statistics(footer, 2).setMax_value(Conversions.toByteBuffer(Types.DoubleType.get(), Double.NaN));
        });

        DataFile described = describe(changed, BY_THOUSAND).orElseThrow();

        assertThat(described.lowerBounds()).containsOnlyKeys(1, 4, 5);
        assertThat(described.upperBounds()).containsOnlyKeys(1, 4, 5);
        assertThat(described.nullValueCounts()).containsOnlyKeys(1, 3, 4, 5, 6);
    }

    @Test
    void aRowGroupThatASplitCouldMissNeedsARewrite() throws IOException {
        List<Consumer<RowGroup>> faults = List.of(
                group -> group.total_compressed_size += 1 << 20,
                group -> group.total_compressed_size = -group.total_compressed_size,
                group -> group.file_offset += 1 << 20,
                group -> {
                    ColumnMetaData first = group.columns.getFirst().meta_data;
                    first.setData_page_offset(StoredFile.start(first)).setDictionary_page_offset(-(1 << 20));
                });
        for (Consumer<RowGroup> fault : faults) {
            assertThat(describe(withFooter(footer -> fault.accept(footer.row_groups.getLast())), BY_THOUSAND))
                    .isEmpty();
        }
        byte[] withoutEither = withFooter(footer -> {
            footer.row_groups.getLast().unsetTotal_compressed_size();
            footer.row_groups.getLast().unsetFile_offset();
        });
        assertThat(describe(withoutEither, BY_THOUSAND)).isPresent();
    }

    @Test
    void soDoesAColumnWhoseListedEncodingsAreNotThoseOfItsPages() throws IOException {
        List<Consumer<ColumnMetaData>> faults = List.of(
                chunk -> chunk.encoding_stats.getLast().setPage_type(PageType.INDEX_PAGE),
                chunk -> chunk.encoding_stats.getLast().setEncoding(Encoding.RLE),
                chunk -> chunk.setEncodings(List.of(Encoding.RLE)));
        for (Consumer<ColumnMetaData> fault : faults) {
            assertThat(describe(withFooter(footer -> fault.accept(firstChunk(footer))), BY_THOUSAND))
                    .isEmpty();
        }
        assertThat(describe(withFooter(footer -> firstChunk(footer).unsetEncoding_stats()), BY_THOUSAND))
                .isPresent();
    }

    @Test
    void andUuidsThatSparkWouldSkipByTheirBoundsOrTheirDictionary() throws IOException {
        byte[] bounded = withFooter(
                footer -> statistics(footer, 5).setMin_value(new byte[16]).setMax_value(new byte[16]));
        byte[] withDictionary = withFooter(footer -> footer.row_groups
                .getLast()
                .columns
                .get(5)
                .meta_data
                .setEncoding_stats(List.of(new PageEncodingStats(PageType.DATA_PAGE, Encoding.PLAIN, 1)))
                .addToEncodings(Encoding.RLE_DICTIONARY));

        assertThat(describe(bounded, BY_THOUSAND)).isEmpty();
        assertThat(describe(withDictionary, BY_THOUSAND)).isEmpty();
    }

    @Test
    void aColumnThatCountsOtherLevelsThanItsSchemaHasIsRefused() throws IOException {
        SizeStatistics ofRequired = new SizeStatistics().setDefinition_level_histogram(List.of(1L));
        SizeStatistics ofOptional = new SizeStatistics().setDefinition_level_histogram(List.of(0L, 1L));
        SizeStatistics ofRepeated = new SizeStatistics().setRepetition_level_histogram(List.of(1L, 0L));

        assertThat(describe(withFooter(footer -> firstChunk(footer).setSize_statistics(ofRequired)), BY_THOUSAND))
                .isPresent();
        assertRefused(withFooter(footer -> firstChunk(footer).setSize_statistics(ofOptional)));
        assertRefused(withFooter(footer -> firstChunk(footer).setSize_statistics(ofRepeated)));
    }

    @Test
    void aFileThatIsCutShortOrMiscountedIsRefused() throws IOException {
        for (int length = 0; length < file.length; length++) {
            assertRefused(Arrays.copyOf(file, length));
        }
        assertRefused(withFooter(footer -> footer.num_rows++));
        assertRefused(withFooter(footer -> footer.row_groups.get(0).columns.get(6).meta_data.num_values++));
        assertRefused(withFooter(footer -> footer.row_groups.get(0).columns.removeLast()));
        assertRefused(
                withFooter(footer -> footer.row_groups.get(0).columns.get(0).setFile_path("other")));
    }

    @Test
    void endlessNestingAndHugeLengthsAreRefused() {
        byte[] structs = new byte[1 << 20];
        // Each byte opens a struct in an unknown field.
        Arrays.fill(structs, (byte) 0xFC);

        assertRefused(withFooter(structs));
        assertRefused(withFooter(new byte[] {0x29, (byte) 0xFC, -1, -1, -1, -1, 7}));
        assertRefused(withFooter(new byte[] {0x68, -1, -1, -1, -1, 7}));
    }

    @Test
    void anyDamageToTheFooterEndsInARefusalOrAnEntryAndTakesLittleMemory() {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        Random random = new Random(1);
        var _ = describe(file, BY_THOUSAND);
        int refused = 0;
        for (int round = 0; round < 20_000; round++) {
            byte[] damaged = file.clone();
            // The schema comes first, and would otherwise seldom be hit.
            int reach = random.nextBoolean() ? 200 : file.length - footerStart();
            int start = footerStart() + random.nextInt(reach);
            Arrays.fill(damaged, start, Math.min(file.length, start + 1 + random.nextInt(2) * random.nextInt(5)), (byte)
                    random.nextInt());
            long before = threads.getCurrentThreadAllocatedBytes();
            try {
                describe(damaged, BY_THOUSAND).ifPresent(described -> {
                    assertThat(FileEntries.of(TABLE, layout(BY_THOUSAND), described)
                                    .getRecordCount())
                            .isEqualTo(written.recordCount());
                });
            } catch (RequestException refusal) {
                assertThat(refusal.failure().httpStatus()).isIn(400, 413);
                refused++;
            }
            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(8 << 20);
        }
        assertThat(refused).isBetween(10_000, 19_000);
    }

    private Metrics write() {
        RowWriter writer = new RowWriter(output, SCHEMA, MetricsConfig.getDefault(), 0, 3000);
        for (int row = 0; row < 120; row++) {
            writer.add(new Struct(Arrays.asList(
                    3000L + row,
                    row % 7 == 0 ? null : UTF_8.encode("é".repeat(15) + row + "tail"),
                    row < 60 ? null : row - 90.5,
                    BigDecimal.valueOf(row - 50, 2),
                    BigDecimal.valueOf((row - 50) * 100_000L, 2),
                    new UUID(row, row),
                    List.of(row, 1))));
        }
        return writer.finish().metrics();
    }

    private static Optional<DataFile> describe(byte[] content, PartitionSpec spec) {
        PostedFooter footer = PostedFooter.of(content);
        return new FileShape(footer, layout(spec)).describe(footer, TablePaths.uri(TABLE, "data/a.parquet"));
    }

    private static TableLayout layout(PartitionSpec spec) {
        return new TableLayout(
                Definition.newBuilder().setLastColumnId(8).build(),
                SCHEMA,
                Map.of(0, spec),
                TableLayout.measuredColumns(SCHEMA));
    }

    /** Of the last row group. */
    private static Statistics statistics(FileMetaData footer, int column) {
        return footer.row_groups.getLast().columns.get(column).meta_data.statistics;
    }

    private static ColumnMetaData firstChunk(FileMetaData footer) {
        return footer.row_groups.getFirst().columns.getFirst().meta_data;
    }

    private int footerStart() {
        return file.length
                - 8
                - ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(file.length - 8);
    }

    private byte[] withFooter(Consumer<FileMetaData> change) throws IOException {
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(file, footerStart(), file.length));
        change.accept(footer);
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        Util.writeFileMetaData(footer, out);
        return withFooter(out.toByteArray());
    }

    private byte[] withFooter(byte[] footer) {
        byte[] length = ByteBuffer.allocate(4)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(footer.length)
                .array();
        return Bytes.concat(Arrays.copyOf(file, footerStart()), footer, length, "PAR1".getBytes(UTF_8));
    }

    private static void assertRefused(byte[] content) {
        assertThatThrownBy(() -> PostedFooter.of(content))
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.failure().httpStatus()).isEqualTo(400));
    }
}
