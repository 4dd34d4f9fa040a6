package io.tallyhouse.worker.compaction;

import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.PartitionId;
import io.tallyhouse.worker.Pages;
import java.util.ArrayList;
import java.util.List;

/**
 * One partition at one snapshot, without column statistics.
 *
 * @param data if there are no deletes, only the files that are not full
 * @param deletes all that may apply to {@code data}, those for every partition included
 * @param whole false if there was no room for all of the data files
 */
record PartitionFiles(PartitionId id, long snapshotId, List<FileEntry> data, List<FileEntry> deletes, boolean whole) {
    private static final int MAX_FILES = 200_000;

    static PartitionFiles list(Job job, PartitionId id, long snapshotId, Tiers tiers) {
        List<FileEntry> data = new ArrayList<>();
        List<FileEntry> deletes = new ArrayList<>();
        FileScan.Builder scan = FileScan.newBuilder().setSnapshotId(snapshotId).setPartition(id);
        // Deletes are listed first, so a listing that is cut short has either all of them or no data.
        for (FileEntry file : Pages.files(job.catalog().tables(), job.table(), scan)) {
            job.keepAlive();
            if (data.size() + deletes.size() == MAX_FILES) {
                return new PartitionFiles(id, snapshotId, data, deletes, false);
            }
            if (file.getKind() != FileKind.DATA) {
                deletes.add(slim(file));
            } else if (!deletes.isEmpty() || !tiers.isFull(file)) {
                data.add(slim(file));
            }
        }
        return new PartitionFiles(id, snapshotId, data, deletes, true);
    }

    static PartitionId partitionOf(FileEntry file) {
        return PartitionId.newBuilder()
                .setSpecId(file.getSpecId())
                .setPartition(file.getPartition())
                .build();
    }

    /** Iceberg's rule for which data files a delete file covers. */
    static boolean applies(FileEntry delete, FileEntry data) {
        boolean samePartition =
                delete.getSpecId() == data.getSpecId() && delete.getPartition().equals(data.getPartition());
        if (delete.getKind() == FileKind.EQUALITY_DELETES) {
            return delete.getDataSequenceNumber() > data.getDataSequenceNumber()
                    && (samePartition || delete.getPartition().isEmpty());
        }
        String referenced = delete.getReferencedPath();
        return delete.getDataSequenceNumber() >= data.getDataSequenceNumber()
                && (referenced.isEmpty() ? samePartition : referenced.equals(data.getPath()));
    }

    static boolean appliesToAny(FileEntry delete, List<FileEntry> data) {
        return data.stream().anyMatch(file -> applies(delete, file));
    }

    /** The partition's own delete files of one kind. */
    List<FileEntry> own(FileKind kind) {
        return deletes.stream()
                .filter(file -> file.getKind() == kind && partitionOf(file).equals(id))
                .toList();
    }

    private static FileEntry slim(FileEntry file) {
        return file.toBuilder().clearColumns().clearSplitOffsets().build();
    }
}
