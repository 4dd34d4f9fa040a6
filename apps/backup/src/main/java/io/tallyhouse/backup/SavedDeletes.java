package io.tallyhouse.backup;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.protobuf.ByteString;
import io.tallyhouse.backup.repository.ObjectPack;
import io.tallyhouse.backup.repository.ShardPacks;
import io.tallyhouse.client.ListedFile;
import io.tallyhouse.client.rows.OtherFormat;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.data.deletes.DeletedPositions;
import io.tallyhouse.data.deletes.RowSource;
import io.tallyhouse.data.deletes.ScanDeletes;
import io.tallyhouse.data.parquet.ParquetFile;
import io.tallyhouse.data.parquet.RowReader;
import io.tallyhouse.data.parquet.RowWriter;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ContentFiles;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.RangedInputStream;
import java.io.IOException;
import java.util.Map;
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
 * Works out which rows of a saved table's data files are deleted, and writes that down anew for a copy of the table. The saved
 * delete files cannot be copied: position deletes name their data files by location, and equality deletes by snapshot.
 */
final class SavedDeletes implements AutoCloseable {
    private static final int PARTS_IN_MEMORY = 16;

    private final TableId table;
    private final TableLayout layout;
    private final ShardPacks packs;
    private final RowReader reader;
    private final ScanDeletes<FileEntry> deletes = new ScanDeletes<>(entry -> entry, this::read);
    private final LoadingCache<Map.Entry<ObjectPack, Integer>, ByteString> parts = CacheBuilder.newBuilder()
            .maximumSize(PARTS_IN_MEMORY)
            .build(CacheLoader.from(part -> part.getKey().part(part.getValue())));

    record Written(FileEntry entry, ByteString content) {}

    SavedDeletes(TableId table, TableLayout layout, ShardPacks packs) {
        this.table = table;
        this.layout = layout;
        this.packs = packs;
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
        try (SeekableInputStream content = open(entry)) {
            if (entry.getFormat().isEmpty()) {
                try (ParquetFile parquet = reader.open(entry, spec, content)) {
                    reading.accept(parquet);
                }
            } else {
                ListedFile listed = new ListedFile(new ContentFiles(table, layout::spec).of(entry), spec, entry);
                reading.accept(new OtherFormat(listed, new InMemoryInputFile(content.readAllBytes()), layout.schema()));
            }
        } catch (IOException | IllegalArgumentException problem) {
            throw Failure.UNSUPPORTED.because(
                    "cannot read %s to find the deleted rows: %s".formatted(entry.getPath(), problem.getMessage()),
                    problem);
        }
    }

    private SeekableInputStream open(FileEntry entry) {
        ShardPacks.Place place = packs.require(TableCopy.version(table, entry));
        long start = place.pack().offsetOf(place.object());
        return new RangedInputStream(
                entry.getPath(),
                place.object().getSize(),
                (offset, length) -> bytes(place.pack(), start + offset, length));
    }

    private byte[] bytes(ObjectPack pack, long offset, long length) {
        ByteString bytes = ByteString.EMPTY;
        while (bytes.size() < length) {
            long at = offset + bytes.size();
            ByteString rest = parts.getUnchecked(Map.entry(pack, (int) (at / ObjectParts.PART_BYTES)))
                    .substring((int) (at % ObjectParts.PART_BYTES));
            bytes = bytes.concat(rest.substring(0, (int) Math.min(rest.size(), length - bytes.size())));
        }
        return bytes.toByteArray();
    }
}
