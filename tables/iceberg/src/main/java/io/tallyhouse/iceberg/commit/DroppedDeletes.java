package io.tallyhouse.iceberg.commit;

import io.tallyhouse.data.deletes.DeleteIndex;
import io.tallyhouse.iceberg.DeleteTargets;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/**
 * A job that tidies delete files drops the deletes of data files that were gone when it looked, and checks no history. If a
 * restore has revived such a file since, only the commit itself shows that it would bring deleted rows back.
 */
record DroppedDeletes(Tables tables, KeySearch search, TableListing head, TableLayout layout) {
    /** @param removedDeletes the delete files among those that the drafts remove, by path */
    void requireNoneApplies(List<SnapshotDraft> drafts, Map<String, FileEntry> removedDeletes) {
        List<FileEntry> dropped = drafts.stream()
                .filter(draft -> draft.getOperation() == Operation.REPLACE)
                .flatMap(draft -> draft.getRemoveList().stream())
                .map(removedDeletes::get)
                .filter(Objects::nonNull)
                .toList();
        List<FileEntry> added = drafts.stream()
                .flatMap(draft -> draft.getAddList().stream())
                .filter(file -> file.getKind() != FileKind.DATA)
                .map(this::numbered)
                .toList();
        if (records(added) >= records(dropped) || head.snapshotId() == 0) {
            return;
        }
        Set<String> removed = new HashSet<>();
        drafts.forEach(draft -> removed.addAll(draft.getRemoveList()));
        DeleteIndex<FileEntry> successors = new DeleteIndex<>(Function.identity());
        added.forEach(successors::add);
        List<FileEntry> doubted = new ArrayList<>();
        Set<FileEntry> before = new HashSet<>();
        Set<FileEntry> after = new HashSet<>();
        new DeleteTargets(scan -> tables.files(TableRef.byId(head.table()), scan), head.snapshotId())
                .forEach(dropped, (data, deletes) -> {
                    if (!removed.contains(data.getPath()) && losesDeletes(data, deletes, successors.applyingTo(data))) {
                        doubted.add(data);
                        before.addAll(deletes);
                        after.addAll(successors.applyingTo(data));
                    }
                });
        if (!doubted.isEmpty()
                && !search.keepsPositions(head.table(), layout, doubted, List.copyOf(before), List.copyOf(after))) {
            throw Failure.CONFLICT.because(
                    "the rewrite drops deletes that may apply to '%s', as after a restore: run it again, or rewrite that file first"
                            .formatted(doubted.getFirst().getPath()));
        }
    }

    /** A delete file that names no one file may have nothing for this one, so it counts only if the job may be out of date. */
    private boolean losesDeletes(FileEntry data, List<FileEntry> dropped, List<FileEntry> successors) {
        boolean mayBeStale = mayBeRevived(data)
                && dropped.stream().anyMatch(delete -> delete.getAddedSnapshot() <= data.getAddedSnapshot());
        return mayBeStale
                ? successors.stream().noneMatch(DroppedDeletes::namesOneFile)
                : successors.isEmpty() && dropped.stream().anyMatch(DroppedDeletes::namesOneFile);
    }

    /** Once its snapshot has expired, a file that a restore added looks like one of a native rewrite. */
    private boolean mayBeRevived(FileEntry data) {
        return head.snapshot(data.getAddedSnapshot())
                .map(adding -> adding.lineage().restoredId().isPresent())
                .orElse(data.getAddedAlias() == 0 && data.getDataSequenceNumber() < data.getAddedSnapshot());
    }

    private FileEntry numbered(FileEntry added) {
        return added.getDataSequenceNumber() == 0
                ? added.toBuilder()
                        .setDataSequenceNumber(head.lastSequenceNumber() + 1)
                        .build()
                : added;
    }

    private static boolean namesOneFile(FileEntry delete) {
        return !delete.getReferencedPath().isEmpty();
    }

    private static long records(List<FileEntry> files) {
        return files.stream().mapToLong(FileEntry::getRecordCount).sum();
    }
}
