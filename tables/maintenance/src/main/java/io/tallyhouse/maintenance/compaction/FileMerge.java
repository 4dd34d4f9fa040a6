package io.tallyhouse.maintenance.compaction;

import static com.google.common.base.Preconditions.checkState;

import io.tallyhouse.data.decoder.RowFile;
import io.tallyhouse.data.decoder.RowOrder;
import io.tallyhouse.data.decoder.RowSorter;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.iceberg.StructLike;
import org.roaringbitmap.RoaringBitmap;

/**
 * Data files of one partition, copied into one without their deleted rows, and not yet committed.
 *
 * @param inputs in the order of their rows in the output, unless that is sorted
 * @param deletes the delete files that were applied
 * @param output empty if no row was left. It has the sequence number of the job's snapshot, so that later equality
 *     deletes apply to it and earlier ones do not
 */
record FileMerge(List<FileEntry> inputs, List<FileEntry> deletes, DeletedRows deleted, Optional<FileEntry> output) {
    private static final int ROWS_BETWEEN_RENEWALS = 1024;

    /**
     * Leaves out the files that prove unreadable. Empty if what remains is not worth a commit.
     *
     * @param fewest how many files with no deletes are worth a commit
     */
    static Optional<FileMerge> write(
            Job job, List<FileEntry> files, List<FileEntry> partitionDeletes, int fewest, Optional<RowOrder> order) {
        List<FileEntry> deletes = applying(partitionDeletes, files);
        DeletedRows deleted = deletedRows(job, files, deletes);

        List<FileEntry> inputs = new ArrayList<>(job.rewritable(files, deletes));
        if (inputs.size() >= fewest
                && order.isEmpty()
                && inputs.stream().allMatch(input -> deleted.in(input).isEmpty())) {
            Optional<FileEntry> output = job.mergeByColumns(inputs).map(merged -> NewFile.store(job, merged, inputs));
            if (output.isPresent()) {
                return Optional.of(new FileMerge(inputs, applying(deletes, inputs), deleted, output));
            }
        }
        while (inputs.size() >= fewest || !applying(deletes, inputs).isEmpty()) {
            NewFile output = NewFile.of(
                    job,
                    DeleteScope.partitionOf(inputs.getFirst()),
                    job.copies().layout().schema(),
                    inputs);
            boolean isCopied = order.isPresent()
                    ? copySorted(job, inputs, deleted, order.get(), output)
                    : copy(job, inputs, deleted, output::add);
            if (isCopied
                    && (inputs.size() >= fewest || !applying(deletes, inputs).isEmpty())) {
                long expectedRows = inputs.stream()
                        .mapToLong(input -> rowsKept(input, deleted))
                        .sum();
                checkState(output.rows() == expectedRows, "copied %s rows of %s", output.rows(), expectedRows);
                return Optional.of(new FileMerge(
                        inputs,
                        applying(deletes, inputs),
                        deleted,
                        expectedRows == 0 ? Optional.empty() : Optional.of(marked(output.finishData(inputs), order))));
            }
        }
        return Optional.empty();
    }

    /** For a file that the table's schema cannot hold exactly. Empty if it cannot be copied in its own either. */
    static Optional<FileMerge> inOwnSchema(Job job, FileEntry file, List<FileEntry> partitionDeletes) {
        List<FileEntry> inputs = List.of(file);
        List<FileEntry> deletes = applying(partitionDeletes, inputs);
        DeletedRows deleted = deletedRows(job, inputs, deletes);
        List<FileEntry> copies = new ArrayList<>();
        for (RowFile input : job.open(job.rewritable(inputs, deletes))) {
            job.tryReading(
                    () -> copies.add(NewFile.copyWithout(job, input, deleted.in(file), rowsKept(file, deleted))));
        }
        return copies.stream()
                .findAny()
                .map(copy -> new FileMerge(
                        inputs, deletes, deleted, Optional.of(copy).filter(_ -> copy.getRecordCount() > 0)));
    }

    /** A file that proves unreadable is noted by the job. */
    static DeletedRows deletedRows(Job job, List<FileEntry> files, List<FileEntry> deletes) {
        DeletedRows deleted = new DeletedRows(job, files);
        deleted.addPositionDeletes(ofKind(deletes, FileKind.POSITION_DELETES));
        new EqualityMatcher(job, files, deleted).match(ofKind(deletes, FileKind.EQUALITY_DELETES));
        return deleted;
    }

    boolean isSorted() {
        return output.filter(file -> file.getSortOrderId() != 0).isPresent();
    }

    /** Where the rows at these positions of the inputs are in the output. */
    RoaringBitmap positionsInOutput(DeletedRows more) {
        RoaringBitmap moved = new RoaringBitmap();
        long start = 0;
        for (FileEntry input : inputs) {
            RoaringBitmap leftOut = deleted.in(input);
            for (int position : RoaringBitmap.andNot(more.in(input), leftOut)) {
                if (position < input.getRecordCount()) {
                    moved.add(Math.toIntExact(start + position - leftOut.rankLong(position)));
                }
            }
            start += rowsKept(input, deleted);
        }
        return moved;
    }

    private static FileEntry marked(FileEntry file, Optional<RowOrder> order) {
        return order.map(sorted -> file.toBuilder().setSortOrderId(sorted.id()).build())
                .orElse(file);
    }

    /** The keys of equality deletes have been let go by now, so the sort can have a part of their memory. */
    private static boolean copySorted(
            Job job, List<FileEntry> inputs, DeletedRows deleted, RowOrder order, NewFile output) {
        try (RowSorter sorter = new RowSorter(order, job.context().keyBytes() / 4, job::keepAlive)) {
            if (!copy(job, inputs, deleted, sorter::add)) {
                return false;
            }
            sorter.forEachInOrder(row -> {
                if (output.rows() % ROWS_BETWEEN_RENEWALS == 0) {
                    job.keepAlive();
                }
                output.add(row);
            });
            return true;
        }
    }

    /** Takes unreadable files out of {@code inputs}. Returns false if one of them has spoilt the output. */
    private static boolean copy(Job job, List<FileEntry> inputs, DeletedRows deleted, Consumer<StructLike> output) {
        for (RowFile input : job.openForCopying(List.copyOf(inputs))) {
            RoaringBitmap leftOut = deleted.in(input.entry());
            boolean[] begun = {false};
            boolean copied = job.tryReading(() -> job.copies().forEachRow(input, (row, position) -> {
                if (!leftOut.contains(position)) {
                    begun[0] = true;
                    output.accept(row);
                }
            }));
            if (!copied) {
                int index = inputs.indexOf(input.entry());
                inputs.remove(index);
                if (begun[0]) {
                    // Going on with the files not yet tried finds all the bad ones in one pass.
                    Collections.rotate(inputs, -index);
                    return false;
                }
            }
        }
        return true;
    }

    private static long rowsKept(FileEntry input, DeletedRows deleted) {
        return input.getRecordCount() - deleted.in(input).rangeCardinality(0, input.getRecordCount());
    }

    static List<FileEntry> applying(List<FileEntry> deletes, List<FileEntry> data) {
        return deletes.stream()
                .filter(delete -> PartitionFiles.appliesToAny(delete, data))
                .toList();
    }

    private static List<FileEntry> ofKind(List<FileEntry> files, FileKind kind) {
        return files.stream().filter(file -> file.getKind() == kind).toList();
    }
}
