package io.tallyhouse.catalog.home;

import static io.tallyhouse.catalog.home.MemoryHome.assertFails;
import static io.tallyhouse.catalog.home.MeteredCluster.FIRST_HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.HomeBackups;
import io.tallyhouse.catalog.client.metering.SqlMeter;
import io.tallyhouse.catalog.client.names.Names;
import io.tallyhouse.catalog.home.FaultyGroups.Fault;
import io.tallyhouse.catalog.protocol.Metered;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.metering.Amounts;
import io.tallyhouse.catalog.protocol.metering.MeterLine;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.upgrade.Level;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MeteringTest {
    private static final List<Fault> FAULTS =
            List.of(Fault.NONE, Fault.NONE, Fault.REFUSE, Fault.LOSE_REPLY, Fault.DELAY);

    private final MeteredCluster cluster = new MeteredCluster(2);
    private final TenantAccount acme = cluster.newTenant("acme");

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void everyHourMatchesAnIndependentCountThroughLostAndLateReportsAndSplits(int seed) {
        Random random = new Random(seed);
        Random faults = new Random(seed);
        List<TenantAccount> tenants = List.of(acme, cluster.newTenant("bolt"), cluster.newTenant("core"));
        List<TableId> tables = IntStream.range(0, 18)
                .mapToObj(table -> cluster.create(tenants.get(table % 3), "t" + table))
                .toList();
        ListMultimap<TableId, FileEntry> live = ArrayListMultimap.create();
        SqlMeter worker = cluster.metering.newSqlMeter(cluster.groups.clock());
        Map<List<Integer>, Amounts> counted = new HashMap<>();
        for (int step = 0; step < 400; step++) {
            int chosen = random.nextInt(tables.size());
            TableId table = tables.get(chosen);
            Amounts.Builder used = Amounts.newBuilder();
            switch (random.nextInt(8)) {
                case 0 -> cluster.groups.advance(Duration.ofMinutes(random.nextInt(150)));
                case 1 ->
                    cluster.network.during(() -> FAULTS.get(faults.nextInt(FAULTS.size())), () -> {
                        cluster.report();
                        worker.report();
                    });
                case 2 ->
                    worker.charge(
                            tenants.get(chosen % 3),
                            used.setQueries(1)
                                    .setCpuMs(random.nextInt(5000))
                                    .setBytesRead(7)
                                    .build());
                case 3 -> {
                    if (live.containsKey(table)) {
                        FileEntry gone = live.get(table).removeFirst();
                        cluster.edit(table, Operation.DELETE, List.of(), List.of(gone));
                        used.setCommits(1).setGrowthBytes(-gone.getSizeBytes());
                    }
                }
                case 4 -> {
                    if (!cluster.network.delayed.isEmpty()) {
                        cluster.network
                                .delayed
                                .remove(faults.nextInt(cluster.network.delayed.size()))
                                .run();
                    }
                }
                default -> {
                    int rows = 1 + random.nextInt(100);
                    live.put(table, cluster.append(table, rows, 3 * rows));
                    used.setCommits(1)
                            .setEvents(rows)
                            .setIngestedBytes(3L * rows)
                            .setGrowthBytes(3L * rows);
                }
            }
            counted.merge(List.of(table.tenant(), cluster.hour()), used.build(), Metered::plus);
            if (step % 150 == 100) {
                splitWhileBusy(1 + random.nextInt(2), seed % 4, tables, counted);
                cluster.restartNode();
            }
        }
        cluster.report();
        worker.report();
        List.copyOf(cluster.network.delayed).forEach(Runnable::run);

        assertLines(tenants, counted, random);
    }

    @Test
    void aBusyTablesCountsKeepTheirHourThoughAnotherTablesLaterOnesReachTheMeterFirst() {
        List<TableId> tables = IntStream.range(0, 200)
                .mapToObj(table -> cluster.create(acme, "t" + table))
                .toList();
        tables.forEach(table -> List.of(1, 2).forEach(_ -> cluster.append(table, 1, 1)));
        cluster.groups.advance(Duration.ofHours(1));
        tables.subList(0, 20).forEach(table -> cluster.append(table, 1, 1));
        cluster.report();

        assertThat(cluster.lines(0, Integer.MAX_VALUE, 1, 10))
                .extracting(line -> line.getAmounts().getEvents())
                .containsExactly(400L, 20L);
    }

    @Test
    void aStagedTableIsBilledOnlyOnceItHasAName() {
        Names names = cluster.home.names();
        List<TableId> racing = Stream.generate(
                        () -> names.stage(acme, MemoryHome.name("t"), _ -> MemoryHome.definition(1), MemoryHome.NO_KEY))
                .limit(2)
                .toList();
        racing.forEach(table -> cluster.append(table, 10, 100));

        names.publish(acme, racing.getFirst(), MemoryHome.name("t"), MemoryHome.NO_KEY);

        assertThat(cluster.invoice().getAmounts())
                .isEqualTo(Amounts.newBuilder()
                        .setCommits(1)
                        .setEvents(10)
                        .setIngestedBytes(100)
                        .setGrowthBytes(100)
                        .build());
    }

    @Test
    void upkeepAndResendsAreNotBilledAndADropFreesItsBytes() {
        TableId table = cluster.create(acme, "events");
        FileEntry first = cluster.append(table, 10, 100);
        FileEntry second = cluster.upload(table, 5, 50);
        Commit.Builder keyed = Commit.newBuilder()
                .addKeys(RequestKey.newBuilder().setKey("once"))
                .addSnapshots(SnapshotDraft.newBuilder().addAdd(second));
        assertThat(cluster.commit(table, keyed)).isEqualTo(cluster.commit(table, keyed));
        cluster.edit(table, Operation.REPLACE, List.of(cluster.upload(table, 15, 90)), List.of(first, second));

        assertThat(cluster.invoice().getAmounts())
                .isEqualTo(Amounts.newBuilder()
                        .setCommits(2)
                        .setEvents(15)
                        .setIngestedBytes(150)
                        .setGrowthBytes(90)
                        .build());

        cluster.groups.advance(Duration.ofHours(3));
        cluster.drop(acme, "events");
        assertThat(cluster.invoice().getStoredBytes()).isZero();
        assertThat(byteHours(cluster.invoice())).isEqualTo(3 * 90);
    }

    @Test
    void tablesOfTheLevelBeforeAreCountedOnceByTheWalk() {
        MeteredCluster old = new MeteredCluster(2);
        old.groups.setLevel(Level.OLDEST);
        TenantAccount tenant = old.newTenant("old");
        List<TableId> tables = IntStream.range(0, 80)
                .mapToObj(table -> old.create(tenant, "t" + table))
                .toList();
        tables.forEach(table -> old.append(table, 1, 10));
        old.groups.setLevel(Level.NEWEST);
        old.append(tables.getFirst(), 1, 10);
        for (int shard : List.of(1, 2, 1, 2)) {
            while (old.tables.walkAfterUpgrade(shard)) {
                old.report();
            }
        }

        assertThat(old.invoice().getStoredBytes()).isEqualTo(810);
        assertThat(old.invoice().getAmounts().getEvents()).isEqualTo(1);
    }

    @Test
    void whicheverShardGoesBackInTimeNothingIsBilledTwice() {
        TableId table = Stream.of("a", "b")
                .map(name -> cluster.create(acme, name))
                .filter(id -> id.shard() != acme.homeShard())
                .findAny()
                .orElseThrow();
        cluster.append(table, 1, 10);
        cluster.report();
        Runnable rebuildHome = cluster.groups.saveForRebuild(acme.homeShard());
        Runnable rebuildTables = cluster.groups.saveForRebuild(table.shard());
        cluster.append(table, 1, 10);
        cluster.report();

        rebuildHome.run();
        cluster.groups.advance(Duration.ofMinutes(61));
        assertThat(cluster.invoice().getAmounts().getEvents()).isEqualTo(2);

        rebuildTables.run();
        assertThat(cluster.invoice().getStoredBytes()).isEqualTo(10);
        cluster.append(table, 3, 30);
        assertThat(cluster.invoice().getStoredBytes()).isEqualTo(40);
        assertThat(cluster.invoice().getAmounts().getEvents()).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"an unsplit shard", "the child", "the parent", "both"})
    void afterARebuildTheSizeIsThatOfTheTablesThatAreLeft(String lost) {
        List<TableId> tables = IntStream.range(0, 24)
                .mapToObj(number -> cluster.create(acme, "t" + number))
                .toList();
        int parent = 3 - acme.homeShard();
        Runnable beforeAnyRow = cluster.groups.saveForRebuild(parent);
        tables.forEach(table -> cluster.append(table, 1, 10));
        cluster.report();
        if (lost.equals("an unsplit shard")) {
            beforeAnyRow.run();
        } else {
            Runnable oldParent = cluster.groups.saveForRebuild(parent);
            tables.forEach(table -> cluster.append(table, 1, 100));
            ShardSplit split = cluster.splits.plan(parent);
            Runnable emptyChild = cluster.groups.saveForRebuild(split.getChild());
            cluster.splits.finish(split);
            tables.forEach(table -> cluster.append(table, 1, 1000));
            cluster.report();
            if (!lost.equals("the child")) {
                oldParent.run();
            }
            if (!lost.equals("the parent")) {
                emptyChild.run();
            }
        }

        // This also settles a rebuilt child. The review's threads would race to, and those that wait run out of fake
        // time.
        long left = cluster.splits.knownShards().stream()
                .flatMap(family -> Stream.iterate(
                        cluster.tables.lifecycle().tables(family, Optional.empty()),
                        page -> !page.isEmpty(),
                        page -> cluster.tables.lifecycle().tables(family, Optional.of(page.getLast()))))
                .flatMap(List::stream)
                .mapToLong(table -> cluster.tables
                        .catalog()
                        .tables()
                        .head(TableRef.byId(table))
                        .getTotals()
                        .getSizeBytes())
                .sum();
        HomeBackups homes = new HomeBackups(cluster.groups);
        homes.askForReview();
        for (int rounds = 0; !homes.isReviewed(); rounds++) {
            assertThat(rounds).as("reviews that were put off").isLessThan(100);
            cluster.home.review().runIfWanted();
        }

        assertThat(cluster.invoice().getStoredBytes()).isEqualTo(left);
    }

    @Test
    void aDeletedTenantCanBeBilledForThirteenMonthsAndIsThenForgotten() {
        cluster.append(cluster.create(acme, "events"), 10, 100);
        cluster.home.tenants().delete("acme", Optional.empty());
        List.of(1, 2).forEach(cluster.tables::tidy);
        cluster.groups.advance(Duration.ofMinutes(1));
        cluster.report();
        cluster.groups.advance(Duration.ofDays(398));

        assertThat(cluster.invoice().getName()).isEqualTo("acme");
        assertThat(cluster.invoice().getAmounts().getEvents()).isEqualTo(10);
        assertThat(cluster.invoice().getStoredBytes()).isZero();

        int rows = cluster.groups.rows(acme.homeShard()).keys().size();
        cluster.groups.advance(Duration.ofDays(4));
        cluster.report();
        assertThat(cluster.lines(0, Integer.MAX_VALUE, 0, 100)).isEmpty();
        assertThat(cluster.groups.rows(acme.homeShard()).keys()).hasSize(rows - 2);
    }

    @Test
    void aReportCostsTheSameHoweverManyTenantsAreIdle() {
        TableId table = cluster.create(acme, "events");
        List<List<Long>> costs = new ArrayList<>();
        for (int idle : List.of(40, 400)) {
            IntStream.range(0, idle)
                    .forEach(number -> cluster.append(
                            cluster.create(cluster.newTenant("idle-%d-%d".formatted(idle, number)), "t"), 1, 1));
            cluster.append(table, 1, 1);
            cluster.report();
            cluster.append(table, 1, 1);
            costs.add(cluster.cost(cluster::report));
        }

        assertThat(costs).allSatisfy(cost -> assertThat(cost).allMatch(keys -> keys > 0 && keys < 50));
    }

    @Test
    void atItsQuotaATenantCanChangeAndRemoveRowsButNotGainAny() {
        TableId table = cluster.create(acme, "events");
        FileEntry first = cluster.append(table, 10, 100);
        FileEntry second = cluster.upload(table, 5, 50);
        Commit.Builder landed = Commit.newBuilder()
                .addKeys(RequestKey.newBuilder().setKey("once"))
                .addSnapshots(SnapshotDraft.newBuilder().addAdd(second));
        cluster.commit(table, landed);
        cluster.tables.enforce(_ -> 120);

        assertThat(cluster.commit(table, landed)).isEqualTo(2);
        assertFails(Failure.FORBIDDEN, () -> cluster.append(table, 1, 1));
        assertFails(
                Failure.FORBIDDEN,
                () -> cluster.edit(table, Operation.OVERWRITE, List.of(cluster.upload(table, 6, 1)), List.of(second)));
        List<FileEntry> many = IntStream.range(0, 1500)
                .mapToObj(_ -> cluster.upload(table, 1, 1))
                .toList();
        assertFails(Failure.FORBIDDEN, () -> cluster.edit(table, Operation.APPEND, many, List.of()));

        FileEntry updated = cluster.upload(table, 5, 60);
        cluster.edit(table, Operation.OVERWRITE, List.of(updated), List.of(second));
        FileEntry compacted = cluster.upload(table, 15, 200);
        cluster.edit(table, Operation.REPLACE, List.of(compacted), List.of(first, updated));
        cluster.edit(table, Operation.DELETE, List.of(), List.of(compacted));
        assertThat(cluster.invoice().getStoredBytes()).isZero();
        assertThat(cluster.invoice().getAmounts().getCommits()).isEqualTo(4);
    }

    /** The tables' counts are then in the rows that move. */
    private void splitWhileBusy(
            int shard, int reportAtStep, List<TableId> tables, Map<List<Integer>, Amounts> counted) {
        Amounts one = Amounts.newBuilder()
                .setCommits(1)
                .setEvents(1)
                .setIngestedBytes(1)
                .setGrowthBytes(1)
                .build();
        for (TableId table : Iterables.concat(tables, tables)) {
            cluster.append(table, 1, 1);
            counted.merge(List.of(table.tenant(), cluster.hour()), one, Metered::plus);
        }
        ShardSplit split = cluster.splits.plan(shard);
        for (int steps = 0; !cluster.splits.driver().advance(split); steps++) {
            if (steps == reportAtStep) {
                cluster.report();
            }
        }
        cluster.report();
        cluster.splits.finish(split);
    }

    private void assertLines(List<TenantAccount> tenants, Map<List<Integer>, Amounts> counted, Random random) {
        for (int hoursPerLine : List.of(1, 24, 0)) {
            int from = FIRST_HOUR + random.nextInt(10);
            int to = cluster.hour() + 1 - random.nextInt(10);
            assertThat(cluster.lines(from, to, hoursPerLine, 1 + random.nextInt(40)))
                    .isNotEmpty()
                    .containsExactlyInAnyOrderElementsOf(tenants.stream()
                            .flatMap(tenant -> expected(tenant, counted, from, to, hoursPerLine))
                            .toList());
        }
    }

    private static long byteHours(MeterLine line) {
        return new BigInteger(1, line.getStoredByteHours().toByteArray()).longValueExact();
    }

    private static Stream<MeterLine> expected(
            TenantAccount tenant, Map<List<Integer>, Amounts> counted, int from, int to, int hoursPerLine) {
        Map<Integer, MeterLine.Builder> lines = new HashMap<>();
        long stored = 0;
        for (int hour = FIRST_HOUR; hour < to; hour++) {
            Amounts used = counted.getOrDefault(List.of(tenant.id(), hour), Amounts.getDefaultInstance());
            stored += used.getGrowthBytes();
            if (hour >= from) {
                int start = hoursPerLine == 0 ? from : Math.max(from, hour - hour % hoursPerLine);
                MeterLine.Builder line =
                        lines.computeIfAbsent(start, _ -> MeterLine.newBuilder().setHour(start));
                long byteHours = byteHours(line.build()) + stored;
                line.setAmounts(Metered.plus(line.getAmounts(), used))
                        .setStoredBytes(stored)
                        .setStoredByteHours(
                                byteHours == 0
                                        ? ByteString.EMPTY
                                        : ByteString.copyFrom(
                                                BigInteger.valueOf(byteHours).toByteArray()));
            }
        }
        return lines.values().stream()
                .filter(line -> !line.getStoredByteHours().isEmpty()
                        || line.getAmounts().getSerializedSize() > 0)
                .map(line -> line.setTenant(tenant.id()).setName(tenant.name()).build());
    }
}
