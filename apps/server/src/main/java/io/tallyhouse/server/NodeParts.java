package io.tallyhouse.server;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import io.micrometer.core.instrument.distribution.HistogramSnapshot;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.membership.LocalParts;
import io.tallyhouse.model.RebuildPlan;
import io.tallyhouse.model.Stoppage;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.server.config.NodeConfig;
import io.tallyhouse.store.StoreService;
import io.tallyhouse.store.StoreSettings;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/** What the rest of a node tells the cluster. */
record NodeParts(
        StoreService store,
        TableShards tables,
        IntSupplier queries,
        BooleanSupplier listens,
        NodeProbes probes,
        MeterRegistry metrics,
        NodeConfig config)
        implements LocalParts {
    /** Of a metric with several tags, the worst is given, and also each chore's. */
    private static final List<String> FIGURES = List.of(
            "cluster.map.unsaved",
            "cluster.node.slow",
            "disk.free.bytes",
            "disk.flush.stuck",
            "replication.disk.full",
            "replication.disk.failing",
            "replication.groups.waiting",
            "replication.groups.damaged",
            "replication.rows.bytes",
            "store.objects",
            "store.object.bytes",
            "store.bucket.bytes",
            "store.bucket.owned",
            "store.bucket.backlog.bytes",
            "store.bucket.backlog.age.seconds",
            "store.recovering",
            "store.disk.full",
            "store.disk.failing",
            "store.copies.wanted",
            "store.repair.backlog.age.seconds",
            "store.scrub.age.seconds",
            "tallyhouse.backup.age",
            "tallyhouse.backlog.tables",
            "tallyhouse.backlog.age",
            "tallyhouse.slowed.tables",
            "tallyhouse.slowed.tenants",
            "transport.links.cut");

    private static final Set<String> COMMIT_ROUTES =
            Set.of("POST " + Routes.TABLE + "/commits", "POST " + Routes.TABLE);

    @Override
    public boolean isFit() {
        return store.isCaughtUp() && store.isWritable() && !isFull();
    }

    @Override
    public boolean isReturning() {
        return !(store.isCaughtUp() && listens.getAsBoolean()) && store.isWritable() && !isFull();
    }

    @Override
    public boolean isFull() {
        return freeBytes() < config.settings().get(StoreSettings.RESERVED_BYTES);
    }

    @Override
    public Map<String, Duration> lateness() {
        return probes.lateness();
    }

    @Override
    public int work() {
        return queries.getAsInt();
    }

    @Override
    public Map<Integer, Long> completePlacementGroups() {
        return store.completeGroups();
    }

    @Override
    public List<String> awaitedHolders() {
        return store.awaitedNodes();
    }

    @Override
    public Map<String, Double> figures() {
        Map<String, Double> figures = new HashMap<>();

        figures.put("uptime.ms", (double) ManagementFactory.getRuntimeMXBean().getUptime());
        metrics.forEachMeter(meter -> {
            if (meter instanceof Gauge gauge && FIGURES.contains(meter.getId().getName())) {
                figures.merge(meter.getId().getName(), gauge.value(), Math::max);
                String chore = meter.getId().getTag("chore");
                if (chore != null) {
                    figures.put(meter.getId().getName() + "." + chore, gauge.value());
                }
            } else if (meter instanceof Timer timer && timesCommits(timer.getId())) {
                addCommits(timer.takeSnapshot(), figures);
            }
        });
        figures.values().removeIf(value -> value.isNaN());
        return figures;
    }

    @Override
    public boolean countsOn(ShardSplit split) {
        return tables.splitDriver().hasBegun(split);
    }

    @Override
    public void vouch() {
        store.vouch();
    }

    @Override
    public List<Stoppage> storeStoppages() {
        return store.stoppages();
    }

    @Override
    public CompletableFuture<Boolean> storeServes() {
        return store.serves();
    }

    @Override
    public CompletableFuture<Optional<RebuildPlan>> planStoreRebuild() {
        return store.planRebuild();
    }

    /** The shards go first, so that a rebuild that is cut short leaves the store stopped, and is repeated whole. */
    @Override
    public CompletableFuture<Optional<RebuildPlan>> rebuildStore(List<Integer> otherShards, Instant accepted) {
        return CompletableFuture.runAsync(() -> otherShards.forEach(tables::beginEra), Thread::startVirtualThread)
                .thenCompose(_ -> store.rebuild(accepted));
    }

    private static boolean timesCommits(Meter.Id timer) {
        String route = timer.getTag("route");
        return route != null && COMMIT_ROUTES.contains(route) && "200".equals(timer.getTag("status"));
    }

    /** Counts since the start, so that a reader can take the difference over any period and add up the nodes. */
    private static void addCommits(HistogramSnapshot times, Map<String, Double> figures) {
        figures.merge("commits", (double) times.count(), Double::sum);
        for (CountAtBucket bucket : times.histogramCounts()) {
            figures.merge(
                    "commits.within.ms." + Math.round(bucket.bucket(TimeUnit.MILLISECONDS)),
                    bucket.count(),
                    Double::sum);
        }
    }

    private long freeBytes() {
        return config.directory().toFile().getUsableSpace();
    }
}
