package io.tallyhouse.catalog.client.metering;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.tallyhouse.catalog.client.shard.ShardClient;
import io.tallyhouse.catalog.protocol.Metered;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.catalog.protocol.metering.MetersWanted;
import io.tallyhouse.catalog.protocol.metering.ReportedMeters;
import io.tallyhouse.catalog.protocol.metering.ShardMeter;
import io.tallyhouse.catalog.protocol.metering.ShardReading;
import io.tallyhouse.catalog.protocol.metering.ShardReadings;
import io.tallyhouse.catalog.protocol.metering.TenantIds;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.Groups;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** Carries the meters of the shards that this node leads to their tenants' homes. Two nodes at once do no harm. */
public final class ShardReports {
    /** A home that has gone back in time lacks reports that it once took, so this often a shard repeats them all. */
    private static final Duration REPETITION = Duration.ofHours(1);

    private static final int MAX_KNOWN_HOMES = 1_000_000;
    private static final int TENANTS_PER_SEARCH = 1024;

    private record Repeated(long era, Instant at) {}

    private final Metering metering;
    private final ShardClient tables;
    private final InstantSource clock;
    private final Map<Integer, Repeated> repeated = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> homes = Caffeine.newBuilder()
            .maximumSize(MAX_KNOWN_HOMES)
            .<Integer, Integer>build()
            .asMap();

    public ShardReports(Metering metering, ShardClient tables, InstantSource clock) {
        this.metering = metering;
        this.tables = tables;
        this.clock = clock;
    }

    public void report() {
        report(metering.shards().groups().ledHere().stream()
                .filter(group -> group != Groups.ROOT)
                .toList());
    }

    public void report(List<Integer> shards) {
        if (!tables.has(Change.METERING)) {
            return;
        }
        repeated.keySet().retainAll(shards);
        Queue<ShardReading> readings = new ConcurrentLinkedQueue<>();
        Map<Integer, Repeated> repeating = new ConcurrentHashMap<>();
        var _ = EachShard.attempt(
                shards, shard -> read(shard, readings::add).ifPresent(all -> repeating.put(shard, all)));
        boolean allFound = findHomes(readings);
        Queue<ShardReading> taken = new ConcurrentLinkedQueue<>();
        if (deliver(readings, taken::add) && allFound) {
            repeated.putAll(repeating);
        }
        acknowledge(taken);
    }

    /** Present if it has read the meters that were reported before, too. */
    private Optional<Repeated> read(int shard, Consumer<ShardReading> found) {
        TableReply page = page(shard, 0, false);
        Repeated last = repeated.get(shard);
        Repeated now = new Repeated(page.getIdFloor(), clock.instant());
        boolean repeats = last == null
                || last.era() != now.era()
                || Duration.between(last.at(), now.at()).abs().compareTo(REPETITION) > 0;
        if (page.getHasUnsettled()) {
            settle(shard);
        }
        page = repeats || page.getHasUnsettled() ? page(shard, 0, repeats) : page;
        while (true) {
            for (ShardMeter meter : page.getMetersList()) {
                found.accept(ShardReading.newBuilder()
                        .setShard(shard)
                        .setEra(page.getIdFloor())
                        .setMeter(meter)
                        .build());
            }
            if (page.getMetersCount() < Metered.SHARD_METERS_PER_PAGE) {
                return Optional.of(now).filter(_ -> repeats);
            }
            page = page(shard, page.getMetersList().getLast().getTenant(), repeats);
        }
    }

    private void settle(int shard) {
        for (List<Target> next = List.of(Target.getDefaultInstance()); !next.isEmpty(); ) {
            next = tables.execute(
                            ShardClient.command(ShardClient.wholeShard(shard)).setSettleMeters(next.getFirst()))
                    .getUnfinishedList();
        }
    }

    private TableReply page(int shard, int afterTenant, boolean reportedToo) {
        return tables.read(ShardClient.query(ShardClient.wholeShard(shard))
                .setMeters(MetersWanted.newBuilder().setAfterTenant(afterTenant).setReportedToo(reportedToo)));
    }

    /** A table knows only its tenant's id, and the registry finds tenants only by name. */
    private boolean findHomes(Collection<ShardReading> readings) {
        List<Integer> unknown = readings.stream()
                .map(reading -> reading.getMeter().getTenant())
                .filter(tenant -> !homes.containsKey(tenant))
                .distinct()
                .toList();
        return EachShard.attempt(
                unknown.isEmpty() ? List.of() : metering.shardCount().knownShards(), shard -> {
                    for (List<Integer> some : Lists.partition(unknown, TENANTS_PER_SEARCH)) {
                        metering.shards()
                                .query(
                                        shard,
                                        HomeQuery.newBuilder()
                                                .setAtHome(
                                                        TenantIds.newBuilder().addAllTenants(some)))
                                .getAtHomeList()
                                .forEach(tenant -> homes.put(tenant, shard));
                    }
                });
    }

    private boolean deliver(Collection<ShardReading> readings, Consumer<ShardReading> taken) {
        ListMultimap<Integer, ShardReading> byHome = Multimaps.index(
                readings, reading -> homes.getOrDefault(reading.getMeter().getTenant(), Groups.ROOT));
        return EachShard.attempt(Sets.difference(byHome.keySet(), Set.of(Groups.ROOT)), home -> {
            for (List<ShardReading> some : Lists.partition(byHome.get(home), EachShard.TENANTS_PER_COMMAND)) {
                Set<Integer> atHome = Set.copyOf(metering.report(
                                home,
                                HomeCommand.newBuilder()
                                        .setMeterTables(
                                                ShardReadings.newBuilder().addAllReadings(some)))
                        .getAtHomeList());
                for (ShardReading reading : some) {
                    if (atHome.contains(reading.getMeter().getTenant())) {
                        taken.accept(reading);
                    } else {
                        homes.remove(reading.getMeter().getTenant());
                    }
                }
            }
        });
    }

    private void acknowledge(Collection<ShardReading> taken) {
        ListMultimap<Integer, ShardReading> byShard = Multimaps.index(
                Iterables.filter(taken, reading -> !reading.getMeter().getIsReported()), ShardReading::getShard);
        var _ = EachShard.attempt(byShard.keySet(), shard -> {
            for (List<ShardReading> some : Lists.partition(byShard.get(shard), Metered.SHARD_METERS_PER_PAGE)) {
                ReportedMeters.Builder reported = ReportedMeters.newBuilder();
                some.stream()
                        .map(ShardReading::getMeter)
                        .forEach(meter -> reported.addMetersBuilder()
                                .setTenant(meter.getTenant())
                                .setVersion(meter.getVersion())
                                .getLatestBuilder()
                                .setHour(meter.getLatest().getHour()));
                tables.execute(
                        ShardClient.command(ShardClient.wholeShard(shard)).setMetersReported(reported));
            }
        });
    }
}
