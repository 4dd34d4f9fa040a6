package io.tallyhouse.catalog.home;

import static io.tallyhouse.catalog.home.MemoryHome.NO_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.queries.QueryLedger;
import io.tallyhouse.catalog.client.tenants.OperatorLimits;
import io.tallyhouse.catalog.machine.home.HomeKeys;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.catalog.protocol.home.LimitChange;
import io.tallyhouse.catalog.protocol.home.TenantLimits;
import io.tallyhouse.catalog.protocol.queries.Lifetimes;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.Room;
import io.tallyhouse.model.catalog.RequestKey;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OperatorLimitsTest {
    private final MemoryHome cluster = new MemoryHome(4);
    private final OperatorLimits limits = cluster.home.limits();
    private final TenantAccount tenant = IntStream.range(0, 20)
            .mapToObj(number -> cluster.newTenant("tenant" + number))
            .filter(made -> made.homeShard() != HomeShards.REGISTRY)
            .findFirst()
            .orElseThrow();
    private final HomeShards shards = new HomeShards(cluster.groups, Duration.ofHours(1), new Random(1));

    @Test
    void waitingQueriesLeaveAPoolWithTheirTenant() {
        QueryLedger ledger = new QueryLedger(cluster.groups, tenant.homeShard());
        String id = UUID.randomUUID().toString();
        ledger.submit(QueryCommand.Submit.newBuilder()
                .setId(QueryId.newBuilder().setTenant(tenant.id()).setUuid(id))
                .setKey(RequestKey.newBuilder().setKey(id))
                .setLifetimes(Lifetimes.newBuilder().setRunMs(60_000))
                .setPool("dead")
                .setMaxOpen(1));

        limits.change(tenant.name(), TenantLimits.newBuilder().setPool("").build(), NO_KEY);

        assertThat(ledger.beat(QueryCommand.Beat.newBuilder()
                                .setRoom(Room.FOR_ANYONE)
                                .setLeaseMs(1000))
                        .getRecordsList())
                .extracting(taken -> taken.getQuery().getId().getUuid())
                .containsExactly(id);
    }

    @Test
    void whatAnEarlierReleaseSetMovesToTheHomeShardByItself() {
        setAsReleased(Map.of("ddl", 5L), NO_KEY);

        cluster.home.sweeper().sweep();

        assertThat(withKeyring().getLimitsMap()).isEqualTo(Map.of("ddl", 5L));
        assertThat(cluster.groups.rows(HomeShards.REGISTRY).get(HomeKeys.limits(tenant.id())))
                .isNull();
        cluster.home.sweeper().sweep();
        assertThat(cluster.cost(cluster.home.sweeper()::sweep))
                .as("once the registry has been found empty, a key for each shard")
                .containsExactly(4L, 0L);
    }

    @Test
    void aChangeBeforeTheMoveKeepsTheOtherLimitsAndAResendFromBeforeTheUpgradeUndoesNothing() {
        setAsReleased(Map.of("ddl", 5L, "pins", 7L), MemoryHome.key("first"));

        limits.change(tenant.name(), changes(Map.of("ddl", 0L)), NO_KEY);
        limits.change(tenant.name(), changes(Map.of("ddl", 5L, "pins", 7L)), MemoryHome.key("first"));
        cluster.home.sweeper().sweep();

        assertThat(limits.of(tenant.name()).getLimitsMap()).isEqualTo(Map.of("pins", 7L));
    }

    @Test
    void aRegistryThatIsRebuiltFromBeforeTheMoveBringsBackNoLimit() {
        setAsReleased(Map.of("ddl", 5L), NO_KEY);
        Runnable rebuild = cluster.groups.saveForRebuild(HomeShards.REGISTRY);
        limits.change(tenant.name(), changes(Map.of("ddl", 0L)), NO_KEY);

        rebuild.run();

        assertThat(limits.of(tenant.name()).getLimitsMap()).isEmpty();
    }

    @Test
    void aRebuiltHomeOverrulesTheChangeThatItHasLost() {
        Runnable rebuild = cluster.groups.saveForRebuild(tenant.homeShard());
        limits.change(tenant.name(), changes(Map.of("ddl", 5L)), NO_KEY);
        long lost = withKeyring().getVersion();

        rebuild.run();

        assertThat(withKeyring().getLimitsMap()).isEmpty();
        assertThat(withKeyring().getVersion()).isGreaterThan(lost);
    }

    private void setAsReleased(Map<String, Long> values, Optional<RequestKey> key) {
        LimitChange named = LimitChange.newBuilder().setName(tenant.name()).build();
        shards.propose(
                HomeShards.REGISTRY,
                HomeShards.keyed(key, "change limits", named)
                        .setChangeLimits(named.toBuilder().putAllLimits(values)));
    }

    private TenantLimits withKeyring() {
        return shards.query(tenant, HomeQuery.newBuilder().setKeyring(true)).getLimits(0);
    }

    private static TenantLimits changes(Map<String, Long> limits) {
        return TenantLimits.newBuilder().putAllLimits(limits).build();
    }
}
