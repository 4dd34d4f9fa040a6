package io.tallyhouse.iceberg.metadata;

import com.google.common.cache.Cache;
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
    /** It outlasts the queues of a burst, or waiting would add to the work. */
    private static final Duration MOMENT = Duration.ofSeconds(15);

    /** A hold outlasts its promise by a twenty-fifth, and the moment must be well within that. */
    private static final int MOMENTS_PER_HOLD = 100;

    private static final int OVERHEAD_BYTES = 500;
    private static final int HEAP_PER_BYTE = 4;

    private record Held(TableId table, long snapshotId) {}

    private final Cache<TableId, TableDescription> newest;
    private final Cache<Held, TableDescription> bySnapshot;

    public RecentHolds(Duration hold, LongSupplier nanos, long cacheBytes) {
        newest = RecentlyUsed.cache(cacheBytes, hold.dividedBy(MOMENTS_PER_HOLD), nanos, RecentHolds::weight);
        bySnapshot = RecentlyUsed.cache(cacheBytes, moment(hold), nanos, RecentHolds::weight);
    }

    public static Duration moment(Duration hold) {
        return Comparators.min(MOMENT, hold.dividedBy(MOMENTS_PER_HOLD));
    }

    public TableDescription remember(TableId table, TableDescription held) {
        newest.put(table, held);
        bySnapshot.put(new Held(table, held.getHead().getSnapshotId()), held);
        return held;
    }

    public Optional<TableDescription> of(TableId table) {
        return guessFor(table).flatMap(last -> at(table, last.getHead().getSnapshotId()));
    }

    /** It may be minutes old, as an engine's job takes. So it is only for a commit, whose shard checks it. */
    public Optional<TableDescription> guessFor(TableId table) {
        return Optional.ofNullable(newest.getIfPresent(table));
    }

    /** The table as it was with this head, whatever has been loaded since. */
    public Optional<TableDescription> at(TableId table, long snapshotId) {
        return Optional.ofNullable(bySnapshot.getIfPresent(new Held(table, snapshotId)));
    }

    private static int weight(Object key, TableDescription held) {
        return OVERHEAD_BYTES + HEAP_PER_BYTE * held.getSerializedSize();
    }
}
