package io.tallyhouse.maintenance.compaction;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import io.tallyhouse.data.decoder.RowFile;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.data.deletes.DeletedPositions;
import io.tallyhouse.data.merge.MergedFile;
import io.tallyhouse.data.parquet.RowWriter;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.PartitionId;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.StoreOutputFile;
import io.tallyhouse.model.store.TableFileIO;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.io.FileAppender;
import org.roaringbitmap.RoaringBitmap;

/** A file that compaction writes into a partition, and its entry. */
final class NewFile {
    private final Job job;
    private final PartitionId partition;
    private final StoreOutputFile file;
    private final RowWriter writer;
    private long rows;

    private NewFile(Job job, PartitionId partition, Schema schema, MetricsConfig statistics, long expectedRows) {

        this.job = job;
        this.partition = partition;
        this.file = newObject(job, FileFormat.PARQUET);
        this.writer = new RowWriter(file, schema, statistics, expectedRows);
    }

    /** For the rows of these inputs, in the table's columns or some of them. */
    static NewFile of(Job job, PartitionId partition, Schema schema, List<FileEntry> inputs) {
        return new NewFile(
                job,
                partition,
                schema,
                RowWriter.statistics(job.layout().definition(), schema),
                inputs.stream().mapToLong(FileEntry::getRecordCount).sum());
    }

    static FileEntry positionDeletes(Job job, FileEntry data, RoaringBitmap positions) {
        Schema schema = DeletedPositions.COLUMNS;
        NewFile deletes = new NewFile(
                job,
                DeleteScope.partitionOf(data),
                schema,
                MetricsConfig.forPositionDelete(),
                positions.getLongCardinality());
        String uri = TablePaths.uri(job.table(), data.getPath());
        GenericRecord row = GenericRecord.create(schema);
        row.set(0, DeletedPositions.name(uri));
        positions.stream().forEach(position -> {
            row.set(1, (long) position);
            deletes.add(row);
        });
        return deletes.entry(
                deletes.finishDeletes()
                        .ofPositionDeletes()
                        .withReferencedDataFile(uri)
                        .build(),
                0);
    }

    /** A copy in the input's own schema. It has no statistics, since the input's may quote a deleted value. */
    static FileEntry copyWithout(Job job, RowFile input, RoaringBitmap positions, long rowsKept) {
        StoreOutputFile file = newObject(job, FileEntries.format(input.entry()));
        input.copyWithout(positions, file);
        return job.copies()
                .describedLike(
                        stored(job, file, input.entry(), FileEntry.newBuilder().setRecordCount(rowsKept)),
                        input.entry());
    }

    static FileEntry store(Job job, MergedFile merged, List<FileEntry> inputs) {
        long rows = inputs.stream().mapToLong(FileEntry::getRecordCount).sum();
        checkState(
                merged.entry().getRecordCount() == rows,
                "merged %s rows of %s",
                merged.entry().getRecordCount(),
                rows);
        StoreOutputFile file = newObject(job, FileFormat.PARQUET);
        try {
            // Closing it stores it, so a write that fails must not.
            OutputStream out = file.create();
            merged.content().writeTo(out);
            out.close();
        } catch (IOException problem) {
            throw Failure.UNAVAILABLE.because("cannot write " + file.location() + ": " + problem.getMessage(), problem);
        }
        job.context().metrics().counter("tallyhouse.compaction.column.merges").increment();
        return job.copies().described(stored(job, file, inputs.getFirst(), merged.entry().toBuilder()), inputs);
    }

    private static FileEntry stored(Job job, StoreOutputFile file, FileEntry input, FileEntry.Builder entry) {
        String path = TablePaths.pathOfKey(file.object().key());
        job.wrote(path, file.object());
        return entry.setPath(path)
                .setFormat(input.getFormat())
                .setSpecId(input.getSpecId())
                .setPartition(input.getPartition())
                .setSizeBytes(file.object().size())
                .setDataSequenceNumber(job.snapshotId())
                .build();
    }

    private static StoreOutputFile newObject(Job job, FileFormat format) {
        job.beginWriting();
        return new TableFileIO(job.context().store(), job.table())
                .newOutputFile(TablePaths.uri(
                        job.table(),
                        format.addExtension(
                                TablePaths.COMPACTED + job.context().uuids().get())));
    }

    void add(StructLike row) {
        writer.add(row);
        rows++;
    }

    long rows() {
        return rows;
    }

    FileEntry finishData(List<FileEntry> inputs) {
        FileAppender<?> written = writer.finish();
        FileEntry output = entry(
                // For a real spec Iceberg would build an Avro schema of the partition, which the entry does not use.
                DataFiles.builder(PartitionSpec.unpartitioned())
                        .withPath(file.location())
                        .withFileSizeInBytes(written.length())
                        .withMetrics(written.metrics())
                        .withSplitOffsets(written.splitOffsets())
                        .build(),
                job.snapshotId());
        return job.copies().described(output, inputs);
    }

    FileEntry finishEqualityDeletes(List<Integer> equalityIds, long sequenceNumber) {
        return entry(
                finishDeletes().ofEqualityDeletes(Ints.toArray(equalityIds)).build(), sequenceNumber);
    }

    private FileMetadata.Builder finishDeletes() {
        FileAppender<?> written = writer.finish();
        return FileMetadata.deleteFileBuilder(spec())
                .withPath(file.location())
                .withFileSizeInBytes(written.length())
                .withMetrics(written.metrics());
    }

    private FileEntry entry(ContentFile<?> written, long sequenceNumber) {
        checkState(written.recordCount() == rows, "wrote %s rows of %s", written.recordCount(), rows);
        // As it was stored: a value whose source column has been dropped does not survive decoding.
        FileEntry entry =
                FileEntries.inPartition(job.table(), job.layout(), written, partition.getPartition()).toBuilder()
                        .setSpecId(partition.getSpecId())
                        .setDataSequenceNumber(sequenceNumber)
                        .build();
        job.wrote(entry.getPath(), file.object());
        return entry;
    }

    private PartitionSpec spec() {
        return job.layout().spec(partition.getSpecId());
    }
}
