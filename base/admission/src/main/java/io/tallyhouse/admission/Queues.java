package io.tallyhouse.admission;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * A node's fair queues. Requests to both ports first share the cores, in slots whose number follows how busy those are.
 * The queues behind have a fixed number, and bound what is under way when very many tenants are each within their share.
 */
final class Queues {
    private static final Duration LEASE = Duration.ofSeconds(1);
    private static final Duration CATALOG_LEASE = Duration.ofSeconds(2);
    /** A transfer that lasts longer is paced by its client. */
    private static final Duration STORE_LEASE = Duration.ofMillis(250);
    /** The cores may be full of other programs' work, so heavy tenants always keep these. */
    private static final int FEWEST_CORE_SLOTS = 4 * Turn.SLOTS_PER_CORE;

    private static final int OWN_CORE_SLOTS = 2 * Turn.SLOTS_PER_CORE;
    private static final double MAX_GROWTH = 2;

    private final FairQueue cores;
    private final FairQueue catalog;
    /** Apart, or a crowd's first long requests, which pass the cores in their own slots, would shut out short ones. */
    private final FairQueue catalogLong;

    private final FairQueue store;
    private final FairQueue waits;

    private final Map<Integer, FairQueue> shards = new ConcurrentHashMap<>();
    private final Map<String, FairQueue> byName;
    private final int slots;
    private final double fullShare;
    private final int mostCoreSlots;
    private final int restingCoreSlots;
    private final LongSupplier nanoTime;
    private volatile int coreSlots;
    private volatile boolean shared;
    private volatile boolean full;

    Queues(Settings settings, int coreCount, LongSupplier nanoTime, MeterRegistry metrics) {
        this.slots = settings.get(AdmissionSettings.SLOTS);
        this.fullShare = settings.get(AdmissionSettings.FULL_PERCENT) / 1e2;
        // The rest of the slots behind are for the tenants within their share.
        this.mostCoreSlots = Math.max(FEWEST_CORE_SLOTS, slots - slots / 4);
        this.restingCoreSlots = Math.clamp((long) coreCount * Turn.SLOTS_PER_CORE, FEWEST_CORE_SLOTS, mostCoreSlots);
        this.coreSlots = restingCoreSlots;
        this.nanoTime = nanoTime;
        this.cores = new FairQueue(
                "this node's CPU", () -> shared ? coreSlots : Integer.MAX_VALUE, OWN_CORE_SLOTS, LEASE, nanoTime);
        this.catalog = new FairQueue("this node", () -> slots, 0, CATALOG_LEASE, nanoTime);
        this.catalogLong = new FairQueue("this node", () -> slots, 0, CATALOG_LEASE, nanoTime);
        this.store = new FairQueue("the store", () -> Math.ceilDiv(slots, 2), 0, STORE_LEASE, nanoTime);
        this.waits = new FairQueue("this node", () -> slots, 0, CATALOG_LEASE, nanoTime);
        this.byName =
                Map.of("cores", cores, "catalog", catalog, "catalog-long", catalogLong, "store", store, "waits", waits);
        byName.forEach((name, queue) -> {
            metrics.gauge("tallyhouse.admission.slots", Tags.of("queue", name), queue, FairQueue::heldSlots);
            metrics.gauge("tallyhouse.admission.waiting", Tags.of("queue", name), queue, FairQueue::waiting);
        });
        metrics.gauge("tallyhouse.admission.core.slots", this, queues -> queues.coreSlots);
    }

    FairQueue cores() {
        return cores;
    }

    FairQueue of(Work work, Turn turn) {
        if (work.onlyWaits()) {
            return waits;
        }
        if (work.limit() == Limit.BYTES) {
            return store;
        }
        return turn.isLong() ? catalogLong : catalog;
    }

    FairQueue ofShard(int shard) {
        FairQueue known = shards.get(shard);
        return known != null
                ? known
                : shards.computeIfAbsent(
                        shard,
                        _ -> new FairQueue("shard " + shard, () -> Math.ceilDiv(slots, 4), 0, CATALOG_LEASE, nanoTime));
    }

    boolean holdBack(int tenant) {
        return byName.values().stream().anyMatch(queue -> queue.holdsBack(tenant));
    }

    boolean isFull() {
        return full;
    }

    /**
     * Steers the cores' common slots to the number that just fills the cores. They pass one request a core only while
     * some wait, so that a flood which begins on an idle node does not find a large number.
     *
     * @param busy the share of the cores' time that was used since the last call
     */
    void measured(double busy) {
        full = busy >= fullShare;
        double growth = Math.min(MAX_GROWTH, Math.pow(fullShare / busy, 2));
        int most = cores.waiting() > 0 ? mostCoreSlots : restingCoreSlots;
        coreSlots = Math.clamp(Math.round(coreSlots * growth), FEWEST_CORE_SLOTS, most);
    }

    /** @param isShared whether there is more than one tenant to share the cores */
    void tick(boolean isShared) {
        shared = isShared;
        byName.values().forEach(FairQueue::tick);
        shards.values().forEach(FairQueue::tick);
    }
}
