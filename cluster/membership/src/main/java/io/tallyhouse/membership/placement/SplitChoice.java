package io.tallyhouse.membership.placement;

import com.google.common.collect.Maps;
import io.tallyhouse.model.catalog.ShardSplits;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Chooses the shards that should split by themselves. A shard can never be removed again, so it splits only where that can
 * spread something. It does no I/O.
 *
 * @param mostEntries the size from which a shard is large
 */
public record SplitChoice(ShardSplits splits, Map<Integer, Weight> shards, int catalogNodes, long mostEntries) {
    /** Below this, a shard is too little of any node's work to be worth the moving. */
    private static final double BUSY_RATE = 500;

    /** Leaders can be spread evenly only if each is well below a node's share of all commands. */
    private static final int LEADERS_PER_NODE = 3;

    /** Twice what a cluster starts with. More would only part commits that share log entries now. */
    private static final int MOST_SHARDS_PER_NODE = 16;

    private static final int FEWEST_TABLES = 8;

    /** A half that has less than this share of the other's weight shows that the weight is one table's. */
    private static final double LOPSIDED = 0.1;

    /** @param entries its live files and retained snapshots */
    public record Weight(double commandsPerSecond, long entries, long tables) {}

    /** The hot ones, the busiest first, and then the large ones. */
    public List<Integer> choose() {
        double total =
                shards.values().stream().mapToDouble(Weight::commandsPerSecond).sum();
        double hotRate = Math.max(BUSY_RATE, total / catalogNodes / LEADERS_PER_NODE);
        return Stream.concat(
                        above(hotRate, Weight::commandsPerSecond)
                                .limit(Math.max(0, MOST_SHARDS_PER_NODE * catalogNodes - shards.size())),
                        above((double) mostEntries, weight -> (double) weight.entries()))
                .distinct()
                .toList();
    }

    private Stream<Integer> above(double limit, ToDoubleFunction<Weight> measure) {
        Map<Integer, Double> measured = Maps.transformValues(shards, measure::applyAsDouble);
        return shards.entrySet().stream()
                .filter(shard -> shard.getValue().tables() >= FEWEST_TABLES)
                .map(shard -> Map.entry(shard.getKey(), measure.applyAsDouble(shard.getValue())))
                .filter(shard -> shard.getValue() > limit)
                .filter(shard -> otherHalf(shard.getKey()).stream()
                        .allMatch(half -> withItsHeirs(half, measured) >= LOPSIDED * shard.getValue()))
                .sorted(Map.Entry.<Integer, Double>comparingByValue().reversed())
                .map(Map.Entry::getKey);
    }

    /** The other side of the last split in which the shard had part. */
    private Optional<Half> otherHalf(int shard) {
        return splits.from(shard)
                .reduce((_, later) -> later)
                .map(split -> new Half(split.getChild(), split.getChild()))
                .or(() -> splits.originOf(shard).map(split -> new Half(split.getParent(), shard)));
    }

    /** @param since the child of the split that left it so */
    private record Half(int shard, int since) {}

    private double withItsHeirs(Half half, Map<Integer, Double> measured) {
        return measured.getOrDefault(half.shard(), 0.0)
                + splits.from(half.shard())
                        .filter(later -> later.getChild() > half.since())
                        .mapToDouble(later -> withItsHeirs(new Half(later.getChild(), later.getChild()), measured))
                        .sum();
    }
}
