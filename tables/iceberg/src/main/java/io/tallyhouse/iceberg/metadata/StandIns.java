package io.tallyhouse.iceberg.metadata;

import com.google.common.hash.Hashing;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.Totals;
import java.util.ArrayList;
import java.util.List;

/**
 * Shows the last commits of streaming writers after they have expired, or the table has been replaced. A recovering writer walks parents until it
 * finds its marker, so each is hung below the oldest listed ancestor, as a snapshot that changes and holds nothing.
 *
 * <p>History has a gap there, and no client may walk across it unaware. So a stand-in has an id that no scan or commit
 * can have started from, that id changes when the gap grows, and the oldest stand-in's parent does not exist. Nor is it
 * older than the snapshot above it, or a search by time would take the history for whole.
 *
 * <p>A stream that finds a gap begins after it. So retained history that a replacement hides has a stand-in too, which fails its reader.
 */
public final class StandIns {
    private static final String STANDS_IN_FOR = "tallyhouse.stands-in-for";

    private StandIns() {}

    /** The stand-ins for the markers from before a snapshot whose parent is not listed, and then that snapshot. */
    static List<ListedSnapshot> below(
            TableId table, ListedSnapshot oldest, List<Snapshot> markers, boolean hidesHistory) {
        List<ListedSnapshot> shown = new ArrayList<>();
        // Nothing is missing before a replacement, so a walk may end there.
        long parentId = oldest.shownParent() == 0 ? 0 : id(table, 0, oldest.id());
        for (Snapshot marker : markers) {
            if (marker.getId() < oldest.id()) {
                Snapshot empty = beside(oldest, marker.getId())
                        .setOperation(Operation.REPLACE)
                        .putAllSummary(marker.getSummaryMap())
                        .putSummary(STANDS_IN_FOR, Long.toString(SnapshotIds.shown(marker)))
                        .build();
                long id = id(table, marker.getId(), oldest.id());
                shown.add(ListedSnapshot.of(empty).shownAs(id, parentId, ListedSnapshot.Guise.STAND_IN));
                parentId = id;
            }
        }
        if (hidesHistory) {
            Totals oneFile = Totals.newBuilder().setDataFiles(1).setRecords(1).build();
            Snapshot append = beside(oldest, oldest.id() - 1)
                    .setOperation(Operation.APPEND)
                    .setAdded(oneFile)
                    .setTotals(oneFile)
                    .putSummary(STANDS_IN_FOR, Long.toString(oldest.shownParent()))
                    .build();
            long id = unreadableId(table, oldest.id());
            shown.add(ListedSnapshot.of(append).shownAs(id, parentId, ListedSnapshot.Guise.UNREADABLE));
            parentId = id;
        }
        shown.add(shown.isEmpty() && !oldest.lineage().needsListedParent() ? oldest : oldest.withParent(parentId));
        return shown;
    }

    public static long unreadableId(TableId table, long replacementId) {
        return id(table, -1, replacementId);
    }

    private static Snapshot.Builder beside(ListedSnapshot oldest, long id) {
        return Snapshot.newBuilder()
                .setId(id)
                .setTimestampMs(oldest.timestampMs())
                .setSchemaId(oldest.schemaId());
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
