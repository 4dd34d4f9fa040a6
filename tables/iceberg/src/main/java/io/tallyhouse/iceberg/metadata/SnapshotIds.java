package io.tallyhouse.iceberg.metadata;

import io.tallyhouse.model.catalog.Snapshot;
import org.jspecify.annotations.Nullable;

/** Iceberg's snapshot ids: ours for a snapshot that we made, and the engine's alias otherwise. */
public final class SnapshotIds {
    /** Our own ids never count this far, from 1 or from a gap. One random id in two billion lies so near. */
    public static final long MIN_ALIAS = 1L << 32;

    private SnapshotIds() {}

    public static long shown(long snapshotId, long alias) {
        return alias == 0 ? snapshotId : alias;
    }

    public static long shown(Snapshot snapshot) {
        return shown(snapshot.getId(), snapshot.getAlias());
    }

    /** Our id of the snapshot before it, or zero. */
    static long parent(Snapshot snapshot) {
        return snapshot.getId() - snapshot.getSkippedIds() - 1;
    }

    /** Whether engines are shown no history before it, as after Iceberg's own create-or-replace. */
    public static boolean startsAfresh(Snapshot snapshot) {
        return snapshot.getView().getReplacesTable() && !snapshot.getView().getKeepsHistory();
    }

    public static @Nullable Long shownParent(Snapshot snapshot) {
        long parentId = parent(snapshot);
        return parentId == 0 || startsAfresh(snapshot) ? null : shown(parentId, snapshot.getParentAlias());
    }
}
