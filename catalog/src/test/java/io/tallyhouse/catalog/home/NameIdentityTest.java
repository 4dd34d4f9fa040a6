package io.tallyhouse.catalog.home;

import static io.tallyhouse.catalog.home.MemoryHome.NAMESPACE;
import static io.tallyhouse.catalog.home.MemoryHome.NO_KEY;
import static io.tallyhouse.catalog.home.MemoryHome.assertFails;
import static io.tallyhouse.catalog.home.MemoryHome.definition;
import static io.tallyhouse.catalog.home.MemoryHome.key;
import static io.tallyhouse.catalog.home.MemoryHome.name;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.catalog.client.names.Names;
import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.catalog.home.FaultyGroups.Fault;
import io.tallyhouse.catalog.protocol.KeyLifetimes;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.KnownUpload;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A name leads to one table, and an id to the same table for ever. */
class NameIdentityTest {
    /** A create's commands are: allocate, reserve, take effect, settle. */
    private static final int CREATE_TAKES_EFFECT = 3;

    private static final int DROP_SETTLES = 3;

    private final MemoryHome cluster = new MemoryHome(3);
    private final TenantAccount tenant = cluster.tenant;

    @Test
    void aTenantKeepsAllItsDropsAndEachOnlyForAsLongAsAHold() {
        List<TableId> dropped = new ArrayList<>();
        for (int number = 0; number <= 1000; number++) {
            dropped.add(fill(cluster.create("t" + number)));
            dropKeeping("t" + number);
        }

        cluster.sweepAfter(Duration.ofDays(1));
        assertKept("t0", dropped.getFirst());
        assertKept("t1000", dropped.getLast());

        cluster.sweepAfter(Duration.ofHours(2));
        cluster.sweepAfter(Duration.ofHours(2));
        assertGone("t0", dropped.getFirst());
    }

    @Test
    void pastAHundredThousandKeptDropsEachLastsForAnHour() {
        byte[] countKey = Bytes.concat(Ints.toByteArray(tenant.id()), new byte[] {(byte) 0x9B});
        cluster.groups.rows(tenant.homeShard()).put(countKey, Ints.toByteArray(100_000));
        TableId table = fill(cluster.create("t"));
        dropKeeping("t");

        cluster.sweepAfter(Duration.ofMinutes(59));
        assertKept("t", table);
        cluster.sweepAfter(Duration.ofMinutes(2));
        assertGone("t", table);
    }

    @Test
    void aDropKeepsAFirstCommitThatLandsWhileItIsUnderWay() {
        TableId table = cluster.create("t");
        cluster.network.onCommand = _ -> {
            cluster.network.onCommand = _ -> {};
            fill(table);
        };

        dropKeeping("t");

        assertKept("t", table);
    }

    @Test
    void theLastDropCountsEvenIfItsSettlementWasLost() {
        fill(cluster.create("t"));
        dropKeeping("t");
        TableId second = fill(cluster.create("t"));
        AtomicInteger commands = new AtomicInteger();

        cluster.network.during(
                () -> commands.incrementAndGet() == DROP_SETTLES ? FaultyGroups.Fault.REFUSE : FaultyGroups.Fault.NONE,
                () -> dropKeeping("t"));

        assertThat(commands).hasValue(DROP_SETTLES);
        assertKept("t", second);
    }

    private void assertKept(String name, TableId table) {
        assertThat(cluster.names.lastDropped(tenant, name(name))).contains(table);
        assertThat(pins().pinDropped(table, Duration.ofMinutes(1))
                        .getSnapshot()
                        .getTotals()
                        .getRecords())
                .isOne();
    }

    private void assertGone(String name, TableId table) {
        assertThat(cluster.names.lastDropped(tenant, name(name))).isEmpty();
        assertFails(Failure.NO_SUCH_TABLE, () -> pins().pinDropped(table, Duration.ofMinutes(1)));
    }

    private Pins pins() {
        return cluster.tables.catalog().pins();
    }

    private TableId fill(TableId table) {
        FileEntry.Builder file =
                FileEntry.newBuilder().setPath("data/a").setRecordCount(1).setSizeBytes(1);
        cluster.tables
                .catalog()
                .commits()
                .commit(
                        TableRef.byId(table),
                        Commit.newBuilder()
                                .addSnapshots(SnapshotDraft.newBuilder().addAdd(file))
                                .addKnownUploads(KnownUpload.newBuilder()
                                        .setPath(file.getPath())
                                        .setWrittenAtMs(cluster.groups.clock().millis()))
                                .build());
        return table;
    }

    private void dropKeeping(String name) {
        cluster.names.drop(
                tenant,
                Names.Kind.TABLE,
                name(name),
                Optional.empty(),
                OptionalLong.empty(),
                pins().holdDuration(),
                Optional.empty());
    }

