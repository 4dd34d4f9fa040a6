package io.tallyhouse.catalog.home;

import static io.tallyhouse.catalog.home.MemoryHome.NO_KEY;
import static io.tallyhouse.catalog.home.MemoryHome.assertFails;
import static io.tallyhouse.catalog.home.MemoryHome.definition;
import static io.tallyhouse.catalog.home.MemoryHome.name;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.names.Doubts;
import io.tallyhouse.catalog.client.names.NameRepairs;
import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.catalog.client.review.Review;
import io.tallyhouse.catalog.client.tenants.Tenants;
import io.tallyhouse.catalog.home.FaultyGroups.Fault;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.AuditEntry;
import io.tallyhouse.catalog.protocol.home.AuditListing;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Retention;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Some shards go back in time, beside others that lose nothing. */
final class ReviewTest {
    private static final int SHARDS = 3;

    private final MemoryHome cluster = new MemoryHome(SHARDS);
    private final Tenants tenants = cluster.home.tenants();

    static IntStream shardSets() {
        return IntStream.range(1, 1 << SHARDS);
    }

    @ParameterizedTest
    @MethodSource("shardSets")
    void everyTableThatHasANameIsListedUnderItAndNothingElseIs(int lost) {
        Random random = new Random(lost);
        Set<TableId> issued = new HashSet<>();
        changeNames(random, issued);
        List<Runnable> rebuilds = save(lost);
        cluster.home.namespaces().create(cluster.tenant, List.of("late"), Map.of(), NO_KEY);
        TableName late =
                TableName.newBuilder().addNamespace("late").setName("t").build();
        issued.add(cluster.names.create(cluster.tenant, Kind.TABLE, late, _ -> definition(1), NO_KEY));
        changeNames(random, issued);
        rebuildAndReview(rebuilds);

        Set<String> named = new HashSet<>();
        for (TableId table : issued) {
            cluster.tables.lifecycle().naming(table).name().ifPresent(name -> {
                assertThat(cluster.names.find(cluster.tenant, Kind.TABLE, name)).contains(table);
                named.add(name.equals(late) ? "late" : name.getName());
            });
        }
        assertThat(tenants.tableCount(cluster.tenant)).isEqualTo(named.size());
        named.remove("late");
        assertThat(cluster.list()).containsExactlyInAnyOrderElementsOf(named);
        changeNames(random, issued);
    }

    @ParameterizedTest
    @MethodSource("shardSets")
    void aTenantThatEitherItsHomeOrTheRegistryKnowsIsWholeAndNoIdIsUsedAgain(int lost) {
        List<Runnable> rebuilds = save(lost);
        List<Client> late = IntStream.range(0, 9)
                .mapToObj(each -> tenants.create("late" + each, "secret"))
                .toList();
        rebuildAndReview(rebuilds);

        for (Client client : late) {
            boolean survives = !isIn(lost, HomeShards.REGISTRY)
                    || !isIn(lost, client.tenant().homeShard());
            assertThat(tenants.authenticate(client.id(), "secret").isPresent()).isEqualTo(survives);
            if (survives) {
                assertThat(tenants.replaceSecret(client.tenant().name(), "another")
                                .tenant())
                        .isEqualTo(client.tenant());
            }
        }
        assertThat(tenants.create("new", "secret").tenant().id())
                .isGreaterThan(late.getLast().tenant().id());
    }

    @Test
    void aDropThatAnIntactHomeSawOutlivesTheRebuildOfTheTablesShard() {
        int number = 0;
        TableId table = cluster.create("t0");
        while (table.shard() == cluster.tenant.homeShard()) {
            table = cluster.create("t" + ++number);
        }
        String dropped = "t" + number;
        Runnable rebuild = cluster.groups.saveForRebuild(table.shard());
        cluster.drop(dropped);
        rebuildAndReview(List.of(rebuild));

        assertThat(cluster.find(dropped)).isEmpty();
        assertThat(cluster.tables.lifecycle().naming(table).name()).isEmpty();
    }

    /** The first review frees its new name, and must not take that for a drop when a second one looks. */
    @Test
    void aTableWhoseRenameWasLostIsNeverTakenForDropped() {
        List<TableId> tables = IntStream.range(0, 6)
                .mapToObj(number -> cluster.create("t" + number))
                .toList();
        List<Runnable> rebuilds = save(((1 << SHARDS) - 1) & ~(1 << (cluster.tenant.homeShard() - 1)));
        IntStream.range(0, 6)
                .forEach(number -> cluster.names.rename(
                        cluster.tenant, Kind.TABLE, name("t" + number), name("u" + number), NO_KEY));

        rebuildAndReview(rebuilds);
        rebuildAndReview(rebuilds);

        assertThat(cluster.list().stream().map(name -> cluster.find(name).orElseThrow()))
                .containsExactlyInAnyOrderElementsOf(tables);
    }

