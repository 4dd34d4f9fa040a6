package io.tallyhouse.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.data.parquet.FileShape;
import io.tallyhouse.data.parquet.Records;
import io.tallyhouse.data.parquet.RowWriter;
import io.tallyhouse.data.partition.Partition;
import io.tallyhouse.data.partition.Partitioner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.types.Types;

/**
 * Writes rows as Parquet, a file for each partition, and uploads the files. They pass through the local disk so that
 * an upload can be sent again to another node.
 */
final class RowUploads implements AutoCloseable {
    private static final int MAX_OPEN_FILES = 64;
    private static final int MAX_PARTITIONS = 10_000;
    private static final int ROW_GROUP_BYTES = 8 << 20;
    private static final long MAX_FILE_BYTES = 128 << 20;

    /** Above this, the round trip that one call saves is a small part of the write. */
    private static final long SMALL_FILE_BYTES = 1 << 20;

    private record Open(Path local, Partition partition, RowWriter writer) {}

    private final Layout layout;
    private final Storage storage;
    private final Path scratch = Files.createTempDirectory("tallyhouse-rows");
    private final SequencedMap<Partition, Open> openByLastUse = new LinkedHashMap<>(16, 0.75f, true);
    private final List<DataFile> uploaded = new ArrayList<>();

    RowUploads(Layout layout, Storage storage) throws IOException {
        this.layout = layout;
        this.storage = storage;
        HadoopClasses.initialize();
    }

    /** Uploads only the files that fill up, or must make room for others. */
    void add(Iterable<? extends Record> rows) throws IOException {
        Types.StructType columns = layout.schema().asStruct();
        Partitioner partitioner = new Partitioner(layout.spec());
        RowCheck check = new RowCheck(layout.schema());
        for (Record record : rows) {
            check.accept(record);
            StructLike row = Records.toRow(columns, record);
            add(row, partitioner.of(row));
        }
    }

    /** Each pass takes as many partitions as can be open, so that rows in no order do not make a file each. */
    List<DataFile> writeInPasses(Consumer<Consumer<StructLike>> rows) throws IOException {
        Partitioner partitioner = new Partitioner(layout.spec());
        Map<Partition, Integer> passes = new HashMap<>();
        for (int next = 0; next == 0 || next * MAX_OPEN_FILES < passes.size(); next++) {
            int pass = next;
            rows.accept(row -> {
                Partition partition = partitioner.of(row);
                if (passes.computeIfAbsent(partition, _ -> passes.size() / MAX_OPEN_FILES) == pass) {
                    try {
                        add(row, partition);
                    } catch (IOException failed) {
                        throw new UncheckedIOException(failed);
                    }
                }
                checkArgument(passes.size() <= MAX_PARTITIONS, "its rows fall into over %s partitions", MAX_PARTITIONS);
            });
            finish();
        }
        return uploaded;
    }

    private void add(StructLike row, Partition partition) throws IOException {
        Open file = openByLastUse.get(partition);
        if (file == null) {
            file = open(partition);
        }
        file.writer.add(row);
        if (file.writer.sizeBytes() >= MAX_FILE_BYTES) {
            upload(openByLastUse.pollLastEntry().getValue());
        }
    }

    /** The one file that holds all the rows, if it is small, and the server could commit it without decoding it. */
    Optional<byte[]> takeSmallFile() throws IOException {
        if (!uploaded.isEmpty()
                || openByLastUse.size() != 1
                || openByLastUse.firstEntry().getValue().writer.sizeBytes() > SMALL_FILE_BYTES
                || !FileShape.showsInFooters(layout.spec())) {
            return Optional.empty();
        }
        Open file = openByLastUse.pollFirstEntry().getValue();
        file.writer.finish();
        return Optional.of(Files.readAllBytes(file.local));
    }

    /** Uploads the remaining files, and returns all. */
    List<DataFile> finish() throws IOException {
        while (!openByLastUse.isEmpty()) {
            upload(openByLastUse.pollFirstEntry().getValue());
        }
        return uploaded;
    }

    private Open open(Partition partition) throws IOException {
        if (openByLastUse.size() == MAX_OPEN_FILES) {
            upload(openByLastUse.pollFirstEntry().getValue());
        }
        Path local = scratch.resolve(uploaded.size() + openByLastUse.size() + ".parquet");
        Open file = new Open(
                local,
                partition,
                new RowWriter(
                        org.apache.iceberg.Files.localOutput(local.toFile()),
                        layout.schema(),
                        MetricsConfig.getDefault(),
                        Long.MAX_VALUE,
                        ROW_GROUP_BYTES));
        openByLastUse.put(partition, file);
        return file;
    }

    private void upload(Open file) throws IOException {
        FileAppender<?> written = file.writer.finish();
        String location = layout.newDataLocation();
        storage.put(location, file.local);
        DataFiles.Builder described = DataFiles.builder(layout.spec())
                .withPath(location)
                .withFileSizeInBytes(written.length())
                .withMetrics(written.metrics())
                .withSplitOffsets(written.splitOffsets());
        if (layout.spec().isPartitioned()) {
            described.withPartition(file.partition);
        }
        uploaded.add(described.build());
        Files.delete(file.local);
    }

    @Override
    public void close() throws IOException {
        try {
            openByLastUse.values().forEach(abandoned -> abandoned.writer.finish());
        } finally {
            MoreFiles.deleteRecursively(scratch, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