    @Test
    void aStagedTableGetsNoNameByAKeyThatIsDerivedFromOneTooOld() {
        Optional<RequestKey> binding = MemoryHome.key(
                KeyLifetimes.derived("binding", cluster.datedKey().orElseThrow().getKey()));
        TableId staged =
                cluster.names.stage(cluster.tenant, name("late"), _ -> MemoryHome.definition(1), Optional.empty());
        cluster.sweepAfter(Duration.ofHours(2));

        assertFails(Failure.EXPIRED, () -> cluster.names.publish(cluster.tenant, staged, name("late"), binding));
    }

    @Test
    void aStatementsDropLandsAfterALongPowerCutButNotOnceItsKeyIsForgotten() {
        Optional<RequestKey> clients = cluster.datedKey();
        Optional<RequestKey> statements = MemoryHome.key(
                KeyLifetimes.forStatement(UUID.fromString(clients.orElseThrow().getKey())));
        cluster.create("t");
        cluster.groups.cutPower(Duration.ofDays(2));

        assertFails(Failure.EXPIRED, () -> cluster.names.drop(tenant, Kind.TABLE, name("t"), clients));
        cluster.names.drop(tenant, Kind.TABLE, name("t"), statements);
        TableId next = cluster.create("t");
        cluster.names.drop(tenant, Kind.TABLE, name("t"), statements);
        cluster.sweepAfter(Duration.ofHours(2));

        assertFails(Failure.EXPIRED, () -> cluster.names.drop(tenant, Kind.TABLE, name("t"), statements));
        assertThat(cluster.find("t")).contains(next);
    }

    @Test
    void racingCreatesHaveOneWinnerForEachNameHoweverAlike() {
        List<String> names =
                List.of("a.b", "a b", "a+b", "a%20b", "a/b", "A.B", "a?b", "\u00e9", "e\u0301", "\uD83D\uDE00");
        Map<TableId, String> winners = new ConcurrentHashMap<>();
        List<Runnable> creates = IntStream.range(0, 80)
                .mapToObj(i -> names.get(i % names.size()))
                .<Runnable>map(name -> () -> winners.put(cluster.create(name), name))
                .toList();

        assertThat(race(creates)).containsOnly(Failure.ALREADY_EXISTS).hasSize(70);
        assertThat(winners.values()).containsExactlyInAnyOrderElementsOf(names);
        winners.forEach((table, name) -> assertThat(cluster.find(name)).contains(table));
    }

