package io.tallyhouse.catalog.machine.home;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.tallyhouse.catalog.protocol.KeyLifetimes;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.home.Chore;
import io.tallyhouse.catalog.protocol.home.ChoreId;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.ArrayList;
import java.util.List;

/** A home shard's unfinished work, in the order that it falls due, so that the sweeper never scans anything else. */
public final class ChoreRows {
    /** How long a chore is left to whoever has it before it is offered again. */
    public static final long LEASE_MS = 5000;

    private static final int MAX_CLAIMED = 128;

    private ChoreRows() {}

    public static ChoreId id(long delayMs, LogPosition position) {
        return ChoreId.newBuilder()
                .setDueMs(position.logTimeMs() + delayMs)
                .setLogIndex(position.index())
                .build();
    }

    public static void add(Chore.Builder chore, long delayMs, LogPosition position, WritableRows rows) {
        put(identified(chore, id(delayMs, position)), rows);
    }

    /** Takes back a chore that was added under this id. One that has been leased out since is left to the next claim. */
    public static void cancel(Chore.Builder chore, ChoreId added, WritableRows rows) {
        finish(identified(chore, added).getId(), rows);
    }

    /** Does the due chores that need no other shard, and leases out the rest. */
    static HomeReply claim(HomeCommand command, LogPosition position, WritableRows rows) {
        List<Chore> due = due(Math.min(command.getChoresFromMs(), position.logTimeMs()), MAX_CLAIMED, position, rows);
        HomeReply.Builder reply = HomeReply.newBuilder().setMore(due.size() == MAX_CLAIMED);
        if (command.hasChoresFromMs() && !due.isEmpty()) {
            reply.setChoresFromMs(due.getLast().getId().getDueMs());
        }
        for (Chore chore : due) {
            finish(chore.getId(), rows);
            if (chore.hasForgetKey()) {
                forgetKey(chore, command.getKeyLifetimeMs(), position, rows);
            } else if (chore.hasForgetRename()) {
                RenameRows.forget(chore, rows);
            } else if (chore.hasForgetKeptDrop()) {
                KeptDrops.forget(chore.getForgetKeptDrop(), rows);
            } else if (!chore.hasSettle() || NameRows.isPending(chore.getSettle(), rows)) {
                reply.addChores(postpone(chore, LEASE_MS, position, rows));
            }
        }
        return reply.build();
    }

    static HomeReply finish(ChoreId id, WritableRows rows) {
        rows.delete(HomeKeys.chore(id));
        return HomeReply.getDefaultInstance();
    }

    private static Chore identified(Chore.Builder chore, ChoreId added) {
        HashCode work = Hashing.farmHashFingerprint64().hashBytes(chore.build().toByteArray());
        return chore.setId(added.toBuilder().setWorkHash(work.asLong())).build();
    }

    private static void forgetKey(Chore chore, long lifetimeMs, LogPosition position, WritableRows rows) {
        long waitMs = KeyLifetimes.untilRefusedMs(
                KeyLifetimes.origin(chore.getForgetKey()), position.wallTimeMs(), lifetimeMs);
        if (waitMs == 0) {
            KeyRows.forget(chore.getTenant(), chore.getForgetKey(), position, rows);
        } else {
            postpone(chore, waitMs, position, rows);
        }
    }

    private static Chore postpone(Chore chore, long delayMs, LogPosition position, WritableRows rows) {
        Chore later = chore.toBuilder()
                .setId(chore.getId().toBuilder().setDueMs(position.logTimeMs() + delayMs))
                .build();
        put(later, rows);
        return later;
    }

    static List<Chore> due(long fromMs, int limit, LogPosition position, Rows rows) {
        List<Chore> due = new ArrayList<>();
        try (Rows.Cursor cursor = rows.scan(HomeKeys.chore(fromMs, 0), HomeKeys.chore(position.logTimeMs() + 1, 0))) {
            for (; cursor.valid() && due.size() < limit; cursor.next()) {
                due.add(StoredMessages.parse(Chore.parser(), cursor.value()));
            }
        }
        return due;
    }

    private static void put(Chore chore, WritableRows rows) {
        rows.put(HomeKeys.chore(chore.getId()), chore.toByteArray());
    }
}
