package io.tallyhouse.iceberg.metadata;

import com.google.common.hash.Hashing;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Snapshot;
import java.util.ArrayList;
import java.util.List;

/**
 * Shows the last commits of streaming writers after they have expired. A recovering writer walks parents until it
 * finds its marker, so each is hung below the oldest retained snapshot, as a snapshot that changes and holds nothing.
 *
 * <p>History has a gap there, and no client may walk across it unaware. So a stand-in has an id that no scan or commit
 * can have started from, that id changes when the gap grows, and the oldest stand-in's parent does not exist.
 */
final class StandIns {
    private StandIns() {}

    /** The line with the stand-ins before it. */
    static List<ListedSnapshot> before(TableId table, List<ListedSnapshot> line, List<Snapshot> markers) {
        if (line.isEmpty() || line.getFirst().shownParentId() == null) {
            return line;
        }
        ListedSnapshot oldest = line.getFirst();
        List<ListedSnapshot> shown = new ArrayList<>();
        long parentId = id(table, 0, oldest.id());
        for (Snapshot marker : markers) {
            if (marker.getId() < oldest.id()) {
                Snapshot empty = Snapshot.newBuilder()
                        .setId(marker.getId())
                        .setTimestampMs(marker.getTimestampMs())
                        .setOperation(Operation.REPLACE)
                        .setSchemaId(oldest.schemaId())
                        .putAllSummary(marker.getSummaryMap())
                        .putSummary("tallyhouse.stands-in-for", Long.toString(SnapshotIds.shown(marker)))
                        .build();
                long id = id(table, marker.getId(), oldest.id());
                shown.add(ListedSnapshot.of(table, empty, PromisedNames.EMPTY_LIST)
                        .withIds(id, parentId));
                parentId = id;
            }
        }
        if (shown.isEmpty()) {
            return line;
        }
        shown.add(oldest.withIds(oldest.shownId(), parentId));
        shown.addAll(line.subList(1, line.size()));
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
