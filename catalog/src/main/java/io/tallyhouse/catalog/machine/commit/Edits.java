package io.tallyhouse.catalog.machine.commit;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.machine.files.ChangeCursor;
import io.tallyhouse.catalog.machine.files.EntryKeys;
import io.tallyhouse.catalog.machine.files.EntrySketch;
import io.tallyhouse.catalog.machine.files.FileChoice;
import io.tallyhouse.catalog.machine.files.StoredEntry;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.retention.SnapshotHistory;
import io.tallyhouse.catalog.machine.retention.Upgrades;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.EditCheck;
import java.util.List;
import java.util.Optional;

/**
 * An edit is a snapshot whose writer decided by what the table held: any but a blind append or a replace. Each names the
 * one before it, so looking through them costs nothing for the appends in between.
 */
public final class Edits {
    /** Past this many edits and files, an overlap is assumed. */
    private static final int MAX_STEPS = 20_000;

    /** A long filter gives up sooner, since all shards' reads share a few threads. */
    private static final int MAX_COST = 200_000;

    private Edits() {}

    static void requireNoneAfter(TableView table, long snapshotId) {
        requireSnapshot(table, snapshotId);
        long last = table.follows(CommandRules.RELEASE_0_3) ? lastPossible(table) : table.row.getLastEdit();
        if (last > snapshotId) {
            throw Failure.CONFLICT.because(
                    "the commit conflicts: snapshot %d edited the table after snapshot %d".formatted(last, snapshotId));
        }
    }

    /**
     * Only a query may call it: replicas of different versions could judge a filter differently.
     *
     * @param read the files that the writer would have read; empty for all
     */
    public static EditCheck check(TableView table, long afterSnapshot, Optional<FileChoice> read) {
        requireSnapshot(table, afterSnapshot);
        long last = lastPossible(table);
        boolean isUnknown =
                table.snapshotIds().isSkipped(afterSnapshot) || afterSnapshot < Upgrades.lastEarlierSnapshot(table);
        return EditCheck.newBuilder()
                .setThroughSnapshot(Math.max(afterSnapshot, last))
                .setOverlaps(isUnknown
                        || (last > afterSnapshot && (read.isEmpty() || overlap(table, afterSnapshot, read.get()))))
                .build();
    }

    /** 0.1.0 kept no note of its edits, and no row says whether it or the next release made a snapshot. */
    private static long lastPossible(TableView table) {
        return Math.max(table.row.getLastEdit(), Upgrades.lastEarlierSnapshot(table));
    }

    private static boolean overlap(TableView table, long afterSnapshot, FileChoice read) {
        int maxSteps = Math.min(MAX_STEPS, MAX_COST / read.cost());
        int steps = 0;
        for (long edit = table.row.getLastEdit();
                edit > afterSnapshot;
                edit = SnapshotHistory.row(table, edit).getPreviousEdit()) {
            // The entries that an edit removed last only as long as the snapshot before it.
            if (edit <= table.head().getFloor() || ++steps >= maxSteps) {
                return true;
            }
            for (ChangeScan.Direction direction : List.of(ChangeScan.Direction.ADDED, ChangeScan.Direction.REMOVED)) {
                try (ChangeCursor changes = new ChangeCursor(table, direction, Longs.toByteArray(edit), edit)) {
                    for (ChangeCursor.Change change = changes.next(); change != null; change = changes.next()) {
                        if (++steps >= maxSteps || wants(read, change.entry())) {
                            return true;
                        }
                    }
                    if (changes.pausedAt() != null) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private static boolean wants(FileChoice read, StoredEntry entry) {
        return read.skip(EntryKeys.partitionPrefix(entry.key())) == null
                && read.wants(EntrySketch.of(entry.encoded(), read.fieldIds()));
    }

    private static void requireSnapshot(TableView table, long snapshotId) {
        if (snapshotId > table.head().getSnapshotId()) {
            throw Failure.INVALID.because("the table has no snapshot " + snapshotId);
        }
    }
}
