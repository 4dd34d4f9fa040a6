package io.tallyhouse.catalog.client.home;

import io.tallyhouse.catalog.client.shard.TableLifecycle;
import io.tallyhouse.model.TableId;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** Tells this node that a shard has been rebuilt, without a read for every request. */
public final class ShardEras {
    /** Less than the time for which a shard is stopped before it can be rebuilt. */
    private static final Duration MEMORY = Duration.ofSeconds(1);

    private record Sighting(long era, long askedAtNanos) {}

    private final Map<Integer, Sighting> byShard = new ConcurrentHashMap<>();
    private final TableLifecycle lifecycle;
    private final LongSupplier nanoTime;

    public ShardEras(TableLifecycle lifecycle, LongSupplier nanoTime) {
        this.lifecycle = lifecycle;
        this.nanoTime = nanoTime;
    }

    /** The era of the table's shard. */
    public long of(TableId table) {
        long nowNanos = nanoTime.getAsLong();
        int shard = lifecycle.shardOf(table);
        Sighting last = byShard.get(shard);
        if (last == null || nowNanos - last.askedAtNanos() >= MEMORY.toNanos()) {
            last = new Sighting(lifecycle.naming(table).shardEra(), nowNanos);
            byShard.put(shard, last);
        }
        return last.era();
    }
}
