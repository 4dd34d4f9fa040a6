package io.tallyhouse.catalog.machine.files;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.StepBudget;
import io.tallyhouse.catalog.protocol.tables.Emptying;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.Rows;
import java.util.List;

/**
 * Removes all of a snapshot's files at once, however many they are. The commit only leaves a note in the table's row, through
 * which readers {@linkplain #seen see} the entries. Tidying then marks the chunks as any other removal does, and drops the note.
 */
public final class Emptyings {
    /** Every commit writes them. */
    private static final int MOST_UNMARKED = 16;

    private Emptyings() {}

    public static void requireRoom(TableView table) {
        if (table.row.getEmptyingsCount() >= MOST_UNMARKED) {
            throw Failure.UNAVAILABLE.because("the table is still recording the last times that it was emptied");
        }
    }

    /** The files must all have been sealed. */
    public static void begin(TableEdit table, long snapshotId, long addedThrough, long files) {
        table.row
                .addEmptyings(Emptying.newBuilder().setSnapshotId(snapshotId).setAddedThrough(addedThrough))
                .clearUnmarkedFrom();
        ChunkRows.countRemoved(table, files, snapshotId);
        table.tidySoon();
    }

    public static boolean areUnmarked(TableView table) {
        return table.row.getEmptyingsCount() > 0;
    }

    /** The snapshot has no file that was added up to the one returned. */
    public static long emptiedThrough(TableView table, long snapshotId) {
        long through = 0;
        for (Emptying emptying : table.row.getEmptyingsList()) {
            through = emptying.getSnapshotId() <= snapshotId ? emptying.getAddedThrough() : through;
        }
        return through;
    }

    /** The entry as it will be once its chunk has been marked. */
    static StoredEntry seen(TableView table, StoredEntry stored) {
        for (int index = 0; index < table.row.getEmptyingsCount() && stored.isLive(); index++) {
            Emptying emptying = table.row.getEmptyings(index);
            if (stored.addedSnapshot() <= emptying.getAddedThrough()) {
                return stored.removedBy(emptying.getSnapshotId());
            }
        }
        return stored;
    }

    /** It leaves some of the budget only if nothing is left to mark. */
    public static void mark(TableEdit table, StepBudget budget) {
        if (!areUnmarked(table) || budget.isSpent()) {
            return;
        }
        ColumnSums sums = new ColumnSums(ColumnSums.stored(table));
        Key from = table.key(RowKind.LIVE).add(table.row.getUnmarkedFrom().toByteArray());
        try (Rows.Cursor rows = table.scan(from.bytes(), table.key(RowKind.LIVE).end())) {
            for (; rows.valid() && !budget.isSpent(); rows.next()) {
                budget.spend(StepBudget.FILE + mark(table, Chunk.liveAt(rows), sums));
            }
            if (rows.valid()) {
                table.row.setUnmarkedFrom(ByteString.copyFrom(Key.tail(rows.key(), Key.TABLE_PREFIX_BYTES)));
            } else {
                table.row.clearEmptyings().clearUnmarkedFrom();
            }
        }
        sums.store(table);
    }

    private static int mark(TableEdit table, Chunk chunk, ColumnSums sums) {
        List<StoredEntry> removed = chunk.live().stream()
                .map(entry -> seen(table, entry))
                .filter(entry -> !entry.isLive())
                .toList();
        if (!removed.isEmpty()) {
            removed.forEach(sums::subtract);
            ChunkRows.mark(table, chunk, removed);
        }
        return removed.size();
    }
}
