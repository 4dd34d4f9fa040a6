package io.tallyhouse.query.engine.write;

import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.data.deletes.DeletedPositions;
import io.tallyhouse.data.parquet.RowWriter;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.scan.TableFile;
import io.tallyhouse.runtime.OutageRetries;
import java.io.IOException;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.util.UUIDUtil;

/** Writes delete files that each name one data file, which is the only kind that every engine applies correctly. */
public final class PositionDeletes {
    private final String location;
    private final PartitionSpec spec;
    private final Storage storage;

    PositionDeletes(PinnedTable table, Storage storage) {
        this.location = table.location();
        this.spec = table.spec();
        this.storage = storage;
    }

    /**
     * @param data a file of the table's present spec
     * @param positions in ascending order
     */
    public DeleteFile upload(TableFile data, long[] positions) throws IOException, InterruptedException {
        InMemoryOutputFile file =
                new InMemoryOutputFile(location + "/data/" + UUIDUtil.generateUuidV7() + "-deletes.parquet");
        RowWriter writer =
                new RowWriter(file, DeletedPositions.COLUMNS, MetricsConfig.forPositionDelete(), positions.length);
        GenericRecord row = GenericRecord.create(DeletedPositions.COLUMNS);
        row.set(0, DeletedPositions.name(data.location()));
        for (long position : positions) {
            row.set(1, position);
            writer.add(row);
        }
        Metrics metrics = writer.finish().metrics();
        byte[] content = file.toByteArray();
        return OutageRetries.run(() -> {
            storage.put(file.location(), content);
            return FileMetadata.deleteFileBuilder(spec)
                    .ofPositionDeletes()
                    .withPath(file.location())
                    .withFormat(FileFormat.PARQUET)
                    .withPartition(data.listed().file().partition())
                    .withFileSizeInBytes(content.length)
                    .withMetrics(metrics)
                    .withReferencedDataFile(data.location())
                    .build();
        });
    }
}
