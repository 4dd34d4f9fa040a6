package io.tallyhouse.catalog.client.shard;

import static io.tallyhouse.catalog.client.shard.ShardClient.query;
import static io.tallyhouse.catalog.client.shard.ShardClient.target;

import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.Nothing;
import io.tallyhouse.catalog.protocol.tables.TableQuery;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Inventory;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectVersion;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Walks the shards' rows for an audit. */
public record ShardInventory(ShardClient shards) implements Inventory {
    @Override
    public List<TableId> tables(int family, Optional<TableId> after, int limit) {
        List<List<TableId>> pages = shards.askFamily(family, shard -> page(shard, after, limit)).stream()
                .map(reply -> ShardClient.ids(reply.getTablesList()))
                .toList();
        // Each shard cuts its page at the same length, and may have more past that.
        int longest = pages.stream().mapToInt(List::size).max().orElse(0);
        return pages.stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparingInt(TableId::tenant).thenComparingLong(TableId::serial))
                .limit(longest)
                .toList();
    }

    /** Only those that this one shard has. */
    public List<TableId> tablesIn(int shard, Optional<TableId> after, int limit) {
        return ShardClient.ids(page(shard, after, limit).getTablesList());
    }

    private TableReply page(int shard, Optional<TableId> after, int limit) {
        Target from = Target.newBuilder()
                .setShard(shard)
                .setTenant(after.map(TableId::tenant).orElse(1))
                .setSerial(after.map(table -> table.serial() + 1).orElse(0L))
                .build();
        return shards.read(query(from).setTables(page(limit)));
    }

    @Override
    public List<KnownObject> objects(TableId table, String afterKey, int limit) {
        return shards
                .read(query(target(table)).setObjects(page(limit).setAfterPath(TablePaths.pathOfKey(afterKey))))
                .getObjectsList()
                .stream()
                .map(object -> new KnownObject(
                        new ObjectVersion(TablePaths.key(table, object.getPath()), object.getWriteId()),
                        object.getDoomed()))
                .toList();
    }

    @Override
    public List<Snapshot> heldSnapshots(TableId table, long belowId, int limit) {
        return StoredMessages.snapshots(
                shards.read(query(target(table)).setHeldSnapshots(page(limit).setFrom(belowId))));
    }

    @Override
    public long sweptBeforeMs(TableId table) {
        return shards.read(query(target(table)).setSweptBefore(Nothing.getDefaultInstance()))
                .getTimeMs();
    }

    private static TableQuery.Page.Builder page(int limit) {
        return TableQuery.Page.newBuilder().setLimit(limit);
    }
}
