package io.tallyhouse.catalog.machine.dispatch;

import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.retention.Arrears;
import io.tallyhouse.catalog.machine.retention.Upgrades;
import io.tallyhouse.catalog.protocol.tables.Policy;
import io.tallyhouse.catalog.protocol.tables.TableRow;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.WritableRows;

/** Begins and ends each edit of a table, which takes work from every layer below. */
final class TableEdits {

    private TableEdits() {}

    static TableEdit open(Target target, TableRow stored, Policy policy, LogPosition now, WritableRows rows) {
        TableEdit table = new TableEdit(target, stored, policy, now, rows);
        Upgrades.apply(table);
        return table;
    }

    static void save(TableEdit table) {
        table.buffer.save();
        table.paths.save(table);
        Arrears.reckon(table, table.before);
        table.saveRow();
    }
}