    /** A clock that is behind the copy's last write counts as standing at that write. */
    @Test
    void twoRebuildsFromOneCopyIssueDifferentIdsThoughTheClockShowsNoTimeSinceIt() {
        MemoryHome lone = new MemoryHome(1);
        Runnable rebuild = lone.groups.saveForRebuild(1);
        rebuild.run();
        TableId lost = lone.create("lost");
        rebuild.run();
        TableId next = lone.create("next");

        assertThat(next).isNotEqualTo(lost);
    }

    /** The earlier rebuild has put the secrets' serials ahead of the clock. */
    @Test
    void afterABackupNoTableGetsALostOnesIdAndNoTenantTakesALostOnesTokens() {
        MemoryHome lone = new MemoryHome(1);
        lone.groups.saveForRebuild(1).run();
        Runnable restore = lone.groups.saveBackup(1);
        TableId lostTable = lone.create("lost");
        Client lostClient = lone.home.tenants().create("lost", "secret");
        lone.groups.advance(Duration.ofHours(1));
        restore.run();

        assertThat(lone.create("next")).isNotEqualTo(lostTable);
        lone.home.tenants().create("next", "another secret");
        assertThat(lone.home.tenants().isCurrent(lostClient, _ -> {})).isFalse();
    }

    /** The nodes were copied one at a time, and came back after a reboot, so nothing was rebuilt. */
    @ParameterizedTest
    @MethodSource("shardSets")
    void aBackupWhoseShardsAreOfDifferentTimesIsReviewedToo(int earlier) {
        List<TableId> tables = IntStream.range(0, 6)
                .mapToObj(number -> cluster.create("t" + number))
                .toList();
        List<Runnable> backups = cluster.shardIds.stream()
                .filter(shard -> isIn(earlier, shard))
                .map(cluster.groups::saveBackup)
                .toList();
        IntStream.range(0, 6)
                .forEach(number -> cluster.names.rename(
                        cluster.tenant, Kind.TABLE, name("t" + number), name("u" + number), NO_KEY));
        TenantAccount late = cluster.newTenant("late");
        backups.forEach(Runnable::run);

        cluster.home.suspectABackup(_ -> true);

        assertThat(cluster.newTenant("new").id()).isGreaterThan(late.id());
        cluster.home.review().runIfWanted();
        assertThat(cluster.list().stream().map(name -> cluster.find(name).orElseThrow()))
                .containsExactlyInAnyOrderElementsOf(tables);
        assertThat(tables)
                .allSatisfy(table -> assertThat(cluster.names.find(
                                cluster.tenant,
                                Kind.TABLE,
                                cluster.tables.lifecycle().naming(table).name().orElseThrow()))
                        .contains(table));
    }

    /** Another node asks for the review. This one has restarted since the restore, or began on an empty directory. */
    @Test
    void afterABackupANodeWithNoDoubtsIssuesNoLivingTenantsId() {
        Runnable restore = cluster.groups.saveBackup(HomeShards.REGISTRY);
        List<Integer> living = IntStream.range(0, 9)
                .mapToObj(each -> cluster.newTenant("late" + each))
                .filter(tenant -> tenant.homeShard() != HomeShards.REGISTRY)
                .map(TenantAccount::id)
                .toList();
        restore.run();
        reviewAfterAReboot(() -> cluster.shardIds).runIfWanted();

        for (int each = 0; each < 9; each++) {
            String name = "new" + each;
            // A create that meets the other tenant's account is refused, but leaves its registration.
            catchThrowable(() -> tenants.create(name, "secret"));
            assertThat(living)
                    .as("the ids in the registry")
                    .doesNotContain(tenants.named(name).id());
        }
    }

    /** The backup has lost several skips, and the restore makes only one. */
    @Test
    void afterAReviewNewTenantsComeAfterEveryAccount() {
        Runnable restore = cluster.groups.saveBackup(HomeShards.REGISTRY);
        IntStream.range(0, 3)
                .forEach(_ -> reviewAfterAReboot(() -> cluster.shardIds).runIfWanted());
        TenantAccount living = IntStream.range(0, 9)
                .mapToObj(each -> cluster.newTenant("late" + each))
                .filter(tenant -> tenant.homeShard() != HomeShards.REGISTRY)
                .toList()
                .getLast();
        restore.run();
        reviewAfterAReboot(() -> cluster.shardIds).runIfWanted();

        assertThat(cluster.newTenant("new").id()).isGreaterThan(living.id());
    }

