package io.tallyhouse.iceberg.compat;

import io.tallyhouse.iceberg.DeleteTargets;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * In a delete by a filter, Iceberg's Java library takes a null partition for less than any constant, and a NaN for greater. So
 * it drops the deletes of data files that stay, whose rows would come back. It opens the manifests of a null's deletes only
 * once it has removed a data file.
 */
record MisjudgedDeletes(Tables tables, TableListing head) {
    /** @param removedDeletes the delete files among those that the draft removes, by path */
    void keepThoseThatApply(SnapshotDraft.Builder draft, Map<String, FileEntry> removedDeletes) {
        List<String> paths = List.copyOf(draft.getRemoveList());
        boolean removesData = !removedDeletes.keySet().containsAll(paths);
        List<FileEntry> dropped = paths.stream()
                .map(removedDeletes::get)
                .filter(Objects::nonNull)
                .filter(delete -> Partitions.hasNan(delete.getPartition())
                        || (removesData && Partitions.nullFields(delete.getPartition()) != 0))
                .toList();
        boolean mayBeByFilter = draft.getOperation() != Operation.REPLACE
                && draft.getAddList().stream().allMatch(file -> file.getKind() == FileKind.DATA);
        if (dropped.isEmpty() || !mayBeByFilter || head.snapshotId() == 0) {
            return;
        }
        Set<String> removed = new HashSet<>(paths);
        new DeleteTargets(scan -> tables.files(TableRef.byId(head.table()), scan), head.snapshotId())
                .forEach(dropped, (data, deletes) -> {
                    if (!removed.contains(data.getPath())) {
                        deletes.forEach(delete -> removed.remove(delete.getPath()));
                    }
                });
        draft.clearRemove()
                .addAllRemove(paths.stream().filter(removed::contains).toList());
    }
}
