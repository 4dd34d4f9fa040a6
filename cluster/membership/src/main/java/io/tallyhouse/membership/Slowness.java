package io.tallyhouse.membership;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node is slow beside its peers, who go by its verdict. Only a minority can be slow, so load that
 * delays all alike moves nothing. One thread uses it.
 */
final class Slowness {
    private static final Logger LOG = LoggerFactory.getLogger(Slowness.class);

    /** Less costs a commit too little to be worth a node's capacity. */
    private static final long LEAST_LATENESS_US = 20_000;

    private static final int TIMES_ITS_PEERS = 5;

    private static final int RECENT_BEATS = 5;

    /** Of the recent ones, so that neither one pause nor one lucky round decides. */
    private static final int LATE_BEATS = 4;

    /** A node that has just started is late while it loads its code, and is handed its shards slowly anyway. */
    private static final Duration WARM_UP = Duration.ofSeconds(15);

    private static final Duration FIRST_REST = Duration.ofSeconds(10);
    private static final Duration LONGEST_REST = Duration.ofMinutes(10);

    /** Longer than it takes to be given all its leaderships back. */
    private static final Duration RELAPSE_WITHIN = Duration.ofMinutes(3);

    private static final int REST_GROWTH = 3;

    private final String self;
    private final Liveness liveness;
    private Duration served = Duration.ZERO;
    private boolean slow;
    private Duration rest = FIRST_REST;
    private Duration sinceLate = LONGEST_REST.plus(RELAPSE_WITHIN);

    Slowness(String self, Liveness liveness) {
        this.self = self;
        this.liveness = liveness;
    }

    /** A node that is only late under load looks well once it has none, so each relapse makes its rest longer. */
    boolean judge(Duration round) {
        if (served.compareTo(WARM_UP) < 0) {
            served = liveness.of(self).getLatenessUsCount() == 0 ? served : served.plus(round);
            return false;
        }
        Optional<String> cause = liveness.of(self).getLatenessUsMap().keySet().stream()
                .filter(this::isLateBesideMost)
                .findFirst();
        boolean wasSlow = slow;
        slow = isMost(liveness.up(), node -> !isLateBesideThis(node))
                && (cause.isPresent() || (slow && sinceLate.compareTo(rest) < 0));
        if (slow && !wasSlow) {
            boolean relapsed = sinceLate.compareTo(rest.plus(RELAPSE_WITHIN)) < 0;
            rest = relapsed ? Comparators.min(rest.multipliedBy(REST_GROWTH), LONGEST_REST) : FIRST_REST;
            LOG.warn(
                    "This node is slow: work waits {} ms for its {}. It gives up its leaderships and uploads until it has been prompt for {} s",
                    usualLatenessUs(self, cause.orElseThrow()) / 1000,
                    cause.orElseThrow(),
                    rest.toSeconds());
        } else if (wasSlow && !slow) {
            LOG.info("This node is no longer slow beside its peers");
        }
        sinceLate = slow && cause.isPresent() ? Duration.ZERO : sinceLate.plus(round);
        return slow;
    }

    private boolean isLateBesideMost(String probe) {
        List<String> probed = liveness.up().stream()
                .filter(node -> liveness.of(node).containsLatenessUs(probe))
                .toList();
        return isMost(probed, peer -> isLateBeside(self, peer, probe));
    }

    /** A node that only rests must not keep one that is late now from being relieved. */
    private boolean isLateBesideThis(String peer) {
        return liveness.of(self).getLatenessUsMap().keySet().stream()
                .anyMatch(probe -> isLateBeside(peer, self, probe));
    }

    /** The other's mean counts against the node's usual wait, so hiccups that strike each in turn accuse nobody. */
    private boolean isLateBeside(String node, String other, String probe) {
        long usualUs = usualLatenessUs(node, probe);
        return usualUs >= LEAST_LATENESS_US
                && usualUs
                        > TIMES_ITS_PEERS
                                * Math.max(
                                        meanUs(other, probe, RECENT_BEATS),
                                        meanUs(other, probe, Liveness.REMEMBERED_BEATS));
    }

    private double meanUs(String node, String probe, int beats) {
        return liveness.latenessUs(node, probe).limit(beats).average().orElse(0);
    }

    /** The wait that {@link #LATE_BEATS} of its latest heartbeats reached. */
    private long usualLatenessUs(String node, String probe) {
        long[] rising =
                liveness.latenessUs(node, probe).limit(RECENT_BEATS).sorted().toArray();
        return rising.length < LATE_BEATS ? 0 : rising[rising.length - LATE_BEATS];
    }

    /** Whether most of these nodes are peers that are not slow, and pass the test. */
    private boolean isMost(List<String> nodes, Predicate<String> test) {
        long passed = nodes.stream()
                .filter(node -> !node.equals(self) && !liveness.of(node).getSlow())
                .filter(test)
                .count();
        return 2 * passed > nodes.size();
    }
}