    /** It is made once the review has read the registry, and deleted before one of the review's next commands. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aTenantThatIsMadeAndDeletedDuringAReviewStaysDeleted(int command) {
        AtomicBoolean made = new AtomicBoolean();
        AtomicInteger untilDeletion = new AtomicInteger();
        Review review = reviewAfterAReboot(() -> {
            if (!made.getAndSet(true)) {
                tenants.create("brief", "secret");
                untilDeletion.set(command);
            }
            return cluster.shardIds;
        });

        cluster.network.during(
                () -> {
                    if (untilDeletion.decrementAndGet() == 0) {
                        tenants.delete("brief", Optional.empty());
                        cluster.sweepAfter(Duration.ofSeconds(1));
                        assertFails(Failure.NOT_FOUND, () -> tenants.status("brief"));
                    }
                    return Fault.NONE;
                },
                review::runIfWanted);
        cluster.sweepAfter(Duration.ofMinutes(1));

        assertThat(made).isTrue();
        assertThat(tenants.list("", 10).items())
                .as("the tenants that are listed")
                .extracting(Tenants.Status::name)
                .containsExactly("acme");
    }

    @Test
    void aRetentionThatIsSetAfterABackupReachesAShardWhoseCopyWasLater() {
        TableRef table = tableWithARetentionThatItsHomeHasLost();

        tenants.setRetention("acme", Retention.newBuilder().setMaxSnapshots(100).build(), Optional.empty());

        assertKeepsTenSnapshots(table);
    }

    @Test
    void aReviewGivesEveryShardTheRetentionThatTheHomeShows() {
        TableRef table = tableWithARetentionThatItsHomeHasLost();

        reviewAfterAReboot(() -> cluster.shardIds).runIfWanted();

        assertKeepsTenSnapshots(table);
    }

    @Test
    void aRetentionThatIsSetAfterABackupAndItsReviewReachesThatShardToo() {
        TableRef table = tableWithARetentionThatItsHomeHasLost();
        reviewAfterAReboot(() -> cluster.shardIds).runIfWanted();

        tenants.setRetention("acme", Retention.newBuilder().setMaxSnapshots(100).build(), Optional.empty());

        assertKeepsTenSnapshots(table);
    }

    /** The home's copy may also hold the chore that spreads its older retention. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLongerRetentionThatOnlyTheHomeHasLostIsNotCutShort(boolean choresFirst) {
        tenants.setRetention("acme", Retention.newBuilder().setMaxSnapshots(2).build(), Optional.empty());
        TableRef table = tableWithARetentionThatItsHomeHasLost(100);

        if (choresFirst) {
            cluster.sweepAfter(Duration.ofMinutes(1));
        }
        reviewAfterAReboot(() -> cluster.shardIds).runIfWanted();

        assertKeepsTenSnapshots(table);
        assertThat(tenants.retention("acme").getMaxSnapshots()).isEqualTo(100);
    }

    @Test
    void anOperatorMayStillShortenIt() {
        tableWithARetentionThatItsHomeHasLost(100);

        tenants.setRetention("acme", Retention.newBuilder().setMaxSnapshots(3).build(), Optional.empty());
        reviewAfterAReboot(() -> cluster.shardIds).runIfWanted();

        assertThat(tenants.retention("acme").getMaxSnapshots()).isEqualTo(3);
    }

    @Test
    void aReviewEndsThoughATenantIsDeletedWheneverItHasReadTheRegistry() {
        tenants.create("brief", "secret");
        Review review = reviewAfterAReboot(() -> {
            catchThrowable(() -> tenants.delete("brief", NO_KEY));
            return cluster.shardIds;
        });

        review.runIfWanted();

        assertThat(review.names()
                        .shards()
                        .query(HomeShards.REGISTRY, HomeQuery.newBuilder().setReviewWanted(true))
                        .getReviewWanted())
                .isZero();
    }

    private TableRef tableWithARetentionThatItsHomeHasLost() {
        return tableWithARetentionThatItsHomeHasLost(2);
    }

    private TableRef tableWithARetentionThatItsHomeHasLost(int maxSnapshots) {
        TableRef table = IntStream.range(0, 6)
                .mapToObj(number -> cluster.create("t" + number))
                .filter(id -> id.shard() != cluster.tenant.homeShard())
                .map(TableRef::byId)
                .findFirst()
                .orElseThrow();
        Runnable restore = cluster.groups.saveBackup(cluster.tenant.homeShard());
        tenants.setRetention(
                "acme", Retention.newBuilder().setMaxSnapshots(maxSnapshots).build(), Optional.empty());
        cluster.groups.advance(Duration.ofHours(1));
        restore.run();
        return table;
    }

    private void assertKeepsTenSnapshots(TableRef table) {
        Commit commit = Commit.newBuilder()
                .addSnapshots(SnapshotDraft.getDefaultInstance())
                .build();
        IntStream.range(0, 10).forEach(_ -> cluster.tables.catalog().commits().commit(table, commit));
        cluster.groups.advance(Duration.ofMinutes(10));
        while (cluster.tables.tidy(table.id().shard())) {
            cluster.groups.advance(Duration.ofMillis(1));
        }
        assertThat(cluster.tables.catalog().tables().snapshots(table, 0, 100))
                .as("the snapshots that are kept")
                .hasSize(10);
    }

    @Test
    void aDeletionThatTheHomeRecordsIsFinished() {
        TenantAccount doomed = IntStream.range(0, 9)
                .mapToObj(each -> cluster.newTenant("doomed" + each))
                .filter(tenant -> tenant.homeShard() != HomeShards.REGISTRY)
                .findFirst()
                .orElseThrow();
        List<Runnable> rebuilds = save(1);
        tenants.delete(doomed.name(), Optional.empty());
        rebuildAndReview(rebuilds);

        assertFails(Failure.NOT_FOUND, () -> tenants.status(doomed.name()));
    }

    @Test
    void aTenantThatTookADeletedOnesNameIsRegisteredOnceHoweverOftenItIsReviewed() {
        List<TenantAccount> former = IntStream.range(0, 60)
                .mapToObj(each -> cluster.newTenant("again" + each))
                .toList();
        List<Runnable> rebuilds = save(1);
        List<TenantAccount> surviving = new ArrayList<>();
        for (TenantAccount tenant : former) {
            tenants.delete(tenant.name(), Optional.empty());
            TenantAccount next = tenants.create(tenant.name(), "another secret").tenant();
            if (next.homeShard() != HomeShards.REGISTRY) {
                surviving.add(next);
            }
        }
        rebuildAndReview(rebuilds);
        rebuildAndReview(save(1));

        assertThat(tenants.listWithIds("", 200).items())
                .extracting(TenantAccount::id)
                .doesNotHaveDuplicates()
                .containsAll(surviving.stream().map(TenantAccount::id).toList());
    }

    @Test
    void theAuditLogSkipsTheNumbersOfLostEntries() {
        cluster.create("kept");
        List<Runnable> rebuilds = save((1 << SHARDS) - 1);
        cluster.create("lost");
        long lostSequence = ddlAfter(0).getLast().getSequence();
        rebuildAndReview(rebuilds);
        cluster.create("new");

        assertThat(ddlAfter(0)).extracting(AuditEntry::getSubject).containsExactly("ns", "ns.kept", "ns.new");
        assertThat(ddlAfter(lostSequence)).extracting(AuditEntry::getSubject).containsExactly("ns.new");
        assertThat(ddlAfter(ddlAfter(0).getLast().getSequence())).isEmpty();
    }

    /** The review of another node than the one that takes this test's requests. */
    private Review reviewAfterAReboot(Supplier<List<Integer>> clusterShards) {
        NameRepairs repairs = cluster.home.review().names();
        Doubts doubts = new Doubts(repairs.shards());
        doubts.raise(true);
        return new Review(tenants, repairs, clusterShards, doubts, _ -> {});
    }

