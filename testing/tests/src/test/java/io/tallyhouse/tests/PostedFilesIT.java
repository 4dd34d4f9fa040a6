package io.tallyhouse.tests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Bytes;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.events.Receipt;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code POST T/files}, with files from DuckDB and our own writer. Those from pyarrow are in test_files.py. */
class PostedFilesIT {
    private static final int MAX_BODY_BYTES = 8 << 20;

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(3).with("http.max-body-bytes", MAX_BODY_BYTES);

    private static final Schema READINGS = new Schema(
            required(1, "id", Types.LongType.get()),
            optional(2, "at", Types.TimestampType.withZone()),
            optional(3, "kind", Types.StringType.get()),
            optional(4, "level", Types.DoubleType.get()),
            optional(5, "price", Types.DecimalType.of(9, 2)));
    private static final String IDS = "FIELD_IDS {id: 1, \"at\": 2, kind: 3, level: 4, price: 5}";
    private static final String ROWS = """
            SELECT range AS id, TIMESTAMPTZ '2027-01-05 00:00:00Z' + to_minutes(range) AS "at",
                'kind ' || range % 3 AS kind, range::DOUBLE AS level, (range - 5)::DECIMAL(9, 2) AS price
            """;

    private final TenantCredentials credentials = CLUSTER.newTenant();
    private final Tenant tenant = CLUSTER.client().tenant(credentials);

    @TempDir
    Path directory;

    @Test
    void aFileWithIdsInOnePartitionIsStoredAsItIsWithItsBounds() throws Exception {
        Table table = readings(PartitionSpec.builderFor(READINGS).day("at").build());
        // DuckDB counts a double's NaNs in a field that Parquet's Java library does not know, which forces a rewrite.
        byte[] file = duck(
                "SELECT * EXCLUDE (level) FROM (%s FROM range(1000))".formatted(ROWS), IDS.replace(" level: 4,", ""));

        assertThat(table.appendFile(file, UUID.randomUUID())).isEqualTo(new Receipt(1, 1000));

        DataFile stored = table.files().dataFiles().getFirst();
        assertThat(table.storage().read(stored.location(), 0, (int) stored.fileSizeInBytes()))
                .isEqualTo(file);
        assertThat(stored.partition().get(0, Integer.class)).isEqualTo(20_823);
        assertThat(List.of(
                        Expressions.greaterThan("id", 999),
                        Expressions.lessThan("price", -5),
                        Expressions.equal("kind", "kind 3"),
                        Expressions.isNull("kind")))
                .allSatisfy(none -> assertThat(table.files(none).dataFiles()).isEmpty());
        assertThat(sql("SELECT sum(id) FROM t WHERE price = -5 OR id = 999")).isEqualTo("999");
    }

    @ParameterizedTest
    @CsvSource({"true, 3000, 3", "false, 10, 1", "false, 3000, 3"})
    void aFileThatSpansPartitionsOrLacksIdsIsRewrittenInOneCommit(boolean hasIds, int rows, int days) throws Exception {
        Table table = readings(PartitionSpec.builderFor(READINGS).day("at").build());

        assertThat(table.appendFile(
                        duck(ROWS + "FROM range(%d)".formatted(rows), hasIds ? IDS : ""), UUID.randomUUID()))
                .isEqualTo(new Receipt(1, rows));

        assertThat(table.files().dataFiles()).hasSize(days);
        table.updateSchema(change -> change.renameColumn("kind", "sort"));
        assertThat(sql("SELECT count(*) FROM (FROM t EXCEPT %s FROM range(%d))".formatted(ROWS, rows)))
                .isEqualTo("0");
        assertThat(sql("SELECT count(DISTINCT id) FROM t WHERE \"at\" < '2027-01-06 00:00:00Z'"))
                .isEqualTo(Integer.toString(Math.min(rows, 1440)));
    }

    @Test
    void boundsHideNoNanOrNullFromThePartitioning() throws Exception {
        Table table = readings(PartitionSpec.builderFor(READINGS)
                .identity("level")
                .identity("kind")
                .build());
        String values = "SELECT id::BIGINT AS id, kind, level::DOUBLE AS level FROM (VALUES %s) v(id, kind, level)";
        String ids = "FIELD_IDS {id: 1, kind: 3, level: 4}";

        table.appendFile(duck(values.formatted("(1, 'a', '1'), (2, 'a', 'NaN')"), ids), UUID.randomUUID());
        table.updateSpec(change -> change.removeField("level"));
        table.appendFile(duck(values.formatted("(3, 'a', '1'), (4, NULL, 'NaN')"), ids), UUID.randomUUID());
        table.appendFile(duck(values.formatted("(5, 'a', '1'), (6, 'a', 'NaN')"), ids), UUID.randomUUID());

        assertThat(table.files().dataFiles()).hasSize(5);
        assertThat(sql("SELECT sum(id) FROM t WHERE level > 1e9")).isEqualTo("12");
        assertThat(sql("SELECT sum(id) FROM t WHERE kind IS NULL")).isEqualTo("4");
    }

