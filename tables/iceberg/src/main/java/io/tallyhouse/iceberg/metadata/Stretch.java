package io.tallyhouse.iceberg.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some snapshots that a document shows one after another. There is at least one.
 *
 * @param block set if they are just that block's, unchanged. Looking at any of them may then unpack it
 */
record Stretch(List<ListedSnapshot> snapshots, @Nullable PackedBlock block) {
    Stretch(List<ListedSnapshot> snapshots) {
        this(snapshots, null);
    }

    long lastId() {
        return block == null ? snapshots.getLast().id() : block.lastId;
    }

    long shownId(int index) {
        return block == null ? snapshots.get(index).shownId() : block.get(PackedBlock.Column.SHOWN_ID, index);
    }

    long lastShownId() {
        return shownId(snapshots.size() - 1);
    }
}
