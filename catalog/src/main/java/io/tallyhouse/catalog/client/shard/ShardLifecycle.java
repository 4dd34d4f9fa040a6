package io.tallyhouse.catalog.client.shard;

import static io.tallyhouse.catalog.client.shard.ShardClient.command;
import static io.tallyhouse.catalog.client.shard.ShardClient.query;
import static io.tallyhouse.catalog.client.shard.ShardClient.target;

import com.google.common.collect.Maps;
import io.tallyhouse.catalog.protocol.Retentions;
import io.tallyhouse.catalog.protocol.metering.SizeQuestion;
import io.tallyhouse.catalog.protocol.tables.Nothing;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.catalog.protocol.tables.TenantRow;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.Retention;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.upgrade.Change;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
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

    private TableCommand.Create.Builder creation(DefinitionChange definition, long deadlineMs) {
        TableProperties.requireLevel(definition, shards);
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
    public void drop(TableId table, long nameVersion, long deadlineMs, OptionalLong unchangedSince, Duration kept) {
        TableCommand.Rename.Builder drop = nameChange(nameVersion, deadlineMs).setKeepsRows(kept.isPositive());
        if (shards.has(Change.KEPT_DROPS_UNCAPPED)) {
            drop.setKeptMs(kept.toMillis());
        }
        unchangedSince.ifPresent(drop::setUnchangedSince);
        shards.execute(command(target(table)).setRename(drop));
    }

    @Override
    public void awaitCheckpoints(int homeShard) {
        new ShardBackups(shards).awaitEndOfPauses(homeShard);
    }

    @Override
    public void promiseDrop(TableId table, long cascade, OptionalLong unchangedSince) {
        TableCommand.PromiseDrop.Builder promise =
                TableCommand.PromiseDrop.newBuilder().setCascade(cascade);
        unchangedSince.ifPresent(promise::setUnchangedSince);
        shards.execute(command(target(table)).setPromiseDrop(promise));
    }

    @Override
    public void releaseFromDrop(TableId table, long cascade) {
        shards.execute(command(target(table))
                .setPromiseDrop(TableCommand.PromiseDrop.newBuilder()
                        .setCascade(cascade)
                        .setReleases(true)));
    }

    @Override
    public void dropAgain(TableId table, long nameVersion, long deadlineMs) {
        shards.execute(command(target(table))
                .setRename(nameChange(nameVersion, deadlineMs).setAgain(true)));
    }

    @Override
    public Optional<OtherRetention> setTenantRetention(int family, int tenant, long version, Retention retention) {
        return changeTenant(family, tenant, retaining(version, retention)).stream()
                .filter(reply -> reply.getOtherRetentionVersion() != 0)
                .map(reply -> new OtherRetention(reply.getOtherRetentionVersion(), reply.getOtherRetention()))
                .max(Comparator.comparingLong(OtherRetention::version));
    }

    @Override
    public void setRetentionFor(TableId table, long version, Retention retention) {
        changeTenant(shards.whereTableIs(table), retaining(version, retention));
    }

    @Override
    public boolean deleteTenant(int family, int tenant) {
        return changeTenant(family, tenant, TenantRow.newBuilder().setDeleted(true)).stream()
                .allMatch(TableReply::getEmpty);
    }

    @Override
    public Map<Integer, TableReply> checkSizes(int family, int tenant, boolean countsTables) {
        SizeQuestion question = SizeQuestion.newBuilder()
                .setTenant(tenant)
                .setCountsTables(countsTables)
                .build();
        return Maps.uniqueIndex(
                shards.askFamily(
                        family,
                        shard ->
                                shards.read(query(ShardClient.wholeShard(shard)).setSizeCheck(question))),
                reply -> reply.getShare().hasOrigin()
                        ? reply.getShare().getOrigin().getChild()
                        : family);
    }

    @Override
    public int shardOf(TableId table) {
        return shards.shardOf(table);
    }

    private static TenantRow.Builder retaining(long version, Retention retention) {
        return TenantRow.newBuilder().setRetentionVersion(version).setRetention(Retentions.capped(retention));
    }

    private List<TableReply> changeTenant(int family, int tenant, TenantRow.Builder change) {
        return shards.askFamily(
                family,
                shard -> changeTenant(
                        Target.newBuilder().setShard(shard).setTenant(tenant).build(), change));
    }

    private TableReply changeTenant(Target target, TenantRow.Builder change) {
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
                head.getSnapshotId(),
                head.getSnapshotId() == 0 || reply.getNeverHadARow());
    }
}
