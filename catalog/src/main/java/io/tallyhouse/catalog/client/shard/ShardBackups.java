package io.tallyhouse.catalog.client.shard;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.catalog.protocol.tables.BackupHold;
import io.tallyhouse.catalog.protocol.tables.Nothing;
import io.tallyhouse.catalog.protocol.tables.TableQuery;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.catalog.protocol.tables.Targets;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.upgrade.Change;
import java.time.Duration;
import java.util.List;

/** What a backup asks of the tables' shards. */
public record ShardBackups(ShardClient shards) {
    public static final Duration LONGEST_PAUSE = Duration.ofSeconds(10);
    private static final Duration PAUSE_POLL = Duration.ofMillis(20);

    /** Until the lease ends, nothing is deleted that the shard has not doomed by now. */
    public void hold(int shard, long id, Duration lease) {
        sendOnToChildren(shard, BackupHold.newBuilder().setId(id).setLeaseMs(lease.toMillis()));
    }

    /** The same once the checkpoint's objects are listed: any that becomes known later can then be deleted. */
    public void holdListed(int shard, long id, Duration lease) {
        sendOnToChildren(
                shard,
                BackupHold.newBuilder()
                        .setId(id)
                        .setLeaseMs(lease.toMillis())
                        .setObjectsListed(shards.has(Change.SELECTIVE_BACKUP_HOLDS)));
    }

    /** @param backedUpWallMs the moment of the backup, or zero if it has failed */
    public void release(int shard, long id, long backedUpWallMs) {
        sendOnToChildren(shard, BackupHold.newBuilder().setId(id).setBackedUpWallMs(backedUpWallMs));
    }

    /** @param pause not zero; a time of zero ends it, and so does the release of the hold */
    public void pauseDrops(int shard, long id, long pause, Duration time) {
        send(shard, BackupHold.newBuilder().setId(id).setPause(pause).setLeaseMs(time.toMillis()));
    }

    /** Returns once every pause that began before this call is over. */
    public void awaitEndOfPauses(int shard) {
        long endNanos = System.nanoTime() + LONGEST_PAUSE.toNanos();
        while (System.nanoTime() - endNanos < 0
                && shards.read(ShardClient.query(ShardClient.wholeShard(shard))
                                .setDropsPaused(Nothing.getDefaultInstance()))
                        .getDropsPaused()) {
            Uninterruptibles.sleepUninterruptibly(PAUSE_POLL);
        }
    }

    /** A large commit that has begun to land will land, but its table does not list its files yet. */
    public List<TableId> landingAmong(int shard, List<TableId> tables) {
        Targets.Builder targets = Targets.newBuilder();
        tables.forEach(table -> targets.addTables(ShardClient.target(table)));
        return ShardClient.ids(
                shards.read(ShardClient.query(ShardClient.wholeShard(shard)).setLandingAmong(targets))
                        .getTablesList());
    }

    /** Those files, in the order of their keys. */
    public List<ObjectVersion> landingObjects(TableId table, String afterKey, int limit) {
        TableQuery.Page.Builder page = TableQuery.Page.newBuilder()
                .setAfterPath(TablePaths.pathOfKey(afterKey))
                .setLimit(limit);
        return shards
                .read(ShardClient.query(ShardClient.target(table)).setLandingObjects(page))
                .getObjectsList()
                .stream()
                .map(object -> new ObjectVersion(TablePaths.key(table, object.getPath()), object.getWriteId()))
                .toList();
    }

    /** A child that does not serve yet ignores a hold, and copies only those that came before its parent's handover. */
    private void sendOnToChildren(int shard, BackupHold.Builder hold) {
        shards.askFamily(shard, each -> send(each, hold));
    }

    private TableReply send(int shard, BackupHold.Builder hold) {
        return shards.execute(ShardClient.command(ShardClient.wholeShard(shard)).setHoldForBackup(hold));
    }
}
