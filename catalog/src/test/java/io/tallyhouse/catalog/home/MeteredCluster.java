package io.tallyhouse.catalog.home;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.tallyhouse.catalog.client.Home;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.metering.Metering;
import io.tallyhouse.catalog.client.metering.ShardReports;
import io.tallyhouse.catalog.client.names.Names;
import io.tallyhouse.catalog.client.tenants.OperatorLimits;
import io.tallyhouse.catalog.machine.ShardMachine;
import io.tallyhouse.catalog.machine.dispatch.TableMachine;
import io.tallyhouse.catalog.machine.home.HomeMachine;
import io.tallyhouse.catalog.protocol.Metered;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.metering.MeterLine;
import io.tallyhouse.catalog.protocol.metering.MeterListing;
import io.tallyhouse.catalog.table.MemorySplits;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.MemoryObjectStore;
import io.tallyhouse.replication.MemoryGroups;
import io.tallyhouse.replication.MemoryRows;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;

/** Real shards in memory, with the parts of a node that meter them. */
final class MeteredCluster {
    static final Instant START = Instant.parse("2027-01-01T00:30:00Z");
    static final int FIRST_HOUR = Metered.hour(START.toEpochMilli());

    final MemoryGroups groups = new MemoryGroups(START);
    final FaultyGroups network = new FaultyGroups(groups);
    final MemorySplits splits;
    final TableShards tables;
    final Home home;
    final Metering metering;

    private final MemoryObjectStore store = new MemoryObjectStore(groups.clock());
    private ShardReports reports;
    private int files;

    MeteredCluster(int shards) {
        IntStream.rangeClosed(1, shards)
                .forEach(shard -> groups.host(shard, new ShardMachine(new TableMachine(), new HomeMachine())));
        splits = new MemorySplits(groups, shards);
        tables = new TableShards(groups, splits, store, Settings.DEFAULTS);
        home = new Home(
                groups,
                tables.lifecycle(),
                splits,
                OperatorLimits.InForce.NONE,
                Settings.DEFAULTS,
                new Random(1),
                groups::advance,
                () -> 0);
        metering = new Metering(
                new HomeShards(network, Duration.ofHours(1), new Random(1)), splits, OperatorLimits.InForce.NONE);
        reports = newReports();
    }

    TenantAccount newTenant(String name) {
        TenantAccount tenant = home.tenants().create(name, "secret").tenant();
        home.namespaces().create(tenant, MemoryHome.NAMESPACE, Map.of(), MemoryHome.NO_KEY);
        return tenant;
    }

    TableId create(TenantAccount tenant, String name) {
        return home.names()
                .create(
                        tenant,
                        Names.Kind.TABLE,
                        MemoryHome.name(name),
                        _ -> MemoryHome.definition(1),
                        MemoryHome.NO_KEY);
    }

    void drop(TenantAccount tenant, String name) {
        home.names().drop(tenant, Names.Kind.TABLE, MemoryHome.name(name), MemoryHome.NO_KEY);
    }

    FileEntry upload(TableId table, int rows, int bytes) {
        String path = "data/%d.parquet".formatted(++files);
        store.put(TablePaths.key(table, path), new byte[bytes]);
        return FileEntries.of(
                table,
                tables.catalog().tables().layout(table, 0),
                DataFiles.builder(PartitionSpec.unpartitioned())
                        .withPath(TablePaths.uri(table, path))
                        .withFileSizeInBytes(bytes)
                        .withRecordCount(rows)
                        .build());
    }

    FileEntry append(TableId table, int rows, int bytes) {
        FileEntry file = upload(table, rows, bytes);
        commit(
                table,
                Commit.newBuilder().addSnapshots(SnapshotDraft.newBuilder().addAdd(file)));
        return file;
    }

    void edit(TableId table, Operation operation, List<FileEntry> added, List<FileEntry> removed) {
        commit(
                table,
                Commit.newBuilder()
                        .setBaseSnapshotId(tables.catalog()
                                .tables()
                                .head(TableRef.byId(table))
                                .getSnapshotId())
                        .addSnapshots(SnapshotDraft.newBuilder()
                                .setOperation(operation)
                                .addAllAdd(added)
                                .addAllRemove(Lists.transform(removed, FileEntry::getPath))));
    }

    long commit(TableId table, Commit.Builder commit) {
        return tables.catalog()
                .commits()
                .commit(TableRef.byId(table), commit.build())
                .getSnapshotId();
    }

    void report() {
        reports.report(splits.allShards());
    }

    void restartNode() {
        reports = newReports();
    }

    int hour() {
        return Metered.hour(groups.clock().millis());
    }

    List<MeterLine> lines(int fromHour, int toHour, int hoursPerLine, int pageSize) {
        MeterListing listing = MeterListing.newBuilder()
                .setFromHour(fromHour)
                .setToHour(toHour)
                .setHoursPerLine(hoursPerLine)
                .setLimit(pageSize)
                .build();
        List<MeterLine> lines = new ArrayList<>();
        for (Optional<Metering.Position> next = Optional.of(Metering.Position.START); next.isPresent(); ) {
            Metering.Lines page = metering.ofAll(listing, next.get());
            lines.addAll(page.lines());
            next = page.next();
        }
        return lines;
    }

    /** After a report. */
    MeterLine invoice() {
        report();
        return Iterables.getOnlyElement(lines(0, Integer.MAX_VALUE, 0, 100));
    }

    /** Keys read and keys written, in all shards. */
    List<Long> cost(Runnable work) {
        splits.allShards().forEach(shard -> groups.rows(shard).resetCost());
        work.run();
        List<MemoryRows.Cost> costs =
                Lists.transform(splits.allShards(), shard -> groups.rows(shard).cost());
        return List.of(
                costs.stream().mapToLong(MemoryRows.Cost::keysRead).sum(),
                costs.stream().mapToLong(MemoryRows.Cost::keysWritten).sum());
    }

    private ShardReports newReports() {
        return new TableShards(network, splits, store, Settings.DEFAULTS).meterReports(metering, groups.clock());
    }
}
