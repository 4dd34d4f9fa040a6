package io.tallyhouse.catalog.client;

import io.tallyhouse.catalog.client.buffer.AttachedReader;
import io.tallyhouse.catalog.client.buffer.BufferPacker;
import io.tallyhouse.catalog.client.buffer.BufferedStore;
import io.tallyhouse.catalog.client.commit.Committer;
import io.tallyhouse.catalog.client.commit.StoreChecks;
import io.tallyhouse.catalog.client.metering.Metering;
import io.tallyhouse.catalog.client.metering.ShardReports;
import io.tallyhouse.catalog.client.shard.ShardBackups;
import io.tallyhouse.catalog.client.shard.ShardClient;
import io.tallyhouse.catalog.client.shard.ShardCount;
import io.tallyhouse.catalog.client.shard.ShardInventory;
import io.tallyhouse.catalog.client.shard.ShardLifecycle;
import io.tallyhouse.catalog.client.shard.ShardPins;
import io.tallyhouse.catalog.client.shard.ShardTables;
import io.tallyhouse.catalog.client.shard.SplitDriver;
import io.tallyhouse.catalog.client.shard.TableLifecycle;
import io.tallyhouse.catalog.client.shard.TableSettings;
import io.tallyhouse.catalog.protocol.tables.Nothing;
import io.tallyhouse.catalog.protocol.tables.Survey;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.Inventory;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.ShardSplits;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.export.ReadOnlyGroups;
import io.tallyhouse.runtime.Settings;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntToLongFunction;

/** Any node's way to the tables of every shard. */
public final class TableShards {
    private final ShardClient shards;
    private final ShardCount shardCount;
    private final BufferPacker packer;
    private final ShardUpkeep upkeep;
    private final Catalog catalog;
    private final ObjectStore files;

    public TableShards(Groups groups, ShardCount shardCount, ObjectStore store, Settings settings) {
        this(groups, shardCount, store, settings, () -> false);
    }

    /** @param othersCommit asked on a large commit's thread; if so, the commit takes smaller steps, and longer */
    public TableShards(
            Groups groups, ShardCount shardCount, ObjectStore store, Settings settings, BooleanSupplier othersCommit) {
        this.shards = new ShardClient(groups, shardCount, settings);
        this.shardCount = shardCount;
        this.packer = new BufferPacker(shards, store, new SecureRandom(), new LongAdder());
        this.upkeep = new ShardUpkeep(
                shards, packer, settings.get(TableSettings.STEP_ROWS), settings.get(TableSettings.PIN_MAX));
        this.files = new BufferedStore(
                shards, new ShardClient(new ReadOnlyGroups(groups::queryStale), shardCount, settings), store);
        ShardTables tables = new ShardTables(shards);
        Pins pins =
                new ShardPins(shards, tables, settings.get(TableSettings.PIN_MAX), settings.get(TableSettings.HOLD));
        Commits commits = new Committer(shards, new StoreChecks(files), tables, pins, new SecureRandom(), othersCommit);
        this.catalog = new Catalog(groups, shards::shards, tables, commits, pins, upkeep, new ShardInventory(shards));
    }

    /** The parts of a catalog that need no store. */
    public record Readers(
            List<Integer> shards,
            Tables tables,
            Inventory inventory,
            TableLifecycle lifecycle,
            Function<TableId, AttachedReader> attached) {}

    /** For shards that no longer change, such as those of a backup. */
    public static Readers readOnly(Groups groups, ShardCount shardCount) {
        ShardClient client = new ShardClient(groups, shardCount, Settings.DEFAULTS);
        return new Readers(
                client.shards(),
                new ShardTables(client),
                new ShardInventory(client),
                new ShardLifecycle(client),
                table -> new AttachedReader(client, table));
    }

    public Catalog catalog() {
        return catalog;
    }

    /** The store as everything but a backup must see it: with the files that came attached to commits. */
    public ObjectStore files() {
        return files;
    }

    public BufferPacker packer() {
        return packer;
    }

    public ShardReports meterReports(Metering metering, InstantSource clock) {
        return new ShardReports(metering, shards, clock);
    }

    /** @param reachedQuota by tenant, the quota of stored bytes that it has reached, or zero */
    public void enforce(IntToLongFunction reachedQuota) {
        shards.enforce(reachedQuota);
    }

    public long slowedTables() {
        return shards.slowedTables();
    }

    public ShardBackups backups() {
        return new ShardBackups(shards);
    }

    /** By this node's map. */
    public ShardSplits splits() {
        return shardCount.splits();
    }

    public SplitDriver splitDriver() {
        return new SplitDriver(shards);
    }

    public TableLifecycle lifecycle() {
        return new ShardLifecycle(shards);
    }

    /** One small step of expiry and of the other upkeep that needs no worker. False if none was due. */
    public boolean tidy(int shard) {
        return upkeep.tidy(shard) != ShardUpkeep.Step.NONE_DUE;
    }

    /** Treats the shard as rebuilt, so that no table relies on rendered files that a rebuilt store may lack. */
    public void beginEra(int shard) {
        shards.execute(ShardClient.command(ShardClient.wholeShard(shard)).setBeginEra(Nothing.getDefaultInstance()));
    }

    /** One such step. False once what was due at the start of its round is done. */
    public boolean tidyBacklog(int shard) {
        return upkeep.tidy(shard) == ShardUpkeep.Step.MORE_DUE;
    }

    /** One step. False once every table has been visited. */
    public boolean walkAfterUpgrade(int shard) {
        return !shards.execute(ShardClient.command(ShardClient.wholeShard(shard))
                        .setWalkAfterUpgrade(Nothing.getDefaultInstance()))
                .getTold();
    }

    public Survey survey(int shard) {
        return upkeep.survey(shard);
    }
}
