package io.tallyhouse.ingest;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tallyhouse.data.decoder.HeldFile;
import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.data.parquet.FileShape;
import io.tallyhouse.data.parquet.FooterAudit;
import io.tallyhouse.data.parquet.PostedFooter;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.store.HomeGroups;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.types.Types;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever the check of flat files keeps, a reader process and the rules for rows keep too, with the same statistics. */
class FlatFilesTest {
    private static final int MUTATIONS = Integer.getInteger("mutations", 500);
    private static final int ROWS = 30;
    private static final Schema SCHEMA = new Schema(
            required(1, "id", Types.LongType.get()),
            optional(2, "text", Types.StringType.get()),
            optional(3, "flag", Types.BooleanType.get()),
            optional(4, "level", Types.DoubleType.get()),
            optional(5, "price", Types.DecimalType.of(4, 2)),
            optional(6, "token", Types.UUIDType.get()),
            optional(7, "share", Types.FloatType.get()),
            optional(8, "clock", Types.TimeType.get()),
            optional(9, "total", Types.DecimalType.of(20, 0)),
            optional(10, "blob", Types.BinaryType.get()),
            optional(11, "never", Types.IntegerType.get()),
            optional(12, "absent", Types.ListType.ofOptional(13, Types.StringType.get())));

    @AutoClose
    private static final ReaderProcesses READERS = ReaderProcesses.forSingleFiles(1);

    private final StockTable table = new Warehouse().createTable(SCHEMA, PartitionSpec.unpartitioned(), Map.of());
    private final TableLayout layout = table.layout();
    private final String location = NewObject.newLocation(table.id, HomeGroups.ALL);
    private final Path file;

    FlatFilesTest(@TempDir Path folder) {
        file = folder.resolve("rows.parquet");
    }

    /** Without statistics, more of the changed values are sound, and only their types' rules stop the others. */
    @ParameterizedTest
    @CsvSource({
        "UNCOMPRESSED,false,true",
        "UNCOMPRESSED,true,true",
        "UNCOMPRESSED,false,false",
        "UNCOMPRESSED,true,false",
        "SNAPPY,true,true"
    })
    void mutationsOfJavasFiles(CompressionCodecName codec, boolean withDictionaries, boolean withStatistics)
            throws IOException {
        compareMutations(fromJava(codec, withDictionaries, withStatistics));
    }

    @Test
    void aFileThatStandsForMuchOrLacksARequiredValueIsLeftToTheDecoder() throws IOException {
        assertThat(flat(sameRows(20_000, 1L, "x"))).isPresent();
        assertThat(flat(sameRows(200_000, 1L, "x"))).isEmpty();
        assertThat(flat(sameRows(1000, 1L, "x".repeat(5000)))).isEmpty();
        assertThat(flat(sameRows(9, null, "x"))).isEmpty();
    }

    private void compareMutations(byte[] sound) {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        assertThat(flat(sound)).isPresent().isEqualTo(byRows(sound));
        Random random = new Random(1);
        int kept = 0;
        for (int round = 0; round < MUTATIONS; round++) {
            byte[] mutant = SmallFilesTest.mutate(sound, random);
            long before = threads.getCurrentThreadAllocatedBytes();
            Optional<FileEntry> entry = flat(mutant);
            assertThat(threads.getCurrentThreadAllocatedBytes() - before)
                    .as("round %d", round)
                    .isLessThan(8 << 20);
            if (entry.isPresent()) {
                assertThat(entry).as("round %d", round).isEqualTo(byRows(mutant));
                kept++;
            }
        }
        assertThat(kept).isBetween(MUTATIONS / 50, MUTATIONS * 9 / 10);
    }

    private Optional<FileEntry> flat(byte[] content) {
        try {
            PostedFooter footer = PostedFooter.of(content);
            return new FileShape(footer, layout)
                    .describeIfFlatAndTrue(footer, location)
                    .map(this::entry);
        } catch (RequestException refusedByItsFooter) {
            return Optional.empty();
        }
    }

    private Optional<FileEntry> byRows(byte[] content) {
        PostedFooter footer = PostedFooter.of(content);
        FileShape shape = new FileShape(footer, layout);
        FooterAudit audit = shape.audit(footer, _ -> {});
        ValueRules rules = new ValueRules(layout.schema(), WriterNotes.of(Map.of()));
        HeldFile.open(content, footer.rows(), FileShape.forDecoding(footer, layout), READERS, () -> {})
                .forEachRow(layout.schema(), (row, _) -> {
                    rules.check(row);
                    audit.add(row);
                });
        return shape.describeIfTrue(footer, location, audit).map(this::entry);
    }

    private FileEntry entry(DataFile described) {
        return FileEntries.of(table.id, layout, described);
    }

    private byte[] sameRows(int rows, @Nullable Long id, String text) throws IOException {
        var type = ParquetSchemaUtil.convert(new Schema(SCHEMA.findField(1).asOptional(), SCHEMA.findField(2)), "t");
        Group row = new SimpleGroup(type).append("text", text);
        Files.deleteIfExists(file);
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(type)
                .build()) {
            if (id != null) {
                row.append("id", id.longValue());
            }
            for (int left = rows; left > 0; left--) {
                writer.write(row);
            }
        }
        return Files.readAllBytes(file);
    }

    private byte[] fromJava(CompressionCodecName codec, boolean withDictionaries, boolean withStatistics)
            throws IOException {
        var type = ParquetSchemaUtil.convert(new Schema(SCHEMA.columns().subList(0, 11)), "t");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(type)
                .withCompressionCodec(codec)
                .withDictionaryEncoding(withDictionaries)
                .withStatisticsEnabled(withStatistics)
                .withStatisticsEnabled("token", false)
                .withBloomFilterEnabled("text", withStatistics)
                .withMaxBloomFilterBytes(64)
                // Checksums would stop most mutations before any value was looked at.
                .withPageWriteChecksumEnabled(false)
                .withMinRowCountForPageSizeCheck(1)
                .withPageRowCountLimit(ROWS * 2 / 3)
                .build()) {
            for (int id = 0; id < ROWS; id++) {
                Group row =
                        new SimpleGroup(type).append("id", id - 7L).append("level", id % 4 == 1 ? -0.0 : id % 4 - 1.5);
                if (id % 5 > 0) {
                    row.append("text", "é".repeat(id % 3))
                            .append("flag", id % 2 == 0)
                            .append("price", (id % 3 - 1) * 9999)
                            .append("token", "0123456789abcde" + id % 2)
                            .append("share", id % 3 == 0 && !withStatistics ? Float.NaN : id % 2 - 1f)
                            .append("clock", id % 2 * (TimeUnit.DAYS.toMicros(1) - 1))
                            .append("total", wideDecimal(id % 3 - 1))
                            .append("blob", Binary.fromConstantByteArray(new byte[] {(byte) (id % 3 * 100)}));
                }
                writer.write(row);
            }
        }
        return Files.readAllBytes(file);
    }

    private static Binary wideDecimal(long value) {
        return Binary.fromConstantByteArray(ByteBuffer.allocate(1 + Long.BYTES)
                .put((byte) (value >> (Long.SIZE - 1)))
                .putLong(value)
                .array());
    }
}
