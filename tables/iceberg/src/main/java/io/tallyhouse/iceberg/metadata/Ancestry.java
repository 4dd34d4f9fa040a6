package io.tallyhouse.iceberg.metadata;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Engines walk a snapshot's parents to check for conflicts, to list changes, and to find a streaming writer's last
 * commit. Where our one line of history would mislead such a walk, they are shown other parents or summaries.
 */
final class Ancestry {
    private final TableListing listing;
    private long undoneAbove = Long.MAX_VALUE;
    private long nextAncestor;

    private Ancestry(TableListing listing) {
        this.listing = listing;
        this.nextAncestor = listing.snapshotId();
    }

    /** The listed snapshots as engines see them, each after its parent. */
    static List<Stretch> of(TableListing listing) {
        List<Stretch> stretches = new ArrayList<>();
        if (!listing.tagged().isEmpty()) {
            stretches.add(new Stretch(listing.tagged()));
        }
        stretches.addAll(listing.line().stretches());
        Ancestry walk = new Ancestry(listing);
        for (int index = stretches.size() - 1; index >= 0; index--) {
            stretches.set(index, walk.shown(stretches.get(index), index == 0 ? null : stretches.get(index - 1)));
        }
        return stretches;
    }

    private Stretch shown(Stretch stretch, @Nullable Stretch before) {
        PackedBlock block = stretch.block();
        if (block != null && before != null && isShownUnchanged(block, before)) {
            nextAncestor = nextAncestor == block.lastId ? block.parentId : nextAncestor;
            return stretch;
        }
        List<ListedSnapshot> snapshots = stretch.snapshots();
        List<ListedSnapshot> newestFirst = new ArrayList<>(snapshots.size());
        for (int index = snapshots.size() - 1; index >= 0; index--) {
            Stretch earlier = index == 0 ? before : new Stretch(snapshots.subList(0, index));
            add(snapshots.get(index), earlier, newestFirst);
        }
        return new Stretch(newestFirst.reversed());
    }

    private boolean isShownUnchanged(PackedBlock block, Stretch before) {
        return block.isPlainChain
                && (block.lastId <= undoneAbove || !block.hasWriterMarker)
                && block.parentId == before.lastId()
                && block.shownParent == before.lastShownId();
    }

    private void add(ListedSnapshot snapshot, @Nullable Stretch before, List<ListedSnapshot> newestFirst) {
        ListedSnapshot shown = snapshot;
        if (snapshot.id() > undoneAbove) {
            shown = snapshot.undone();
        } else {
            undoneAbove = snapshot.lineage().restoredId().orElse(undoneAbove);
        }
        boolean isAncestor = snapshot.id() == nextAncestor;
        if (before != null && before.lastId() == snapshot.parentId()) {
            newestFirst.add(shown.withParent(before.lastShownId()));
            nextAncestor = isAncestor ? snapshot.parentId() : nextAncestor;
        } else {
            boolean hidesHistory = isAncestor
                    && snapshot.parentId() == 0
                    && snapshot.shownParent() != 0
                    && snapshot.id() > listing.line().firstId();
            newestFirst.addAll(StandIns.below(
                            listing.table(), shown, isAncestor ? listing.writerMarkers() : List.of(), hidesHistory)
                    .reversed());
        }
    }
}
