package io.tallyhouse.catalog.machine.commit;

import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.PageBudget;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.Summaries;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The snapshots of imports, kept past expiry so that no machine adds their files again. So are those that may undo one,
 * by restoring or emptying the table.
 */
public final class PastImports {
    private PastImports() {}

    /** Those on which the given snapshot builds, newest first. */
    public static List<Snapshot> page(TableView table, long throughId, int limit) {
        PageBudget budget = new PageBudget(limit);
        List<Snapshot> page = new ArrayList<>();
        Optional<Snapshot> next = newest(table, throughId);
        while (next.isPresent() && budget.hasRoom()) {
            page.add(budget.take(next.get()));
            next = newest(table, Summaries.builtOn(next.get()));
        }
        return page;
    }

    static void afterSnapshot(TableEdit table, Snapshot snapshot, boolean isImport) {
        if (isImport) {
            table.row.setLastImport(snapshot.getId());
        }
        if (isImport || (table.row.getLastImport() != 0 && mayUndoOrRevive(table, snapshot))) {
            table.put(table.key(RowKind.PAST_IMPORT).addLong(~snapshot.getId()), snapshot.toByteArray());
        }
    }

    private static boolean mayUndoOrRevive(TableView table, Snapshot snapshot) {
        long base = Summaries.builtOn(snapshot);
        return base == 0
                ? newest(table, snapshot.getId())
                        .filter(last -> Summaries.builtOn(last) != 0 || last.getId() == table.row.getLastImport())
                        .isPresent()
                : base < snapshot.getId() - 1;
    }

    private static Optional<Snapshot> newest(TableView table, long throughId) {
        return table
                .take(
                        table.key(RowKind.PAST_IMPORT).addLong(~throughId).bytes(),
                        table.key(RowKind.PAST_IMPORT).end(),
                        1)
                .stream()
                .map(row -> StoredMessages.parse(Snapshot.parser(), row.value()))
                .findFirst();
    }
}
