package io.tallyhouse.iceberg.commit;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.data.deletes.KeyBounds;
import io.tallyhouse.iceberg.DeleteTargets;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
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
import java.util.stream.Stream;

/**
 * A partition's equality delete misses a row that has moved to another spec. An engine does not say what it read, but two things
 * show that it has not seen a move: its delete file is older, or is for a partition that has no such row any more.
 * Otherwise a delete is refused only if a moved row is found that it would have matched. A row that merely has the same key
 * is not one, for its writer may mean to delete only the older of the two.
 */
record OvertakenDeletes(Tables tables, ObjectStore store, KeySearch keys, TableListing head, TableLayout layout) {
    /**
     * The deletes that may be meant for a file, and do not reach it.
     *
     * @param othersReach whether the commit has others that do, and may match its rows
     */
    private record Missing(List<FileEntry> deletes, boolean othersReach) {}

    void refuse(List<SnapshotDraft> drafts) {
        List<FileEntry> added = drafts.stream()
                .filter(draft -> draft.getOperation() != Operation.REPLACE)
                .flatMap(draft -> draft.getAddList().stream())
                .filter(file -> file.getKind() != FileKind.DATA)
                .map(file -> file.toBuilder()
                        .setDataSequenceNumber(head.lastSequenceNumber() + 1)
                        .build())
                .toList();
        List<FileEntry> deletes = added.stream()
                .filter(file -> file.getKind() == FileKind.EQUALITY_DELETES)
                .toList();
        long lastMove = deletes.stream().allMatch(DeleteScope::isTableWide)
                        || layout.specs().size() == 1
                ? 0
                : tables.describe(table()).getLastMove();
        if (lastMove == 0) {
            return;
        }

        Map<FileEntry, Long> readUpTo = readUpTo(deletes);
        List<FileEntry> inDoubt =
                List.copyOf(Maps.filterValues(readUpTo, read -> read > 0).keySet());
        readUpTo.values().removeIf(read -> read >= lastMove);
        Set<String> removed = new HashSet<>();
        drafts.forEach(draft -> removed.addAll(draft.getRemoveList()));
        KeySearch.Scope scope = new KeySearch.Scope(
                head.table(),
                layout,
                data -> Stream.concat(
                                added.stream().filter(delete -> DeleteScope.applies(delete, data)),
                                files().deletesOn(data).stream())
                        .toList());

        missed(deletes, readUpTo, removed).forEach((missing, data) -> {
            if (keys.finds(scope, missing.deletes(), data).orElse(!missing.othersReach())) {
                throw refusal(missing.deletes());
            }
        });
        if (!inDoubt.isEmpty()) {
            refuseIfMoved(scope, inDoubt, new Moves(tables, head, lastMove), removed);
        }
    }

    private void refuseIfMoved(KeySearch.Scope scope, List<FileEntry> deletes, Moves moves, Set<String> removed) {
        List<FileEntry> suspects = deletes.stream()
                .filter(delete -> !moves.fromPartitionOf(delete).isEmpty() || mayMissUnknownMove(delete, moves))
                .toList();
        Map<Missing, List<FileEntry>> doubted = missed(suspects, Maps.toMap(suspects, _ -> 0L), removed);
        if (KeySearch.rows(doubted.values().stream().flatMap(List::stream)) > KeySearch.MAX_ROWS) {
            return;
        }
        doubted.forEach((missing, data) -> {
            if (!keys.findsOfTheirPartitions(scope, missing.deletes(), data)) {
                return;
            }
            for (List<FileEntry> local : Multimaps.asMap(Multimaps.index(missing.deletes(), DeleteScope::partitionOf))
                    .values()) {
                if (hasMoved(scope, local, data, moves)) {
                    throw refusal(local);
                }
            }
        });
    }

    private boolean hasMoved(KeySearch.Scope scope, List<FileEntry> local, List<FileEntry> data, Moves moves) {
        try {
            return keys.findsMoved(scope, local, data, moves.fromPartitionOf(local.getFirst()))
                    || (mayMissUnknownMove(local.getFirst(), moves)
                            && keys.findsOnlyElsewhere(scope, local, data, files()));
        } catch (RequestException failure) {
            // A move has just expired, and the engine's next try is judged without it.
            throw failure.failure() == Failure.EXPIRED ? refusal(local) : failure;
        }
    }

    /** In the present spec, a key that the partition lacks is no sign of a move: any upsert of a new key looks so. */
    private boolean mayMissUnknownMove(FileEntry delete, Moves moves) {
        return !moves.areAllKnown()
                && delete.getSpecId() != layout.defaultSpec().specId();
    }

    /** The data files that may hold moved rows, by the deletes that would miss them. */
    private Map<Missing, List<FileEntry>> missed(
            List<FileEntry> deletes, Map<FileEntry, Long> readUpTo, Set<String> removed) {
        if (readUpTo.isEmpty()) {
            return Map.of();
        }
        Map<Missing, List<FileEntry>> dataByDeletes = new HashMap<>();
        files().forEachAddedAfter(Collections.min(readUpTo.values()), data -> {
            Missing missing = missing(data, deletes, readUpTo);
            if (!missing.deletes().isEmpty() && mayHoldOlderRows(data) && !removed.contains(data.getPath())) {
                dataByDeletes
                        .computeIfAbsent(missing, _ -> new ArrayList<>())
                        .add(data.toBuilder().clearColumns().build());
            }
        });
        return dataByDeletes;
    }

    private static RequestException refusal(List<FileEntry> deletes) {
        return Failure.CONFLICT.because(
                "rows that '%s' deletes may have moved to another partition spec: write the delete again, for their new partition or for an unpartitioned spec"
                        .formatted(deletes.getFirst().getPath()));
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
        return head.snapshot(data.getAddedSnapshot()).map(Moves::mayCopyRows).orElse(true);
    }

    private Missing missing(FileEntry data, List<FileEntry> deletes, Map<FileEntry, Long> readUpTo) {
        List<FileEntry> matching = deletes.stream()
                .filter(new KeyBounds(layout.schema(), data)::mayMatch)
                .toList();
        return new Missing(
                matching.stream()
                        .filter(delete -> delete.getSpecId() != data.getSpecId()
                                && readUpTo.getOrDefault(delete, Long.MAX_VALUE) < data.getAddedSnapshot())
                        .toList(),
                matching.stream().anyMatch(delete -> DeleteScope.applies(delete, data)));
    }

    private DeleteTargets files() {
        return new DeleteTargets(scan -> tables.files(table(), scan), head.snapshotId());
    }

    private TableRef table() {
        return TableRef.byId(head.table());
    }
}
