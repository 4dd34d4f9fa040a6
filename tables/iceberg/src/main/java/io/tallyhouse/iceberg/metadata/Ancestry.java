package io.tallyhouse.iceberg.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Engines walk a snapshot's parents to check for conflicts, to list changes, and to find a streaming writer's last
 * commit. Where our one line of history would mislead such a walk, they are shown other parents or summaries.
 */
final class Ancestry {
    private Ancestry() {}

    /** The listed snapshots as engines see them, each after its parent. */
    static List<ListedSnapshot> of(TableListing listing) {
        List<ListedSnapshot> listed = Stream.concat(listing.tagged().stream(), listing.line().stream())
                .toList();
        Map<Long, Long> shownIds =
                listed.stream().collect(Collectors.toMap(ListedSnapshot::id, ListedSnapshot::shownId));
        List<ListedSnapshot> newestFirst = new ArrayList<>();
        long undoneAbove = Long.MAX_VALUE;
        long nextAncestor = listing.snapshotId();
        for (ListedSnapshot snapshot : listed.reversed()) {
            Lineage lineage = snapshot.lineage();
            ListedSnapshot shown = snapshot;
            if (snapshot.id() > undoneAbove) {
                shown = snapshot.undone();
            } else {
                undoneAbove = lineage.restoredId().orElse(undoneAbove);
            }
            boolean isAncestor = snapshot.id() == nextAncestor;
            Long parent = shownIds.get(lineage.parentId());
            if (parent != null) {
                newestFirst.add(shown.withParent(parent));
                nextAncestor = isAncestor ? lineage.parentId() : nextAncestor;
            } else {
                newestFirst.addAll(
                        StandIns.below(listing.table(), shown, isAncestor ? listing.writerMarkers() : List.of())
                                .reversed());
            }
        }
        return newestFirst.reversed();
    }
}
