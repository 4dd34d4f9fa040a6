package io.tallyhouse.catalog.machine.retention;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.files.Chunk;
import io.tallyhouse.catalog.machine.files.ChunkRows;
import io.tallyhouse.catalog.machine.files.ChunkWriter;
import io.tallyhouse.catalog.machine.files.Emptyings;
import io.tallyhouse.catalog.machine.files.StoredEntry;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ScannedRow;
import io.tallyhouse.catalog.machine.rows.StepBudget;
import io.tallyhouse.catalog.protocol.tables.Tombstone;
import io.tallyhouse.replication.Rows;
import java.util.Collection;
import java.util.List;

/** Takes a dropped table apart in small steps. Its pins keep their snapshots, and nothing else. */
public final class DroppedTables {
    private DroppedTables() {}

    public static void tidy(TableEdit table, StepBudget budget) {
        if (phase(table) == Tombstone.Phase.RELEASING_TAGS) {
            Collection<Long> tagged = table.definition().getTagsMap().values();
            tagged.forEach(snapshotId -> HeldSnapshots.adjust(table, snapshotId, 0, -1));
            RestorePoints.releaseBelow(table, Long.MAX_VALUE);
            budget.spend(tagged.size());
            enter(table, Tombstone.Phase.RETIRING_FILES);
        }
        Emptyings.mark(table, budget);
        if (phase(table) == Tombstone.Phase.RETIRING_FILES && !budget.isSpent()) {
            retireFiles(table, budget);
        }
    }

    static void startErasing(TableEdit table) {
        enter(table, Tombstone.Phase.ERASING_ROWS);
        table.tidySoon();
    }

    public static boolean isErasing(TableView table) {
        return phase(table) == Tombstone.Phase.ERASING_ROWS;
    }

    /** The table's own row goes last, so that this resumes after a crash. */
    public static void erase(TableEdit table, StepBudget budget) {
        int limit = budget.left();
        byte[] end = Key.ofTable(table.id.tenant(), table.id.serial()).end();
        List<ScannedRow> rows =
                table.take(resumeKey(table, table.key(RowKind.TABLE).end()), end, limit);
        rows.forEach(table::delete);
        budget.spend(rows.size());
        if (rows.size() < limit) {
            table.erase();
        } else if (!rows.isEmpty()) {
            resumeAt(table, rows.getLast().key());
        }
    }

    private static void retireFiles(TableEdit table, StepBudget budget) {
        new ChunkWriter(table).settle();
        Key live = table.key(RowKind.LIVE);
        try (Rows.Cursor rows = table.scan(resumeKey(table, live.bytes()), live.end())) {
            for (; rows.valid() && !budget.isSpent(); rows.next()) {
                budget.spend(retire(table, Chunk.liveAt(rows)));
                resumeAt(table, rows.key());
            }
        }
        if (!budget.isSpent()) {
            enter(table, Tombstone.Phase.AWAITING_SWEEP);
        }
    }

    /** Returns what it cost. */
    private static int retire(TableEdit table, Chunk chunk) {
        long end = table.head().getSnapshotId() + 1;
        List<StoredEntry> files = chunk.live();
        long held = HeldSnapshots.newestIn(table, files.getFirst().addedSnapshot(), end)
                .orElse(0);
        int cost = ChunkRows.discard(table, chunk, 0, held);
        ChunkRows.remove(
                table,
                files.stream()
                        .filter(file -> file.addedSnapshot() <= held)
                        .map(file -> file.removedBy(end))
                        .toList());
        return held == 0 ? cost : cost + StepBudget.together(files.size());
    }

    private static Tombstone.Phase phase(TableView table) {
        return table.row.getTombstone().getPhase();
    }

    private static void enter(TableEdit table, Tombstone.Phase phase) {
        table.row.getTombstoneBuilder().setPhase(phase).clearResumeKey();
    }

    private static byte[] resumeKey(TableView table, byte[] start) {
        ByteString resume = table.row.getTombstone().getResumeKey();
        return resume.isEmpty() ? start : resume.toByteArray();
    }

    private static void resumeAt(TableEdit table, byte[] key) {
        table.row.getTombstoneBuilder().setResumeKey(ByteString.copyFrom(key));
    }
}
