package io.tallyhouse.tests.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Queries;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.events.Receipt;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.UUIDUtil;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class IngestCommandIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1).with("ingest.batch-ms", 10);

    private static final TableIdentifier NAME = TableIdentifier.of(Clicks.NAMESPACE, "t");

    @TempDir
    Path files;

    private Tenant tenant;

    @BeforeEach
    void signIn() throws IOException {
        TenantCredentials credentials = CLUSTER.newTenant();
        tenant = CLUSTER.client().tenant(credentials);
        Files.write(files.resolve("tenant.json"), RestJson.write(credentials));
    }

    @Test
    void aFileThatFailsHalfwayNamesItsLineAndCanBeContinued() throws IOException {
        String csv =
                "id;at;note\r\n1;2027-01-05T12:00:00Z;\"a\r\nb\"\r\n\r\n2;2027-01-06T12:00:00Z;\"\"\r\n%s;2027-01-06T12:00:00Z;\r\n";
        Path file = Files.writeString(files.resolve("events.csv"), csv.formatted("x"));
        ingest(file, "--part-chars=1").failsWith(1, "create=true");
        CommandRun failed = ingest(file, "--part-chars=1 --create");
        failed.failsWith(1, "line 6, field 'id'");
        assertThat(failed.err()).contains("2 events in", "--skip 2");

        Files.writeString(file, csv.formatted("3"));
        String goOn = "--skip=2 --key=" + UUIDUtil.generateUuidV7();
        assertThat(ingest(file, goOn).lines())
                .isEqualTo(ingest(file, goOn).lines())
                .containsExactly("{\"rows\":1,\"snapshot-id\":3}");
        assertThat(rows())
                .containsExactlyInAnyOrder(
                        "Record(1, 2027-01-05T12:00Z, a\r\nb)",
                        "Record(2, 2027-01-06T12:00Z, )",
                        "Record(3, 2027-01-06T12:00Z, null)");
    }

    @Test
    void droppedDuplicatesCountAsProgressAndParquetIsNotCheckedForThem() throws IOException, SQLException {
        Schema ids = new Schema(Types.NestedField.optional(1, "id", Types.LongType.get()));
        tenant.createTable(NAME, ids, PartitionSpec.unpartitioned(), Map.of("dedupe.key", "id"));
        Path file = Files.writeString(files.resolve("events.csv"), "id\n1\n1\n2\nx\n");

        assertThat(ingest(file, "--part-chars=1").err()).contains("add --skip 3");

        assertThat(ingest(Files.writeString(file, "id\n1\n2\n"), "--skip=0").lines())
                .containsExactly("{\"duplicates\":2,\"rows\":0,\"snapshot-id\":2}");
        assertThat(ingest(duck("SELECT 1::BIGINT AS id"), "--skip=0").lines())
                .containsExactly("{\"rows\":1,\"snapshot-id\":3}");
    }

    @Test
    void whatWasCutOrReplacedIsCountedByEveryWayIn() throws Exception {
        String event =
                "{\"at\": \"2027-01-05T12:00:00.123456789Z\", \"title\": \"sale \\ud83d\", \"more\": [\"\\udd25\"]}\n";
        URI route = CLUSTER.nodes()
                .getFirst()
                .url()
                .resolve("/v1/%s/namespaces/%s/tables/t/events".formatted(tenant.name(), NAME.namespace()));

        assertThat(ingest(Files.writeString(files.resolve("events.jsonl"), event.repeat(2)), "--create --part-chars=1")
                        .lines())
                .containsExactly("{\"replaced-texts\":4,\"rows\":2,\"snapshot-id\":2,\"truncated-times\":2}");
        assertThat(tenant.events(NAME).post(event)).isEqualTo(new Receipt(3, 1, 1, 2));
        assertThat(RawHttp.send("POST", route, tenant.token(), event).body())
                .isEqualTo("{\"snapshot-id\":4,\"rows\":1,\"truncated-times\":1,\"replaced-texts\":2}");
        assertThat(rows()).hasSize(4).containsOnly("Record(2027-01-05T12:00:00.123456Z, sale \uFFFD, [\"\uFFFD\"])");
    }

    @Test
    void theOptionsForAFileHoldForEachOfItsParts() throws IOException {
        Path file = Files.writeString(
                files.resolve("export.tsv"),
                "# Exported today\nquery\tn\n\"red shoes\t1\nTotal\t2\nNA\t\\N\nmonitor 27\"\tNA\nTotal\t3\n");
        String options = "--create --partition-by=none --part-chars=35";

        ingest(file, options).failsWith(1, "skip-lines");
        ingest(file, options + " -o skip-lines=1").failsWith(1, "quote=none");
        ingest(file, options + " -o skip-lines=1 -o quote=none -o null=NA -o total-row=skip -o types=n:int")
                .lines();

        assertThat(rows())
                .containsExactlyInAnyOrder(
                        "Record(\"red shoes, 1)",
                        "Record(Total, 2)",
                        "Record(null, null)",
                        "Record(monitor 27\", null)");
    }

    @Test
    void badEventsAreNamedByTheirPlacesInTheFile() throws IOException {
        Path lines = Files.writeString(
                files.resolve("events.jsonl"), "{\"id\":1}\n\n{\"id\":\n{\"id\":\"anon\"}\n{\"id\":2}\n{");
        Path batch = Files.writeString(files.resolve("batch.json"), "{\"batch\":[{\"id\":3},{\"id\":4}],\"sentAt\":1}");

        CommandRun run = ingest(lines, "--create --partition-by=none --part-chars=1 -o on-error=skip");
        ingest(batch, "--part-chars=1 -o events-path=batch").lines();

        JsonNode summary = RestJson.MAPPER.readTree(run.lines().getFirst());
        assertThat(summary.findValuesAsText("line")).containsExactly("3", "4", "6");
        assertThat(summary.findValuesAsText("index")).containsExactly("1", "2", "4");
        assertThat(run.err()).contains("Left out line 4, field 'id'");
        assertThat(rows()).containsExactlyInAnyOrder("Record(1)", "Record(2)", "Record(3)", "Record(4)");
    }

    @Test
    void aResendNamesTheSameBadEventsWhateverHasBecomeOfTheTable() throws Exception {
        var events = tenant.events(NAME).with("on-error", "skip");
        var creating = events.with("create", "true");
        assertThatThrownBy(() -> creating.post("{\"at\":")).hasMessageContaining("line 1");
        assertThat(creating.post("{\"at\":\"2027-01-05T12:00:00Z\",\"id\":1,\"n\":1}\n{\"at\":\"soon\"}")
                        .rejected())
                .hasSize(1);
        Map<UUID, String> posts = Map.of(
                UUIDUtil.generateUuidV7(), "{\"id\":2}\n{\"id\":\"anon\"}",
                UUIDUtil.generateUuidV7(), "{\"id\":\"anon\"}",
                UUID.randomUUID(), "{\"n\":3}");
        Map<UUID, Receipt> sending =
                Maps.transformEntries(posts, (key, text) -> events.post(text.getBytes(UTF_8), key));
        Map<UUID, Receipt> first = new HashMap<>(sending);

        for (String change : List.of("DROP id", "ADD id VARCHAR", "DROP n")) {
            tenant.queries().run("ALTER TABLE %s %s".formatted(NAME, change));
        }
        CLUSTER.nodes().getFirst().kill();
        CLUSTER.restartAndSettle();

        assertThat(first.values())
                .extracting(Receipt::rows, receipt -> receipt.rejected().size())
                .containsExactlyInAnyOrder(tuple(1L, 1), tuple(0L, 1), tuple(1L, 0));
        assertThat(new HashMap<>(sending)).isEqualTo(first);
        assertThat(rows()).hasSize(3);
    }

    @Test
    void aKeyCoversTheOptionsThatGiveTheBytesTheirMeaning() {
        var events = tenant.events(NAME).with("create", "true");
        byte[] body = "at,a,b\n2027-01-05 12:00,1,2".getBytes(UTF_8);
        UUID key = UUIDUtil.generateUuidV7();
        Receipt first = events.with("timezone", "UTC").with("ignore", "a,b").post(body, key);

        assertThat(events.with("timezone", "Z").with("ignore", "B, a").post(body, key))
                .isEqualTo(first);
        assertThatThrownBy(() -> events.with("timezone", "Asia/Tokyo")
                        .with("ignore", "a,b")
                        .post(body, key))
                .hasMessageContaining("different request");
    }

    @Test
    void parquetKeepsItsTypesAndValues() throws IOException {
        assertThat(ingest(parquet("a", 1_799_150_400_000_001_000L), "--create")
                        .json()
                        .get("rows")
                        .asInt())
                .isOne();
        assertThat(tenant.table(NAME).schema().columns())
                .map(column -> column.type().toString())
                .containsExactly(
                        "timestamptz", "decimal(9, 2)", "long", "float", "decimal(20, 0)", "uuid", "list<string>");
        assertThat(rows())
                .containsExactly("Record(2027-01-05T12:00:00.000001Z, 9.90, 4294967295, 0.1, 18446744073709551615, "
                        + new UUID(0, 0) + ", [é, null])");
        ingest(parquet("b", 1), "--create").failsWith(1, "finer than a microsecond");
    }

    @Test
    void aResendThroughAHandleFindsItsAnswerAfterARename() {
        tenant.events(NAME).with("create", "true").post("at\n2027-01-05");
        Table table = tenant.table(NAME);
        byte[] events = "at\n2027-01-06".getBytes(UTF_8);
        UUID key = UUIDUtil.generateUuidV7();
        Receipt first = table.events().post(events, key);
        tenant.renameTable(NAME, TableIdentifier.of(Clicks.NAMESPACE, "renamed"));

        assertThat(table.events().post(events, key)).isEqualTo(first);
        assertThatThrownBy(() -> table.events().post("at\n2027-01-07"))
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.failure()).isEqualTo(Failure.NO_SUCH_TABLE));
    }

    @Test
    void aFirstPostThatItsOwnTableWouldRefuseLeavesNone() throws IOException {
        var events = tenant.events(NAME).with("create", "true");
        String days = IntStream.rangeClosed(0, 1000)
                .mapToObj(day -> LocalDate.EPOCH.plusDays(day).toString())
                .collect(Collectors.joining("\n", "at\n", ""));
        UUID keyFrom1970 = UUID.fromString("00000001-0000-7000-8000-000000000000");

        assertThatThrownBy(() -> events.post(days)).hasMessageContaining("at most 1000 partitions");
        assertThatThrownBy(() -> events.post("at\n2027-01-05".getBytes(UTF_8), keyFrom1970))
                .hasMessageContaining("too old");
        ingest(parquet("a", 1), "--create").failsWith(1, "finer than a microsecond");
        assertThat(tenant.tables(Clicks.NAMESPACE)).isEmpty();
    }

    @Test
    void sqlFindsValuesAsTheyWereMeant() {
        Queries sql = tenant.queries().in(Clicks.NAMESPACE.toString());
        var events = tenant.events(NAME).with("create", "true").with("partition-by", "none");
        events.post("{\"id\": 1, \"plan\": \"pro\"} {\"id\": 2, \"plan\": 5}");
        events.post("{\"id\": 3, \"plan\": 7} {\"id\": 4, \"plan\": \"pro\"}");
        events.post("id,plan,rate\n5,pro,.097\n6,,9\n7,,10");

        assertThat(sql.submit("SELECT list(id ORDER BY id) FILTER (plan = 'pro'), max(rate), min(rate) FROM t")
                        .rows()
                        .rows()
                        .map(Object::toString))
                .containsExactly("[[1,4,5],10.0,0.097]");
    }

    @Test
    void aFirstPostThatIsRefusedLeavesNoTable() throws Exception {
        URI route = CLUSTER.nodes()
                .getFirst()
                .url()
                .resolve("/v1/%s/namespaces/%s/tables/t/events?create=true".formatted(tenant.name(), Clicks.NAMESPACE));
        assertThat(RawHttp.send("POST", route, tenant.token(), "{\"at\":\"2027-01-05\"}\n{")
                        .statusCode())
                .isEqualTo(400);
        assertThat(tenant.tables(Clicks.NAMESPACE)).isEmpty();
        assertThat(RawHttp.send("POST", route, tenant.token(), "{\"at\":\"2027-01-05\"}")
                        .body())
                .isEqualTo("{\"snapshot-id\":1,\"rows\":1}");
    }

    @Test
    void theBenchmarkFindsWhatItPosted() {
        CommandRun run = CommandRun.of(
                "bench ingest --rate 200 --events-per-post 10 --tables 4 --seconds 2 --warm-up-seconds 1 --dir",
                CLUSTER.directory());
        assertThat(run.lines()).anyMatch(line -> line.contains("each table holds what was acknowledged"));
    }

    @Test
    void parquetFillsAColumnOfAnotherTypeExactlyOrIsRefused() throws Exception {
        tenant.createTable(
                NAME,
                new Schema(
                        optional(1, "j", Types.StringType.get(), "JSON"),
                        optional(2, "b", Types.BinaryType.get()),
                        optional(3, "l", Types.ListType.ofOptional(5, Types.StringType.get())),
                        optional(4, "n", Types.LongType.get())));

        ingest(duck("SELECT '1234' AS b"), "--skip=0").failsWith(1, "holds string in the file");
        ingest(duck("SELECT ['red'::BLOB] AS l"), "--skip=0").failsWith(1, "holds binary in the file");
        ingest(duck("SELECT 'null'::JSON AS j"), "--skip=0").failsWith(1, "JSON's null");
        ingest(duck("SELECT '{\"plan\":\"pro\"}'::JSON AS j, pow(2, 62) AS n"), "--skip=0")
                .lines();

        assertThat(rows()).containsExactly("Record({\"plan\":\"pro\"}, null, null, 4611686018427387904)");
    }

    @Test
    void theFormerLz4IsRefusedByName() throws Exception {
        byte[] whole = Clicks.parquet(1);
        int length = ByteBuffer.wrap(whole).order(ByteOrder.LITTLE_ENDIAN).getInt(whole.length - 8);
        int start = whole.length - 8 - length;
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(whole, start, length));
        footer.row_groups.getFirst().columns.forEach(column -> column.meta_data.setCodec(CompressionCodec.LZ4));
        ByteArrayOutputStream relabelled = new ByteArrayOutputStream();
        Util.writeFileMetaData(footer, relabelled);
        ByteBuffer.wrap(whole).put(start, relabelled.toByteArray());
        Table table = Clicks.create(tenant, NAME.name());

        ingest(Files.write(files.resolve("lz4.parquet"), whole), "--skip=0").failsWith(1, "LZ4, is not supported");
        assertThatThrownBy(() -> table.appendFile(whole, UUID.randomUUID()))
                .hasMessageContaining("LZ4, is not supported");
    }

    @Test
    void aMapWithoutValuesIsRefusedByName() throws Exception {
        MessageType type = MessageTypeParser.parseMessageType(
                "message m { optional group seen (MAP) { repeated group key_value { required int32 key; } } }");
        Path file = files.resolve("set.parquet");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(type)
                .build()) {
            writer.write(new SimpleGroup(type));
        }

        ingest(file, "--create").failsWith(1, "'seen' is a map without values");
    }

    @Test
    void aColumnOfJsonKeepsTheTypeOfAValueAndOneOfAnyValueItsText() {
        tenant.createTable(
                NAME,
                new Schema(
                        optional(1, "j", Types.StringType.get(), "JSON"),
                        optional(2, "a", Types.StringType.get(), "any value")));

        tenant.events(NAME).post("{\"j\": 5, \"a\": 5} {\"j\": \"5\", \"a\": \"5\"}");

        assertThat(rows()).containsExactly("Record(5, 5)", "Record(\"5\", 5)");
        assertThat(tenant.queries()
                        .in(Clicks.NAMESPACE.toString())
                        .submit(
                                "SELECT count(*) FILTER (a = '5'), count(*) FILTER (j->>'$' = '5'), count(DISTINCT json_type(j)) FROM t")
                        .rows()
                        .rows()
                        .map(Object::toString))
                .containsExactly("[2,2,2]");
    }

    @Test
    void partitionByIsAnOptionLikeTheOthers() throws Exception {
        ingest(duck("SELECT 1 AS id"), "--create -o partition-by=none").lines();

        assertThat(rows()).containsExactly("Record(1)");
    }

    @Test
    void theClientRefusesRecordsThatItWouldChange() {
        Types.StructType swapped =
                Types.StructType.of(optional(3, "b", Types.StringType.get()), optional(2, "a", Types.StringType.get()));
        Table table = tenant.createTable(
                NAME,
                new Schema(optional(1, "s", Types.StructType.of(swapped.fields().reversed()))));
        GenericRecord own = GenericRecord.create(table.schema().findType("s").asStructType());
        GenericRecord row = GenericRecord.create(table.schema());

        assertThatThrownBy(() -> table.append(
                        List.of(row.copy("s", GenericRecord.create(swapped).copy("a", "x")))))
                .hasMessageContaining("[b, a]");
        assertThatThrownBy(() -> table.append(List.of(row.copy("s", own.copy("a", "\ud83d")))))
                .hasMessageContaining("surrogate");
    }

    @Test
    void aPostUnderTheSizeLimitMayHaveAnyNumberOfCells() {
        String emptyLines = (",".repeat(1023) + "\n").repeat(12 << 10);

        assertThat(tenant.events(NAME)
                        .with("create", "true")
                        .post("at,n\n2027-01-05,1\n" + emptyLines)
                        .rows())
                .isOne();
    }

    private Path duck(String query) throws SQLException {
        Path file = files.resolve("duck.parquet");
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duck.createStatement()) {
            statement.execute("COPY (%s) TO '%s'".formatted(query, file));
        }
        return file;
    }

    private Path parquet(String name, long nanos) throws IOException {
        MessageType type = MessageTypeParser.parseMessageType("""
                message m {
                  required int64 at (TIMESTAMP(NANOS,true));
                  optional int32 price (DECIMAL(9,2));
                  optional int32 count (INTEGER(32,false));
                  optional float share;
                  optional int64 huge (INTEGER(64,false));
                  optional fixed_len_byte_array(16) visitor (UUID);
                  optional group tags (LIST) { repeated group list { optional binary element (STRING); } }
                }""");
        Group row = new SimpleGroup(type)
                .append("at", nanos)
                .append("price", 990)
                .append("count", -1)
                .append("share", 0.1f)
                .append("huge", -1L)
                .append("visitor", Binary.fromConstantByteArray(new byte[16]));
        Group tags = row.addGroup("tags");
        tags.addGroup("list").append("element", "é");
        tags.addGroup("list");
        Path file = files.resolve(name);
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(type)
                .build()) {
            writer.write(row);
        }
        return file;
    }

    private CommandRun ingest(Path file, String options) {
        return CommandRun.of(
                "ingest %s %s".formatted(NAME, options),
                file,
                "--dir",
                CLUSTER.directory(),
                "--credentials",
                files.resolve("tenant.json"));
    }

    private List<String> rows() {
        try (Pin pin = tenant.table(NAME).pin()) {
            return Streams.stream(pin.rows()).map(Object::toString).toList();
        }
    }
}
