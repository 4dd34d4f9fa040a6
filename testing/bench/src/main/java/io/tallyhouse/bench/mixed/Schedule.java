package io.tallyhouse.bench.mixed;

import io.tallyhouse.bench.load.Plan;
import java.util.List;
import java.util.Set;

/**
 * All that one generator will send, fixed before the run. Tables have its own numbers.
 *
 * @param appends the stock engines', to tables that are numbered apart
 * @param burstTimes when those appends are due that belong to a burst
 */
record Schedule(
        Shapes shapes,
        Plan writes,
        Shapes engineShapes,
        Plan appends,
        Set<Long> burstTimes,
        List<Query> queries,
        List<Swap> swaps) {
    /** @param loads it begins with Iceberg's load, not with a pin */
    record Query(long dueNanos, int table, boolean loads) {}

    /** A table is created, renamed and dropped by the tenant of that one. */
    record Swap(long dueNanos, int table) {}
}
