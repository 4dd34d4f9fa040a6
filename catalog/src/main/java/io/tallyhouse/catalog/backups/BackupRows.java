package io.tallyhouse.catalog.backups;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.table.Key;
import io.tallyhouse.catalog.table.TableView;
import io.tallyhouse.catalog.table.proto.BackupHold;
import io.tallyhouse.catalog.table.proto.Survey;
import io.tallyhouse.catalog.table.proto.TableReply;
import io.tallyhouse.catalog.table.proto.TableRow;
import io.tallyhouse.catalog.table.proto.Target;
import io.tallyhouse.catalog.table.proto.Targets;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * What a shard knows of backups: the holds that keep the collector away, and the moment of the last whole one.
 *
 * <p>A held shard still lends its tables to the collector, but shows it nothing to delete. Each then falls due again
 * when its lease ends, so a long backup never looks like a backlog, which would lower the tenants' commit limits.
 */
public final class BackupRows {
    private static final int HOLD = 0x32;
    private static final int LAST_BACKUP = 0x33;
    private static final int PAUSE = 0x34;

    private BackupRows() {}

    public static TableReply.Builder hold(BackupHold hold, LogPosition now, WritableRows rows) {
        for (int kind : new int[] {HOLD, PAUSE}) {
            leases(key(kind), rows, endMs -> endMs <= now.logTimeMs()).forEach(rows::delete);
        }
        byte[] key = (hold.getPause() == 0
                        ? key(HOLD).addLong(hold.getId())
                        : key(PAUSE).addLong(hold.getId()).addLong(hold.getPause()))
                .bytes();
        if (hold.getLeaseMs() == 0 && hold.getPause() == 0) {
            leases(key(PAUSE).addLong(hold.getId()), rows, _ -> true).forEach(rows::delete);
        }
        if (hold.getLeaseMs() > 0) {
            rows.put(key, Longs.toByteArray(now.logTimeMs() + hold.getLeaseMs()));
        } else {
            rows.delete(key);
        }
        if (hold.getBackedUpWallMs() > lastBackupMs(rows)) {
            rows.put(key(LAST_BACKUP).bytes(), Longs.toByteArray(hold.getBackedUpWallMs()));
        }
        return TableReply.newBuilder();
    }

    public static boolean isHeld(LogPosition now, Rows rows) {
        return !leases(key(HOLD), rows, endMs -> endMs > now.logTimeMs()).isEmpty();
    }

    public static TableReply.Builder dropsPaused(LogPosition now, Rows rows) {
        return TableReply.newBuilder()
                .setDropsPaused(!leases(key(PAUSE), rows, endMs -> endMs > now.logTimeMs())
                        .isEmpty());
    }

    public static Survey withAge(Survey survey, LogPosition now, Rows rows) {
        long lastMs = lastBackupMs(rows);
        return lastMs == 0
                ? survey
                : survey.toBuilder()
                        .setBackupAgeMs(Math.max(0, now.wallTimeMs() - lastMs))
                        .build();
    }

    public static TableReply.Builder landingAmong(Targets targets, Rows rows) {
        TableReply.Builder reply = TableReply.newBuilder();
        for (Target table : targets.getTablesList()) {
            TableRow stored = TableView.stored(table, rows);
            if (stored != null && stored.getLandingStage() != 0) {
                reply.addTables(table);
            }
        }
        return reply;
    }

    private static long lastBackupMs(Rows rows) {
        byte[] stored = rows.get(key(LAST_BACKUP).bytes());
        return stored == null ? 0 : Longs.fromByteArray(stored);
    }

    private static List<byte[]> leases(Key prefix, Rows rows, LongPredicate endsAt) {
        List<byte[]> keys = new ArrayList<>();
        try (Rows.Cursor cursor = rows.scan(prefix.bytes(), prefix.end())) {
            for (; cursor.valid(); cursor.next()) {
                if (endsAt.test(Longs.fromByteArray(cursor.value()))) {
                    keys.add(cursor.key());
                }
            }
        }
        return keys;
    }

    private static Key key(int marker) {
        return new Key().addInt(0).addByte(marker);
    }
}
