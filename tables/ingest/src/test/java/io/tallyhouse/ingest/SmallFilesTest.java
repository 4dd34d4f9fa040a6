package io.tallyhouse.ingest;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.data.decoder.HeldFile;
import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.data.parquet.FileShape;
import io.tallyhouse.data.parquet.PostedFooter;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.store.HomeGroups;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.types.Types;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever a node decodes by itself, a reader process decodes too, and to the same rows. The same rules then judge them. */
class SmallFilesTest {
    private static final int MUTATIONS = Integer.getInteger("mutations", 600);
    private static final int ROWS = 40;
    private static final Schema SCHEMA = new Schema(
            required(1, "id", Types.LongType.get()),
            optional(2, "text", Types.StringType.get()),
            optional(3, "flag", Types.BooleanType.get()),
            optional(4, "level", Types.DoubleType.get()),
            optional(5, "price", Types.DecimalType.of(9, 2)),
            optional(6, "token", Types.UUIDType.get()),
            optional(7, "tags", Types.ListType.ofOptional(10, Types.StringType.get())),
            optional(8, "counts", Types.MapType.ofOptional(11, 12, Types.StringType.get(), Types.LongType.get())),
            optional(
                    9,
                    "place",
                    Types.StructType.of(
                            required(13, "x", Types.IntegerType.get()), optional(14, "name", Types.StringType.get()))));

    @AutoClose
    private static final ReaderProcesses READERS = ReaderProcesses.forSingleFiles(1);

    private final StockTable table = new Warehouse().createTable(SCHEMA, PartitionSpec.unpartitioned(), Map.of());
    private final TableLayout layout = table.layout();
    private final Path file;

    SmallFilesTest(@TempDir Path folder) {
        file = folder.resolve("rows.parquet");
    }

    @Test
    void aSoundFileIsKeptWithoutStartingAProcess() throws IOException {
        byte[] content = fromJava(CompressionCodecName.SNAPPY, true);
        List<ProcessHandle> before = ProcessHandle.current().children().toList();
        SimpleMeterRegistry metrics = new SimpleMeterRegistry();
        try (FileDecoders decoders = new FileDecoders();
                PostedFiles posted = new PostedFiles(() -> HomeGroups.ALL, new Scheduler(), decoders, metrics)) {
            assertThat(posted.prepare(table.id, layout, content, false)).hasSize(1);

            assertThat(metrics.counter("tallyhouse.ingest.files.kept").count()).isOne();
            assertThat(ProcessHandle.current().children()).isSubsetOf(before);
        }
    }

    @Test
    void afterTheRehearsalAFileThatMustBeDecodedStartsNoProcess() throws IOException, SQLException {
        byte[] content = fromDuckDb("SELECT 1::BIGINT AS id FROM range(8000)");
        try (FileDecoders decoders = new FileDecoders();
                PostedFiles posted =
                        new PostedFiles(() -> HomeGroups.ALL, new Scheduler(), decoders, new SimpleMeterRegistry())) {
            decoders.copySample(new Scheduler());
            List<ProcessHandle> rehearsed = ProcessHandle.current().children().toList();

            assertThat(posted.prepare(table.id, layout, content, false)).hasSize(1);

            assertThat(ProcessHandle.current().children()).isSubsetOf(rehearsed);
        }
    }

