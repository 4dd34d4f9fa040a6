package io.tallyhouse.membership.placement;

import java.util.HashMap;
import java.util.Map;

/** How much each node carries. A group weighs 1 and its traffic. */
final class Loads {
    /** Above 1, so that a shift leaves the two nodes closer than they were, and is never worth undoing. */
    private static final double LEAST_GAP = 1.5;
    /** Traffic is measured, so a gap within this share of it may be noise. */
    private static final double TRAFFIC_NOISE = 0.2;

    private final Map<String, Integer> counts = new HashMap<>();
    private final Map<String, Double> traffics = new HashMap<>();

    void add(String node, double traffic) {
        counts.merge(node, 1, Integer::sum);
        traffics.merge(node, traffic, Double::sum);
    }

    void remove(String node, double traffic) {
        counts.merge(node, -1, Integer::sum);
        traffics.merge(node, -traffic, Double::sum);
    }

    double of(String node) {
        return counts.getOrDefault(node, 0) + traffics.getOrDefault(node, 0.0);
    }

    boolean isWorthShifting(double traffic, String from, String to) {
        return of(from) - of(to) > LEAST_GAP * (1 + traffic) + TRAFFIC_NOISE * traffics.getOrDefault(from, 0.0);
    }
}