    private List<AuditEntry> ddlAfter(long sequence) {
        return new HomeShards(cluster.groups, Duration.ofHours(1), new Random(1))
                .query(
                        cluster.tenant,
                        HomeQuery.newBuilder()
                                .setAudit(AuditListing.newBuilder()
                                        .setLog(AuditEntry.Log.DDL)
                                        .setAfter(sequence)
                                        .setLimit(100)))
                .getAuditEntriesList();
    }

    private void changeNames(Random random, Set<TableId> issued) {
        for (int step = 0; step < 200; step++) {
            String name = "t" + random.nextInt(60);
            String other = "t" + random.nextInt(60);
            if (cluster.find(name).isEmpty()) {
                assertThat(issued.add(cluster.create(name))).as("a new id").isTrue();
            } else if (cluster.find(other).isEmpty()) {
                cluster.names.rename(cluster.tenant, Kind.TABLE, name(name), name(other), NO_KEY);
            } else {
                cluster.drop(name);
            }
        }
    }

    private List<Runnable> save(int shards) {
        return cluster.shardIds.stream()
                .filter(shard -> isIn(shards, shard))
                .map(cluster.groups::saveForRebuild)
                .toList();
    }

    private void rebuildAndReview(List<Runnable> rebuilds) {
        cluster.groups.advance(Duration.ofMinutes(1));
        rebuilds.forEach(Runnable::run);
        cluster.sweepAfter(Duration.ofSeconds(1));
        cluster.home.review().runIfWanted();
    }

    private static boolean isIn(int shards, int shard) {
        return (shards >> (shard - 1) & 1) == 1;
    }
}
