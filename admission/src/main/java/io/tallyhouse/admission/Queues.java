package io.tallyhouse.admission;

import com.google.common.collect.Maps;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.tallyhouse.admission.FairQueue.Patience;
import io.tallyhouse.model.Settings;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** A node's fair queues. */
final class Queues {
    private static final Patience COMMITS =
            new Patience(Duration.ofSeconds(1), Duration.ofMillis(100), Duration.ofSeconds(2));

    /** Some stock clients never resend, so these wait where a commit would be refused. */
    private static final Patience OTHERS =
            new Patience(Duration.ofSeconds(5), Duration.ofSeconds(5), Duration.ofSeconds(1));

    private static final Patience STORE =
            new Patience(Duration.ofSeconds(5), Duration.ofSeconds(5), Duration.ofMillis(250));

    /** However busy commits are, the rest keep these. */
    private static final int MIN_OTHER_SLOTS = 4;

    /** Calls that wait for a query have their own queue, or they would hold the few slots that commits leave. */
    private static final int QUERY_SLOTS = 512;

    /** Three of the largest, each of which spends most of its time waiting for its shard. */
    private static final int MIN_LARGE_SLOTS = 3 * Turn.MAX_SLOTS;
    /** However busy commits are, bulk work keeps a tenth of its share. */
    private static final double MAX_BULK_DIVISOR = 10;

    private static final int TICKS_AVERAGED = 8;

    private final FairQueue commits;
    private final FairQueue others;
    private final FairQueue ddl;
    private final FairQueue listings;
    private final FairQueue largeCommits;
    private final FairQueue store;
    private final FairQueue queries;
    private final Map<Integer, FairQueue> shards = new ConcurrentHashMap<>();
    private final Map<String, FairQueue> byName;
    private final Map<Bulk, Pacer> pacers;
    private final double bulkCores;
    private final int idleOtherSlots;
    private final int shardSlots;
    private final LongSupplier nanoTime;
    private double commitsUnderWay;
    private volatile int otherSlots;

    Queues(Settings settings, LongSupplier nanoTime, MeterRegistry metrics) {
        int commitSlots = settings.get(AdmissionSettings.COMMIT_SLOTS);
        int storeSlots = settings.get(AdmissionSettings.STORE_SLOTS);
        this.idleOtherSlots = settings.get(AdmissionSettings.OTHER_SLOTS);
        this.otherSlots = idleOtherSlots;
        this.shardSlots = settings.get(AdmissionSettings.SHARD_SLOTS);
        this.nanoTime = nanoTime;
        this.commits = new FairQueue("this node", () -> commitSlots, COMMITS, nanoTime);
        this.others = new FairQueue("this node", () -> otherSlots, OTHERS, nanoTime);
        this.ddl = new FairQueue("this node", () -> otherSlots, OTHERS, nanoTime);
        this.listings = new FairQueue("this node", () -> otherSlots, OTHERS, nanoTime);
        this.largeCommits = new FairQueue("this node", () -> Math.max(MIN_LARGE_SLOTS, otherSlots), OTHERS, nanoTime);
        this.store = new FairQueue("the store", () -> storeSlots, STORE, nanoTime);
        this.queries = new FairQueue("this node", () -> QUERY_SLOTS, OTHERS, nanoTime);
        this.byName = Map.of(
                "commits", commits,
                "others", others,
                "ddl", ddl,
                "listings", listings,
                "large-commits", largeCommits,
                "store", store,
                "queries", queries);
        byName.forEach((name, queue) -> {
            metrics.gauge("tallyhouse.admission.slots", Tags.of("queue", name), queue, FairQueue::heldSlots);
            metrics.gauge("tallyhouse.admission.waiting", Tags.of("queue", name), queue, FairQueue::waiting);
        });
        this.bulkCores =
                Runtime.getRuntime().availableProcessors() * settings.get(AdmissionSettings.BULK_PERCENT) / 1e2;
        this.pacers = Maps.toMap(EnumSet.allOf(Bulk.class), kind -> new Pacer(kind, bulkCores, nanoTime));
        pacers.forEach((kind, pacer) ->
                metrics.gauge("tallyhouse.admission.paced", Tags.of("work", kind.label()), pacer, Pacer::waiting));
    }

    FairQueue of(Work work) {
        return switch (work) {
            case COMMIT -> commits;
            case STORE, INGEST, FILE, RESULT -> store;
            case QUERY, QUERY_STATE -> queries;
            case DDL -> ddl;
            case LISTING -> listings;
            case LARGE_COMMIT, RESTORE -> largeCommits;
            default -> others;
        };
    }

    Pacer pacerOf(Bulk kind) {
        return Objects.requireNonNull(pacers.get(kind));
    }

    FairQueue ofShard(int shard) {
        FairQueue known = shards.get(shard);
        return known != null
                ? known
                : shards.computeIfAbsent(
                        shard, _ -> new FairQueue("shard " + shard, () -> shardSlots, COMMITS, nanoTime));
    }

    /**
     * Commits under way are their rate times their latency. Dividing by that makes other work give way both when there
     * are more commits and when it slows them down, with no target latency to set.
     */
    void tick() {
        commitsUnderWay += (commits.heldSlots() - commitsUnderWay) / TICKS_AVERAGED;
        otherSlots = Math.max(
                Math.min(MIN_OTHER_SLOTS, idleOtherSlots), (int) Math.round(idleOtherSlots / (1 + commitsUnderWay)));
        long kindsWaiting =
                pacers.values().stream().filter(pacer -> pacer.waiting() > 0).count();
        double coresEach = bulkCores / Math.min(MAX_BULK_DIVISOR, 1 + commitsUnderWay) / Math.max(1, kindsWaiting);
        pacers.values().forEach(pacer -> pacer.tick(coresEach));
        byName.values().forEach(FairQueue::tick);
        shards.values().forEach(FairQueue::tick);
    }
}
