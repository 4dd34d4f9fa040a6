package io.tallyhouse.iceberg.metadata;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Comparators;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.TableDescription;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Tables as they were when this node held their heads, a moment ago. An engine follows a load with a read of the list or a
 * commit, and neither needs to ask the shard the same again. A load must always ask.
 */
public final class RecentHolds {
    private static final Duration MOMENT = Duration.ofSeconds(2);

    /** A hold outlasts its promise by a twenty-fifth, and the moment must be well within that. */
    private static final int MOMENTS_PER_HOLD = 100;

    private static final int OVERHEAD_BYTES = 500;
    private static final int HEAP_PER_BYTE = 4;

    private final Cache<TableId, TableDescription> cache;

    public RecentHolds(Duration hold, LongSupplier nanos, long cacheBytes) {
        cache = Caffeine.newBuilder()
                .ticker(nanos::getAsLong)
                .expireAfterWrite(Comparators.min(MOMENT, hold.dividedBy(MOMENTS_PER_HOLD)))
                .maximumWeight(cacheBytes)
                .weigher(
                        (TableId _, TableDescription held) -> OVERHEAD_BYTES + HEAP_PER_BYTE * held.getSerializedSize())
                .build();
    }

    public TableDescription remember(TableId table, TableDescription held) {
        cache.put(table, held);
        return held;
    }

    public Optional<TableDescription> of(TableId table) {
        return Optional.ofNullable(cache.getIfPresent(table));
    }
}
