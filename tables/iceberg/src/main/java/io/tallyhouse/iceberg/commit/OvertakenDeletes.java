package io.tallyhouse.iceberg.commit;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import io.tallyhouse.data.deletes.DeleteScope;
import io.tallyhouse.data.deletes.KeyBounds;
import io.tallyhouse.iceberg.DeleteTargets;
import io.tallyhouse.iceberg.metadata.Lineage;
import io.tallyhouse.iceberg.metadata.ListedSnapshot;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A partition's equality delete misses a row that has moved to another spec. An engine does not say what it read, and a row does
 * not say where it has been. So once any have moved, the commit must be seen to leave no copied row with a deleted key.
 */
record OvertakenDeletes(Tables tables, KeySearch keys, TableListing head, TableLayout layout) {
    void refuse(List<SnapshotDraft> drafts) {
        List<FileEntry> added = drafts.stream()
                .filter(draft -> draft.getOperation() != Operation.REPLACE)
                .flatMap(draft -> draft.getAddList().stream())
                .filter(file -> file.getKind() != FileKind.DATA)
                .map(file -> file.toBuilder()
                        .setDataSequenceNumber(head.lastSequenceNumber() + 1)
                        .build())
                .toList();
        List<FileEntry> local = added.stream()
                .filter(file -> file.getKind() == FileKind.EQUALITY_DELETES && !DeleteScope.isTableWide(file))
                .toList();
        if (local.isEmpty()
                || layout.specs().size() == 1
                || tables.describe(table()).getLastMove() == 0) {
            return;
        }

        Set<String> removed = new HashSet<>();
        drafts.forEach(draft -> removed.addAll(draft.getRemoveList()));
        ListMultimap<Integer, FileEntry> dataBySpec =
                MultimapBuilder.treeKeys().arrayListValues().build();
        SetMultimap<Integer, FileEntry> deletesThatMiss = LinkedHashMultimap.create();
        Predicate<FileEntry> mayHoldOlderRows = mayHoldOlderRows();
        files().forEachInAnotherSpec(local, (data, deletes) -> {
            List<FileEntry> matching = deletes.stream()
                    .filter(new KeyBounds(layout.schema(), data)::mayMatch)
                    .toList();
            if (!matching.isEmpty() && mayHoldOlderRows.test(data) && !removed.contains(data.getPath())) {
                dataBySpec.put(data.getSpecId(), data.toBuilder().clearColumns().build());
                deletesThatMiss.putAll(data.getSpecId(), matching);
            }
        });

        KeySearch.Scope scope = new KeySearch.Scope(
                head.table(),
                layout,
                data -> Stream.concat(
                                added.stream().filter(delete -> DeleteScope.applies(delete, data)),
                                files().deletesOn(data).stream())
                        .toList());
        for (int spec : dataBySpec.keySet()) {
            refuseIfOneStays(keys.finds(scope, List.copyOf(deletesThatMiss.get(spec)), dataBySpec.get(spec)), spec);
        }
    }

    private static void refuseIfOneStays(Optional<Boolean> isFound, int spec) {
        if (isFound.orElse(true)) {
            throw Failure.CONFLICT.because(
                    ("rows that this commit deletes by key may have moved to partition spec %d, where it would miss them (%s):"
                                    + " delete them in SQL, write the delete for an unpartitioned spec, or rewrite the older files into the present spec and write it for that")
                            .formatted(
                                    spec,
                                    isFound.isPresent()
                                            ? "a row there has one of its keys"
                                            : "the files are unreadable, or have too many rows to search"));
        }
    }

    /**
     * The snapshots of a commit share its time, and one of them can append the rows that another removes. Of the oldest
     * commit, that other may have expired.
     */
    private Predicate<FileEntry> mayHoldOlderRows() {
        Set<Long> copyingTimes = head.line().stream()
                .filter(snapshot -> mayCopyRows(snapshot.lineage()))
                .map(ListedSnapshot::timestampMs)
                .collect(Collectors.toSet());
        long unknownThroughMs = head.line().stream()
                .findFirst()
                .filter(oldest -> oldest.id() > 1)
                .map(ListedSnapshot::timestampMs)
                .orElse(Long.MIN_VALUE);
        return data -> head.snapshot(data.getAddedSnapshot())
                .map(ListedSnapshot::timestampMs)
                .map(timeMs -> timeMs <= unknownThroughMs || copyingTimes.contains(timeMs))
                .orElse(true);
    }

    /** A streaming writer's upsert removes no data file, but a batch that overwrites can carry the same keys. */
    private static boolean mayCopyRows(Lineage commit) {
        return commit.restoredId().isPresent()
                || commit.needsListedParent()
                || (commit.shownOperation() != Operation.APPEND && !commit.hasWriterMarker());
    }

    private DeleteTargets files() {
        return new DeleteTargets(scan -> tables.files(table(), scan), head.snapshotId());
    }

    private TableRef table() {
        return TableRef.byId(head.table());
    }
}
