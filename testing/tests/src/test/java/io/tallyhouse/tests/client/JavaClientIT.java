package io.tallyhouse.tests.client;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Streams;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.deletes.PositionDeleteWriter;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class JavaClientIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(3);

    private static final OffsetDateTime MIDNIGHT = OffsetDateTime.parse("2027-01-05T00:00:00Z");
    private static final Map<String, String> UNCOMPACTED = Map.of("compaction.enabled", "false");

    private final Tenant tenant = CLUSTER.client().tenant(CLUSTER.newTenant());

    @Test
    void rowsSurviveEvolutionAndAreFilteredExactly() throws IOException {
        Schema schema = new Schema(
                required(1, "id", Types.IntegerType.get()),
                optional(2, "at", Types.TimestampType.withZone()),
                optional(3, "a b", Types.StringType.get()));
        Table table = tenant.createTable(
                name("odd /?#% é"),
                schema,
                PartitionSpec.builderFor(schema).day("at").build(),
                UNCOMPACTED);
        // More partitions than the writer keeps open.
        table.append(IntStream.range(0, 140)
                .mapToObj(id -> GenericRecord.create(table.schema())
                        .copy("id", id, "at", MIDNIGHT.plusDays(id / 2), "a b", "x" + id))
                .toList());
        Record stale = GenericRecord.create(table.schema()).copy("id", 1);

        table.updateSchema(update -> update.renameColumn("a b", "label").updateColumn("id", Types.LongType.get()));
        table.updateSpec(update -> update.addField("label"));
        table.append(List.of(GenericRecord.create(table.schema()).copy("id", 140L, "at", MIDNIGHT, "label", "a/b")));

        Expression firstDay = Expressions.lessThan("at", MIDNIGHT.plusDays(1).toString());
        assertThat(table.files().paths()).hasSize(71);
        assertThat(table.files(firstDay).paths()).hasSize(2);
        assertThat(column(table, Expressions.and(firstDay, Expressions.notEqual("id", 1)), "label"))
                .containsExactlyInAnyOrder("x0", "a/b");
        assertThat(table.statistics().columns().getFirst().upperBound().asLong())
                .isEqualTo(140);
        assertFails(Failure.INVALID, () -> table.append(List.of(stale)));
        assertFails(Failure.INVALID, () -> table.files(Expressions.equal("gone", 1)));
        assertFails(
                Failure.INVALID, () -> table.updateSchema(update -> update.updateColumn("id", Types.StringType.get())));
    }

    @Test
    void anAppendOfSeveralFilesOutlivesOtherChangesButNotTheLossOfItsColumns() {
        Table table = partitionedById();
        List<Record> rows = List.of(row(table, 1), row(table, 2));

        tenant.table(name("t"))
                .updateSchema(update -> update.renameColumn("amount", "sum").updateColumn("id", Types.LongType.get()));
        table.append(rows);
        table.append(rows);
        tenant.queries().run("CREATE OR REPLACE TABLE app.t PARTITIONED BY (id) AS SELECT id, sum AS cents FROM app.t");

        assertFails(Failure.INVALID, () -> table.append(rows));
        assertFails(Failure.INVALID, () -> table.commit(Commit.append(table.write(rows))));
        assertFails(Failure.INVALID, () -> table.append(rows.subList(0, 1)));
        assertThat(table.head().totalRecords()).isEqualTo(4);
    }

    @Test
    void aCommitCanBeResentAfterItsPartitionColumnWasWidened() {
        Table table = partitionedById();
        Commit commit = Commit.append(table.write(List.of(row(table, 7))));
        long first = table.commit(commit);

        table.updateSchema(update -> update.updateColumn("id", Types.LongType.get()));

        assertThat(table.commit(commit)).isEqualTo(first);
    }

    private Table partitionedById() {
        Schema schema =
                new Schema(optional(1, "id", Types.IntegerType.get()), optional(2, "amount", Types.LongType.get()));
        return tenant.createTable(
                name("t"),
                schema,
                PartitionSpec.builderFor(schema).identity("id").build(),
                UNCOMPACTED);
    }

    private static Record row(Table table, int id) {
        return GenericRecord.create(table.schema()).copy("id", id, "amount", 5L);
    }

    @Test
    void nullsAndNaNsMatchNoRangeWhicheverFileTheyAreIn() throws IOException {
        Table table = tenant.createTable(name("t"), new Schema(optional(1, "x", Types.DoubleType.get())));
        table.append(Stream.of(1.0, 9.0, null, Double.NaN)
                .map(x -> GenericRecord.create(table.schema()).copy("x", x))
                .toList());

        assertThat(column(table, Expressions.lessThan("x", 5.0), "x")).containsExactly(1.0);
        assertThat(column(table, Expressions.not(Expressions.lessThan("x", 5.0)), "x"))
                .containsExactly(9.0);
        assertThat(column(table, Expressions.isNull("x"), "x")).singleElement().isNull();
    }

    @Test
    void filesStayReadableWhenTheColumnThatPartitionedThemIsDropped() {
        Table table = tenant.createTable(
                name("t"),
                Clicks.SCHEMA,
                PartitionSpec.builderFor(Clicks.SCHEMA).identity("name").build(),
                UNCOMPACTED);
        table.append(Clicks.rows(1, 2));

        table.updateSpec(update -> update.removeField("name"));
        table.updateSchema(update -> update.deleteColumn("name"));

        assertThat(Clicks.readIds(table)).containsExactlyInAnyOrder(1L, 2L);
    }

    @Test
    void deletesReachOnlyTheRowsThatWereThereBeforeThem() throws IOException {
        Table table = create("t", UNCOMPACTED);
        List<DataFile> first = table.write(Clicks.rows(1, 2, 3));
        table.commit(Commit.append(first));
        DataFile keys = table.write(Clicks.rows(2)).getFirst();
        DeleteFile byEquality = FileMetadata.deleteFileBuilder(table.spec())
                .ofEqualityDeletes(1)
                .withPath(keys.location())
                .withFileSizeInBytes(keys.fileSizeInBytes())
                .withRecordCount(1)
                .build();

        table.commit(Commit.delete(List.of(byEquality, byPosition(table, first.getFirst(), 0)), List.of())
                .readAt(1));
        assertThat(Clicks.readIds(table)).containsExactly(3L);

        table.append(Clicks.rows(2));
        assertThat(Clicks.readIds(table)).containsExactlyInAnyOrder(2L, 3L);
    }

    @Test
    void eachModeLandsOrConflictsAndARestoreUndoesIt() {
        Table table = create("t", UNCOMPACTED);
        Commit first = Commit.append(table.write(Clicks.rows(1))).onBase(0).withSummary(Map.of("job", "7"));
        assertThat(List.of(table.commit(first), table.commit(first))).containsOnly(1L);
        table.tags().create("good one", 1);
        List<String> read = table.files().paths();
        table.append(Clicks.rows(2));

        Commit overwrite = Commit.overwrite(table.write(Clicks.rows(3)), read);
        assertFails(Failure.CONFLICT, () -> table.commit(overwrite.onBase(1)));
        assertThat(table.commit(overwrite.readAt(1))).isEqualTo(3);
        assertThat(Clicks.readIds(table)).containsExactlyInAnyOrder(2L, 3L);

        assertThat(table.restore(table.tags().list().get("good one"))).isEqualTo(4);
        assertThat(Clicks.readIds(table)).containsExactly(1L);
        assertThat(table.snapshots().findFirst().orElseThrow().summary()).containsEntry("job", "7");
    }

    @Test
    void aPinRenewsItselfThroughADropAndAnOldHandleNeverReachesTheNewTable() throws Exception {
        Table table = create("t", Map.of());
        table.append(Clicks.rows(1, 2));
        Pin pin = table.pin(Duration.ofSeconds(3));
        tenant.dropTable(table.name());
        create("t", Map.of()).append(Clicks.rows(9));

        Thread.sleep(Duration.ofSeconds(7));

        assertThat(pin.rows()).map(row -> row.getField("id")).containsExactly(1L, 2L);
        assertFails(Failure.NO_SUCH_TABLE, table::files);
        assertFails(Failure.NO_SUCH_TABLE, () -> table.updateProperties(update -> update.set("a", "b")));
        pin.close();
        assertFails(Failure.EXPIRED, pin::files);
    }

    @Test
    void uploadsCommitsAndReadsCarryOnWhileTheLeaderHangs() throws Exception {
        Table table = create("t", Map.of());
        long[] large = new SplittableRandom(1).longs(300_000).toArray();
        table.append(Clicks.rows(large));
        TestNode leader = CLUSTER.leaderOf(table);

        leader.pause();
        try {
            LongStream.range(0, 10).forEach(id -> table.append(Clicks.rows(id)));
            assertThat(Clicks.readIds(table)).hasSize(large.length + 10).doesNotHaveDuplicates();
        } finally {
            leader.resume();
            CLUSTER.restartAndSettle();
        }
    }

    @Test
    void aListingOfSeveralPagesGivesEachFileOnceAsItWasCommitted() {
        PartitionSpec spec =
                PartitionSpec.builderFor(Clicks.SCHEMA).truncate("id", 1000).build();
        Table table = tenant.createTable(name("many"), Clicks.SCHEMA, spec, UNCOMPACTED);
        List<DataFile> files = LongStream.range(0, 5000)
                .boxed()
                .gather(Gatherers.mapConcurrent(64, id -> {
                    String path = table.location() + "/data/" + id + ".parquet";
                    table.storage().put(path, new byte[1]);
                    Map<Integer, ByteBuffer> bound = Map.of(1, Conversions.toByteBuffer(Types.LongType.get(), id));
                    return DataFiles.builder(spec)
                            .withPath(path)
                            .withPartitionValues(List.of(Long.toString(id - id % 1000)))
                            .withFileSizeInBytes(1)
                            .withMetrics(new Metrics(1L, null, Map.of(1, 1L), Map.of(1, 0L), null, bound, bound))
                            .withSplitOffsets(id % 2 == 0 ? List.of(0L) : null)
                            .build();
                }))
                .toList();
        table.commit(Commit.append(files));

        // The filter cuts through the first partition, and takes the others whole.
        var listing = table.files(Expressions.greaterThanOrEqual("id", 500));
        table.commit(
                Commit.delete(List.of(), List.of(files.getLast().location())).readAt(1));

        Function<DataFile, String> json = file -> ContentFileParser.toJson(file, spec);
        assertThat(listing.dataFiles().stream().map(json))
                .containsExactlyElementsOf(files.stream().skip(500).map(json).toList());
    }

    @Test
    void aDeletedTenantIsGoneInTheEnd() {
        Admin admin = CLUSTER.admin();
        assertThat(admin.tenants().map(Admin.TenantStatus::name)).contains(tenant.name());

        admin.deleteTenant(tenant.name());

        await().atMost(TestCluster.PATIENCE)
                .until(() -> admin.tenant(tenant.name()).isEmpty());
    }

    private Table create(String name, Map<String, String> properties) {
        return tenant.createTable(name(name), Clicks.SCHEMA, PartitionSpec.unpartitioned(), properties);
    }

    private static TableIdentifier name(String name) {
        return TableIdentifier.of(Clicks.NAMESPACE, name);
    }

    private static DeleteFile byPosition(Table table, DataFile data, long position) throws IOException {
        InMemoryOutputFile file = new InMemoryOutputFile(table.location() + "/data/deletes.parquet");
        PositionDeleteWriter<Record> writer =
                Parquet.writeDeletes(file).withSpec(table.spec()).buildPositionWriter();
        try (writer) {
            writer.write(PositionDelete.<Record>create().set(data.location(), position));
        }
        table.storage().put(file.location(), file.toByteArray());
        return writer.toDeleteFile();
    }

    private static List<Object> column(Table table, Expression filter, String column) throws IOException {
        try (Pin pin = table.pin();
                CloseableIterable<Record> rows = pin.rows(filter)) {
            return Streams.stream(rows).map(row -> row.getField(column)).toList();
        }
    }

    private static void assertFails(Failure expected, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.failure())
                                .as(refusal.getMessage())
                                .isEqualTo(expected));
    }
}
