package io.tallyhouse.catalog.machine.home;

import com.google.common.primitives.Ints;
import io.tallyhouse.catalog.protocol.home.Chore;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.NameChange;
import io.tallyhouse.catalog.protocol.home.NameRow;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;

/** By name, the last table that was dropped with its rows kept. See journal/design/undoing.md. */
final class KeptDrops {
    /** A tenant that drops tables without rest would otherwise keep a day's worth of them in shards that others share. */
    private static final int MAX_PER_TENANT = 1000;

    private KeptDrops() {}

    /** Makes a drop keep nothing if the tenant has no room for it. */
    static void limit(NameChange.Builder change, Rows rows) {
        if (change.getKeptMs() > 0 && count(change.getTenant(), rows) >= MAX_PER_TENANT) {
            change.clearKeptMs();
        }
    }

    static void dropped(NameChange change, LogPosition position, WritableRows rows) {
        if (change.getKeptMs() > 0) {
            int tenant = change.getTenant();
            rows.put(
                    HomeKeys.keptDrop(tenant, change.getFrom()),
                    NameRow.newBuilder().setTable(change.getTable()).build().toByteArray());
            rows.put(HomeKeys.keptDropCount(tenant), Ints.toByteArray(count(tenant, rows) + 1));
            ChoreRows.add(Chore.newBuilder().setForgetKeptDrop(change), change.getKeptMs(), position, rows);
        } else if (!change.getIsView() && !change.getHadNoRow()) {
            // An earlier table of the name must not pass for this one.
            byte[] key = HomeKeys.keptDrop(change.getTenant(), change.getFrom());
            if (rows.get(key) != null) {
                rows.delete(key);
            }
        }
    }

    static HomeReply last(int tenant, TableName name, Rows rows) {
        AccountRows.requireLive(tenant, rows);
        HomeReply.Builder reply = HomeReply.newBuilder();
        HomeRows.get(rows, HomeKeys.keptDrop(tenant, name), NameRow.parser()).ifPresent(reply::addNameRows);
        return reply.build();
    }

    /** A deleted tenant's rows have gone already. */
    static void forget(NameChange change, WritableRows rows) {
        int tenant = change.getTenant();
        byte[] key = HomeKeys.keptDrop(tenant, change.getFrom());
        if (HomeRows.get(rows, key, NameRow.parser())
                .filter(row -> row.getTable().equals(change.getTable()))
                .isPresent()) {
            rows.delete(key);
        }
        int left = count(tenant, rows) - 1;
        if (left > 0) {
            rows.put(HomeKeys.keptDropCount(tenant), Ints.toByteArray(left));
        } else {
            rows.delete(HomeKeys.keptDropCount(tenant));
        }
    }

    private static int count(int tenant, Rows rows) {
        byte[] stored = rows.get(HomeKeys.keptDropCount(tenant));
        return stored == null ? 0 : Ints.fromByteArray(stored);
    }
}
