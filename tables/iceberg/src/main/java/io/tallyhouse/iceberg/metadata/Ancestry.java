package io.tallyhouse.iceberg.metadata;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Engines walk a snapshot's parents to check for conflicts, to list changes, and to find a streaming writer's last
 * commit. Where our one line of history would mislead such a walk, they are shown other parents or summaries.
 */
final class Ancestry {
    private Ancestry() {}

    /** The listed snapshots as engines see them, each after its parent. */
    static List<ListedSnapshot> of(TableListing listing) {
        List<ListedSnapshot> listed = new ArrayList<>(listing.tagged());
        listed.addAll(listing.line());
        List<ListedSnapshot> newestFirst = new ArrayList<>(listed.size());
        long undoneAbove = Long.MAX_VALUE;
        long nextAncestor = listing.snapshotId();
        for (int index = listed.size() - 1; index >= 0; index--) {
            ListedSnapshot snapshot = listed.get(index);
            Lineage lineage = snapshot.lineage();
            ListedSnapshot shown = snapshot;
            if (snapshot.id() > undoneAbove) {
                shown = snapshot.undone();
            } else {
                undoneAbove = lineage.restoredId().orElse(undoneAbove);
            }
            boolean isAncestor = snapshot.id() == nextAncestor;
            if (index > 0 && listed.get(index - 1).id() == snapshot.parentId()) {
                newestFirst.add(shown.withParent(listed.get(index - 1).shownId()));
                nextAncestor = isAncestor ? snapshot.parentId() : nextAncestor;
            } else {
                boolean hidesHistory = isAncestor
                        && snapshot.parentId() == 0
                        && snapshot.shownParent() != 0
                        && snapshot.id() > listing.line().getFirst().id();
                newestFirst.addAll(StandIns.below(
                                listing.table(), shown, isAncestor ? listing.writerMarkers() : List.of(), hidesHistory)
                        .reversed());
            }
        }
        Collections.reverse(newestFirst);
        return newestFirst;
    }
}
