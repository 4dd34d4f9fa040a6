package io.tallyhouse.catalog.machine.files;

import com.google.protobuf.MessageLite;
import io.tallyhouse.catalog.machine.rows.Censuses;
import io.tallyhouse.catalog.machine.rows.DueQueues;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ScannedRow;
import io.tallyhouse.catalog.machine.rows.TableMeters;
import io.tallyhouse.catalog.machine.rows.TryAgain;
import io.tallyhouse.catalog.protocol.Metered;
import io.tallyhouse.catalog.protocol.metering.Amounts;
import io.tallyhouse.catalog.protocol.tables.Policy;
import io.tallyhouse.catalog.protocol.tables.TableRow;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TableState;
import io.tallyhouse.model.catalog.Totals;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.WritableRows;

/**
 * One table's rows, for changing. Nothing is rolled back, so a command makes all its checks before its first write.
 * The dispatcher's {@code TableEdits} opens it, and saves it before another table is edited.
 */
public final class TableEdit extends TableView {

    public final WriteBuffer buffer = new WriteBuffer(this);
    public final TableRow before;

    private final WritableRows rows;
    private boolean erased;
    private final Amounts.Builder used = Amounts.newBuilder();

    /** A table that is being created starts from the default {@code TableRow}, which has no head. */
    public TableEdit(Target target, TableRow stored, Policy policy, LogPosition now, WritableRows rows) {
        super(target, stored, policy, now, rows);
        this.rows = rows;
        this.before = stored;
    }

    public Head.Builder editHead() {
        return row.getHeadBuilder();
    }

    public void put(Key key, MessageLite value) {
        rows.put(key.bytes(), value);
    }

    public void put(Key key, byte[] value) {
        rows.put(key.bytes(), value);
    }

    public void delete(Key key) {
        rows.delete(key.bytes());
    }

    public void delete(ScannedRow stored) {
        rows.delete(stored.key());
    }

    /** Makes the caller finish the large commit that is landing, and then come back. */
    public void requireNoLanding() {
        if (row.getLandingStage() != 0) {
            throw TryAgain.afterLanding(row.getLandingStage());
        }
    }

    /** Has the table tidied at this log time, or sooner if that was already planned. */
    public void tidyBy(long timeMs) {
        row.setTidyDueMs(DueQueues.sooner(row.getTidyDueMs(), timeMs));
    }

    public void tidySoon() {
        tidyBy(DueQueues.again(now));
    }

    public boolean hasBecomeCrowded() {
        return row.getCrowded() && !before.getCrowded();
    }

    /** Makes {@link #saveRow} remove the table's last row. */
    public void erase() {
        erased = true;
    }

    /** Counts a snapshot for its tenant's bill. A replace is upkeep. */
    public void meter(Operation operation, Totals added) {
        if (operation != Operation.REPLACE) {
            used.setCommits(used.getCommits() + 1);
        }
        if (operation == Operation.APPEND) {
            used.setEvents(used.getEvents() + added.getRecords())
                    .setIngestedBytes(used.getIngestedBytes() + added.getSizeBytes());
        }
    }

    /** Writes the table's row, and brings the shard's due queues, census and meter in line with it. */
    public void saveRow() {
        long growth = TableMeters.uncountedBytes(row);
        if (head().getState() == TableState.STAGED && has(Change.METERED_WHEN_NAMED)) {
            // One that loses the race for its name has never been the tenant's.
            growth = 0;
            row.setStagedUse(Metered.plus(row.getStagedUse(), used.build()));
            used.clear();
        } else if (row.hasStagedUse()) {
            used.mergeFrom(isDropped() ? used.build() : Metered.plus(row.getStagedUse(), used.build()));
            row.clearStagedUse();
        }
        if ((growth != 0 || used.getCommits() > 0 || (row.hasUnsettled() && row.hasTombstone()))
                && has(Change.METERING)) {
            TableMeters.count(this, before, used.setGrowthBytes(growth).build(), rows);
            used.clear();
        }
        TableRow after = erased ? TableRow.getDefaultInstance() : row.build();
        if (erased) {
            delete(key(RowKind.TABLE));
        } else {
            put(key(RowKind.TABLE), after);
        }
        DueQueues.move(rows, id, before, after);
        Censuses.adjust(rows, census, before, after);
    }
}
