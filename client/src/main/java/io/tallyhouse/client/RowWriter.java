package io.tallyhouse.client;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tallyhouse.client.storage.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.parquet.Parquet;

/**
 * Writes rows as Parquet, a file for each partition, and uploads the files. They pass through the local disk so that
 * an upload can be sent again to another node.
 */
final class RowWriter implements AutoCloseable {
    private static final int MAX_OPEN_FILES = 64;
    private static final int ROW_GROUP_BYTES = 8 << 20;
    private static final long MAX_FILE_BYTES = 128 << 20;

    private final Layout layout;
    private final Storage storage;
    private final Path scratch = Files.createTempDirectory("tallyhouse-rows");
    private final SequencedMap<PartitionKey, DataWriter<Record>> openByLastUse = new LinkedHashMap<>(16, 0.75f, true);
    private final List<DataFile> uploaded = new ArrayList<>();

    RowWriter(Layout layout, Storage storage) throws IOException {
        this.layout = layout;
        this.storage = storage;
        HadoopClasses.initialize();
    }

    List<DataFile> write(Iterable<? extends Record> rows) throws IOException {
        PartitionKey partition = new PartitionKey(layout.spec(), layout.schema());
        InternalRecordWrapper internal =
                new InternalRecordWrapper(layout.schema().asStruct());
        RowCheck check = new RowCheck(layout.schema());
        for (Record row : rows) {
            check.accept(row);
            partition.partition(internal.wrap(row));
            DataWriter<Record> file = openByLastUse.get(partition);
            if (file == null) {
                file = open(partition.copy());
            }
            file.write(row);
            if (file.length() >= MAX_FILE_BYTES) {
                upload(openByLastUse.pollLastEntry().getValue());
            }
        }
        while (!openByLastUse.isEmpty()) {
            upload(openByLastUse.pollFirstEntry().getValue());
        }
        return uploaded;
    }

    private DataWriter<Record> open(PartitionKey partition) throws IOException {
        if (openByLastUse.size() == MAX_OPEN_FILES) {
            upload(openByLastUse.pollFirstEntry().getValue());
        }
        Path local = scratch.resolve(uploaded.size() + openByLastUse.size() + ".parquet");
        DataWriter<Record> file = Parquet.writeData(org.apache.iceberg.Files.localOutput(local.toFile()))
                .schema(layout.schema())
                .withSpec(layout.spec())
                .withPartition(layout.spec().isPartitioned() ? partition : null)
                .set(TableProperties.PARQUET_COMPRESSION, "zstd")
                .set(TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES, Integer.toString(ROW_GROUP_BYTES))
                .createWriterFunc(GenericParquetWriter::create)
                .build();
        openByLastUse.put(partition, file);
        return file;
    }

    private void upload(DataWriter<Record> file) throws IOException {
        file.close();
        DataFile written = file.toDataFile();
        Path local = Path.of(written.location());
        String location = layout.newDataLocation();
        storage.put(location, local);
        Files.delete(local);
        uploaded.add(DataFiles.builder(layout.spec())
                .copy(written)
                .withPath(location)
                .build());
    }

    @Override
    public void close() throws IOException {
        try {
            for (DataWriter<Record> abandoned : openByLastUse.values()) {
                abandoned.close();
            }
        } finally {
            MoreFiles.deleteRecursively(scratch, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
