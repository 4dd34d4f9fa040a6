package io.tallyhouse.tests.deletes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.ListedFile;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.access.TenantRole;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.deletes.EqualityDeleteWriter;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.deletes.PositionDeleteWriter;
import org.apache.iceberg.encryption.EncryptedFiles;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.formats.FormatModelRegistry;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.io.FileWriter;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;

/** A table whose first column is {@code id}. Iceberg's own writers delete from it, and each of our readers reads it. */
final class EditedTable {
    private static final TableIdentifier NAME = TableIdentifier.of(Clicks.NAMESPACE, "t");

    final Table table;
    private final Tenant tenant;
    private final Map<String, String> stockProperties;

    EditedTable(TestCluster cluster, Schema schema, PartitionSpec spec) {
        TenantCredentials credentials = cluster.newTenant();
        tenant = cluster.client().tenant(credentials);
        TenantCredentials reader = tenant.access().create("reader", TenantRole.READ);
        stockProperties = Map.of(
                "uri",
                cluster.nodes().getFirst().url().toString(),
                "warehouse",
                credentials.name(),
                "credential",
                reader.clientId() + ":" + reader.clientSecret(),
                "scan-planning-mode",
                "server");
        table = tenant.createTable(NAME, schema, spec, Map.of("compaction.enabled", "false"));
    }

    /** A row, a key or a struct. */
    static List<Object> row(Object... values) {
        return Arrays.asList(values);
    }

    static Record record(Types.StructType type, List<?> values) {
        Record record = GenericRecord.create(type);
        for (int position = 0; position < values.size(); position++) {
            Object value = values.get(position);
            record.set(
                    position,
                    value != null && type.fields().get(position).type() instanceof Types.StructType struct
                            ? record(struct, (List<?>) value)
                            : value);
        }
        return record;
    }

    /** Uploads rows of one partition, and commits nothing. */
    DataFile write(List<?>... rows) {
        return Iterables.getOnlyElement(table.write(records(table.schema(), rows)));
    }

    DataFile append(List<?>... rows) {
        DataFile file = write(rows);
        commit(file);
        return file;
    }

    /** Commits a file that stores only some columns, as {@code add_files} does with Hive's. */
    DataFile appendOnly(Schema columns, FileFormat format, List<?> partition, List<?>... rows) throws IOException {
        InMemoryOutputFile file = newFile(format);
        DataWriter<Record> writer = FormatModelRegistry.<Record, Object>dataWriteBuilder(
                        format, Record.class, EncryptedFiles.plainAsEncryptedOutput(file))
                .schema(columns)
                .spec(table.spec())
                .partition(record(table.spec().partitionType(), partition))
                .build();
        upload(file, writer, records(columns, rows));
        commit(writer.toDataFile());
        return writer.toDataFile();
    }

    /** Uploads equality deletes for the partition of a data file. The keys' values go in the table's order. */
    DeleteFile keys(DataFile beside, List<String> columns, List<?>... keys) throws IOException {
        Schema keySchema = table.schema().select(columns);
        InMemoryOutputFile file = newFile(FileFormat.PARQUET);
        EqualityDeleteWriter<Record> writer = deleteWriter(file, beside)
                .rowSchema(keySchema)
                .createWriterFunc(GenericParquetWriter::create)
                .equalityFieldIds(columns.stream()
                        .map(name -> keySchema.findField(name).fieldId())
                        .toList())
                .buildEqualityWriter();
        upload(file, writer, records(keySchema, keys));
        return writer.toDeleteFile();
    }

    /** Uploads position deletes for the partition of {@code beside}, of the same position in each file. */
    DeleteFile positions(DataFile beside, long position, DataFile... files) throws IOException {
        InMemoryOutputFile file = newFile(FileFormat.PARQUET);
        PositionDeleteWriter<Record> writer = deleteWriter(file, beside).buildPositionWriter();
        upload(
                file,
                writer,
                Stream.of(files)
                        .map(DataFile::location)
                        .sorted()
                        .map(location -> PositionDelete.<Record>create().set(location, position))
                        .toList());
        return writer.toDeleteFile();
    }

    void commit(ContentFile<?>... files) {
        table.commit(
                Commit.overwrite(List.of(files), List.of()).onBase(table.head().snapshotId()));
    }

