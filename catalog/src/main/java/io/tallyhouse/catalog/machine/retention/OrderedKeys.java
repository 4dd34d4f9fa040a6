package io.tallyhouse.catalog.machine.retention;

import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.tables.SnapshotRow;
import io.tallyhouse.model.catalog.IdLine;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Most request keys carry a time, and come in its order. Such a key needs no row of its own: it lies in its snapshot's,
 * and those rows are then sorted by key as well as by id.
 */
final class OrderedKeys {
    /** One key from a clock that runs further ahead would put all others out of order until then. */
    private static final long MOST_AHEAD_MS = 1_000;

    private final TableView table;

    /** The keys of one request are close in time, so their searches read the same rows. */
    private final Map<Long, SnapshotRow> read = new HashMap<>();

    OrderedKeys(TableView table) {
        this.table = table;
    }

    static boolean isInOrder(TableView table, long keyTimeMs) {
        return table.follows(CommandRules.RELEASE_0_2)
                && keyTimeMs > table.row.getNewestOrderedKeyMs()
                && keyTimeMs <= table.now.wallTimeMs() + MOST_AHEAD_MS;
    }

    /** The only row that can hold a key of this time. The search starts at the head, where such keys mostly belong. */
    @Nullable
    SnapshotRow mayHold(long keyTimeMs) {
        if (keyTimeMs == 0 || keyTimeMs > table.row.getNewestOrderedKeyMs()) {
            return null;
        }
        IdLine ids = table.snapshotIds();
        long low = Math.max(1, table.row.getPurgedBelow());
        long high = table.head().getSnapshotId();
        for (long count = 2; ids.firstOfLast(count, high) >= low; count *= 2) {
            long earlier = ids.firstOfLast(count, high);
            if (isBefore(earlier, keyTimeMs)) {
                low = earlier + 1;
            } else {
                high = earlier;
            }
        }
        return row(ids.next(SnapshotHistory.newestMatching(table, low, high - 1, id -> isBefore(id, keyTimeMs))));
    }

    private boolean isBefore(long snapshotId, long keyTimeMs) {
        return row(snapshotId).getNewestOrderedKeyMs() < keyTimeMs;
    }

    private SnapshotRow row(long snapshotId) {
        return read.computeIfAbsent(snapshotId, id -> SnapshotHistory.row(table, id));
    }
}
