package io.tallyhouse.catalog.machine.retention;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.protocol.tables.RestorePoint;
import io.tallyhouse.catalog.protocol.tables.RestorePointsRow;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.Summaries;
import io.tallyhouse.model.upgrade.Change;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The snapshots before statements that removed rows. Each waits in a list until the count would expire it, and then becomes one
 * of the {@link RestorePoints}. So a table that never reaches its count holds nothing more. See journal/design/undoing.md.
 */
public final class UndoPoints {
    /** A model that merges every minute must neither grow what each load lists, nor push out a large mistake. */
    static final int MAX_POINTS = 100;

    private UndoPoints() {}

    public static void afterSnapshot(TableEdit table, long parentId, SnapshotDraft draft, Snapshot snapshot) {
        long rows = snapshot.getRemoved().getRecords()
                + snapshot.getAdded().getPositionDeletes()
                + snapshot.getAdded().getEqualityDeletes();
        if (rows == 0 || parentId == 0 || !isStatement(table, draft, snapshot) || !table.has(Change.UNDO_POINTS)) {
            return;
        }
        List<RestorePoint> waiting = new ArrayList<>(waiting(table));
        waiting.add(RestorePoint.newBuilder()
                .setSnapshotId(parentId)
                .setRowsAtStake(atStake(table, snapshot, rows))
                .build());
        surplus(waiting).ifPresent(waiting::remove);
        store(table, waiting);
    }

    /** The point to give up if there are too many: the oldest of those with the fewest rows at stake, but never the newest. */
    static Optional<RestorePoint> surplus(List<RestorePoint> points) {
        List<RestorePoint> undoing =
                points.stream().filter(point -> point.getRowsAtStake() > 0).toList();
        return undoing.size() <= MAX_POINTS
                ? Optional.empty()
                : undoing.stream().limit(MAX_POINTS).min(Comparator.comparingLong(RestorePoint::getRowsAtStake));
    }

    /** Takes those below a new floor off the list, and returns the ones that their age has not expired already. */
    static List<RestorePoint> takeBelow(TableEdit table, long floor) {
        if (table.row.getNextUndoPoint() == 0 || table.row.getNextUndoPoint() >= floor) {
            return List.of();
        }
        List<RestorePoint> all = waiting(table);
        store(
                table,
                all.stream().filter(point -> point.getSnapshotId() >= floor).toList());
        return all.stream()
                .filter(point -> point.getSnapshotId() < floor
                        && point.getSnapshotId() >= table.head().getFloor())
                .toList();
    }

    /** A statement that rewrites a file removes all its rows, and only the statement knows how many it put back. */
    private static long atStake(TableView table, Snapshot snapshot, long removed) {
        Long stated = Longs.tryParse(snapshot.getSummaryOrDefault(Summaries.CHANGED_ROWS, ""));
        return stated != null && table.has(Change.STATED_DISCARDS) ? Math.clamp(stated, 1, removed) : removed;
    }

    /** A stream's upserts, a program's own commits and the expiry of rows are no mistakes that anyone would look for. */
    private static boolean isStatement(TableView table, SnapshotDraft draft, Snapshot snapshot) {
        return draft.getOperation() != Operation.REPLACE
                && (draft.containsSummary(Summaries.QUERY_ID)
                        || (Expiry.hasDefaultCount(table)
                                && draft.getWriterId().isEmpty()
                                && (draft.getAlias() != 0
                                        || Summaries.restoredId(snapshot).isPresent())));
    }

    private static List<RestorePoint> waiting(TableView table) {
        return table.row.getNextUndoPoint() == 0
                ? List.of()
                : table.require(table.key(RowKind.UNDO_POINTS), RestorePointsRow.parser())
                        .getPointsList();
    }

    private static void store(TableEdit table, List<RestorePoint> waiting) {
        if (waiting.isEmpty()) {
            table.row.clearNextUndoPoint();
            table.delete(table.key(RowKind.UNDO_POINTS));
        } else {
            table.row.setNextUndoPoint(waiting.getFirst().getSnapshotId());
            table.put(
                    table.key(RowKind.UNDO_POINTS),
                    RestorePointsRow.newBuilder().addAllPoints(waiting).build());
        }
    }
}