    /** The delete files that {@code T/plan} gives each data file, all by location. */
    Map<String, List<String>> plan() {
        JsonNode plan = tenant.rest().send("POST", tenant.route(NAME).to("plan"), Map.of(), Resend.FREELY);
        Map<String, List<String>> deletes = new HashMap<>();
        for (JsonNode task : plan.required("file-scan-tasks")) {
            deletes.put(
                    task.at("/data-file/file-path").asText(),
                    task.path("delete-file-references")
                            .valueStream()
                            .map(index -> plan.at("/delete-files/" + index + "/file-path")
                                    .asText())
                            .toList());
        }
        return deletes;
    }

    /** Every reader gives these rows, and does again once compaction has applied every delete. */
    void assertKeeps(long... ids) throws IOException {
        assertEachReaderGives("before compaction", ids);
        table.updateProperties(change -> change.set("compaction.enabled", "true"));
        wakeCompaction();
        await().atMost(TestCluster.PATIENCE).until(() -> !anyDeleteApplies());
        assertEachReaderGives("after compaction", ids);
        assertPlannedScanGives(ids);
    }

    /** Iceberg's own reader, given our plan. It cannot apply a delete by a dropped column or a null struct. */
    void assertPlannedScanGives(long... ids) throws IOException {
        try (RESTCatalog catalog = new RESTCatalog()) {
            catalog.initialize("tallyhouse", stockProperties);
            try (CloseableIterable<Record> rows = IcebergGenerics.read(catalog.loadTable(NAME))
                    .where(Expressions.notEqual("id", 0))
                    .build()) {
                assertThat(rows)
                        .map(row -> row.get(0, Long.class))
                        .containsExactlyInAnyOrderElementsOf(Longs.asList(ids));
            }
        }
    }

    private void assertEachReaderGives(String when, long... ids) {
        List<Long> expected = Longs.asList(ids);
        assertThat(sql("SELECT id FROM t WHERE id <> 0").stream()
                        .map(row -> row.get(0).asLong()))
                .as("SQL " + when)
                .containsExactlyInAnyOrderElementsOf(expected);
        assertThat(clientRows().stream().map(row -> row.get(0, Long.class)).filter(id -> id != 0))
                .as("the Java client " + when)
                .containsExactlyInAnyOrderElementsOf(expected);
        assertThat(plan()).as("the plan " + when).isNotEmpty();
    }

    List<JsonNode> sql(String statement) {
        return tenant.queries()
                .in(Clicks.NAMESPACE.toString())
                .submit(statement)
                .rows()
                .rows()
                .toList();
    }

    List<Record> clientRows() {
        try (Pin pin = table.pin()) {
            return Lists.newArrayList(pin.rows());
        }
    }

    /** A table with fewer new files waits a quarter of an hour for its turn. Their rows have the id 0. */
    private void wakeCompaction() {
        DataFile one = write(row(0L));
        byte[] bytes = table.storage().read(one.location(), 0, (int) one.fileSizeInBytes());
        table.commit(Commit.append(IntStream.range(0, 128)
                .mapToObj(_ -> newFile(FileFormat.PARQUET).location())
                .gather(Gatherers.mapConcurrent(32, location -> {
                    table.storage().put(location, bytes);
                    return DataFiles.builder(table.spec())
                            .copy(one)
                            .withPath(location)
                            .build();
                }))
                .toList()));
    }

    private boolean anyDeleteApplies() {
        List<ListedFile> files = table.files().stream().toList();
        return files.stream()
                .filter(listed -> listed.file() instanceof DataFile)
                .anyMatch(data -> files.stream().anyMatch(delete -> delete.deletesFrom(data)));
    }

    private Parquet.DeleteWriteBuilder deleteWriter(InMemoryOutputFile file, DataFile beside) {
        return Parquet.writeDeletes(file).withSpec(table.spec(beside.specId())).withPartition(beside.partition());
    }

    private InMemoryOutputFile newFile(FileFormat format) {
        return new InMemoryOutputFile(format.addExtension(table.location() + "/data/" + UUID.randomUUID()));
    }

    private <T> void upload(InMemoryOutputFile file, FileWriter<T, ?> writer, List<T> rows) throws IOException {
        try (writer) {
            writer.write(rows);
        }
        table.storage().put(file.location(), file.toByteArray());
    }

    private static List<Record> records(Schema schema, List<?>... rows) {
        return Stream.of(rows).map(row -> record(schema.asStruct(), row)).toList();
    }
}
