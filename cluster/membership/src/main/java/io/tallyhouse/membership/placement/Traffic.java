package io.tallyhouse.membership.placement;

import io.tallyhouse.membership.Liveness;
import io.tallyhouse.replication.Groups;
import java.util.Arrays;
import java.util.stream.IntStream;

/** What each shard's commands add to its weight of 1. */
final class Traffic {
    /** At this many commands a second in the whole cluster, traffic weighs as much as the number of shards. */
    private static final double NOTABLE_RATE = 100;

    /** Idle shards must still be spread, since they may not stay idle. */
    private static final double MOST_TIMES_COUNT = 10;

    /** About what a shard gets when the whole cluster is busy. */
    private static final double BUSY_SHARD_RATE = 100;

    private final double[] rates;
    private final double[] byShare;
    private final double total;

    /** @param groups the root, whose traffic is left out, and the shards */
    Traffic(Liveness liveness, int groups) {
        rates = IntStream.range(0, groups)
                .mapToDouble(group -> group == Groups.ROOT ? 0 : liveness.commandsPerSecond(group))
                .toArray();
        total = Arrays.stream(rates).sum();
        double weight = (groups - 1) * Math.min(Math.pow(total / NOTABLE_RATE, 2), MOST_TIMES_COUNT);
        byShare = Arrays.stream(rates)
                .map(rate -> rate == 0 ? 0 : weight * rate / total)
                .toArray();
    }

    /** Whether an uneven spread would be felt even for the length of an outage. */
    boolean isNotable() {
        return total >= NOTABLE_RATE;
    }

    /** It goes by shares, so a light load evens out as a heavy one does. */
    double ofLeader(int group) {
        return byShare[group];
    }

    /** Moving a replica copies its rows, which a large share of little traffic is not worth. */
    double ofReplica(int group) {
        return Math.min(byShare[group], rates[group] / BUSY_SHARD_RATE);
    }
}
