package io.tallyhouse.maintenance;

import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.TableFileIO;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.avro.Avro;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.avro.DataWriter;
import org.apache.iceberg.data.orc.GenericOrcWriter;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.DeleteSchemaUtil;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.orc.ORC;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.TypeUtil;

/** Uploads files to a table, and gives entries that are ready to commit. */
public final class FileUploader {
    private static final Duration CREDENTIALS = Duration.ofHours(1);

    private final Warehouse warehouse;
    private final StockTable table;
    int lastNumber;

    FileUploader(Warehouse warehouse, StockTable table) {
        this.warehouse = warehouse;
        this.table = table;
    }

    /** Into the partition of the first row. */
    public FileEntry data(List<Record> rows) {
        Schema schema = table.layout().schema();
        PartitionSpec spec = table.layout().defaultSpec();
        PartitionKey partition = new PartitionKey(spec, schema);
        partition.partition(new InternalRecordWrapper(schema.asStruct()).wrap(rows.getFirst()));
        return parquet(schema, rows).toBuilder()
                .setSpecId(spec.specId())
                .setPartition(Partitions.encode(spec, partition))
                .build();
    }

    /** For every partition, under the table's first spec, which must be unpartitioned. */
    public FileEntry equalityDeletes(Schema key, List<Record> keys) {
        return parquet(key, keys).toBuilder()
                .setKind(FileKind.EQUALITY_DELETES)
                .addAllEqualityIds(TypeUtil.getProjectedIds(key).stream()
                        .filter(id -> key.findType(id).isPrimitiveType())
                        .toList())
                .build();
    }

    /** @param referenced whether the entry says which data file they name; if so, all rows must be of one */
    public FileEntry positionDeletes(List<StockReader.Row> rows, boolean referenced) {
        Schema schema = DeleteSchemaUtil.pathPosSchema();
        FileEntry first = rows.getFirst().file();
        List<Record> positions = rows.stream()
                .map(row -> StockTable.record(
                        schema.asStruct(), TablePaths.uri(table.id, row.file().getPath()), row.position()))
                .toList();
        return inPartitionOf(first, parquet(schema, positions)).toBuilder()
                .setKind(FileKind.POSITION_DELETES)
                .setReferencedPath(referenced ? first.getPath() : "")
                .build();
    }

    /** The default spec must have one field. */
    public FileEntry inPartition(Object value, FileEntry file) {
        PartitionSpec spec = table.layout().defaultSpec();
        return file.toBuilder()
                .setSpecId(spec.specId())
                .setPartition(Partitions.encode(spec, StockTable.record(spec.partitionType(), value)))
                .build();
    }

    public static FileEntry inPartitionOf(FileEntry other, FileEntry file) {
        return file.toBuilder()
                .setSpecId(other.getSpecId())
                .setPartition(other.getPartition())
                .build();
    }

    /** Any bytes, claimed to be a data file with so many rows. */
    public FileEntry bytes(byte[] content, long rows) {
        return bytes(nextPath(), content, rows);
    }

    public FileEntry bytes(String path, byte[] content, long rows) {
        warehouse.catalog.commits().allowWrites(table.ref, CREDENTIALS);
        warehouse.store.put(TablePaths.key(table.id, path), content);
        return FileEntry.newBuilder()
                .setPath(path)
                .setRecordCount(rows)
                .setSizeBytes(content.length)
                .build();
    }

    /** In any schema, whether or not it is the table's. */
    public FileEntry parquet(Schema schema, List<Record> rows) {
        return parquet(schema, rows, Map.of());
    }

    /** @param properties of Iceberg's writer */
    public FileEntry parquet(Schema schema, List<Record> rows, Map<String, String> properties) {
        warehouse.catalog.commits().allowWrites(table.ref, CREDENTIALS);
        String path = nextPath();
        try {
            FileAppender<Record> file = Parquet.write(
                            new TableFileIO(warehouse.store, table.id).newOutputFile(TablePaths.uri(table.id, path)))
                    .schema(schema)
                    .set("write.parquet.compression-codec", "zstd")
                    .setAll(properties)
                    .createWriterFunc(GenericParquetWriter::create)
                    .build();
            try (file) {
                file.addAll(rows);
            }
            return FileEntry.newBuilder()
                    .setPath(path)
                    .setRecordCount(rows.size())
                    .setSizeBytes(file.length())
                    .build();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    /** In Avro or ORC. */
    public FileEntry inFormat(FileFormat format, Schema schema, List<Record> rows) throws IOException {
        return bytes(written(format, schema, rows), rows.size()).toBuilder()
                .setFormat(format.name())
                .build();
    }

    public static byte[] written(FileFormat format, Schema schema, List<Record> rows) throws IOException {
        InMemoryOutputFile file = new InMemoryOutputFile("/rows");
        try (FileAppender<Record> writer = format == FileFormat.AVRO
                ? Avro.write(file)
                        .schema(schema)
                        .createWriterFunc(DataWriter::create)
                        .build()
                : ORC.write(file)
                        .schema(schema)
                        .createWriterFunc(GenericOrcWriter::buildWriter)
                        .build()) {
            writer.addAll(rows);
        }
        return file.toByteArray();
    }

    private String nextPath() {
        return "data/%05d.parquet".formatted(++lastNumber);
    }
}
