package io.tallyhouse.iceberg;

import io.tallyhouse.data.deletes.DeleteIndex;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.FileScan;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Finds the data files of a snapshot that some delete files apply to, whether or not the snapshot has those. */
public record DeleteTargets(Function<FileScan, FilePage> files, long snapshotId) {
    private static final int PAGE_FILES = 2000;

    /** Passes each data file, without its statistics, and those of the deletes that apply to it. */
    public void forEach(List<FileEntry> deletes, BiConsumer<FileEntry, List<FileEntry>> action) {
        DeleteIndex<FileEntry> index = new DeleteIndex<>(Function.identity());
        deletes.forEach(index::add);
        for (FileScan.Builder scan : scans(deletes)) {
            do {
                FilePage page = files.apply(scan.build());
                for (FileEntry file : page.getFilesList()) {
                    List<FileEntry> applying = file.getKind() == FileKind.DATA ? index.applyingTo(file) : List.of();
                    if (!applying.isEmpty()) {
                        action.accept(file, applying);
                    }
                }
                scan.setPageToken(page.getNextPageToken());
            } while (!scan.getPageToken().isEmpty());
        }
    }

    private List<FileScan.Builder> scans(List<FileEntry> deletes) {
        FileScan whole = FileScan.newBuilder()
                .setSnapshotId(snapshotId)
                .setWithoutStatistics(true)
                .setLimit(PAGE_FILES)
                .build();
        return deletes.stream().anyMatch(DeleteScope::isTableWide)
                ? List.of(whole.toBuilder())
                : deletes.stream()
                        .map(DeleteScope::partitionOf)
                        .distinct()
                        .map(partition -> whole.toBuilder().setPartition(partition))
                        .toList();
    }
}
