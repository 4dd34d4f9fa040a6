package io.tallyhouse.model.catalog;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.TableId;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;

/**
 * Turns one table's entries into Iceberg's files, on one thread. It keeps Iceberg's builders, since making one costs
 * several times what a file does. Sequence numbers are the caller's to carry.
 */
public final class ContentFiles {
    private final String location;
    private final IntFunction<PartitionSpec> specs;
    private final Function<FileEntry, Metrics> metrics;
    private final Map<Integer, DataBuilder> dataBuilders = new HashMap<>();

    public ContentFiles(TableId table, IntFunction<PartitionSpec> specs) {
        this(table, specs, FileMetrics::toIceberg);
    }

    private ContentFiles(TableId table, IntFunction<PartitionSpec> specs, Function<FileEntry, Metrics> metrics) {
        this.metrics = metrics;
        this.location = TablePaths.uri(table, "");
        this.specs = specs;
    }

    /** Its files' column sizes are empty and never null, or PyIceberg could not inspect their entries. */
    public static ContentFiles forManifests(TableId table, IntFunction<PartitionSpec> specs) {
        return new ContentFiles(table, specs, entry -> {
            Metrics known = FileMetrics.toIceberg(entry);
            return new Metrics(
                    known.recordCount(),
                    Objects.requireNonNullElse(known.columnSizes(), Map.of()),
                    known.valueCounts(),
                    known.nullValueCounts(),
                    known.nanValueCounts(),
                    known.lowerBounds(),
                    known.upperBounds());
        });
    }

    public ContentFile<?> of(FileEntry entry) {
        return entry.getKind() == FileKind.DATA ? data(entry) : deletes(entry);
    }

    public DataFile data(FileEntry entry) {
        return dataBuilders
                .computeIfAbsent(entry.getSpecId(), id -> new DataBuilder(specs.apply(id)))
                .in(entry.getPartition())
                .withPath(location + entry.getPath())
                .withFormat(FileEntries.format(entry))
                .withFileSizeInBytes(entry.getSizeBytes())
                .withMetrics(metrics.apply(entry))
                .withSplitOffsets(splitOffsets(entry))
                .withEncryptionKeyMetadata(keyMetadata(entry))
                .withSortOrderId(entry.getSortOrderId())
                .build();
    }

    public DeleteFile deletes(FileEntry entry) {
        PartitionSpec spec = specs.apply(entry.getSpecId());
        FileMetadata.Builder file = FileMetadata.deleteFileBuilder(spec)
                .withPath(location + entry.getPath())
                .withFormat(FileEntries.format(entry))
                .withPartition(Partitions.values(spec, entry.getPartition()))
                .withFileSizeInBytes(entry.getSizeBytes())
                .withMetrics(metrics.apply(entry))
                .withSplitOffsets(splitOffsets(entry))
                .withEncryptionKeyMetadata(keyMetadata(entry));
        if (entry.getKind() == FileKind.EQUALITY_DELETES) {
            return file.ofEqualityDeletes(Ints.toArray(entry.getEqualityIdsList()))
                    .build();
        }
        if (!entry.getReferencedPath().isEmpty()) {
            file.withReferencedDataFile(location + entry.getReferencedPath());
        }
        return file.ofPositionDeletes().build();
    }

    private static @Nullable List<Long> splitOffsets(FileEntry entry) {
        return entry.getSplitOffsetsCount() == 0 ? null : entry.getSplitOffsetsList();
    }

    private static @Nullable ByteBuffer keyMetadata(FileEntry entry) {
        return entry.getKeyMetadata().isEmpty()
                ? null
                : ByteBuffer.wrap(entry.getKeyMetadata().toByteArray());
    }

    /** Files mostly come a partition at a time, and the builder copies its partition into each. */
    private static final class DataBuilder {
        private final PartitionSpec spec;
        private final DataFiles.Builder builder;
        private @Nullable ByteString partition;

        DataBuilder(PartitionSpec spec) {
            this.spec = spec;
            this.builder = DataFiles.builder(spec);
        }

        DataFiles.Builder in(ByteString next) {
            if (!next.equals(partition)) {
                builder.withPartition(Partitions.values(spec, next));
                partition = next;
            }
            return builder;
        }
    }
}
