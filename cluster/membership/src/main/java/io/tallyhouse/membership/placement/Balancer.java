package io.tallyhouse.membership.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.tallyhouse.membership.Assignment;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.membership.Role;
import io.tallyhouse.membership.root.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts the moves that one role's groups need next. Each move changes one node of a group. Use it once. */
final class Balancer {
    /**
     * How one kind of group moves.
     *
     * @param firstWeighed groups before this one are too light to be worth evening out
     * @param arrivalsPerNode the most groups that are on their way to one node
     * @param redirectable whether a move can be given another target before it has ended
     */
    record Kind(Role role, int firstWeighed, int arrivalsPerNode, boolean redirectable, IntToDoubleFunction traffic) {}

    private record Offer(int group, String leaver, boolean hasSurplus, double cost) {}

    private final Kind kind;
    private final Conditions conditions;
    private final long version;
    private final Map<String, ClusterNode> nodes;
    private final List<Assignment> groups;
    private final Loads loads = new Loads();
    private final Multiset<String> arrivals = HashMultiset.create();
    private final Partnerships partnerships = new Partnerships();
    private boolean throttled;

    Balancer(Kind kind, List<Assignment> groups, Topology topology, Conditions conditions) {
        this.kind = kind;
        this.conditions = conditions;
        this.version = topology.nextVersion();
        this.nodes = Maps.uniqueIndex(topology.nodesWith(kind.role()), ClusterNode::id);
        this.groups = new ArrayList<>(groups);
        for (int group = 0; group < groups.size(); group++) {
            Assignment assignment = groups.get(group);
            for (String node : assignment.target()) {
                weigh(group, node, loads::add);
                arrivals.add(node, assignment.isArriving(node) ? 1 : 0);
            }
            partnerships.add(assignment.target());
        }
    }

    /** In order of urgency: lost copies, missing copies, drains, zones, and only then load. */
    List<Assignment> plan() {
        forEachGroup(group -> evict(group, conditions::isDead));
        forEachGroup(this::grow);
        forEachGroup(group -> evict(group, node -> !node(node).isActive()));
        // Evening out is what gives a full node room, so it does not wait for one.
        List<ClusterNode> withRoom = nodes.values().stream()
                .filter(node -> !conditions.isFull(node.id()))
                .toList();
        if (!throttled && conditions.areCalm(withRoom)) {
            if (kind.role() == Role.STORE && withRoom.size() == nodes.size()) {
                fillFewNewcomers();
            }
            if (!throttled) {
                forEachGroup(this::improve);
            }
        }
        return groups;
    }

    private void forEachGroup(IntConsumer step) {
        IntStream.range(0, groups.size()).forEach(step);
    }

    /** Of several unwanted nodes, one that is down goes first, since the move needs all those that stay. */
    private void evict(int group, Predicate<String> unwanted) {
        Assignment assignment = groups.get(group);
        if (!assignment.isMoving() || (kind.redirectable() && assignment.epoch() < version)) {
            assignment.target().stream()
                    .filter(unwanted)
                    .filter(leaver ->
                            !assignment.isMoving() || conditions.isDead(leaver) || assignment.isArriving(leaver))
                    .min(Comparator.comparing(conditions::isUp))
                    .ifPresent(leaver -> successor(group, leaver).ifPresent(next -> move(group, leaver, next)));
        }
    }

    /** A member that is to go is first replaced. A newcomer that became one more copy would leave it no successor. */
    private void grow(int group) {
        Assignment assignment = groups.get(group);
        if (!assignment.isMoving()
                && assignment.members().size() < InitialLayout.REPLICAS
                && assignment.members().stream().allMatch(member -> node(member).isActive())) {
            successor(group, null).ifPresent(next -> move(group, null, next));
        }
    }

    /**
     * Gives the least loaded node the groups that bring it the fewest partners. Taken in order, they would bring it
     * nearly every node. If most nodes are new, that order is the better, since it keeps the founders' pattern.
     */
    private void fillFewNewcomers() {
        List<String> takers = nodes.values().stream()
                .filter(node -> conditions.canTakeMore(node) && !conditions.isSlow(node.id()))
                .map(ClusterNode::id)
                .toList();
        double even =
                Math.floor(takers.stream().mapToDouble(loads::of).average().orElse(0));
        if (2 * takers.stream().filter(node -> loads.of(node) < even).count() >= takers.size()) {
            return;
        }
        for (boolean moved = true; moved; ) {
            String next = Collections.min(takers, Comparator.comparingDouble(loads::of));
            Optional<Offer> best = IntStream.range(0, groups.size())
                    .boxed()
                    .flatMap(group -> offers(group, next, even))
                    .min(Comparator.comparing(Offer::hasSurplus)
                            .reversed()
                            .thenComparingDouble(Offer::cost)
                            .thenComparingDouble(offer -> -loads.of(offer.leaver())));
            best.ifPresent(offer -> move(offer.group(), offer.leaver(), next));
            moved = best.filter(offer -> groups.get(offer.group()).isMoving()).isPresent();
        }
    }

