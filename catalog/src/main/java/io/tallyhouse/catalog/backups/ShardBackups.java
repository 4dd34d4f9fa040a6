package io.tallyhouse.catalog.backups;

import io.tallyhouse.catalog.table.ShardClient;
import io.tallyhouse.catalog.table.proto.BackupHold;
import io.tallyhouse.catalog.table.proto.Targets;
import io.tallyhouse.model.TableId;
import java.time.Duration;
import java.util.List;

/** What a backup asks of the tables' shards. */
public record ShardBackups(ShardClient shards) {
    /** Until the lease ends, nothing is deleted that the shard has not doomed by now. */
    public void hold(int shard, long id, Duration lease) {
        send(shard, BackupHold.newBuilder().setId(id).setLeaseMs(lease.toMillis()));
    }

    /** @param backedUpWallMs the moment of the backup, or zero if it has failed */
    public void release(int shard, long id, long backedUpWallMs) {
        send(shard, BackupHold.newBuilder().setId(id).setBackedUpWallMs(backedUpWallMs));
    }

    /** A large commit that has begun to land will land, but its table does not list its files yet. */
    public List<TableId> landingAmong(int shard, List<TableId> tables) {
        Targets.Builder targets = Targets.newBuilder();
        tables.forEach(table -> targets.addTables(ShardClient.target(table)));
        return ShardClient.ids(
                shards.read(ShardClient.query(ShardClient.wholeShard(shard)).setLandingAmong(targets))
                        .getTablesList());
    }

    private void send(int shard, BackupHold.Builder hold) {
        shards.execute(ShardClient.command(ShardClient.wholeShard(shard)).setHoldForBackup(hold));
    }
}
