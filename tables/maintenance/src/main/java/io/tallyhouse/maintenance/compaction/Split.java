package io.tallyhouse.maintenance.compaction;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.tallyhouse.data.decoder.RowFile;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.data.pruning.Misfiling;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.PartitionId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Copies the live rows of a misfiled file into one file for each partition that they belong in. */
final class Split {
    /** Each costs a pass over the file. Release 0.1.0 mixed up to three periods of a column. */
    private static final int MAX_PARTITIONS = 16;

    private final Job job;
    private final FileEntry input;

    Split(Job job, FileEntry input) {
        this.job = job;
        this.input = input;
    }

    /** Empty if the file cannot be split. One with no misfiled row is copied too, since engines are refused it for its bounds. */
    Optional<Replacement> write(Misfiling misfiling, List<FileEntry> partitionDeletes) {
        List<FileEntry> inputs = List.of(input);
        List<FileEntry> deletes = FileMerge.applying(partitionDeletes, inputs);
        RoaringBitmap deleted = FileMerge.deletedRows(job, inputs, deletes).in(input);
        if (job.rewritable(inputs, deletes).isEmpty()) {
            return Optional.empty();
        }
        RowFile rows = job.open(inputs).iterator().next();
        Map<ByteString, RoaringBitmap> positions = new LinkedHashMap<>();
        boolean isRead = job.tryReading(() -> job.copies().forEachRow(rows, (row, position) -> {
            if (!deleted.contains(position) && positions.size() <= MAX_PARTITIONS) {
                positions
                        .computeIfAbsent(misfiling.rightPartition(row, input.getPartition()), _ -> new RoaringBitmap())
                        .add(position);
            }
        }));
        if (!isRead || positions.size() > MAX_PARTITIONS) {
            return Optional.empty();
        }
        List<FileEntry> outputs = new ArrayList<>();
        positions.forEach((partition, wanted) -> outputs.add(copy(rows, wanted, partition)));
        Stream<FileEntry> ownDeletes =
                deletes.stream().filter(delete -> !delete.getReferencedPath().isEmpty());
        return Optional.of(
                new Replacement(Stream.concat(inputs.stream(), ownDeletes).toList(), outputs));
    }

    /** The output has the snapshot's sequence number, so no delete that its new partition has reaches it. */
    private FileEntry copy(RowFile rows, RoaringBitmap wanted, ByteString partition) {
        PartitionId id = DeleteScope.partitionOf(input).toBuilder()
                .setPartition(partition)
                .build();
        NewFile output = NewFile.of(job, id, job.copies().layout().schema(), List.of(input));
        job.copies().forEachRow(rows, (row, position) -> {
            if (wanted.contains(position)) {
                output.add(row);
            }
        });
        long expected = wanted.getLongCardinality();
        checkState(output.rows() == expected, "copied %s rows of %s", output.rows(), expected);
        return output.finishData(List.of(input));
    }
}