    @Test
    void aTinyFileThatStandsForMuchIsLeftToAProcess() throws IOException, SQLException {
        assertThat(inNode(fromDuckDb("SELECT 1::BIGINT AS id FROM range(7000)")))
                .isPresent();
        assertThat(inNode(fromDuckDb("SELECT 1::BIGINT AS id FROM range(8000)")))
                .as("with the 13 fields that it lacks")
                .isEmpty();
        assertThat(inNode(fromDuckDb("SELECT 1::BIGINT AS id, repeat('x', 5000) AS text FROM range(1000)")))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"UNCOMPRESSED,false", "UNCOMPRESSED,true", "SNAPPY,false", "SNAPPY,true"})
    void bothDecodeMutationsOfJavasFilesAlike(CompressionCodecName codec, boolean withDictionaries) throws IOException {
        compareMutations(fromJava(codec, withDictionaries));
    }

    @Test
    void bothDecodeMutationsOfDuckDbsFilesAlike() throws IOException, SQLException {
        compareMutations(fromDuckDb("""
                SELECT i AS id, 'é' || nullif(i %% 3, 0) AS text, i %% 2 = 0 AS flag, ['a', 'b' || i] AS tags,
                       MAP {'k': i} AS counts FROM range(%d) t(i)""".formatted(ROWS)));
    }

    private byte[] fromDuckDb(String query) throws IOException, SQLException {
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (%s) TO '%s' (COMPRESSION snappy)".formatted(query, file));
        }
        return Files.readAllBytes(file);
    }

    private void compareMutations(byte[] sound) {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        assertThat(inNode(sound).orElseThrow()).hasSize(ROWS);
        Random random = new Random(1);
        int decoded = 0;
        for (int round = 0; round < MUTATIONS; round++) {
            byte[] mutant = mutate(sound, random);
            long before = threads.getCurrentThreadAllocatedBytes();
            Optional<List<StructLike>> rows = inNode(mutant);
            assertThat(threads.getCurrentThreadAllocatedBytes() - before)
                    .as("round %d", round)
                    .isLessThan(8 << 20);
            if (rows.isPresent()) {
                assertThat(comparable(rows.get())).as("round %d", round).isEqualTo(comparable(inProcess(mutant)));
                decoded++;
            }
        }
        assertThat(decoded).isBetween(MUTATIONS / 10, MUTATIONS * 9 / 10);
    }

    static byte[] mutate(byte[] sound, Random random) {
        byte[] mutant = sound.clone();
        for (int changes = 1 + random.nextInt(2); changes > 0; changes--) {
            int at = random.nextInt(sound.length - Long.BYTES);
            byte[] damage = switch (random.nextInt(8)) {
                case 0 -> new byte[1 + random.nextInt(Long.BYTES)];
                // A large length, as a varint or as an int.
                case 1 -> new byte[] {-1, -1, -1, (byte) random.nextInt(8)};
                // A small negative one.
                case 2 -> new byte[] {(byte) -random.nextInt(1, 32), -1, -1, -1};
                case 3, 4 -> new byte[] {(byte) random.nextInt()};
                default -> new byte[] {(byte) (sound[at] ^ (1 << random.nextInt(Byte.SIZE)))};
            };
            System.arraycopy(damage, 0, mutant, at, damage.length);
        }
        return mutant;
    }

    private Optional<List<StructLike>> inNode(byte[] content) {
        try {
            PostedFooter footer = PostedFooter.of(content);
            return new FileShape(footer, layout).rowsIfSmall(footer);
        } catch (RequestException refusedByItsFooter) {
            return Optional.empty();
        }
    }

    private List<StructLike> inProcess(byte[] content) {
        PostedFooter footer = PostedFooter.of(content);
        List<StructLike> rows = new ArrayList<>();
        HeldFile.open(content, footer.rows(), FileShape.forDecoding(footer, layout), READERS, () -> {})
                .forEachRow(layout.schema(), (row, _) -> rows.add(row));
        return rows;
    }

    private static @Nullable Object comparable(@Nullable Object value) {
        return switch (value) {
            case StructLike struct ->
                IntStream.range(0, struct.size())
                        .mapToObj(field -> comparable(struct.get(field, Object.class)))
                        .toList();
            case Collection<?> list ->
                list.stream().map(SmallFilesTest::comparable).toList();
            case Map<?, ?> map -> comparable(List.of(map.keySet(), map.values()));
            case null, default -> value;
        };
    }

    private byte[] fromJava(CompressionCodecName codec, boolean withDictionaries) throws IOException {
        var type = ParquetSchemaUtil.convert(SCHEMA, "t");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(type)
                .withCompressionCodec(codec)
                .withDictionaryEncoding(withDictionaries)
                .withStatisticsEnabled("token", false)
                // Checksums would stop most mutations before any decoder saw them.
                .withPageWriteChecksumEnabled(false)
                .withPageRowCountLimit(ROWS * 2 / 3)
                .build()) {
            for (int id = 0; id < ROWS; id++) {
                Group row = new SimpleGroup(type).append("id", (long) id).append("level", id % 4 / 2.0);
                if (id % 5 > 0) {
                    row.append("text", "é".repeat(id % 3))
                            .append("flag", id % 2 == 0)
                            .append("price", id % 3);
                    row.append("token", "0123456789abcde" + id % 2);
                    row.addGroup("place").append("x", id % 2).append("name", "here");
                    Group tags = row.addGroup("tags");
                    Group counts = row.addGroup("counts");
                    for (long entry = 1; entry < id % 5; entry++) {
                        tags.addGroup("list").append("element", "tag" + entry);
                        counts.addGroup("key_value").append("key", "k" + entry).append("value", entry);
                    }
                }
                writer.write(row);
            }
        }
        return Files.readAllBytes(file);
    }
}
