package io.tallyhouse.catalog.names;

import static io.tallyhouse.catalog.table.ShardClient.command;
import static io.tallyhouse.catalog.table.ShardClient.query;
import static io.tallyhouse.catalog.table.ShardClient.target;

import io.tallyhouse.catalog.backups.ShardBackups;
import io.tallyhouse.catalog.retention.Retentions;
import io.tallyhouse.catalog.table.ShardClient;
import io.tallyhouse.catalog.table.ShardInventory;
import io.tallyhouse.catalog.table.TableProperties;
import io.tallyhouse.catalog.table.proto.Nothing;
import io.tallyhouse.catalog.table.proto.TableCommand;
import io.tallyhouse.catalog.table.proto.TableReply;
import io.tallyhouse.catalog.table.proto.Target;
import io.tallyhouse.catalog.table.proto.TenantRow;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.Retention;
import io.tallyhouse.model.catalog.TableName;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** Creates, renames and drops tables in their shards. */
public record ShardLifecycle(ShardClient shards) implements TableLifecycle {
    private static final int TABLES_PER_PAGE = 500;

    @Override
    public Naming naming(TableId table) {
        return naming(shards.read(query(target(table)).setNaming(Nothing.getDefaultInstance())));
    }

    @Override
    public List<TableId> tables(int shard, Optional<TableId> after) {
        return new ShardInventory(shards).tables(shard, after, TABLES_PER_PAGE);
    }

    @Override
    public void learnOfDropsFrom(Predicate<TableId> wasDropped) {
        shards.learnOfDropsFrom(wasDropped);
    }

    @Override
    public Naming settledNaming(TableId table) {
        return naming(shards.execute(command(target(table)).setSettleName(Nothing.getDefaultInstance())));
    }

    @Override
    public void create(
            TableId table, Optional<TableName> name, boolean view, DefinitionChange definition, long deadlineMs) {
        TableCommand.Create.Builder create = creation(definition, deadlineMs).setView(view);
        name.ifPresent(create::setName);
        shards.execute(command(target(table)).setCreate(create));
    }

    @Override
    public void stage(TableId table, TableName intended, DefinitionChange definition, long deadlineMs) {
        shards.execute(command(target(table))
                .setCreate(creation(definition, deadlineMs).setStagedName(intended)));
    }

    private static TableCommand.Create.Builder creation(DefinitionChange definition, long deadlineMs) {
        return TableCommand.Create.newBuilder()
                .setDefinition(definition)
                .setOptions(TableProperties.options(definition))
                .setDeadlineMs(deadlineMs);
    }

    @Override
    public void rename(TableId table, long nameVersion, TableName to, long deadlineMs) {
        shards.execute(command(target(table))
                .setRename(nameChange(nameVersion, deadlineMs).setTo(to)));
    }

    @Override
    public void drop(TableId table, long nameVersion, long deadlineMs, OptionalLong unchangedSince) {
        TableCommand.Rename.Builder drop = nameChange(nameVersion, deadlineMs);
        unchangedSince.ifPresent(drop::setUnchangedSince);
        shards.execute(command(target(table)).setRename(drop));
    }

    @Override
    public void awaitCheckpoints(int homeShard) {
        new ShardBackups(shards).awaitEndOfPauses(homeShard);
    }

    @Override
    public void dropAgain(TableId table, long nameVersion, long deadlineMs) {
        shards.execute(command(target(table))
                .setRename(nameChange(nameVersion, deadlineMs).setAgain(true)));
    }

    @Override
    public Optional<OtherRetention> setTenantRetention(int shard, int tenant, long version, Retention retention) {
        TableReply reply = changeTenant(
                shard,
                tenant,
                TenantRow.newBuilder().setRetentionVersion(version).setRetention(Retentions.capped(retention)));
        return reply.getOtherRetentionVersion() == 0
                ? Optional.empty()
                : Optional.of(new OtherRetention(reply.getOtherRetentionVersion(), reply.getOtherRetention()));
    }

    @Override
    public boolean deleteTenant(int shard, int tenant) {
        return changeTenant(shard, tenant, TenantRow.newBuilder().setDeleted(true))
                .getEmpty();
    }

    private TableReply changeTenant(int shard, int tenant, TenantRow.Builder change) {
        Target target = Target.newBuilder().setShard(shard).setTenant(tenant).build();
        TableReply reply;
        do {
            reply = shards.execute(command(target).setChangeTenant(change));
        } while (!reply.getTold());
        return reply;
    }

    private static TableCommand.Rename.Builder nameChange(long nameVersion, long deadlineMs) {
        return TableCommand.Rename.newBuilder().setNameVersion(nameVersion).setDeadlineMs(deadlineMs);
    }

    private static Naming naming(TableReply reply) {
        Head head = reply.getHead();
        return new Naming(
                head.hasName() ? Optional.of(head.getName()) : Optional.empty(),
                head.getNameVersion(),
                head.getIsView(),
                reply.getTimeMs(),
                reply.getIdFloor(),
                head.getSnapshotId());
    }
}
