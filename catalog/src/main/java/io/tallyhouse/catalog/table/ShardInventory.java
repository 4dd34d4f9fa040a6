package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.ShardClient.query;
import static io.tallyhouse.catalog.table.ShardClient.target;

import io.tallyhouse.catalog.table.proto.Nothing;
import io.tallyhouse.catalog.table.proto.TableQuery;
import io.tallyhouse.catalog.table.proto.Target;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Inventory;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectVersion;
import java.util.List;
import java.util.Optional;

/** Walks the shards' rows for an audit. */
public record ShardInventory(ShardClient shards) implements Inventory {
    @Override
    public List<TableId> tables(int shard, Optional<TableId> after, int limit) {
        Target from = Target.newBuilder()
                .setShard(shard)
                .setTenant(after.map(TableId::tenant).orElse(1))
                .setSerial(after.map(table -> table.serial() + 1).orElse(0L))
                .build();
        return ShardClient.ids(shards.read(query(from).setTables(page(limit))).getTablesList());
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
