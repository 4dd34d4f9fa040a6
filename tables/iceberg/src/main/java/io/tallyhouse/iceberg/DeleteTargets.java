package io.tallyhouse.iceberg;

import io.tallyhouse.data.deletes.DeleteIndex;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.FileScan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Finds the data files of a snapshot that some delete files apply to, whether or not the snapshot has those. */
public record DeleteTargets(Function<FileScan, FilePage> files, long snapshotId) {
    public static final int PAGE_FILES = 2000;

    /** Passes each data file, without its statistics, and those of the deletes that apply to it. */
    public void forEach(List<FileEntry> deletes, BiConsumer<FileEntry, List<FileEntry>> action) {
        forEach(wholeSnapshot().setWithoutStatistics(true).build(), deletes, action);
    }

    public void forEachWithStatistics(List<FileEntry> deletes, BiConsumer<FileEntry, List<FileEntry>> action) {
        forEach(wholeSnapshot().build(), deletes, action);
    }

    /** Passes each data file, with its statistics, and those of the deletes that have another spec than it. */
    public void forEachInAnotherSpec(List<FileEntry> deletes, BiConsumer<FileEntry, List<FileEntry>> action) {
        FileScan.Builder scan = wholeSnapshot();
        int first = deletes.getFirst().getSpecId();
        if (deletes.stream().allMatch(delete -> delete.getSpecId() == first)) {
            scan.setDataOutsideSpec(first);
        }
        list(scan, file -> {
            List<FileEntry> others = deletes.stream()
                    .filter(delete -> delete.getSpecId() != file.getSpecId())
                    .toList();
            if (file.getKind() == FileKind.DATA && !others.isEmpty()) {
                action.accept(file, others);
            }
        });
    }

    /** Those that the snapshot has, with their statistics. */
    public List<FileEntry> equalityDeletes() {
        List<FileEntry> found = new ArrayList<>();
        list(wholeSnapshot().setDataAddedAfter(snapshotId), file -> {
            if (file.getKind() == FileKind.EQUALITY_DELETES) {
                found.add(file);
            }
        });
        return found;
    }

    /** The snapshot's delete files that apply to a data file. */
    public List<FileEntry> deletesOn(FileEntry data) {
        DeleteIndex<FileEntry> index = new DeleteIndex<>(Function.identity());
        list(wholeSnapshot().setPartition(DeleteScope.partitionOf(data)).setDataAddedAfter(snapshotId), index::add);
        return index.applyingTo(data);
    }

    private void forEach(FileScan whole, List<FileEntry> deletes, BiConsumer<FileEntry, List<FileEntry>> action) {
        DeleteIndex<FileEntry> index = new DeleteIndex<>(Function.identity());
        deletes.forEach(index::add);
        for (FileScan.Builder scan : scans(whole, deletes)) {
            list(scan, file -> {
                List<FileEntry> applying = file.getKind() == FileKind.DATA ? index.applyingTo(file) : List.of();
                if (!applying.isEmpty()) {
                    action.accept(file, applying);
                }
            });
        }
    }

    private void list(FileScan.Builder scan, Consumer<FileEntry> action) {
        do {
            FilePage page = files.apply(scan.build());
            page.getFilesList().forEach(action);
            scan.setPageToken(page.getNextPageToken());
        } while (!scan.getPageToken().isEmpty());
    }

    private FileScan.Builder wholeSnapshot() {
        return FileScan.newBuilder().setSnapshotId(snapshotId).setLimit(PAGE_FILES);
    }

    private static List<FileScan.Builder> scans(FileScan whole, List<FileEntry> deletes) {
        return deletes.stream().anyMatch(DeleteScope::isTableWide)
                ? List.of(whole.toBuilder())
                : deletes.stream()
                        .map(DeleteScope::partitionOf)
                        .distinct()
                        .map(partition -> whole.toBuilder().setPartition(partition))
                        .toList();
    }
}
