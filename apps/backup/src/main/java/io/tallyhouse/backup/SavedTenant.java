package io.tallyhouse.backup;

import com.google.protobuf.ByteString;
import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.wire.BackupManifest;
import io.tallyhouse.backup.wire.SavedShard;
import io.tallyhouse.catalog.client.HomeBackups;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.catalog.machine.ShardMachine;
import io.tallyhouse.catalog.machine.dispatch.TableMachine;
import io.tallyhouse.catalog.machine.home.HomeMachine;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.TenantAccess;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.Inventory;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.export.ReadOnlyGroups;
import io.tallyhouse.replication.wire.CheckpointPosition;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One tenant as a backup has it. The catalog's own state machines answer for it, in this process. */
record SavedTenant(TenantAccess access, TableShards.Readers catalog, HomeBackups home, Set<ObjectVersion> lost) {
    private static final int TABLES_PER_PAGE = 100;

    record Named(TableId id, Head head) {}

    static SavedTenant find(Backup backup, String name) {
        backup.requireReadableBy(Level.NEWEST.rules());
        TenantAccess access = backup.access().stream()
                .filter(tenant -> !tenant.getDeleted() && tenant.getName().equals(name))
                .findAny()
                .orElseThrow(
                        () -> Failure.NOT_FOUND.because("backup %s has no tenant %s".formatted(backup.name(), name)));
        BackupManifest manifest = backup.manifest();
        List<UnaryOperator<ByteString>> shards = manifest.getShardsList().stream()
                .map(shard -> answering(backup, shard))
                .toList();
        Groups groups = new ReadOnlyGroups((shard, query) ->
                CompletableFuture.completedFuture(shards.get(shard - 1).apply(query)));
        return new SavedTenant(
                access,
                TableShards.readOnly(groups, shards::size),
                new HomeBackups(groups),
                manifest.getLostList().stream().map(ObjectParts::version).collect(Collectors.toSet()));
    }

    TenantAccount account() {
        return new TenantAccount(
                access.getTenant(), access.getName(), access.getKeyring().getHomeShard());
    }

    /** Its tables and views, under the names that their own shards give them. */
    List<Named> tables() {
        return catalog.shards().stream()
                .flatMap(this::tablesIn)
                .flatMap(this::named)
                .toList();
    }

    private Stream<TableId> tablesIn(int shard) {
        int tenant = access.getTenant();
        Optional<TableId> start =
                tenant == 1 ? Optional.empty() : Optional.of(new TableId(tenant - 1, shard, TableId.MAX_SERIAL));
        Inventory inventory = catalog.inventory();
        return Stream.iterate(
                        inventory.tables(shard, start, TABLES_PER_PAGE),
                        page -> !page.isEmpty() && page.getFirst().tenant() == tenant,
                        page -> inventory.tables(shard, Optional.of(page.getLast()), TABLES_PER_PAGE))
                .flatMap(List::stream)
                .filter(table -> table.tenant() == tenant);
    }

    private Stream<Named> named(TableId table) {
        return catalog.lifecycle().naming(table).name().stream()
                .map(_ -> new Named(table, catalog.tables().head(TableRef.byId(table))));
    }

    private static UnaryOperator<ByteString> answering(Backup backup, SavedShard shard) {
        ShardMachine machine = new ShardMachine(new TableMachine(), new HomeMachine());
        CheckpointPosition taken = shard.getCheckpoint();
        LogPosition position = new LogPosition(taken.getIndex(), taken.getLogTimeMs(), taken.getWallTimeMs());
        Rows rows = new SavedRows(backup, shard);
        return query -> machine.query(query, position, rows);
    }
}
