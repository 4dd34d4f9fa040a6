package io.tallyhouse.iceberg.metadata;

import io.tallyhouse.model.catalog.Snapshot;
import org.jspecify.annotations.Nullable;

/** Iceberg's snapshot ids: ours for a snapshot that we made, and the engine's alias otherwise. */
public final class SnapshotIds {
    /** Our own ids stay below this, and one random id in two billion does. */
    public static final long MIN_ALIAS = 1L << 32;

    private SnapshotIds() {}

    public static long shown(long snapshotId, long alias) {
        return alias == 0 ? snapshotId : alias;
    }

    public static long shown(Snapshot snapshot) {
        return shown(snapshot.getId(), snapshot.getAlias());
    }

    public static @Nullable Long shownParent(Snapshot snapshot) {
        return snapshot.getId() == 1 || snapshot.getView().getReplacesTable()
                ? null
                : shown(snapshot.getId() - 1, snapshot.getParentAlias());
    }
}