    @Test
    void andHoweverTheirCommandsAreDelayed() {
        Random random = new Random(1);
        cluster.network.during(
                () -> {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(random.nextInt(10)));
                    return Fault.NONE;
                },
                this::racingCreatesHaveOneWinnerForEachNameHoweverAlike);
    }

    @Test
    void ofACreateAndADropOfItsNamespaceExactlyOneIsRefused() {
        for (int round = 0; round < 200; round++) {
            List<String> namespace = List.of("race" + round);
            cluster.home.namespaces().create(tenant, namespace, Map.of(), NO_KEY);
            TableName name = TableName.newBuilder()
                    .addAllNamespace(namespace)
                    .setName("t")
                    .build();

            List<Failure> refusals = race(List.of(
                    () -> cluster.names.create(tenant, Kind.TABLE, name, _ -> definition(1), NO_KEY),
                    () -> cluster.home.namespaces().drop(tenant, namespace, NO_KEY)));

            boolean created = cluster.names.find(tenant, Kind.TABLE, name).isPresent();
            assertThat(refusals).containsExactly(created ? Failure.NOT_EMPTY : Failure.NO_SUCH_NAMESPACE);
        }
    }

    @Test
    void aNamespaceDropWaitsOutADelayedCreateWhichThenCannotLand() {
        List<TableId> issued = delayedCreate("t");

        cluster.home.namespaces().drop(tenant, NAMESPACE, NO_KEY);
        cluster.network.delayed.forEach(Runnable::run);

        assertThat(cluster.tables.lifecycle().naming(issued.getFirst()).name()).isEmpty();
    }

    @Test
    void aCreateThatArrivesAgainAfterDropAndCollectionRevivesNothing() {
        TableId table = delayedCreate("t").getFirst();
        Runnable create = cluster.network.delayed.getFirst();
        create.run();
        cluster.drop("t");
        cluster.collect();
        assertThat(cluster.tables.catalog().inventory().tables(table.shard(), Optional.empty(), 10))
                .isEmpty();

        create.run();

        assertThat(cluster.tables.catalog().inventory().tables(table.shard(), Optional.empty(), 10))
                .isEmpty();
        assertThat(cluster.list()).isEmpty();
    }

    @Test
    void anOldHandleNeverReachesTheTableThatTookItsName() {
        TableRef old = new TableRef(cluster.create("t"), name("t"));
        assertThat(reach("t")).isEqualTo(old.id());
        cluster.drop("t");
        TableId current = cluster.create("t");
        Commit commit = Commit.newBuilder()
                .addSnapshots(SnapshotDraft.getDefaultInstance())
                .build();

        assertFails(
                Failure.NO_SUCH_TABLE, () -> cluster.tables.catalog().commits().commit(old, commit));
        cluster.collect();

        assertThat(reach("t")).as("through a stale cache").isEqualTo(current).isNotEqualTo(old.id());
    }

    @Test
    void aCachedNameCostsNoReadAtHome() {
        cluster.create("t");
        reach("t");

        assertThat(cluster.cost(() -> cluster.names.onTable(tenant, Kind.TABLE, name("t"), table -> table)))
                .containsExactly(0L, 0L);
    }

    @Test
    void aStagedTableIsNamedOnceAndOnlyByItsTenant() {
        TableId staged = cluster.names.stage(tenant, name("t"), _ -> definition(1), NO_KEY);
        TenantAccount other = cluster.newTenant("other");
        assertThat(cluster.list()).isEmpty();

        assertFails(Failure.NO_SUCH_TABLE, () -> cluster.names.publish(other, staged, name("t"), NO_KEY));
        cluster.names.publish(tenant, staged, name("t"), NO_KEY);
        assertFails(Failure.CONFLICT, () -> cluster.names.publish(tenant, staged, name("u"), NO_KEY));

        assertThat(cluster.find("t")).contains(staged);
        assertThat(cluster.list()).containsExactly("t");
    }

    @Test
    void aResentDropSparesTheTableThatHasTheNameNow() {
        cluster.create("t");
        cluster.names.drop(tenant, Kind.TABLE, name("t"), key("k"));
        TableId second = cluster.create("t");
        cluster.create("u");

        cluster.names.drop(tenant, Kind.TABLE, name("t"), key("k"));
        assertFails(Failure.INVALID, () -> cluster.names.drop(tenant, Kind.TABLE, name("u"), key("k")));

        assertThat(cluster.find("t")).contains(second);
        assertThat(cluster.find("u")).isPresent();
    }

    @Test
    void aLateCopyOfARefusedDropSparesATableCreatedSince() {
        Runnable drop = () -> cluster.names.drop(tenant, Kind.TABLE, name("t"), key("k"));
        assertFails(Failure.NO_SUCH_TABLE, drop);
        TableId table = cluster.create("t");

        assertFails(Failure.NO_SUCH_TABLE, drop);

        assertThat(cluster.find("t")).contains(table);
    }

    @Test
    void aKeyIsTakenWhileItsChangeIsStillUnsettled() {
        cluster.create("t");
        cluster.create("u");
        cluster.network.failing(2, Fault.LOSE_REPLY, () -> cluster.names.drop(tenant, Kind.TABLE, name("t"), key("k")));

        assertFails(Failure.INVALID, () -> cluster.names.drop(tenant, Kind.TABLE, name("u"), key("k")));

        assertThat(cluster.list()).containsExactly("u");
    }

    @Test
    void aForgottenKeyIsRecognisedByItsAge() {
        Optional<RequestKey> key = key(new UUID(cluster.groups.clock().millis() << 16 | 0x7000, 1L << 63).toString());
        cluster.create("t");
        cluster.names.drop(tenant, Kind.TABLE, name("t"), key);
        cluster.create("t");
        cluster.sweepAfter(Duration.ofHours(2));

        assertFails(Failure.EXPIRED, () -> cluster.names.drop(tenant, Kind.TABLE, name("t"), key));
        assertThat(cluster.find("t")).isPresent();
    }

    @Test
    void namesThatCouldNotBeToldApartOrReachedAreRefused() {
        for (String name : List.of("", "..", "a\0b", "a\u001fb", "\uD800", "x".repeat(256))) {
            assertFails(Failure.INVALID, () -> cluster.create(name));
            assertFails(
                    Failure.INVALID, () -> cluster.home.namespaces().create(tenant, List.of(name), Map.of(), NO_KEY));
        }
    }

    private List<TableId> delayedCreate(String name) {
        List<TableId> issued = new ArrayList<>();
        cluster.network.failing(
                CREATE_TAKES_EFFECT,
                Fault.DELAY,
                () -> cluster.names.create(
                        tenant,
                        Kind.TABLE,
                        name(name),
                        table -> {
                            issued.add(table);
                            return definition(1);
                        },
                        NO_KEY));
        return issued;
    }

    private TableId reach(String name) {
        return cluster.names.onTable(tenant, Kind.TABLE, name(name), table -> {
            cluster.tables.catalog().tables().head(table);
            return table.id();
        });
    }

    /** Starts the requests together, and returns their refusals. */
    private List<Failure> race(List<Runnable> requests) {
        cluster.waitInRealTime();
        CompletableFuture<Void> start = new CompletableFuture<>();
        List<CompletableFuture<Void>> outcomes = requests.stream()
                .map(request -> start.thenRunAsync(request, Thread::startVirtualThread))
                .toList();
        start.complete(null);
        List<Failure> refusals = new ArrayList<>();
        for (CompletableFuture<Void> outcome : outcomes) {
            try {
                Futures.await(outcome);
            } catch (RequestException refusal) {
                refusals.add(refusal.failure());
            }
        }
        return refusals;
    }
}
