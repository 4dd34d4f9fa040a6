package io.tallyhouse.membership.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.util.List;

/** How many groups each two nodes share. Every partner costs a node polls, a feed to follow and thinner batches. */
final class Partnerships {
    private final Multiset<List<String>> shared = HashMultiset.create();

    void add(List<String> group) {
        shared.addAll(Lists.cartesianProduct(group, group));
    }

    void remove(List<String> group) {
        Lists.cartesianProduct(group, group).forEach(shared::remove);
    }

    /** The partnerships that would begin if the node joined these. */
    long begunBy(String node, List<String> others) {
        return others.stream()
                .filter(other -> !shared.contains(List.of(node, other)))
                .count();
    }

    /** Those that would end if the node left these. One of a pair's four groups counts as a quarter. */
    double endedBy(String node, List<String> others) {
        return others.stream()
                .mapToDouble(other -> 1.0 / shared.count(List.of(node, other)))
                .sum();
    }
}
