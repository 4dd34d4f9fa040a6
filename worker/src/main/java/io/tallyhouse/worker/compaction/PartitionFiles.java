package io.tallyhouse.worker.compaction;

import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.PartitionId;
import java.util.List;

/**
 * One partition at a job's snapshot, without column statistics.
 *
 * @param data if there are no deletes, only small files
 * @param deletes all that may apply to {@code data}, those for every partition included
 * @param whole false if there was no room for all of the data files
 */
record PartitionFiles(PartitionId id, List<FileEntry> data, List<FileEntry> deletes, boolean whole) {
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
}
