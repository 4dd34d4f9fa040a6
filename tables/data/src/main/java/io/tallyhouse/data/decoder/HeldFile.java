package io.tallyhouse.data.decoder;

import io.tallyhouse.data.partition.Partitioner;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.TableLayout;
import java.io.ByteArrayInputStream;
import org.apache.iceberg.PartitionSpec;

/** Opens a Parquet file that is in memory, and in no table or partition yet. */
public final class HeldFile {
    private HeldFile() {}

    /** @param keepAlive is called every few milliseconds of reading, and may throw to end it */
    public static RowFile open(
            byte[] content, long rows, TableLayout layout, ReaderProcesses readers, Runnable keepAlive) {
        PartitionSpec spec = layout.defaultSpec();
        FileEntry entry = FileEntry.newBuilder()
                .setPath("the file")
                .setSpecId(spec.specId())
                // A column that the file lacks takes its value from the partition.
                .setPartition(Partitions.encode(spec, new Partitioner(spec).ofSources(_ -> null)))
                .setRecordCount(rows)
                .setSizeBytes(content.length)
                .build();
        return new RowFile(
                new RowFile.Context(layout, readers, keepAlive),
                entry,
                content.length,
                (offset, length) -> new ByteArrayInputStream(content, (int) offset, length));
    }
}
