package io.tallyhouse.torture.client;

import com.google.common.collect.ImmutableMap;
import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.torture.history.RowIds;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;

/** A table under test. Each file that is uploaded has one row, whose id is new, so a row shows which commit it is of. */
final class TorturedTable {
    static final Namespace NAMESPACE = Namespace.of("app");
    static final Schema SCHEMA = EventFile.schema(2);
    static final PartitionSpec SPEC = EventFile.spec(SCHEMA);
    /** An engine's commit gets one try, since the record must know its base. */
    static final Map<String, String> PROPERTIES =
            Map.of("history.expire.max-snapshots-to-keep", "20", "commit.retry.num-retries", "0");
    /** The rows of each file are then known without reading it. */
    static final Map<String, String> UNCOMPACTED = ImmutableMap.<String, String>builder()
            .putAll(PROPERTIES)
            .put("compaction.enabled", "false")
            .buildOrThrow();

    private static final int PARTITIONS = 2;
    private static final int ID_FIELD = 2;

    private final Table handle;
    private final String route;
    private final AtomicInteger nextRow = new AtomicInteger();
    private final Map<String, FileContents> contents = new ConcurrentHashMap<>();
    private final SnapshotLog snapshots = new SnapshotLog();

    TorturedTable(Tenant tenant, Table handle) {
        this.handle = handle;
        this.route = tables(tenant) + "/" + handle.name().name();
    }

    static TorturedTable named(Tenant tenant, String name) {
        return new TorturedTable(tenant, Patient.get(() -> tenant.table(TableIdentifier.of(NAMESPACE, name))));
    }

    static String prefix(Tenant tenant) {
        return "/v1/" + tenant.name();
    }

    static String tables(Tenant tenant) {
        return prefix(tenant) + "/namespaces/" + NAMESPACE + "/tables";
    }

    Table handle() {
        return handle;
    }

    String id() {
        return handle.uuid().toString();
    }

    String route(String rest) {
        return route + rest;
    }

    /** By location: what was written here, and what readers have found in the files that compaction wrote. */
    Map<String, FileContents> contents() {
        return contents;
    }

    SnapshotLog snapshots() {
        return snapshots;
    }

    RowIds rowsIn(Stream<String> locations) {
        return RowIds.of(locations
                .flatMap(location -> Objects.requireNonNull(contents.get(location)).rows().stream())
                .mapToInt(Integer::intValue));
    }

    int newRow() {
        return nextRow.getAndIncrement();
    }

    /** Since the epoch. It puts a row in the partition that its delete will have. */
    static Duration timeOf(int row) {
        return Duration.ofDays(row % PARTITIONS);
    }

    static byte[] parquetOf(int row) {
        return new EventFile(row, TimeUnit.MICROSECONDS.convert(timeOf(row)), 2, 1).parquet();
    }

    DataFile uploadRow() {
        return uploadFileOf(newRow());
    }

    DataFile uploadFileOf(int row) {
        return describe(row, upload(locationOf(row), row));
    }

    /** The file that {@link #uploadFileOf} would store. */
    DataFile describeFileOf(int row) {
        return describe(row, make(locationOf(row), row).length);
    }

    DeleteFile uploadDeleteOf(int row) {
        String location = handle.location() + "/data/delete-" + UUID.randomUUID() + ".parquet";
        return FileMetadata.deleteFileBuilder(SPEC)
                .ofEqualityDeletes(ID_FIELD)
                .withPath(location)
                .withFileSizeInBytes(upload(location, row))
                .withPartition(partitionOf(row))
                .withRecordCount(1)
                .build();
    }

    private DataFile describe(int row, int sizeBytes) {
        return DataFiles.builder(SPEC)
                .withPath(locationOf(row))
                .withFileSizeInBytes(sizeBytes)
                .withPartition(partitionOf(row))
                .withRecordCount(1)
                .build();
    }

    private String locationOf(int row) {
        return handle.location() + "/data/row-" + row + ".parquet";
    }

    private int upload(String location, int row) {
        byte[] parquet = make(location, row);
        handle.storage().put(location, parquet);
        return parquet.length;
    }

    private byte[] make(String location, int row) {
        byte[] parquet = parquetOf(row);
        contents.put(location, new FileContents(FileContents.digest(parquet), List.of(row), List.of()));
        return parquet;
    }

    private static PartitionData partitionOf(int row) {
        PartitionData partition = new PartitionData(SPEC.partitionType());
        partition.set(0, row % PARTITIONS);
        return partition;
    }
}
