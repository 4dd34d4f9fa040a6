package io.tallyhouse.membership.placement;

import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import io.tallyhouse.membership.Assignment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Chooses each shard's preferred leader among its members, so that nodes lead about equal loads. A busy node's fellow
 * members may have no room, so it looks for chains, in which each node that takes a shard passes another on. Use it once.
 */
final class LeaderSpread {
    /** Of the mean load. Traffic is measured, so a smaller gap may be noise. */
    private static final double LEAST_GAP = 0.25;

    /** Of the mean load. Each chain lowers the busiest of its nodes by this much, so none is soon worth undoing. */
    private static final double LEAST_GAIN = 0.08;

    private static final int LONGEST_CHAIN = 3;

    /** Bounds one search, where nodes lead so many shards that a short chain would have been found. */
    private static final int MOST_TRIES = 5_000;

    private record Shift(int shard, String to) {}

    private final List<Assignment> groups;
    private final Traffic traffic;
    private final long version;
    private final Map<String, Double> loads = new TreeMap<>();
    private final SetMultimap<String, Integer> led = TreeMultimap.create();
    private final double mean;
    private int tries;

    /** @param mayLead false for a node that is down or slow */
    LeaderSpread(List<Assignment> groups, Traffic traffic, Predicate<String> mayLead, long version) {
        this.groups = new ArrayList<>(groups);
        this.traffic = traffic;
        this.version = version;
        double total = 0;
        for (int shard = 1; shard < groups.size(); shard++) {
            List<String> members = groups.get(shard).members();
            double weight = weight(shard);
            members.stream().filter(mayLead).forEach(node -> loads.putIfAbsent(node, 0.0));
            loads.computeIfPresent(members.getFirst(), (_, load) -> load + weight);
            led.put(members.getFirst(), shard);
            total += weight;
        }
        this.mean = total / Math.max(1, loads.size());
    }

    List<Assignment> plan() {
        // Those with fewest nodes to go to are placed first, and then the heaviest, so that the rest can even things
        // out.
        List<Integer> orphans = Multimaps.filterKeys(led, node -> !loads.containsKey(node)).values().stream()
                .sorted(Comparator.comparingInt(
                                (Integer shard) -> successors(shard).size())
                        .thenComparingDouble(shard -> -weight(shard)))
                .toList();
        for (int shard : orphans) {
            successors(shard).stream().findFirst().ifPresent(next -> apply(new Shift(shard, next)));
        }
        for (List<Shift> chain = bestChain(); !chain.isEmpty(); chain = bestChain()) {
            chain.forEach(this::apply);
        }
        return groups;
    }

    /** The shortest that relieves the busiest node that can be relieved; empty if none can. */
    private List<Shift> bestChain() {
        List<String> busiestFirst = loads.keySet().stream()
                .sorted(Comparator.comparingDouble(this::load).reversed())
                .toList();
        for (String busy : busiestFirst) {
            for (int length = 1; length <= LONGEST_CHAIN && isFarBelow(busiestFirst.getLast(), busy); length++) {
                List<Shift> chain = new ArrayList<>();
                tries = 0;
                if (extend(chain, busy, length)) {
                    return chain;
                }
            }
        }
        return List.of();
    }

    /** True once every node of the chain ends up well below what {@code busy} has now, or as it was. */
    private boolean extend(List<Shift> chain, String busy, int length) {
        String node = chain.isEmpty() ? busy : chain.getLast().to();
        double taken = chain.isEmpty() ? 0 : weight(chain.getLast().shard());
        double ceiling = load(busy) - LEAST_GAIN * mean;
        if (chain.size() == length) {
            double given = node.equals(busy) ? weight(chain.getFirst().shard()) : 0;
            return load(node) + taken - given < ceiling
                    && chain.stream().anyMatch(shift -> isFarBelow(shift.to(), busy));
        }
        for (int shard : led.get(node)) {
            if (load(node) + taken - weight(shard) >= ceiling && taken != weight(shard)) {
                continue;
            }
            for (String next : successors(shard)) {
                boolean isNew = chain.stream().noneMatch(shift -> shift.to().equals(next))
                        && (!next.equals(busy) || chain.size() == length - 1);
                if (isNew && tries++ < MOST_TRIES) {
                    chain.add(new Shift(shard, next));
                    if (extend(chain, busy, length)) {
                        return true;
                    }
                    chain.removeLast();
                }
            }
        }
        return false;
    }

    /** The least loaded first. */
    private List<String> successors(int shard) {
        return groups.get(shard).members().stream()
                .skip(1)
                .filter(loads::containsKey)
                .sorted(Comparator.comparingDouble(this::load))
                .toList();
    }

    private void apply(Shift shift) {
        List<String> members = new ArrayList<>(groups.get(shift.shard()).members());
        double weight = weight(shift.shard());
        loads.computeIfPresent(members.getFirst(), (_, load) -> load - weight);
        loads.merge(shift.to(), weight, Double::sum);
        led.remove(members.getFirst(), shift.shard());
        led.put(shift.to(), shift.shard());
        Collections.swap(members, 0, members.indexOf(shift.to()));
        groups.set(shift.shard(), groups.get(shift.shard()).settledOn(members, version));
    }

    private boolean isFarBelow(String node, String busy) {
        return load(busy) - load(node) > LEAST_GAP * mean;
    }

    private double load(String node) {
        return loads.getOrDefault(node, 0.0);
    }

    private double weight(int shard) {
        return 1 + traffic.ofLeader(shard);
    }
}
