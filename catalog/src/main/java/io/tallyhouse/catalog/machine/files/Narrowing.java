package io.tallyhouse.catalog.machine.files;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.StepBudget;
import io.tallyhouse.catalog.machine.rows.TableRows;
import io.tallyhouse.model.catalog.ColumnStatistics;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TableStatistics;
import io.tallyhouse.replication.Rows;
import java.util.List;
import java.util.Objects;

/**
 * Works a table's bounds out again after rows have left it, since commits only widen them and a deleted value must not
 * live on as one. The bounds are cleared, and then widened by a walk over the live files as well as by commits.
 */
public final class Narrowing {
    /** The rest between walks, which keeps a table that deletes all the time to 100 files a second. */
    private static final long REST_MS_PER_FILE = 10;

    private Narrowing() {}

    public static void afterSnapshot(TableEdit table, Snapshot snapshot) {
        boolean sameRows = snapshot.getOperation() == Operation.REPLACE
                && snapshot.getAdded().getRecords() == snapshot.getRemoved().getRecords();
        if (snapshot.getRemoved().getDataFiles() > 0 && !sameRows) {
            plan(table);
        }
    }

    public static void plan(TableEdit table) {
        table.row.setBoundsStale(true);
        table.tidyBy(Math.max(table.now.logTimeMs(), table.row.getNextNarrowingMs()));
    }

    public static void step(TableEdit table, StepBudget budget) {
        if (Emptyings.areUnmarked(table)) {
            table.tidySoon();
            return;
        }
        if (table.row.getBoundsStale()
                && table.row.getNarrowingKey().isEmpty()
                && table.now.logTimeMs() >= table.row.getNextNarrowingMs()) {
            begin(table);
        }
        if (!table.row.getNarrowingKey().isEmpty() && !budget.isSpent()) {
            walk(table, budget);
        }
        if (table.row.getBoundsStale()) {
            table.tidyBy(table.row.getNextNarrowingMs());
        }
    }

    /** Bounds that hold every live file's, also during a walk. */
    public static List<ColumnStatistics> shown(TableView table) {
        ColumnSums sums = ColumnSums.withYoungFiles(table);
        if (!table.row.getNarrowingKey().isEmpty()) {
            sums.widen(table.require(table.key(RowKind.WIDE_STATISTICS), TableStatistics.parser())
                    .getColumnsList());
        }
        // The counts still include the files whose chunks are unmarked.
        return Emptyings.areUnmarked(table)
                ? sums.shown().stream()
                        .map(column -> column.toBuilder()
                                .clearNullCount()
                                .clearCountedFiles()
                                .build())
                        .toList()
                : sums.shown();
    }

    private static void begin(TableEdit table) {
        Key wide = table.key(RowKind.WIDE_STATISTICS);
        table.put(wide, Objects.requireNonNullElse(table.get(table.key(RowKind.STATISTICS)), TableRows.NO_VALUE));
        ColumnSums sums = new ColumnSums(ColumnSums.stored(table));
        sums.clearBounds();
        sums.store(table);
        table.row
                .clearBoundsStale()
                .setNextNarrowingMs(table.now.logTimeMs()
                        + REST_MS_PER_FILE * table.head().getTotals().getDataFiles())
                .setNarrowingKey(ByteString.copyFrom(table.key(RowKind.LIVE).bytes()));
    }

    private static void walk(TableEdit table, StepBudget budget) {
        ColumnSums sums = new ColumnSums(ColumnSums.stored(table));
        try (Rows.Cursor rows = table.scan(
                table.row.getNarrowingKey().toByteArray(),
                table.key(RowKind.LIVE).end())) {
            for (; rows.valid() && !budget.isSpent(); rows.next()) {
                List<StoredEntry> files = Chunk.liveAt(rows).live();
                files.forEach(sums::widen);
                budget.spend(StepBudget.FILE + files.size() - 1);
            }
            if (rows.valid()) {
                budget.spend(StepBudget.FILE);
                table.row.setNarrowingKey(ByteString.copyFrom(rows.key()));
            } else {
                table.row.clearNarrowingKey();
                table.delete(table.key(RowKind.WIDE_STATISTICS));
            }
        }
        sums.store(table);
    }
}
