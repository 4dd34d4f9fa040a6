package io.tallyhouse.iceberg.commit;

import com.google.common.collect.Maps;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.data.deletes.KeyBounds;
import io.tallyhouse.iceberg.DeleteTargets;
import io.tallyhouse.iceberg.metadata.ListedSnapshot;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * A partition's equality delete misses a row that has moved to another spec. An engine does not say what it read, but two things
 * show that it has not seen a move: its delete file is older, or is for a partition that has no such row any more.
 * Otherwise a delete is refused only if a moved row is found that it would have matched.
 */
record OvertakenDeletes(Tables tables, ObjectStore store, KeySearch keys, TableListing head, TableLayout layout) {
    void refuse(List<SnapshotDraft> drafts) {
        List<FileEntry> deletes = drafts.stream()
                .filter(draft -> draft.getOperation() != Operation.REPLACE)
                .flatMap(draft -> draft.getAddList().stream())
                .filter(file -> file.getKind() == FileKind.EQUALITY_DELETES)
                .map(file -> file.toBuilder()
                        .setDataSequenceNumber(head.lastSequenceNumber() + 1)
                        .build())
                .toList();
        long lastMove = deletes.isEmpty() || layout.specs().size() == 1
                ? 0
                : tables.describe(table()).getLastMove();
        if (lastMove == 0) {
            return;
        }

        Map<FileEntry, Long> readUpTo = readUpTo(deletes);
        Map<FileEntry, Long> inDoubt = Maps.toMap(
                Maps.filterEntries(
                                readUpTo,
                                read -> read.getValue() > 0
                                        && read.getKey().getSpecId()
                                                != layout.defaultSpec().specId())
                        .keySet(),
                _ -> 0L);
        readUpTo.values().removeIf(read -> read >= lastMove);
        Set<String> removed = new HashSet<>();
        drafts.forEach(draft -> removed.addAll(draft.getRemoveList()));
        KeySearch.Scope scope = new KeySearch.Scope(head.table(), layout, files()::deletesOn);

        refuseIf(missed(deletes, readUpTo, removed), (missing, data) -> keys.mayFind(scope, missing, data));
        Map<List<FileEntry>, List<FileEntry>> doubted = missed(deletes, inDoubt, removed);
        if (KeySearch.rows(doubted.values().stream().flatMap(List::stream)) <= KeySearch.MAX_ROWS) {
            refuseIf(doubted, (missing, data) -> keys.findsOfTheirPartitions(scope, missing, data));
        }
    }

    /** The data files that may hold moved rows, by the deletes that would miss them. */
    private Map<List<FileEntry>, List<FileEntry>> missed(
            List<FileEntry> deletes, Map<FileEntry, Long> readUpTo, Set<String> removed) {
        if (readUpTo.isEmpty()) {
            return Map.of();
        }
        Map<List<FileEntry>, List<FileEntry>> dataByDeletes = new HashMap<>();
        files().forEachAddedAfter(Collections.min(readUpTo.values()), data -> {
            List<FileEntry> missing = missing(data, deletes, readUpTo);
            if (!missing.isEmpty() && mayHoldOlderRows(data) && !removed.contains(data.getPath())) {
                dataByDeletes
                        .computeIfAbsent(missing, _ -> new ArrayList<>())
                        .add(data.toBuilder().clearColumns().build());
            }
        });
        return dataByDeletes;
    }

    private static void refuseIf(
            Map<List<FileEntry>, List<FileEntry>> dataByDeletes,
            BiPredicate<List<FileEntry>, List<FileEntry>> missesRow) {
        dataByDeletes.forEach((missing, data) -> {
            if (missesRow.test(missing, data)) {
                throw Failure.CONFLICT.because(
                        "rows that '%s' deletes may have moved to another partition spec: write the delete again, for their new partition or for an unpartitioned spec"
                                .formatted(missing.getFirst().getPath()));
            }
        });
    }

    /** For each delete of one partition, the latest snapshot that its writer can have read. */
    private Map<FileEntry, Long> readUpTo(List<FileEntry> deletes) {
        List<FileEntry> local = deletes.stream()
                .filter(delete -> !DeleteScope.isTableWide(delete))
                .toList();
        Set<FileEntry> matching = new HashSet<>();
        files().forEachWithStatistics(
                        local,
                        (data, applying) -> applying.stream()
                                .filter(new KeyBounds(layout.schema(), data)::mayMatch)
                                .forEach(matching::add));
        // An upsert into the present spec deletes its key whether or not the table has it.
        return new HashMap<>(Maps.toMap(
                local,
                delete -> matching.contains(delete)
                                || delete.getSpecId() == layout.defaultSpec().specId()
                        ? headWhenWritten(delete)
                        : 0L));
    }

    private long headWhenWritten(FileEntry delete) {
        long writtenMs = store.stat(TablePaths.key(head.table(), delete.getPath()))
                .map(StoredObject::writtenAtMs)
                .orElse(Long.MAX_VALUE);
        return head.line().stream()
                .filter(snapshot -> snapshot.timestampMs() > writtenMs)
                .findFirst()
                .map(later -> later.id() - 1)
                .orElse(head.snapshotId());
    }

    private boolean mayHoldOlderRows(FileEntry data) {
        return head.snapshot(data.getAddedSnapshot())
                .map(ListedSnapshot::lineage)
                .map(adding -> adding.shownOperation() != Operation.APPEND && !adding.hasWriterMarker())
                .orElse(true);
    }

    /** The deletes that may be meant for the file, and do not reach it. */
    private List<FileEntry> missing(FileEntry data, List<FileEntry> deletes, Map<FileEntry, Long> readUpTo) {
        List<FileEntry> matching = deletes.stream()
                .filter(new KeyBounds(layout.schema(), data)::mayMatch)
                .toList();
        return matching.stream().anyMatch(delete -> DeleteScope.applies(delete, data))
                ? List.of()
                : matching.stream()
                        .filter(delete -> delete.getSpecId() != data.getSpecId()
                                && readUpTo.getOrDefault(delete, Long.MAX_VALUE) < data.getAddedSnapshot())
                        .toList();
    }

    private DeleteTargets files() {
        return new DeleteTargets(scan -> tables.files(table(), scan), head.snapshotId());
    }

    private TableRef table() {
        return TableRef.byId(head.table());
    }
}
