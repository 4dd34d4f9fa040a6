package io.tallyhouse.catalog.home;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.catalog.client.Home;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.catalog.client.names.Names;
import io.tallyhouse.catalog.client.shard.ShardCount;
import io.tallyhouse.catalog.client.tenants.OperatorLimits;
import io.tallyhouse.catalog.machine.ShardMachine;
import io.tallyhouse.catalog.machine.dispatch.TableMachine;
import io.tallyhouse.catalog.machine.home.HomeMachine;
import io.tallyhouse.catalog.protocol.Page;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.store.MemoryObjectStore;
import io.tallyhouse.replication.MemoryGroups;
import io.tallyhouse.replication.MemoryRows;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.types.Types;

/** Real home and table shards over rows in memory, on a clock that moves only when the test or a waiting request does. */
public final class MemoryHome {
    static final List<String> NAMESPACE = List.of("ns");
    static final Optional<RequestKey> NO_KEY = Optional.empty();

    final MemoryGroups groups = new MemoryGroups();
    final FaultyGroups network = new FaultyGroups(groups);
    final List<Integer> shardIds;
    /** Reaches the table shards without faults. */
    public final TableShards tables;

    final Home home;
    public final Names names;
    public final TenantAccount tenant;

    /** As the home's own node reaches them, through the network. */
    final TableShards nodesTables;

    private Consumer<Duration> pause = groups::advance;

    public MemoryHome(int shardCount) {
        shardIds = IntStream.rangeClosed(1, shardCount).boxed().toList();
        shardIds.forEach(shard -> groups.host(shard, new ShardMachine(new TableMachine(), new HomeMachine())));
        MemoryObjectStore store = new MemoryObjectStore(groups.clock());
        tables = new TableShards(groups, () -> shardCount, store, Settings.DEFAULTS);
        nodesTables = new TableShards(network, () -> shardCount, store, Settings.DEFAULTS);
        home = node(() -> shardCount);
        names = home.names();
        tenant = newTenant("acme");
    }

    Home node(ShardCount shardCount) {
        return new Home(
                network,
                nodesTables.lifecycle(),
                shardCount,
                OperatorLimits.InForce.NONE,
                Settings.DEFAULTS,
                new Random(1),
                wait -> pause.accept(wait),
                () -> Duration.ofMillis(groups.clock().millis()).toNanos());
    }

    /** For threads that race. One that moved the clock as it waited would run out another's deadline in no time. */
    void waitInRealTime() {
        pause = Uninterruptibles::sleepUninterruptibly;
    }

    public static TableName name(String name) {
        return TableName.newBuilder().addAllNamespace(NAMESPACE).setName(name).build();
    }

    static Optional<RequestKey> key(String key) {
        return Optional.of(RequestKey.newBuilder().setKey(key).build());
    }

    public static DefinitionChange definition(int columns) {
        Schema schema = new Schema(IntStream.rangeClosed(1, columns)
                .mapToObj(id -> Types.NestedField.optional(id, "c" + id, Types.LongType.get()))
                .toList());
        return Definitions.first(schema, PartitionSpec.unpartitioned(), SortOrder.unsorted(), Map.of());
    }

    static void assertFails(Failure expected, Runnable request) {
        assertThatThrownBy(request::run)
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.failure())
                                .as(refusal.getMessage())
                                .isEqualTo(expected));
    }

    /** A UUIDv7 of the present moment. */
    Optional<RequestKey> datedKey() {
        return key(new UUID(groups.clock().millis() << 16 | 0x7000, Long.MIN_VALUE).toString());
    }

    TenantAccount newTenant(String name) {
        TenantAccount created = home.tenants().create(name, "secret of " + name).tenant();
        home.namespaces().create(created, NAMESPACE, Map.of(), NO_KEY);
        return created;
    }

    TableId create(String name) {
        return names.create(tenant, Names.Kind.TABLE, name(name), _ -> definition(1), NO_KEY);
    }

    void drop(String name) {
        names.drop(tenant, Names.Kind.TABLE, name(name), NO_KEY);
    }

    Optional<TableId> find(String name) {
        return names.find(tenant, Names.Kind.TABLE, name(name));
    }

    List<String> list() {
        return names.list(tenant, Names.Kind.TABLE, NAMESPACE, Set.of(), "", Page.MAX_ITEMS)
                .items();
    }

    void sweepAfter(Duration wait) {
        groups.advance(wait);
        shardIds.forEach(home.sweeper()::sweep);
    }

    /** Does all that the housekeeper and a collector would for tables without files, days from now. */
    void collect() {
        Upkeep upkeep = tables.catalog().upkeep();
        for (int round = 0; round < 3; round++) {
            groups.advance(Duration.ofDays(4));
            for (int shard : shardIds) {
                while (tables.tidy(shard)) {
                    groups.advance(Duration.ofMillis(1));
                }
                upkeep.claim(shard, Upkeep.Chore.SWEEP, 1000, Duration.ofMinutes(1))
                        .forEach(table -> upkeep.finishSweep(table, upkeep.raiseFence(table, Long.MAX_VALUE)));
            }
        }
    }

    /** The rows of the home section in all shards. */
    long homeRows() {
        return shardIds.stream()
                .flatMap(shard -> groups.rows(shard).keys().stream())
                .filter(key -> key[Integer.BYTES] < 0)
                .count();
    }

    /** Keys read and keys written, in all shards. */
    List<Long> cost(Runnable work) {
        shardIds.forEach(shard -> groups.rows(shard).resetCost());
        work.run();
        List<MemoryRows.Cost> costs =
                shardIds.stream().map(shard -> groups.rows(shard).cost()).toList();
        return List.of(
                costs.stream().mapToLong(MemoryRows.Cost::keysRead).sum(),
                costs.stream().mapToLong(MemoryRows.Cost::keysWritten).sum());
    }
}
