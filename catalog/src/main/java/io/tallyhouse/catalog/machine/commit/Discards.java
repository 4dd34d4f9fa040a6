package io.tallyhouse.catalog.machine.commit;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.retention.SnapshotHistory;
import io.tallyhouse.catalog.machine.retention.TableTimers;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ScannedRow;
import io.tallyhouse.catalog.protocol.tables.EventIdsHead;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.Summaries;
import io.tallyhouse.model.catalog.Totals;
import io.tallyhouse.model.upgrade.Change;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What restores and emptyings have taken from a table with {@link EventIds}. Each leaves a row, which lasts as long as any
 * earlier id. One of these answers for one state of the table.
 */
final class Discards {
    private final TableView table;
    private final Map<Long, Boolean> judged = new HashMap<>();

    Discards(TableView table) {
        this.table = table;
    }

    /** Whether the head builds on what this snapshot added. One above the head is still being written. */
    boolean spare(long snapshotId) {
        return snapshotId <= table.head().getSnapshotId()
                && (snapshotId >= lastIn(table) || judged.computeIfAbsent(snapshotId, this::leadBackTo));
    }

    static void requireNoneAfter(TableView table, long snapshotId) {
        if (lastIn(table) > snapshotId || table.snapshotIds().isSkipped(snapshotId)) {
            throw Failure.CONFLICT.because("the commit conflicts: the table has lost events that it takes for landed");
        }
    }

    /** A commit is judged whole, since an engine's overwrite may pass through an empty snapshot. */
    static void afterSnapshot(TableEdit table, Commit commit, Snapshot snapshot, boolean endsCommit) {
        if (!table.row.hasEventIds() || (!endsCommit && table.has(Change.EVENT_ID_LANDINGS))) {
            return;
        }
        long base = Summaries.builtOn(snapshot);
        if (base != snapshot.getId() - 1) {
            note(table, snapshot.getId(), Longs.toByteArray(base));
        } else if (table.has(Change.EVENT_ID_LANDINGS) && emptiesWhatItRead(table, commit, snapshot)) {
            note(
                    table,
                    snapshot.getId(),
                    Bytes.concat(Longs.toByteArray(base), Longs.toByteArray(commit.getReadSnapshotId())));
        }
    }

    /** The files that were appended since its read stay, as if they had come after it. */
    private static boolean emptiesWhatItRead(TableView table, Commit commit, Snapshot snapshot) {
        long read = commit.getReadSnapshotId();
        boolean keepsNoRow = snapshot.getAdded().getDataFiles() == 0
                || Long.toString(read).equals(snapshot.getSummaryOrDefault(Summaries.EMPTIED, ""));
        if (!keepsNoRow
                || snapshot.getOperation() == Operation.REPLACE
                || snapshot.getRemoved().getDataFiles() == 0
                || !commit.hasReadSnapshotId()
                || read < lastIn(table)
                || !SnapshotHistory.isReadable(table, read)) {
            return false;
        }
        Totals had = SnapshotHistory.snapshot(table, read).getTotals();
        return had.getDataFiles() == snapshot.getRemoved().getDataFiles()
                && had.getRecords() == snapshot.getRemoved().getRecords();
    }

    /** @param link the snapshot on which it builds, and then the last one whose rows it has removed, if it says */
    private static void note(TableEdit table, long snapshotId, byte[] link) {
        EventIdsHead.Builder ids = table.row.getEventIdsBuilder().setLastRestart(snapshotId);
        table.put(key(table, snapshotId), link);
        TableTimers.deleteRowAt(table, ids.getUntilMs(), key(table, snapshotId));
    }

    private boolean leadBackTo(long snapshotId) {
        long base = table.head().getSnapshotId();
        while (base > snapshotId) {
            List<ScannedRow> newest =
                    table.take(key(table, base).bytes(), key(table, snapshotId).bytes(), 1);
            if (newest.isEmpty()) {
                return true;
            }
            ByteBuffer link = ByteBuffer.wrap(newest.getFirst().value());
            base = link.getLong();
            if (link.hasRemaining() && link.getLong() >= snapshotId) {
                return false;
            }
        }
        return base == snapshotId;
    }

    private static long lastIn(TableView table) {
        return table.row.getEventIds().getLastRestart();
    }

    private static Key key(TableView table, long snapshotId) {
        return table.key(RowKind.EVENT_ID_RESTART).addLong(~snapshotId);
    }
}
