package io.tallyhouse.membership.placement;

import io.tallyhouse.membership.Liveness;
import io.tallyhouse.replication.Groups;
import java.util.Arrays;
import java.util.stream.IntStream;

/** What each shard's commands add to its weight of 1. It goes by shares, so a light load evens out as a heavy one does. */
final class Traffic {
    /** At this many commands a second in the whole cluster, traffic weighs as much as the number of shards. */
    private static final double NOTABLE_RATE = 100;

    /** Idle shards must still be spread, since they may not stay idle. */
    private static final double MOST_TIMES_COUNT = 10;

    private final double[] byGroup;

    /** @param groups the root, whose traffic is left out, and the shards */
    Traffic(Liveness liveness, int groups) {
        double[] rates = IntStream.range(0, groups)
                .mapToDouble(group -> group == Groups.ROOT ? 0 : liveness.commandsPerSecond(group))
                .toArray();
        double total = Arrays.stream(rates).sum();
        double weight = (groups - 1) * Math.min(Math.pow(total / NOTABLE_RATE, 2), MOST_TIMES_COUNT);
        byGroup = Arrays.stream(rates)
                .map(rate -> rate == 0 ? 0 : weight * rate / total)
                .toArray();
    }

    double of(int group) {
        return byGroup[group];
    }
}
