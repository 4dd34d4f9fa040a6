package io.tallyhouse.catalog.home;

import static io.tallyhouse.catalog.home.MemoryHome.assertFails;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.queries.QueryLedger;
import io.tallyhouse.catalog.client.shard.ShardCount;
import io.tallyhouse.catalog.client.tenants.Tenants;
import io.tallyhouse.catalog.home.FaultyGroups.Fault;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.AuditEntry;
import io.tallyhouse.catalog.protocol.home.Registration;
import io.tallyhouse.catalog.protocol.queries.Lifetimes;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.Retention;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.replication.MemoryRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TenantsTest {
    private final MemoryHome cluster = new MemoryHome(4);
    private final Tenants tenants = cluster.home.tenants();

    @Test
    void onlyTheRightSecretSignsInAndNoRowHoldsIt() {
        Client client = tenants.create("globex", "a long secret");

        assertThat(tenants.authenticate(client.id(), "a long secret")).contains(client);
        assertThat(tenants.authenticate(client.id(), "secret of acme")).isEmpty();
        for (String id : List.of("", "th-1-999", "th-99-1", "th-0-0", "th-1-99999999999")) {
            assertThat(tenants.authenticate(id, "")).isEmpty();
        }
        for (int shard : cluster.shardIds) {
            MemoryRows rows = cluster.groups.rows(shard);
            assertThat(rows.keys()).noneMatch(key -> new String(rows.get(key), UTF_8).contains("a long secret"));
        }
    }

    @Test
    void aNodeWhoseMapLacksTheHomeShardNeverCallsARightSecretWrong() {
        Client client = tenants.create("globex", "right");
        CompletableFuture<Integer> cutOff = CompletableFuture.failedFuture(Failure.UNAVAILABLE.because("no leader"));
        Function<CompletableFuture<Integer>, Tenants> behind = latest -> cluster.node(new ShardCount() {
                    @Override
                    public int known() {
                        return client.tenant().homeShard() - 1;
                    }

                    @Override
                    public CompletableFuture<Integer> latest() {
                        return latest;
                    }
                })
                .tenants();

        assertThat(behind.apply(CompletableFuture.completedFuture(4)).authenticate(client.id(), "right"))
                .contains(client);
        assertFails(Failure.UNAVAILABLE, () -> behind.apply(cutOff).authenticate(client.id(), "right"));
    }

    @Test
    void aDeletionOfOneTenantSparesTheNextOfItsName() {
        Registration earlier = Registration.newBuilder()
                .setName("globex")
                .setTenant(tenants.named("acme").id())
                .build();
        tenants.create("globex", "one");

        assertFails(Failure.NOT_FOUND, () -> tenants.delete(earlier));

        assertThat(tenants.status("globex").state()).isEqualTo("active");
    }

    @Test
    void aNameIsTakenOnceAndAResendGetsTheFirstAnswer() {
        Client first = tenants.create("globex", "one");

        assertThat(tenants.create("globex", "one")).isEqualTo(first);
        assertFails(Failure.ALREADY_EXISTS, () -> tenants.create("globex", "two"));
        assertFails(Failure.INVALID, () -> tenants.create("a/b", "two"));
    }

    @Test
    void aSecretThatTheRegistryHasTakenIsNotSaidToHaveChangedNothing() {
        Iterator<Fault> faults = List.of(Fault.NONE, Fault.REFUSE).iterator();

        assertFails(
                Failure.UNKNOWN,
                () -> cluster.network.during(faults::next, () -> tenants.replaceSecret("acme", "new")));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aCreateThatStalledAtAnyStepCanBeRedoneAndItsLateCommandChangesNothing(int step) {
        cluster.network.failing(step, Fault.DELAY, () -> tenants.create("globex", "lost"));

        Client client = tenants.create("globex", "kept");
        cluster.network.delayed.forEach(Runnable::run);

        assertThat(tenants.authenticate(client.id(), "kept")).contains(client);
        assertThat(tenants.authenticate(client.id(), "lost")).isEmpty();
        assertThat(tenants.status("globex").state()).isEqualTo("active");
    }

    @Test
    void aNewSecretEndsTheOldOne() {
        Client old = tenants.create("globex", "one");

        Client current = tenants.replaceSecret("globex", "two");

        assertThat(tenants.isCurrent(old, _ -> {})).isFalse();
        assertThat(tenants.isCurrent(current, _ -> {})).isTrue();
        assertThat(tenants.authenticate(old.id(), "one")).isEmpty();
        assertFails(Failure.CONFLICT, () -> tenants.create("globex", "one"));
    }

    @Test
    void aSuspensionOrResumptionIsLoggedOnceHoweverOftenItIsSentOrSpread() {
        for (String key : List.of("suspend", "suspend", "resume", "suspend", "resume")) {
            tenants.setSuspended("acme", key.equals("suspend"), MemoryHome.key(key));
            cluster.sweepAfter(Duration.ofSeconds(10));
        }

        assertThat(cluster.home
                        .auditLog()
                        .list(cluster.tenant, AuditEntry.Log.ADMIN, 1, 10)
                        .items())
                .extracting(AuditEntry::getAction)
                .containsExactly("suspend", "resume");
    }

    @Test
    void aResendThatHasOutlivedItsKeyRevivesNoSecretAndNoTenant() {
        Optional<RequestKey> key = cluster.datedKey();
        tenants.replaceSecret("acme", "retired", key);
        Client current = tenants.replaceSecret("acme", "current");
        tenants.create("gone", "secret", key);
        tenants.delete("gone", Optional.empty());
        cluster.sweepAfter(Duration.ofHours(2));

        assertFails(Failure.EXPIRED, () -> tenants.replaceSecret("acme", "retired", key));
        assertFails(Failure.EXPIRED, () -> tenants.create("gone", "secret", key));

        assertThat(tenants.isCurrent(current, _ -> {})).isTrue();
        assertFails(Failure.NOT_FOUND, () -> tenants.status("gone"));
    }

    @Test
    void aSecretCanBeResetAtOnceThoughTheRegistryHasLostEarlierResets() {
        TenantAccount tenant = tenantAwayFromTheRegistry();
        Runnable restore = cluster.groups.saveBackup(HomeShards.REGISTRY);
        tenants.replaceSecret(tenant.name(), "first lost");
        tenants.replaceSecret(tenant.name(), "second lost");
        restore.run();

        Client client = tenants.replaceSecret(tenant.name(), "new");

        assertThat(tenants.authenticate(client.id(), "new")).isPresent();
        assertThat(tenants.authenticate(client.id(), "second lost")).isEmpty();
    }

    @Test
    void aSuspensionHoldsThoughTheRegistryHasLostEarlierOnes() {
        TenantAccount tenant = tenantAwayFromTheRegistry();
        Client client = tenants.replaceSecret(tenant.name(), "secret");
        Runnable restore = cluster.groups.saveBackup(HomeShards.REGISTRY);
        tenants.setSuspended(tenant.name(), true, Optional.empty());
        tenants.setSuspended(tenant.name(), false, Optional.empty());
        restore.run();

        tenants.setSuspended(tenant.name(), true, Optional.empty());

        assertFails(Failure.FORBIDDEN, () -> tenants.authenticate(client.id(), "secret"));
    }

    @Test
    void retentionReachesOldShardsThroughTheSweeperAndNewOnesAtOnce() {
        List<TableId> tables = new ArrayList<>(List.of(cluster.create("old")));
        Retention three = Retention.newBuilder().setMaxSnapshots(3).build();
        cluster.network.failing(2, Fault.CRASH, () -> tenants.setRetention("acme", three, Optional.empty()));
        cluster.sweepAfter(Duration.ofSeconds(10));
        assertThat(retainedOfTen(tables.getFirst())).isEqualTo(3);

        IntStream.range(0, 20).forEach(table -> tables.add(cluster.create("new" + table)));

        assertThat(tables.stream().map(TableId::shard).distinct()).hasSize(4);
        assertThat(tables).allMatch(table -> retainedOfTen(table) == 3);
    }

    @Test
    void deletionRefusesAtOnceRemovesEverythingAndOnlyThenFreesTheName() {
        TableRef table = new TableRef(cluster.create("t"), MemoryHome.name("t"));
        IntStream.range(0, 2500)
                .forEach(i -> cluster.home
                        .namespaces()
                        .create(cluster.tenant, List.of("n" + i), Map.of(), MemoryHome.NO_KEY));

        tenants.delete("acme", Optional.empty());

        assertFails(Failure.FORBIDDEN, () -> cluster.create("u"));
        assertFails(Failure.FORBIDDEN, cluster::list);
        assertFails(
                Failure.NO_SUCH_TABLE, () -> cluster.tables.catalog().tables().head(table));
        assertThat(tenants.authenticate(Client.id(cluster.tenant, Client.FIRST), "secret of acme"))
                .isEmpty();
        cluster.sweepAfter(Duration.ofSeconds(10));
        assertThat(tenants.status("acme").state())
                .as("while its table has rows")
                .isEqualTo("deleting");
        assertFails(Failure.ALREADY_EXISTS, () -> tenants.create("acme", "early"));

        cluster.collect();
        cluster.sweepAfter(Duration.ofSeconds(10));

        assertFails(Failure.NOT_FOUND, () -> tenants.status("acme"));
        assertThat(cluster.homeRows())
                .as("the id counter, a tombstone, and the marks of the two shards whose queries were looked at")
                .isEqualTo(4);
        assertThat(tenants.create("acme", "new").tenant().id()).isGreaterThan(cluster.tenant.id());
    }

    @Test
    void aDeletionWaitsForTheTenantsQueriesToBeErasedAndHasThatDoneAtOnce() {
        QueryLedger ledger = new QueryLedger(cluster.groups, cluster.tenant.homeShard());
        long day = Duration.ofDays(1).toMillis();
        QueryId id = QueryId.newBuilder()
                .setTenant(cluster.tenant.id())
                .setUuid(new UUID(1, 1).toString())
                .build();
        ledger.submit(QueryCommand.Submit.newBuilder()
                .setId(id)
                .setMaxOpen(1)
                .setLifetimes(
                        Lifetimes.newBuilder().setRunMs(day).setResultMs(day).setKeyMs(day)));

        tenants.delete("acme", Optional.empty());
        cluster.sweepAfter(Duration.ofSeconds(10));
        assertThat(tenants.list("", 10).items()).hasSize(1);
        for (Query.Tidying step : List.of(Query.Tidying.RELEASE, Query.Tidying.ERASE)) {
            Query claimed =
                    ledger.claimTidying(Duration.ofSeconds(1)).getFirst().getQuery();
            assertThat(claimed.getTidying()).isEqualTo(step);
            ledger.tidied(List.of(claimed));
        }
        cluster.sweepAfter(Duration.ofSeconds(10));

        assertThat(tenants.list("", 10).items()).isEmpty();
        assertFails(Failure.NOT_FOUND, () -> ledger.find(id));
    }

    @Test
    void aDeletionThatWasCutShortIsFinishedAndALateSecretRevivesNothing() {
        cluster.network.failing(2, Fault.DELAY, () -> tenants.replaceSecret("acme", "late"));
        cluster.network.failing(2, Fault.CRASH, () -> tenants.delete("acme", Optional.empty()));

        cluster.sweepAfter(Duration.ofSeconds(10));
        cluster.network.delayed.forEach(Runnable::run);

        assertThat(tenants.list("", 10).items()).isEmpty();
        assertThat(tenants.authenticate(Client.id(cluster.tenant, Client.FIRST), "late"))
                .isEmpty();
    }

    private int retainedOfTen(TableId id) {
        TableRef table = TableRef.byId(id);
        Commit commit = Commit.newBuilder()
                .addSnapshots(SnapshotDraft.getDefaultInstance())
                .build();
        IntStream.range(0, 10).forEach(_ -> cluster.tables.catalog().commits().commit(table, commit));
        cluster.groups.advance(Duration.ofMinutes(10));
        while (cluster.tables.tidy(id.shard())) {
            cluster.groups.advance(Duration.ofMillis(1));
        }
        return cluster.tables.catalog().tables().snapshots(table, 0, 100).size();
    }

    private TenantAccount tenantAwayFromTheRegistry() {
        return IntStream.range(0, 9)
                .mapToObj(each -> cluster.newTenant("away" + each))
                .filter(tenant -> tenant.homeShard() != HomeShards.REGISTRY)
                .findFirst()
                .orElseThrow();
    }
}
