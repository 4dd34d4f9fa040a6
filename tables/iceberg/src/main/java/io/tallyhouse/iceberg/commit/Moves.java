package io.tallyhouse.iceberg.commit;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.iceberg.DeleteTargets;
import io.tallyhouse.iceberg.metadata.ListedSnapshot;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.PartitionId;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** What a table's retained history says of the rows that have left its partitions for another spec. */
final class Moves {
    /** A data file that a commit removed or deleted from, while it added rows in another spec. */
    record Source(FileEntry data, DeleteTargets before, DeleteTargets after, boolean isRemoved) {}

    private final Tables tables;
    private final TableListing head;
    private final ListMultimap<PartitionId, Source> sources = ArrayListMultimap.create();
    private boolean areAllKnown;

    Moves(Tables tables, TableListing head, long lastMove) {
        this.tables = tables;
        this.head = head;
        List<ListedSnapshot> line = head.line();
        areAllKnown = line.isEmpty() || line.getFirst().id() == 1;
        for (int index = 1; index < line.size() && line.get(index).id() <= lastMove; index++) {
            try {
                if (mayCopyRows(line.get(index))) {
                    read(line.get(index - 1).id(), line.get(index).id());
                }
            } catch (RequestException failure) {
                if (failure.failure() != Failure.EXPIRED) {
                    throw failure;
                }
                areAllKnown = false;
            }
        }
    }

    static boolean mayCopyRows(ListedSnapshot snapshot) {
        return snapshot.lineage().shownOperation() != Operation.APPEND
                && !snapshot.lineage().hasWriterMarker();
    }

    /** False once snapshots have expired. */
    boolean areAllKnown() {
        return areAllKnown;
    }

    List<Source> fromPartitionOf(FileEntry delete) {
        return sources.get(DeleteScope.partitionOf(delete));
    }

    private void read(long parentId, long id) {
        ChangeScan scan = ChangeScan.newBuilder()
                .setAfterSnapshot(parentId)
                .setThroughSnapshot(id)
                .setWithoutStatistics(true)
                .setLimit(DeleteTargets.PAGE_FILES)
                .build();
        Set<Integer> specs = new HashSet<>();
        List<FileEntry> deletes = new ArrayList<>();
        list(scan.toBuilder().setDirection(ChangeScan.Direction.ADDED), file -> {
            if (file.getKind() == FileKind.DATA) {
                specs.add(file.getSpecId());
            } else {
                deletes.add(file);
            }
        });
        Consumer<Source> note = source -> {
            FileEntry file = source.data();
            if (file.getKind() == FileKind.DATA && hasAnother(specs, file)) {
                sources.put(DeleteScope.partitionOf(file), source);
            }
        };
        list(
                scan.toBuilder().setDirection(ChangeScan.Direction.REMOVED),
                file -> note.accept(new Source(file, filesOf(parentId), filesOf(id), true)));
        deletes.removeIf(delete -> !DeleteScope.isTableWide(delete) && !hasAnother(specs, delete));
        filesOf(parentId)
                .forEach(deletes, (data, _) -> note.accept(new Source(data, filesOf(parentId), filesOf(id), false)));
    }

    private static boolean hasAnother(Set<Integer> specs, FileEntry file) {
        return specs.stream().anyMatch(spec -> spec != file.getSpecId());
    }

    private void list(ChangeScan.Builder scan, Consumer<FileEntry> action) {
        do {
            FilePage page = tables.changes(head.table(), scan.build());
            page.getFilesList().forEach(action);
            scan.setPageToken(page.getNextPageToken());
        } while (!scan.getPageToken().isEmpty());
    }

    private DeleteTargets filesOf(long snapshotId) {
        return new DeleteTargets(scan -> tables.files(TableRef.byId(head.table()), scan), snapshotId);
    }
}
