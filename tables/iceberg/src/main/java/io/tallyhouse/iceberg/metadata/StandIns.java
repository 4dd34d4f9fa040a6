package io.tallyhouse.iceberg.metadata;

import com.google.common.hash.Hashing;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Snapshot;
import java.util.ArrayList;
import java.util.List;

/**
 * Shows the last commits of streaming writers after they have expired, or the table has been replaced. A recovering writer walks parents until it
 * finds its marker, so each is hung below the oldest listed ancestor, as a snapshot that changes and holds nothing.
 *
 * <p>History has a gap there, and no client may walk across it unaware. So a stand-in has an id that no scan or commit
 * can have started from, that id changes when the gap grows, and the oldest stand-in's parent does not exist. Nor is it
 * older than the snapshot above it, or a search by time would take the history for whole.
 */
final class StandIns {
    private StandIns() {}

    /** The stand-ins for the markers from before a snapshot whose parent is not listed, and then that snapshot. */
    static List<ListedSnapshot> below(TableId table, ListedSnapshot oldest, List<Snapshot> markers) {
        List<ListedSnapshot> shown = new ArrayList<>();
        // Nothing is missing before a replacement, so a walk may end there.
        long parentId = oldest.shownParent() == 0 ? 0 : id(table, 0, oldest.id());
        for (Snapshot marker : markers) {
            if (marker.getId() < oldest.id()) {
                Snapshot empty = Snapshot.newBuilder()
                        .setId(marker.getId())
                        .setTimestampMs(oldest.timestampMs())
                        .setOperation(Operation.REPLACE)
                        .setSchemaId(oldest.schemaId())
                        .putAllSummary(marker.getSummaryMap())
                        .putSummary("tallyhouse.stands-in-for", Long.toString(SnapshotIds.shown(marker)))
                        .build();
                long id = id(table, marker.getId(), oldest.id());
                shown.add(ListedSnapshot.of(empty).shownAs(id, parentId, ListedSnapshot.Guise.STAND_IN));
                parentId = id;
            }
        }
        shown.add(shown.isEmpty() && !oldest.lineage().needsListedParent() ? oldest : oldest.withParent(parentId));
        return shown;
    }

    private static long id(TableId table, long markerId, long oldestId) {
        long hash = Hashing.murmur3_128()
                .newHasher()
                .putLong(table.serial())
                .putLong(markerId)
                .putLong(oldestId)
                .hash()
                .asLong();
        return (hash & Long.MAX_VALUE) | SnapshotIds.MIN_ALIAS;
    }
}
