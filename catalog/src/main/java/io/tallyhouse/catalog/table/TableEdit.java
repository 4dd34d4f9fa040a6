package io.tallyhouse.catalog.table;

import com.google.protobuf.MessageLite;
import io.tallyhouse.catalog.buffer.WriteBuffer;
import io.tallyhouse.catalog.commit.TryAgain;
import io.tallyhouse.catalog.retention.Arrears;
import io.tallyhouse.catalog.retention.DueQueues;
import io.tallyhouse.catalog.table.proto.Policy;
import io.tallyhouse.catalog.table.proto.TableRow;
import io.tallyhouse.catalog.table.proto.Target;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.WritableRows;

/**
 * One table's rows, for changing. Nothing is rolled back, so a command makes all its checks before its first write,
 * and ends with {@link #save} before it edits another table.
 */
public final class TableEdit extends TableView {
    public static final byte[] NO_VALUE = {};

    public final WriteBuffer buffer = new WriteBuffer(this);

    private final WritableRows rows;
    private final TableRow before;
    private boolean erased;

    /** A table that is being created starts from the default {@code TableRow}, which has no head. */
    public TableEdit(Target target, TableRow stored, Policy policy, LogPosition now, WritableRows rows) {
        super(target, stored, policy, now, rows);
        this.rows = rows;
        this.before = stored;
        Upgrades.apply(this);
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

    boolean hasBecomeCrowded() {
        return row.getCrowded() && !before.getCrowded();
    }

    /** Makes {@link #save} remove the table's last row. */
    public void erase() {
        erased = true;
    }

    /** Writes the table's row, and brings the shard's due queues and census in line with it. */
    public void save() {
        buffer.save();
        paths.save(this);
        Arrears.reckon(this, before);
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
