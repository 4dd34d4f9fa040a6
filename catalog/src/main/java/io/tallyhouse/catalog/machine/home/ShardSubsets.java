package io.tallyhouse.catalog.machine.home;

import com.google.common.hash.Hashing;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which shards hold a tenant's tables. A small tenant touches few, so it can trouble few neighbours, and two tenants
 * seldom share all of theirs. A large one spreads over the cluster.
 */
public final class ShardSubsets {
    private static final int SMALLEST = 2;

    private ShardSubsets() {}

    /** The present subset, with one more shard if the tenant has outgrown it. */
    public static List<Integer> grown(int tenant, List<Integer> subset, long tables, List<Integer> clusterShards) {
        if (subset.size() >= SMALLEST + (int) StrictMath.sqrt((double) tables)) {
            return subset;
        }
        Optional<Integer> next = clusterShards.stream()
                .filter(shard -> !subset.contains(shard))
                .min(Comparator.<Integer>comparingLong(shard -> rank(tenant, shard))
                        .thenComparing(shard -> shard));
        return Stream.concat(subset.stream(), next.stream()).toList();
    }

    /** Each tenant ranks the shards in an order of its own. */
    private static long rank(int tenant, int shard) {
        return Hashing.murmur3_128()
                .hashLong((long) tenant << Integer.SIZE | shard)
                .asLong();
    }
}
