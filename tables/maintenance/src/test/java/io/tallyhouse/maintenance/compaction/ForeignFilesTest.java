package io.tallyhouse.maintenance.compaction;

import static io.tallyhouse.maintenance.StockTable.range;
import static io.tallyhouse.maintenance.Warehouse.QUIET;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.maintenance.FileUploader;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.TestWorker;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that Iceberg's own writer would not have made. */
class ForeignFilesTest {
    private static final Schema SCHEMA = new Schema(
            required(1, "id", Types.LongType.get()),
            optional(2, "region", Types.StringType.get()),
            optional(3, "seen", Types.TimestampType.withoutZone()),
            optional(4, "tags", Types.ListType.ofOptional(5, Types.StringType.get())));
    private static final String FIELD_IDS =
            "FIELD_IDS {id: 1, region: 2, seen: 3, tags: {__duckdb_field_id: 4, element: 5}}";
    private static final String ROWS = """
            SELECT range::SMALLINT AS id, 'r' || range % 3 AS region, TIMESTAMP_MS '2027-01-05 12:00:00.123' AS seen,
            ['a', NULL] AS tags FROM range(10)""";

    private final Warehouse warehouse = new Warehouse();
    private final TestWorker worker = warehouse.worker;
    private final StockTable table = warehouse.createTable(SCHEMA, PartitionSpec.unpartitioned(), Map.of());

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "COMPRESSION uncompressed",
                "COMPRESSION snappy",
                "COMPRESSION gzip",
                "COMPRESSION zstd",
                "COMPRESSION lz4_raw",
                "COMPRESSION zstd, PARQUET_VERSION v2"
            })
    void mergesWhatDuckDbWrites(String options) throws Exception {
        byte[] file = duckDb(ROWS, FIELD_IDS + ", " + options);
        for (int copy = 0; copy < 4; copy++) {
            table.append(table.writer.bytes(file, 10));
        }
        settle();

        assertThat(table.dataFiles()).hasSize(1);
        assertThat(table.rows()).containsExactlyInAnyOrderElementsOf(duckDbRows(4));
    }

    @Test
    void mergesFilesWithoutFieldIdsByTheirNames() throws Exception {
        byte[] file = duckDb("SELECT tags, seen, region, id FROM (" + ROWS + ")", "COMPRESSION snappy");
        for (int copy = 0; copy < 4; copy++) {
            table.append(table.writer.bytes(file, 10));
        }
        settle();

        assertThat(table.dataFiles()).hasSize(1);
        assertThat(table.rows()).containsExactlyInAnyOrderElementsOf(duckDbRows(4));
    }

    @Test
    void leavesAloneWhatItCannotCopyExactlyAndDoesNotTryAgain() throws Exception {
        String idOnly = "FIELD_IDS {id: 1}";
        byte[] good = duckDb("SELECT 1::BIGINT AS id", idOnly);
        List<FileEntry> odd = new ArrayList<>();
        for (byte[] bytes : List.of(
                new byte[0],
                "id\n1\n".getBytes(ISO_8859_1),
                Arrays.copyOf(good, good.length - 9),
                duckDb("SELECT 1::BIGINT AS id", idOnly + ", COMPRESSION brotli"),
                duckDb("SELECT 4000000000::UINTEGER AS id", idOnly),
                duckDb("SELECT 'one' AS id", idOnly),
                duckDb("SELECT NULL::BIGINT AS id", idOnly),
                duckDb("SELECT 'eu' AS region", "FIELD_IDS {region: 2}"),
                duckDb("SELECT 1 AS id, 'unmapped' AS extra", idOnly),
                duckDb("SELECT 1 AS id, 'not added yet' AS extra", "FIELD_IDS {id: 1, extra: 6}"),
                duckDb(
                        "SELECT 1 AS id, TIMESTAMP_NS '2027-01-05 12:00:00.000000001' AS seen",
                        "FIELD_IDS {id: 1, seen: 3}"),
                duckDb("SELECT unnest([1, 2]) AS id", idOnly))) {
            odd.add(table.appendUnseen(table.writer.bytes(bytes, 1)));
            table.append(odd.size());
        }
        odd.add(table.append(table.writer.bytes(good, 2)));
        odd.add(table.append(
                table.writer.bytes(good, 1).toBuilder().setFormat("ORC").build()));
        settle();

        FileEntry merged = table.dataFiles().getLast();
        assertThat(table.livePaths())
                .containsAll(odd.stream().map(FileEntry::getPath).toList())
                .hasSize(odd.size() + 1);
        assertThat(worker.counted("compaction.unreadable.files")).isEqualTo(odd.size());

        var reads = worker.calls.count("before read");
        table.appendEach(100, 101);
        settle();
        assertThat(reads).hasValue(0);

        table.remove(odd.toArray(FileEntry[]::new));
        assertThat(merged.getRecordCount()).isEqualTo(12);
        assertThat(table.ids()).startsWith(range(1, 13).toArray(Long[]::new)).hasSize(13);
    }

    @Test
    void refusesATinyFileThatInflatesPastItsMemory() throws Exception {
        byte[] bomb = duckDb(
                "SELECT 1 AS id, repeat('x', 100000000) AS region", "FIELD_IDS {id: 1, region: 2}, COMPRESSION zstd");
        FileEntry kept = table.append(table.writer.bytes(bomb, 1));
        table.appendEach(0, 4);
        settle();

        assertThat(bomb).hasSizeLessThan(100_000);
        assertThat(table.livePaths()).hasSize(2).contains(kept.getPath());
    }

    @Test
    void refusesAFileWhoseDictionaryClaimsBillionsOfValues() throws Exception {
        byte[] good = duckDb("SELECT 1 AS id FROM range(100)", "FIELD_IDS {id: 1}");
        ByteArrayInputStream rest = new ByteArrayInputStream(good, 4, good.length);
        PageHeader header = Util.readPageHeader(rest);
        header.getDictionary_page_header().setNum_values(Integer.MAX_VALUE - 8);
        ByteArrayOutputStream damaged = new ByteArrayOutputStream();
        damaged.write(good, 0, 4);
        Util.writePageHeader(header, damaged);
        rest.transferTo(damaged);
        FileEntry kept = table.append(table.writer.bytes(damaged.toByteArray(), 100));
        table.append(LongStream.range(0, 100).toArray());
        table.appendEach(100, 104);
        settle();

        assertThat(table.livePaths()).hasSize(2).contains(kept.getPath());
        assertThat(worker.counted("compaction.unreadable.files")).isEqualTo(1);
    }

    @Test
    void survivesFilesDamagedAtRandom() throws Exception {
        byte[] good = duckDb(ROWS, FIELD_IDS + ", COMPRESSION uncompressed");
        Random random = new Random(1);
        for (int copy = 0; copy < 300; copy++) {
            byte[] damaged = good.clone();
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
            table.appendUnseen(table.writer.bytes(damaged, 10));
        }
        settle();

        assertThat(table.head().getTotals().getRecords()).isEqualTo(3000);
        assertThat(worker.counted("compaction.unreadable.files")).isBetween(20L, 280L);
        assertThat(table.dataFiles()).hasSize(2 + (int) worker.counted("compaction.unreadable.files"));
    }

    @Test
    void keepsNoRowOfAFileThatFailsAfterManyHaveBeenCopied() throws Exception {
        String ids = "FIELD_IDS {id: 1}, COMPRESSION uncompressed, ROW_GROUP_SIZE 10240";
        String rows = "SELECT %s AS id FROM range(30000)";
        byte[] good = duckDb(rows.formatted("range"), ids);
        byte[] lastGroupDamaged = good.clone();
        Arrays.fill(lastGroupDamaged, good.length / 2, good.length * 9 / 10, (byte) 0xFF);
        byte[] nullHalfway = duckDb(rows.formatted("nullif(range, 15000)"), ids);
        List<String> kept = new ArrayList<>();
        for (byte[] bad : List.of(lastGroupDamaged, nullHalfway)) {
            table.append(table.writer.bytes(good, 30_000));
            kept.add(table.append(table.writer.bytes(bad, 30_000)).getPath());
        }
        table.append(table.writer.bytes(good, 30_000));
        settle();

        assertThat(table.livePaths()).hasSize(3).containsAll(kept);
        table.remove(table.dataFiles().stream()
                .filter(file -> kept.contains(file.getPath()))
                .toArray(FileEntry[]::new));
        assertThat(table.ids())
                .isEqualTo(
                        LongStream.range(0, 90_000).map(row -> row / 3).boxed().toList());
    }

    @Test
    void keepsBytesThatAreNotUtf8() throws IOException {
        Schema raw = new Schema(SCHEMA.findField(1), optional(2, "region", Types.BinaryType.get()));
        byte[] latin1 = "Zürich".getBytes(ISO_8859_1);
        for (long id = 0; id < 4; id++) {
            table.append(
                    table.writer.parquet(raw, List.of(StockTable.record(raw.asStruct(), id, ByteBuffer.wrap(latin1)))));
        }
        settle();

        assertThat(table.dataFiles()).hasSize(1);
        StoredObject merged = warehouse
                .store
                .stat(TablePaths.key(table.id, table.livePaths().getFirst()))
                .orElseThrow();
        // So short a page is stored as it is.
        assertThat(new String(warehouse.store.read(merged, 0, merged.size()).readAllBytes(), ISO_8859_1))
                .contains("Zürich");
    }

    @Test
    void leavesAloneDataThatAnUnreadableDeleteFileMayCover() {
        table.appendEach(0, 4);
        table.delete(table.writer.bytes(new byte[9], 1).toBuilder()
                .setKind(FileKind.EQUALITY_DELETES)
                .addEqualityIds(1)
                .build());
        table.appendEach(4, 8);
        settle();

        assertThat(table.dataFiles()).map(FileEntry::getRecordCount).containsExactly(1L, 1L, 1L, 1L, 4L);
        assertThat(table.files(FileKind.EQUALITY_DELETES)).hasSize(1);
    }

    @Test
    void keepsRowsThatDisagreeWithTheirPartitionAndFillsItInWhereAFileLacksIt() {
        table.partitionBy("region");
        FileEntry first = table.appendUnseen(table.writer.data(List.of(table.row(0L, "eu"), table.row(1L, "us"))));
        table.appendEach(2, 6);
        Schema idOnly = SCHEMA.select("id");
        table.append(FileUploader.inPartitionOf(
                first, table.writer.parquet(idOnly, List.of(StockTable.record(idOnly.asStruct(), 6L)))));
        settle();

        assertThat(table.livePaths()).hasSize(1);
        assertThat(table.dataFiles()).allMatch(file -> file.getPartition().equals(first.getPartition()));
        assertThat(table.rows()).hasSize(7).contains(table.row(1L, "us"), table.row(6L, "eu"));
    }

    @Test
    void keepsEveryEntryOfAMapWhoseKeyRepeats() throws Exception {
        table.evolve(
                SCHEMA.findField(1),
                optional(6, "m", Types.MapType.ofOptional(7, 8, Types.StringType.get(), Types.LongType.get())));
        // DuckDB makes no such map, so two keys of an uncompressed file are made equal afterwards.
        byte[] distinct = duckDb(
                "SELECT 1 AS id, MAP {'key-a': 1, 'key-b': 3, 'key-c': 2} AS m",
                "FIELD_IDS {id: 1, m: {__duckdb_field_id: 6, key: 7, value: 8}}, COMPRESSION uncompressed");
        byte[] repeating =
                new String(distinct, ISO_8859_1).replace("key-c", "key-a").getBytes(ISO_8859_1);
        for (int copy = 0; copy < 4; copy++) {
            table.append(table.writer.bytes(repeating, 1));
        }
        settle();

        assertThat(table.dataFiles()).hasSize(1);
        assertThat(ask("SELECT string_agg(DISTINCT m::VARCHAR) FROM '%s'".formatted(downloadFirstFile())))
                .isEqualTo("{key-a=1, key-b=3, key-a=2}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            make_timestamp_ns(range) AS seen                          | id: 1, seen: 3
            md5(range::TEXT)::UUID AS unmapped                        | id: 1
            [[range::UBIGINT, NULL], [], NULL] AS unmapped            | id: 1
            {'m': MAP {range: '-0'::DOUBLE, -1: 'NaN'}} AS unmapped   | id: 1
            repeat('x', if(range = 5, 5000000, 1)) AS region          | id: 1, region: 2
            """)
    void erasesADeletedRowByACopyInTheFilesOwnSchema(String column, String ids) throws Exception {
        String rows = "SELECT range AS id, ['tag ' || range] AS tags, %s FROM range(30000)".formatted(column);
        byte[] bytes = duckDb(
                rows, "ROW_GROUP_SIZE 10000, FIELD_IDS {%s, tags: {__duckdb_field_id: 4, element: 5}}".formatted(ids));
        FileEntry original = table.appendUnseen(table.writer.bytes(bytes, 30_000));
        table.deleteIds(0, 20_000);
        for (int step = 0; step < 40; step++) {
            warehouse.advance(Duration.ofHours(12));
            warehouse.maintain();
        }

        assertThat(table.stored()).isEqualTo(table.livePaths()).hasSize(1).doesNotContain(original.getPath());
        String before = "'%s'".formatted(directory.resolve("file.parquet"));
        String after = "'%s'".formatted(downloadFirstFile());
        String schema = "SELECT list((name, type, field_id, repetition_type))[2:] FROM parquet_schema(%s)";
        String values = "SELECT typeof(first(t)) || md5(string_agg(t::VARCHAR ORDER BY id)) FROM %s t";
        assertThat(ask("SELECT count(stats_min_value) FROM parquet_metadata(%s) WHERE type LIKE 'FIXED%%'"
                        .formatted(after)))
                .as("bounds of UUIDs")
                .isEqualTo("0");
        assertThat(ask(schema.formatted(after))).isEqualTo(ask(schema.formatted(before)));
        assertThat(ask(values.formatted(after)))
                .isEqualTo(ask(values.formatted(before) + " WHERE id NOT IN (0, 20000)"));
    }

    @Test
    void alsoIfItHasNoFieldIdsAndOneOfItsNamesHasBeenReused() throws Exception {
        table.append(table.writer.bytes(
                duckDb("SELECT range AS id, 'eu' AS region, 1 AS unmapped FROM range(3)", "COMPRESSION zstd"), 3));
        table.evolve(SCHEMA.findField(1));
        table.evolve(SCHEMA.findField(1), optional(6, "region", Types.StringType.get()));
        table.deleteIds(0);
        for (int step = 0; step < 5; step++) {
            warehouse.advance(Duration.ofDays(3));
            warehouse.maintain();
        }

        assertThat(table.layout().definition().getNames().getReusesNames()).isTrue();
        assertThat(table.head().getTotals().getRecords()).isEqualTo(2);
    }

    @Test
    void alsoIfANewFileOfItsTypesWouldNowBeRefused() throws Exception {
        table.append(table.writer.bytes(
                duckDb("SELECT range AS id, 'eu'::BLOB AS region, 1 AS unmapped FROM range(3)", "COMPRESSION zstd"),
                3));
        table.deleteIds(0);
        warehouse.memory.groups().saveForRebuild(1).run();
        for (int step = 0; step < 5; step++) {
            warehouse.advance(Duration.ofDays(3));
            warehouse.maintain();
        }

        assertThat(table.layout().definition().getGapsCount()).isPositive();
        assertThat(table.head().getTotals().getRecords()).isEqualTo(2);
    }

    private Path downloadFirstFile() throws IOException {
        StoredObject merged = warehouse
                .store
                .stat(TablePaths.key(table.id, table.livePaths().getFirst()))
                .orElseThrow();
        return Files.write(
                directory.resolve("merged.parquet"),
                warehouse.store.read(merged, 0, merged.size()).readAllBytes());
    }

    private static String ask(String query) throws SQLException {
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement();
                ResultSet answer = statement.executeQuery(query)) {
            assertThat(answer.next()).isTrue();
            return answer.getString(1);
        }
    }

    private void settle() {
        warehouse.advance(QUIET);
        worker.compactor.compact(table.id);
    }

    private List<Record> duckDbRows(int copies) {
        LocalDateTime seen = LocalDateTime.parse("2027-01-05T12:00:00.123");
        return range(0, 10L * copies).stream()
                .map(row -> table.row(row % 10, "r" + row % 10 % 3, seen, Arrays.asList("a", null)))
                .toList();
    }

    private byte[] duckDb(String query, String options) throws IOException, SQLException {
        Path file = directory.resolve("file.parquet");
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (%s) TO '%s' (FORMAT parquet, %s)".formatted(query, file, options));
        }
        return Files.readAllBytes(file);
    }
}