    private Stream<Offer> offers(int group, String next, double even) {
        if (groups.get(group).isMoving() || groups.get(group).has(next)) {
            return Stream.empty();
        }
        return groups.get(group).members().stream()
                .filter(leaver -> isBetter(group, leaver, next))
                .map(leaver -> {
                    List<String> staying = staying(group, leaver);
                    return new Offer(
                            group,
                            leaver,
                            loads.of(leaver) > even,
                            partnerships.begunBy(next, staying) - partnerships.endedBy(leaver, staying));
                });
    }

    /** A full member is the one to go, since a move waits until those that stay have everything. The one that filled first lacks the most. */
    private void improve(int group) {
        List<String> members = groups.get(group).members();
        List<String> full = members.stream().filter(conditions::isFull).toList();
        List<String> heaviestFirst = (full.isEmpty() ? members : full)
                .stream()
                        .sorted(Comparator.comparing(conditions::fullFor)
                                .thenComparingDouble(loads::of)
                                .reversed())
                        .toList();
        for (String leaver : heaviestFirst) {
            if (!groups.get(group).isMoving()) {
                successor(group, leaver)
                        .filter(next -> isBetter(group, leaver, next))
                        .ifPresent(next -> move(group, leaver, next));
            }
        }
    }

    private boolean isBetter(int group, String leaver, String next) {
        List<String> staying = staying(group, leaver);
        long fewerNeighbours = neighbours(leaver, staying) - neighbours(next, staying);
        return fewerNeighbours > 0
                || (fewerNeighbours == 0
                        && group >= kind.firstWeighed()
                        && loads.isWorthShifting(kind.traffic().applyAsDouble(group), leaver, next));
    }

    /** The least loaded node in the least used zone, and a slow one last; none while a node that stays is down. */
    private Optional<String> successor(int group, @Nullable String leaver) {
        List<String> staying = staying(group, leaver);
        if (!staying.stream().allMatch(conditions::isUp)) {
            return Optional.empty();
        }
        return nodes.values().stream()
                .filter(conditions::canTakeMore)
                .map(ClusterNode::id)
                .filter(node -> !groups.get(group).target().contains(node))
                .min(Comparator.<String>comparingLong(node -> neighbours(node, staying))
                        .thenComparing(conditions::isSlow)
                        .thenComparingDouble(loads::of));
    }

    private void move(int group, @Nullable String leaver, String next) {
        if (leaver != null && kind.role() == Role.STORE && conditions.mustKeep(node(leaver), groups.get(group))) {
            return;
        }
        if (arrivals.count(next) >= kind.arrivalsPerNode()) {
            throttled = true;
            return;
        }
        List<String> target = new ArrayList<>(groups.get(group).target());
        if (leaver == null) {
            target.add(next);
        } else {
            target.set(target.indexOf(leaver), next);
            weigh(group, leaver, loads::remove);
        }
        weigh(group, next, loads::add);
        arrivals.add(next);
        partnerships.remove(groups.get(group).target());
        partnerships.add(target);
        groups.set(group, groups.get(group).movingTo(target, version));
    }

    private void weigh(int group, String node, BiConsumer<String, Double> change) {
        if (group >= kind.firstWeighed()) {
            change.accept(node, kind.traffic().applyAsDouble(group));
        }
    }

    private List<String> staying(int group, @Nullable String leaver) {
        return groups.get(group).target().stream()
                .filter(node -> !node.equals(leaver))
                .toList();
    }

    /** How many of the others would fail together with the node. */
    private long neighbours(String node, List<String> others) {
        String domain = node(node).failureDomain();
        return others.stream()
                .filter(other -> node(other).failureDomain().equals(domain))
                .count();
    }

    private ClusterNode node(String id) {
        return requireNonNull(nodes.get(id));
    }
}
