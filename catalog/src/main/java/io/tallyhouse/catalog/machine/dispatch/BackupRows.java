package io.tallyhouse.catalog.machine.dispatch;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.machine.rows.BackupNeeds;
import io.tallyhouse.catalog.machine.rows.Censuses;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.ShardLevel;
import io.tallyhouse.catalog.machine.rows.ShardRowKind;
import io.tallyhouse.catalog.machine.rows.TableRows;
import io.tallyhouse.catalog.protocol.tables.BackupHold;
import io.tallyhouse.catalog.protocol.tables.Census;
import io.tallyhouse.catalog.protocol.tables.Survey;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.catalog.protocol.tables.TableRow;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.catalog.protocol.tables.Targets;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;

/**
 * What a shard knows of backups: the holds that keep the collector away, and the moment of the last whole one.
 *
 * <p>A held shard still lends its tables to the collector, but shows it nothing that a backup needs. A table with nothing
 * else falls due again when its lease ends, so a long backup never looks like a backlog, which would lower commit limits.
 */
public final class BackupRows {

    private BackupRows() {}

    public static TableReply.Builder hold(BackupHold hold, LogPosition now, WritableRows rows) {
        byte[] key = (hold.getPause() == 0
                        ? ShardRowKind.BACKUP_HOLD.key().addLong(hold.getId())
                        : ShardRowKind.DROP_PAUSE.key().addLong(hold.getId()).addLong(hold.getPause()))
                .bytes();
        // A hold that comes back late still needs what it did.
        byte[] before = rows.get(key);
        for (ShardRowKind kind : List.of(ShardRowKind.BACKUP_HOLD, ShardRowKind.DROP_PAUSE)) {
            leases(kind.key(), rows, endMs -> endMs <= now.logTimeMs()).forEach(rows::delete);
        }
        if (hold.getLeaseMs() == 0 && hold.getPause() == 0) {
            leases(ShardRowKind.DROP_PAUSE.key().addLong(hold.getId()), rows, _ -> true)
                    .forEach(rows::delete);
        }
        if (hold.getLeaseMs() > 0) {
            BackupNeeds needs = before != null
                    ? BackupNeeds.inRow(before)
                    : BackupNeeds.ofNewHold(
                            hold.getPause() == 0 && ShardLevel.of(rows).has(Change.SELECTIVE_BACKUP_HOLDS), now);
            rows.put(
                    key,
                    (hold.getObjectsListed() ? needs.closedAt(now) : needs).row(now.logTimeMs() + hold.getLeaseMs()));
        } else {
            rows.delete(key);
        }
        if (ShardLevel.of(rows).has(Change.DELETES_AWAIT_CHECKPOINTS)) {
            noteEndOfPauses(rows);
        }
        if (hold.getBackedUpWallMs() > lastBackupMs(rows)) {
            rows.put(ShardRowKind.LAST_BACKUP.key().bytes(), Longs.toByteArray(hold.getBackedUpWallMs()));
        }
        return TableReply.newBuilder();
    }

    public static TableReply.Builder dropsPaused(LogPosition now, Rows rows) {
        return TableReply.newBuilder()
                .setDropsPaused(!leases(ShardRowKind.DROP_PAUSE.key(), rows, endMs -> endMs > now.logTimeMs())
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
            TableRow stored = TableRows.stored(table, rows);
            if (stored != null && stored.getLandingStage() != 0) {
                reply.addTables(table);
            }
        }
        return reply;
    }

    private static void noteEndOfPauses(WritableRows rows) {
        long endMs = leases(ShardRowKind.DROP_PAUSE.key(), rows, _ -> true).stream()
                .mapToLong(key -> Longs.fromByteArray(Objects.requireNonNull(rows.get(key))))
                .max()
                .orElse(0);
        Census census = Censuses.read(rows);
        if (census.getDeletesPausedUntilMs() != endMs) {
            Censuses.write(rows, census.toBuilder().setDeletesPausedUntilMs(endMs));
        }
    }

    private static long lastBackupMs(Rows rows) {
        byte[] stored = rows.get(ShardRowKind.LAST_BACKUP.key().bytes());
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
}
