package io.tallyhouse.catalog.machine.home;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.machine.rows.ShardLevel;
import io.tallyhouse.catalog.protocol.home.Chore;
import io.tallyhouse.catalog.protocol.home.DropHorizon;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Knows for good which of a tenant's tables were dropped, since a table's shard may be rebuilt from a copy of any age. A
 * recent drop has a row. Older tables have one only while they live, so the rows do not grow with the drops.
 *
 * <p>A table that this shard has never heard of, because it was itself rebuilt, must not pass for dropped. So the horizon
 * passes a serial only days after its issue, with no rebuild since and no review under way. See journal/design/drop-records.md.
 */
public final class DropRows {
    /** Longer than a table stays staged, and than a rebuilt shard takes to ask for its review. */
    private static final long KEPT_MS = Duration.ofDays(2).toMillis();

    private static final int FORGOTTEN_PER_COMMAND = 1000;
    private static final byte[] NO_VALUE = {};

    private DropRows() {}

    static void named(int tenant, long serial, WritableRows rows) {
        if (horizon(tenant, rows).filter(known -> serial >= known.getFirst()).isPresent()) {
            rows.put(HomeKeys.livingTable(tenant, serial), NO_VALUE);
        }
    }

    static void dropped(int tenant, long serial, LogPosition position, WritableRows rows) {
        if (!ShardLevel.of(rows).has(Change.DROP_HORIZON)) {
            rows.put(HomeKeys.droppedTable(tenant, serial), NO_VALUE);
            return;
        }
        DropHorizon horizon = horizon(tenant, rows).orElseGet(() -> {
            long first = AccountRows.leastUnissuedSerial(tenant, rows);
            return DropHorizon.newBuilder().setFirst(first).setKnownBelow(first).build();
        });
        if (serial >= horizon.getFirst()) {
            rows.delete(HomeKeys.livingTable(tenant, serial));
        }
        if (!covers(horizon, serial)) {
            rows.put(HomeKeys.droppedTable(tenant, serial), NO_VALUE);
            if (horizon.getNext() == 0) {
                planNext(tenant, horizon, position, rows);
            }
        }
    }

    static HomeReply wasDropped(int tenant, long serial, Rows rows) {
        boolean dropped = rows.get(HomeKeys.droppedTable(tenant, serial)) != null
                || (horizon(tenant, rows).filter(known -> covers(known, serial)).isPresent()
                        && rows.get(HomeKeys.livingTable(tenant, serial)) == null);
        return HomeReply.newBuilder().setDropped(dropped).build();
    }

    /** Moves the horizon some of the way to {@code next}, and replies whether more is left. Its sender saw no review wanted. */
    static HomeReply forget(int tenant, long next, LogPosition position, WritableRows rows) {
        DropHorizon horizon = horizon(tenant, rows).orElse(null);
        if (horizon == null
                || horizon.getNext() != next
                || AccountRows.get(tenant, rows).orElseThrow().getDeleted()) {
            return HomeReply.getDefaultInstance();
        }
        if (horizon.getIdFloor() != HomeRows.idFloor(rows).value()) {
            planNext(tenant, horizon, position, rows);
            return HomeReply.getDefaultInstance();
        }
        List<Long> records = records(tenant, horizon.getKnownBelow(), FORGOTTEN_PER_COMMAND + 1, rows);
        List<Long> old = records.stream().filter(serial -> serial < next).toList();
        old.forEach(serial -> rows.delete(HomeKeys.droppedTable(tenant, serial)));
        boolean more = old.size() > FORGOTTEN_PER_COMMAND;
        DropHorizon.Builder moved = horizon.toBuilder().setKnownBelow(more ? old.getLast() + 1 : next);
        if (old.size() < records.size()) {
            planNext(tenant, moved.build(), position, rows);
        } else {
            rows.put(
                    HomeKeys.dropHorizon(tenant),
                    moved.setNext(more ? next : 0).build().toByteArray());
        }
        return HomeReply.newBuilder().setMore(more).build();
    }

    private static void planNext(int tenant, DropHorizon horizon, LogPosition position, WritableRows rows) {
        long next = AccountRows.leastUnissuedSerial(tenant, rows);
        DropHorizon planned = horizon.toBuilder()
                .setNext(next)
                .setIdFloor(HomeRows.idFloor(rows).value())
                .build();
        rows.put(HomeKeys.dropHorizon(tenant), planned.toByteArray());
        ChoreRows.add(Chore.newBuilder().setTenant(tenant).setForgetDrops(next), KEPT_MS, position, rows);
    }

    private static List<Long> records(int tenant, long from, int limit, Rows rows) {
        List<Long> serials = new ArrayList<>();
        try (Rows.Cursor cursor =
                rows.scan(HomeKeys.droppedTable(tenant, from), HomeKeys.droppedTable(tenant, Long.MAX_VALUE))) {
            for (; cursor.valid() && serials.size() < limit; cursor.next()) {
                byte[] key = cursor.key();
                serials.add(Longs.fromByteArray(Arrays.copyOfRange(key, key.length - Long.BYTES, key.length)));
            }
        }
        return serials;
    }

    private static boolean covers(DropHorizon horizon, long serial) {
        return serial >= horizon.getFirst() && serial < horizon.getKnownBelow();
    }

    private static Optional<DropHorizon> horizon(int tenant, Rows rows) {
        return HomeRows.get(rows, HomeKeys.dropHorizon(tenant), DropHorizon.parser());
    }
}
