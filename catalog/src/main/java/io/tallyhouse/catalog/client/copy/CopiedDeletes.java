package io.tallyhouse.catalog.client.copy;

import com.google.protobuf.ByteString;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.data.deletes.DeletedPositions;
import io.tallyhouse.data.deletes.RowSource;
import io.tallyhouse.data.deletes.ScanDeletes;
import io.tallyhouse.data.parquet.OtherFormat;
import io.tallyhouse.data.parquet.ParquetFile;
import io.tallyhouse.data.parquet.RowReader;
import io.tallyhouse.data.parquet.RowWriter;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import java.io.IOException;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.io.SeekableInputStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Works out which rows of a table's data files are deleted, and writes that down anew for a copy of the table. Its
 * delete files cannot be copied: position deletes name their data files by location, and equality deletes by snapshot.
 */
final class CopiedDeletes implements AutoCloseable {

    private final TableId table;
    private final TableLayout layout;
    private final OriginalTable files;
    private final RowReader reader;
    private final ScanDeletes<FileEntry> deletes = new ScanDeletes<>(entry -> entry, this::read);

    record Written(FileEntry entry, ByteString content) {}

    CopiedDeletes(TableId table, TableLayout layout, OriginalTable files) {
        this.table = table;
        this.layout = layout;
        this.files = files;
        this.reader = new RowReader(layout.schema(), TableColumns.of(layout));
    }

    void add(FileEntry deleteFile) {
        deletes.add(deleteFile);
    }

    /** Position deletes for the copy of a data file, unless none of its rows is deleted. Add all delete files first. */
    Optional<Written> forCopyOf(FileEntry data, TableId copy) {
        RoaringBitmap positions = deletes.in(data, TablePaths.uri(table, data.getPath()));
        if (positions.isEmpty()) {
            return Optional.empty();
        }
        String dataUri = TablePaths.uri(copy, data.getPath());
        InMemoryOutputFile file = new InMemoryOutputFile();
        RowWriter writer = new RowWriter(
                file, DeletedPositions.COLUMNS, MetricsConfig.forPositionDelete(), positions.getLongCardinality());
        GenericRecord row = GenericRecord.create(DeletedPositions.COLUMNS);
        row.set(0, DeletedPositions.name(dataUri));
        positions.stream().forEach(position -> {
            row.set(1, (long) position);
            writer.add(row);
        });
        FileAppender<?> written = writer.finish();
        DeleteFile described = FileMetadata.deleteFileBuilder(layout.spec(data.getSpecId()))
                .ofPositionDeletes()
                .withReferencedDataFile(dataUri)
                .withPath(TablePaths.uri(copy, "data/deletes-" + UUID.randomUUID() + ".parquet"))
                .withFileSizeInBytes(written.length())
                .withMetrics(written.metrics())
                .build();
        FileEntry entry = FileEntries.inPartition(copy, layout, described, data.getPartition());
        return Optional.of(new Written(entry, ByteString.copyFrom(file.toByteArray())));
    }

    @Override
    public void close() {
        reader.close();
    }

    private void read(FileEntry entry, Consumer<RowSource> reading) {
        PartitionSpec spec = layout.spec(entry.getSpecId());
        try (SeekableInputStream content = files.open(entry)) {
            if (entry.getFormat().isEmpty()) {
                try (ParquetFile parquet = reader.open(entry, spec, content)) {
                    reading.accept(parquet);
                }
            } else {

                reading.accept(
                        new OtherFormat(entry, spec, new InMemoryInputFile(content.readAllBytes()), layout.schema()));
            }
        } catch (IOException | IllegalArgumentException problem) {
            throw Failure.UNSUPPORTED.because(
                    "cannot read %s to find the deleted rows: %s".formatted(entry.getPath(), problem.getMessage()),
                    problem);
        }
    }
}
