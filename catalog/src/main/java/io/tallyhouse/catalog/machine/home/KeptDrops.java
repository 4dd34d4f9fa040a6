package io.tallyhouse.catalog.machine.home;

import com.google.common.primitives.Ints;
import io.tallyhouse.catalog.machine.rows.ShardLevel;
import io.tallyhouse.catalog.protocol.NameRules;
import io.tallyhouse.catalog.protocol.home.Chore;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.NameChange;
import io.tallyhouse.catalog.protocol.home.NameRow;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.List;
import java.util.stream.IntStream;

/** By name, the last table that was dropped with its rows kept. See journal/design/undoing.md. */
final class KeptDrops {
    /** A tenant that drops tables without rest would otherwise keep a day's worth of them in shards that others share. */
    private static final int MAX_KEPT_IN_FULL = 100_000;

    /** Further drops last for this fraction of the time: an hour, by default. */
    private static final int SHORTENING = 25;

    private static final int MAX_AT_LEVEL_SIX = 1000;

    private KeptDrops() {}

    static void limit(NameChange.Builder change, Rows rows) {
        int count = change.getKeptMs() > 0 ? count(change.getTenant(), rows) : 0;
        if (count >= MAX_AT_LEVEL_SIX && !ShardLevel.of(rows).has(Change.KEPT_DROPS_UNCAPPED)) {
            change.clearKeptMs();
        } else if (count >= MAX_KEPT_IN_FULL) {
            change.setKeptMs(Math.ceilDiv(change.getKeptMs(), SHORTENING));
        }
    }

    static boolean hasName(int tenant, TableName name, Rows rows) {
        return rows.get(HomeKeys.keptDrop(tenant, name)) != null;
    }

    static boolean hasAnyBelow(int tenant, List<String> namespace, Rows rows) {
        return IntStream.rangeClosed(0, NameRules.MAX_LEVELS - namespace.size())
                .anyMatch(below -> HomeRows.first(rows, HomeKeys.keptDropsIn(tenant, namespace, below))
                        .isPresent());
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
            HomeRows.get(rows, key, NameRow.parser()).ifPresent(earlier -> {
                if (ShardLevel.of(rows).has(Change.DOUBTED_GRANTS)) {
                    rows.put(
                            key, earlier.toBuilder().setSuperseded(true).build().toByteArray());
                } else {
                    rows.delete(key);
                }
            });
        }
    }

    static HomeReply last(int tenant, TableName name, Rows rows) {
        AccountRows.requireLive(tenant, rows);
        HomeReply.Builder reply = HomeReply.newBuilder();
        HomeRows.get(rows, HomeKeys.keptDrop(tenant, name), NameRow.parser())
                .filter(row -> !row.getSuperseded())
                .ifPresent(reply::addNameRows);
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

    static int count(int tenant, Rows rows) {
        byte[] stored = rows.get(HomeKeys.keptDropCount(tenant));
        return stored == null ? 0 : Ints.fromByteArray(stored);
    }
}
