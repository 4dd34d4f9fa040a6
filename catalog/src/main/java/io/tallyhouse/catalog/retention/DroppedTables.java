package io.tallyhouse.catalog.retention;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.files.Entries;
import io.tallyhouse.catalog.table.Key;
import io.tallyhouse.catalog.table.RowKind;
import io.tallyhouse.catalog.table.ScannedRow;
import io.tallyhouse.catalog.table.StoredMessages;
import io.tallyhouse.catalog.table.TableEdit;
import io.tallyhouse.catalog.table.TableView;
import io.tallyhouse.catalog.table.proto.Tombstone;
import io.tallyhouse.model.catalog.FileEntry;
import java.util.Collection;
import java.util.List;

/** Takes a dropped table apart in small steps. Its pins keep their snapshots, and nothing else. */
final class DroppedTables {
    private DroppedTables() {}

    static void tidy(TableEdit table, StepBudget budget) {
        if (phase(table) == Tombstone.Phase.RELEASING_TAGS) {
            Collection<Long> tagged = table.definition().getTagsMap().values();
            tagged.forEach(snapshotId -> HeldSnapshots.adjust(table, snapshotId, 0, -1));
            budget.spend(tagged.size());
            enter(table, Tombstone.Phase.RETIRING_FILES);
        }
        if (phase(table) == Tombstone.Phase.RETIRING_FILES && !budget.isSpent()) {
            retireFiles(table, budget);
        }
    }

    static void startErasing(TableEdit table) {
        enter(table, Tombstone.Phase.ERASING_ROWS);
        table.tidySoon();
    }

    static boolean isErasing(TableView table) {
        return phase(table) == Tombstone.Phase.ERASING_ROWS;
    }

    /** The table's own row goes last, so that this resumes after a crash. */
    static void erase(TableEdit table, StepBudget budget) {
        int limit = budget.left();
        byte[] end = Key.ofTable(table.id.tenant(), table.id.serial()).end();
        List<ScannedRow> rows =
                table.take(resumeKey(table, table.key(RowKind.TABLE).end()), end, limit);
        rows.forEach(table::delete);
        budget.spend(rows.size());
        if (rows.size() < limit) {
            table.erase();
        } else if (!rows.isEmpty()) {
            resumeAt(table, rows.getLast());
        }
    }

    private static void retireFiles(TableEdit table, StepBudget budget) {
        int limit = budget.filesLeft();
        long end = table.head().getSnapshotId() + 1;
        Key live = table.key(RowKind.LIVE);
        List<ScannedRow> rows = table.take(resumeKey(table, live.bytes()), live.end(), limit);
        for (ScannedRow row : rows) {
            FileEntry file = StoredMessages.parse(FileEntry.parser(), row.value());
            if (HeldSnapshots.newestIn(table, file.getAddedSnapshot(), end).isPresent()) {
                Entries.remove(table, file, end);
            } else {
                Entries.discardLive(table, file);
            }
        }
        budget.spend(rows.size() * StepBudget.FILE);
        if (rows.size() < limit) {
            enter(table, Tombstone.Phase.AWAITING_SWEEP);
        } else {
            resumeAt(table, rows.getLast());
        }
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

    private static void resumeAt(TableEdit table, ScannedRow row) {
        table.row.getTombstoneBuilder().setResumeKey(ByteString.copyFrom(row.key()));
    }
}
