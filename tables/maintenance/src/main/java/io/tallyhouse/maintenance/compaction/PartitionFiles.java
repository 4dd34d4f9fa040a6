package io.tallyhouse.maintenance.compaction;

import io.tallyhouse.data.deletes.DeleteScope;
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
    static boolean appliesToAny(FileEntry delete, List<FileEntry> data) {
        return data.stream().anyMatch(file -> DeleteScope.applies(delete, file));
    }

    /** The partition's own delete files of one kind. */
    List<FileEntry> own(FileKind kind) {
        return deletes.stream()
                .filter(file ->
                        file.getKind() == kind && DeleteScope.partitionOf(file).equals(id))
                .toList();
    }

    /** Deletes are listed first. */
    boolean hasAllDeletes() {
        return whole || !data.isEmpty();
    }
}