    @Test
    void aNameWithoutAnIdMeansTheColumnThatHasItNow() throws Exception {
        Table table = Clicks.create(tenant, "t");
        table.append(Clicks.rows(1));
        table.updateSchema(change -> change.renameColumn("name", "old"));
        table.updateSchema(change -> change.addColumn("name", Types.StringType.get()));

        table.appendFile(duck("SELECT 2 AS id, 'new' AS name", ""), UUID.randomUUID());

        assertThat(sql("SELECT string_agg(concat(id, '/', old, '/', name), ' ' ORDER BY id) FROM t"))
                .isEqualTo("1/event 1/ 2//new");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT 1 AS id, 2 AS extra                             |                             | no column 'extra'
            SELECT 1 AS id, 2 AS extra                             | FIELD_IDS {id: 1, extra: 9} | no column 'extra'
            SELECT 1 AS id, 'a' AS "Kind"                          |                             | spelled 'kind'
            SELECT 'a' AS kind, 1 AS id                            | FIELD_IDS 'auto'            | another table
            SELECT 'a' AS kind                                     |                             | lacks the required column 'id'
            SELECT nullif(range, 4000) AS id FROM range(5000)      | FIELD_IDS {id: 1}           | row 4001: column 'id' is required
            SELECT 'one' AS id                                     | FIELD_IDS {id: 1}           | does not read as long
            SELECT [1] AS id                                       |                             | does not read as long
            SELECT 1::UINTEGER AS id                               |                             | integers as signed
            SELECT 1 AS id, 1.234 AS price                         |                             | does not read as decimal(9, 2)
            SELECT 1 AS id, TIMESTAMP '2027-01-05' AS "at"         |                             | has no time zone
            SELECT 1 AS id, '\\xFF'::BLOB AS kind                  | FIELD_IDS {id: 1, kind: 3}  | not UTF-8
            SELECT 1 AS id WHERE false                             |                             | has no rows
            """)
    void aFileThatDoesNotFitIsRefusedAndLeavesNothing(String query, String options, String reason) throws Exception {
        Table table =
                readings(PartitionSpec.builderFor(READINGS).bucket("id", 4).build());

        assertRefused(post(table, duck(query, options == null ? "" : options)), 400, reason);

        assertEmpty(table);
    }

    @Test
    void whatIsNotWholeParquetOrIsTooLargeIsRefusedAndLeavesNothing() throws Exception {
        Table table = readings(PartitionSpec.builderFor(READINGS).identity("id").build());
        byte[] file = duck(ROWS + "FROM range(1)", IDS);
        byte[] holed = new byte[file.length - 10];
        System.arraycopy(file, 0, holed, 0, 10);
        System.arraycopy(file, 20, holed, 10, holed.length - 10);

        assertRefused(post(table, new byte[0]), 400, "not a plain Parquet file");
        assertRefused(post(table, "{\"id\": 1}".getBytes(UTF_8)), 400, "not a plain Parquet file");
        assertRefused(post(table, Arrays.copyOf(file, file.length - 1)), 400, "cut short");
        assertRefused(post(table, holed), 400, "damaged");
        assertRefused(post(table, duck("SELECT range AS id FROM range(1001)", "")), 413, "1000 partitions");
        assertRefused(post(table, duck("SELECT 1 AS id FROM range(11000000)", "")), 413, "send it in parts");
        assertRefused(post(table, new byte[MAX_BODY_BYTES + 1]), 413, "the limit is " + MAX_BODY_BYTES);

        assertEmpty(table);
    }

    @Test
    void filesThatEachNeedTheLargeAllowanceLandWhenPostedTogether() throws Exception {
        Table table = Clicks.create(tenant, "t");
        byte[] file = duck("SELECT range AS id, 'x' AS name FROM range(400000)", "");
        Callable<HttpResponse<String>> send = () -> post(
                CLUSTER.nodes().getFirst(), "t/files", file, UUID.randomUUID().toString());

        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<HttpResponse<String>> reply : threads.invokeAll(List.of(send, send, send))) {
                assertThat(reply.get().statusCode()).as(reply.get().body()).isEqualTo(200);
            }
        }

        assertThat(table.head().totalRecords()).isEqualTo(1_200_000);
    }

    @Test
    void aResendGetsTheFirstAnswerThroughAnyNodeWhateverHasChanged() throws Exception {
        Table table = Clicks.create(tenant, "t");
        String route = "t/files?table-uuid=" + table.uuid();
        String key = UUID.randomUUID().toString();
        byte[] file = duck("SELECT range AS id, 'x' AS name FROM range(3)", "");
        List<Callable<String>> sends = new ArrayList<>();
        CLUSTER.nodes()
                .forEach(node -> sends.add(() -> post(node, route, file, key).body()));
        List<Runnable> changes = List.of(
                () -> {},
                () -> table.append(Clicks.rows(9)),
                () -> table.updateSchema(change -> change.deleteColumn("name")),
                () -> assertThat(Clicks.readIds(table)).containsExactlyInAnyOrder(0L, 1L, 2L, 9L),
                () -> tenant.renameTable(table.name(), TableIdentifier.of("app", "u")),
                () -> tenant.dropTable(TableIdentifier.of("app", "u")));

        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Runnable change : changes) {
                change.run();
                for (Future<String> answer : threads.invokeAll(sends)) {
                    assertThat(answer.get()).isEqualTo("{\"snapshot-id\":1,\"rows\":3}");
                }
            }
        }
    }

    @Test
    void aKeyIsForOneFileAndAUuidForOneTable() throws Exception {
        Table old = Clicks.create(tenant, "t");
        TestNode node = CLUSTER.nodes().getFirst();
        assertThat(post(node, "t/files", Clicks.parquet(1), "first").statusCode())
                .isEqualTo(200);
        assertRefused(post(node, "t/files", Clicks.parquet(2), "first"), 400, "key");
        assertThat(post(node, "t/files", Clicks.parquet(2), "second").statusCode())
                .isEqualTo(200);

        tenant.dropTable(old.name());
        Table fresh = Clicks.create(tenant, "t");

        assertRefused(post(node, "t/files?table-uuid=" + old.uuid(), Clicks.parquet(3), "third"), 404, "");
        assertThat(post(node, "t/files", Clicks.parquet(4), "fourth").statusCode())
                .isEqualTo(200);
        assertThat(Clicks.readIds(fresh)).containsExactly(4L);
    }

    @Test
    void everyNodeFollowsAChangeOfColumnsOrPartitioningAtOnce() throws Exception {
        Table table = Clicks.create(tenant, "t");
        postToEach(Clicks.parquet(1, 2));
        table.updateSpec(change -> change.addField("id"));
        postToEach(Clicks.parquet(3, 4));
        table.updateSchema(change -> change.addColumn("more", Types.LongType.get()));
        postToEach(duck("SELECT 5 AS id, 7 AS more", "FIELD_IDS {id: 1, more: 3}"));

        assertThat(table.files().dataFiles()).hasSize(3 * (1 + 2 + 1));
        assertThat(sql("SELECT sum(id) + sum(more) FROM t")).isEqualTo(Integer.toString(3 * (15 + 7)));
    }

    @Test
    void theClientSendsASmallAppendInOneCallThatCountsAsACommit() throws Exception {
        Table table = Clicks.create(patientTenant(), "t");
        long before = keptFiles();

        table.append(Clicks.rows(1, 2));

        assertThat(keptFiles()).isEqualTo(before + 1);
        assertThat(Clicks.readIds(table)).containsExactly(1L, 2L);
        CLUSTER.admin().changeLimits(tenant.name(), Map.of("commits", 1L));
        await().atMost(TestCluster.PATIENCE)
                .untilAsserted(() -> assertRefused(post(table, Clicks.parquet(3)), 429, "'commits'"));
    }

    /** A rewrite has limits that the client's own files need not keep. */
    @Test
    void theFileOfAClientThatHasNotSeenAWideningIsStillKept() throws Exception {
        Schema schema = new Schema(optional(1, "id", Types.IntegerType.get()));
        Table stale = patientTenant().createTable(TableIdentifier.of(Clicks.NAMESPACE, "t"), schema);
        tenant.table(stale.name()).updateSchema(change -> change.updateColumn("id", Types.LongType.get()));
        long before = keptFiles();
        stale.append(List.of(GenericRecord.create(schema).copy("id", 7)));
        assertThat(keptFiles()).isEqualTo(before + 1);
    }

    /** A footer that passes may still lie about its values, as a commit's statistics may. */
    @ParameterizedTest
    @CsvSource({"1, true", "2, false"})
    void aDamagedFooterIsRefusedOrCommittedWhole(long seed, boolean hasIds) throws Exception {
        Table table = readings(PartitionSpec.builderFor(READINGS).day("at").build());
        byte[] file = duck(ROWS + "FROM range(20)", hasIds ? IDS : "");
        int footerBytes =
                8 + ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(file.length - 8);
        Random random = new Random(seed);
        int accepted = 0;

        for (int round = 0; round < 300; round++) {
            byte[] damaged = file.clone();
            for (int left = 1 + random.nextInt(2); left > 0; left--) {
                damaged[file.length - 1 - random.nextInt(footerBytes)] = (byte) random.nextInt();
            }
            HttpResponse<String> reply = post(table, damaged);
            assertThat(reply.statusCode())
                    .as("round %d: %s", round, reply.body())
                    .isIn(200, 400, 413);
            accepted += reply.statusCode() == 200 ? 1 : 0;
        }

        assertThat(accepted).isBetween(10, 200);
        assertThat(table.head().totalRecords()).isEqualTo(20L * accepted);
        assertThat(countObjects(table)).isEqualTo(table.files().dataFiles().size());
    }

    @Test
    void aFileWithoutChecksumsIsDecodedBeforeItIsBelieved() throws Exception {
        Table table = readings(PartitionSpec.unpartitioned());
        byte[] damaged = duck("SELECT range AS id FROM range(5000)", "FIELD_IDS {id: 1}, COMPRESSION zstd");
        Arrays.fill(damaged, 30, 70, (byte) 0);
        assertRefused(post(table, damaged), 400, "cannot be read");
        assertEmpty(table);

        byte[] untrue = duck(
                "SELECT 1 AS id, unnest(['aaaa', 'mmmm']) AS kind",
                "FIELD_IDS {id: 1, kind: 3}, COMPRESSION uncompressed");
        untrue[Bytes.indexOf(untrue, "mmmm".getBytes(UTF_8))] = 'z';
        table.appendFile(untrue, UUID.randomUUID());
        assertThat(sql("SELECT count(*) FROM t WHERE kind = 'zmmm'")).isEqualTo("1");

        table.appendFile(
                duck("SELECT 2 AS id, unnest([1, 'NaN'::DOUBLE]) AS level", "FIELD_IDS {id: 1, level: 4}"),
                UUID.randomUUID());
        assertThat(table.files(Expressions.equal("id", 2))
                        .dataFiles()
                        .getFirst()
                        .nanValueCounts())
                .containsEntry(4, 1L);
    }

    @Test
    void checksumsDoNotVouchForAFootersStatistics() throws Exception {
        Table table = Clicks.create(tenant, "t");
        byte[] untrue = Clicks.parquet(7);
        int footer = untrue.length
                - 8
                - ByteBuffer.wrap(untrue).order(ByteOrder.LITTLE_ENDIAN).getInt(untrue.length - 8);
        String falsified = new String(untrue, footer, untrue.length - footer, ISO_8859_1).replace("event 7", "event 8");
        ByteBuffer.wrap(untrue).put(footer, falsified.getBytes(ISO_8859_1));

        table.appendFile(untrue, UUID.randomUUID());

        assertThat(sql("SELECT count(*) FROM t WHERE name = 'event 7'")).isEqualTo("1");
    }

    @Test
    void aDamagedBloomFilterHidesNoRows() throws Exception {
        Table table = Clicks.create(tenant, "t");
        byte[] damaged = duck("SELECT range % 10 AS id FROM range(1000)", "FIELD_IDS {id: 1}");
        int footer = damaged.length
                - 8
                - ByteBuffer.wrap(damaged).order(ByteOrder.LITTLE_ENDIAN).getInt(damaged.length - 8);
        // The filter's one block lies just before the footer.
        Arrays.fill(damaged, footer - 32, footer, (byte) 0);

        table.appendFile(damaged, UUID.randomUUID());

        assertThat(sql("SELECT sum(id) FROM t")).isEqualTo("4500");
        assertThat(sql("SELECT count(*) FROM t WHERE id = 7")).isEqualTo("100");
    }

    @Test
    void millisecondsThatMicrosecondsCannotHoldAreRefused() throws Exception {
        Table table = tenant.createTable(
                TableIdentifier.of("app", "t"), new Schema(optional(1, "v", Types.TimestampType.withoutZone())));

        assertRefused(post(table, duck("SELECT 'infinity'::TIMESTAMP_MS AS v", "")), 400, "outside the range");
        table.appendFile(duck("SELECT '1969-12-31 23:59:59.5'::TIMESTAMP_MS AS v", ""), UUID.randomUUID());

        assertThat(sql("SELECT epoch_ms(v) FROM t")).isEqualTo("-500");
    }

    @Test
    void aReusedNameNeverGoesBackToItsFirstColumn() throws Exception {
        Table table = Clicks.create(tenant, "t");
        table.append(Clicks.rows(1));
        table.updateSchema(change -> change.deleteColumn("name"));
        assertRefused(
                post(table, duck("SELECT 2 AS id, 'x' AS other", "FIELD_IDS {id: 1, other: 2}")),
                400,
                "no column 'other'");
        table.updateSchema(change -> change.addColumn("name", Types.StringType.get()));
        assertRefused(post(table, Clicks.parquet(2)), 400, "was dropped");

        table.updateSchema(change -> change.renameColumn("name", "retired"));
        table.updateSchema(change -> change.addColumn("name", Types.StringType.get()));
        table.updateSchema(change -> change.renameColumn("name", "title"));
        table.appendFile(duck("SELECT 3 AS id, 'new' AS name", ""), UUID.randomUUID());

        assertThat(sql("SELECT concat(retired, '/', title) FROM t WHERE id = 3"))
                .isEqualTo("/new");
    }

    @Test
    void duckDbsLargestPagesAreRead() throws Exception {
        Table table = Clicks.create(tenant, "t");
        byte[] file = duck(
                "SELECT range AS id, repeat('abcdefghij', 200) || range AS name FROM range(110000)",
                "COMPRESSION zstd");

        HttpResponse<String> reply = post(table, file);

        assertThat(reply.body()).isEqualTo("{\"snapshot-id\":1,\"rows\":110000}");
        assertThat(sql("SELECT count(DISTINCT id) FROM t")).isEqualTo("110000");
    }

    private Table readings(PartitionSpec spec) {
        return tenant.createTable(
                TableIdentifier.of("app", "t"), READINGS, spec, Map.of("compaction.enabled", "false"));
    }

    private byte[] duck(String query, String options) throws SQLException, IOException {
        Path file = directory.resolve("rows.parquet");
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duck.createStatement()) {
            statement.execute("COPY (%s) TO '%s' (FORMAT parquet%s)"
                    .formatted(query, file, options.isEmpty() ? "" : ", " + options));
        }
        return Files.readAllBytes(file);
    }

    private String sql(String query) {
        JsonNode row =
                tenant.queries().in("app").run(query).rows().rows().toList().getFirst();
        return row.get(0).asText();
    }

    private void postToEach(byte[] file) throws IOException, InterruptedException {
        for (TestNode node : CLUSTER.nodes()) {
            HttpResponse<String> reply =
                    post(node, "t/files", file, UUID.randomUUID().toString());
            assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        }
    }

    private HttpResponse<String> post(Table table, byte[] body) throws IOException, InterruptedException {
        return post(
                CLUSTER.nodes().getFirst(),
                table.name().name() + "/files",
                body,
                UUID.randomUUID().toString());
    }

    private HttpResponse<String> post(TestNode node, String route, byte[] body, String key)
            throws IOException, InterruptedException {
        return RawHttp.send(
                "POST",
                URI.create("%s/v1/%s/namespaces/app/tables/%s".formatted(node.url(), tenant.name(), route)),
                Map.of("Authorization", List.of("Bearer " + tenant.token()), "Idempotency-Key", List.of(key)),
                body);
    }

    /** A node also counts the file of a post's second copy. */
    private Tenant patientTenant() {
        return CLUSTER.patientClient().tenant(credentials);
    }

    private static long keptFiles() throws IOException, InterruptedException {
        return CLUSTER.counter("tallyhouse_ingest_files_kept_total");
    }

    private static void assertRefused(HttpResponse<String> reply, int status, String reason) {
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(status);
        byte[] body = reply.body().getBytes(UTF_8);
        assertThat(RestJson.read(body).at("/error/message").asText()).contains(reason);
    }

    private static long countObjects(Table table) throws IOException, InterruptedException {
        URI url = URI.create("%s/%s?list-type=2&prefix=%s%%2Fdata%%2F"
                .formatted(CLUSTER.nodes().getFirst().s3Url(), TableId.BUCKET, table.uuid()));
        HttpResponse<String> listing =
                RawHttp.send("GET", url, table.storage().keys().sign("GET", url, Map.of()), "");
        assertThat(listing.statusCode()).as(listing.body()).isEqualTo(200);
        return Pattern.compile("<Key>").matcher(listing.body()).results().count();
    }

    private static void assertEmpty(Table table) throws IOException, InterruptedException {
        assertThat(table.head().snapshotId()).isZero();
        assertThat(countObjects(table)).isZero();
    }
}
