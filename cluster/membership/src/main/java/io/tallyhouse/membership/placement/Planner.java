package io.tallyhouse.membership.placement;

import io.tallyhouse.membership.Assignment;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.membership.Role;
import io.tallyhouse.membership.root.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Decides the map's next version from the present one and the nodes' condition. It does no I/O. */
public final class Planner {
    /** A node's copies of rows share one throttle, so more at once would only hold more logs for longer. */
    private static final int ARRIVING_SHARDS = 4;
    /** Groups that arrive together share one pass over their holders' indexes. */
    private static final int ARRIVING_PLACEMENT_GROUPS = 64;

    private final Conditions conditions;

    public Planner(Conditions conditions) {
        this.conditions = conditions;
    }

    /** @param arrived the replicated groups whose voters are just their target */
    public Topology next(Topology now, Set<Integer> arrived) {
        Topology next = now.withGroups(planGroups(now, arrived), openShards(now, arrived))
                .withPlacementGroups(planPlacementGroups(now));
        for (ClusterNode node : now.nodes()) {
            if (node.state() == ClusterNode.State.LEAVING && isDrained(now, node)) {
                next = next.without(node.id());
            }
        }
        return next;
    }

    /** A holder is fit only after the store's founding, for which every other holder has made its disk too. */
    boolean seesTheStoreServe(Topology now) {
        return now.placementGroups().stream()
                .flatMap(group -> group.members().stream())
                .anyMatch(node -> conditions.liveness().of(node).getFit());
    }

    public boolean isDrained(Topology topology, ClusterNode node) {
        return !node.isActive()
                && topology.isEmptied(node.id())
                && conditions.liveness().isIdle(node.id(), topology.version());
    }

    /** Whether nothing is moving, and nothing would be. */
    public boolean isSettled(Topology topology) {
        return topology.assignments().noneMatch(Assignment::isMoving)
                && topology.openShards() == topology.groups().size() - 1
                && topology.nodes().stream()
                        .allMatch(node -> node.isActive()
                                ? conditions.canTakeMore(node) || conditions.isDead(node.id())
                                : isDrained(topology, node))
                && next(topology, Set.of()).equals(topology);
    }

    private static int openShards(Topology now, Set<Integer> arrived) {
        int open = now.openShards();
        while (arrived.contains(open + 1)) {
            open++;
        }
        return open;
    }

    private List<Assignment> planGroups(Topology now, Set<Integer> arrived) {
        List<Assignment> groups = new ArrayList<>(now.groups());
        for (int group : arrived) {
            Assignment assignment = groups.get(group);
            if (assignment.isMoving()) {
                groups.set(group, assignment.settledOn(assignment.target(), now.nextVersion()));
            }
        }
        for (int group = now.openShards() + 1; group < groups.size(); group++) {
            if (!arrived.contains(group)) {
                groups.set(group, withoutSilentFounder(groups.get(group), now.nextVersion()));
            }
        }
        Traffic traffic = new Traffic(conditions.liveness(), groups.size());
        Balancer.Kind kind = new Balancer.Kind(Role.CATALOG, 1, ARRIVING_SHARDS, true, traffic::ofReplica);
        groups = new Balancer(kind, groups, now, conditions).plan();
        List<ClusterNode> nodes = now.nodesWith(Role.CATALOG);
        // Elections give most of a dead node's shards to the one follower that it fed first.
        boolean evensOut = traffic.isNotable() ? conditions.areCalmOrGone(nodes) : conditions.areCalm(nodes);
        if (groups.stream().noneMatch(Assignment::isMoving) && evensOut) {
            return new LeaderSpread(groups, traffic, conditions.liveness()::isPrompt, now.nextVersion()).plan();
        }
        return groups;
    }

    /** A shard is founded only once all its founders answer. The balancer later gives a pair its third member. */
    private Assignment withoutSilentFounder(Assignment shard, long version) {
        List<String> up = shard.target().stream().filter(conditions::isUp).toList();
        return up.size() >= InitialLayout.FEWEST_FOUNDERS && !up.equals(shard.target())
                ? shard.movingTo(up, version)
                : shard;
    }

    /** A version takes a group only one step, so that the quorums of one epoch overlap those of the next. */
    private List<Assignment> planPlacementGroups(Topology now) {
        List<Assignment> ended = IntStream.range(0, now.placementGroups().size())
                .mapToObj(group -> endMove(now, group))
                .toList();
        Balancer.Kind kind = new Balancer.Kind(Role.STORE, 0, ARRIVING_PLACEMENT_GROUPS, false, _ -> 0);
        return ended.equals(now.placementGroups()) ? new Balancer(kind, ended, now, conditions).plan() : ended;
    }

    /** A move can be called off at any time, since all that it decides has a majority of the old members too. */
    private Assignment endMove(Topology now, int group) {
        Assignment move = now.placementGroups().get(group);
        if (!move.isMoving()) {
            return move;
        }
        if (move.members().stream()
                .filter(node -> !move.target().contains(node))
                .anyMatch(leaver -> conditions.mustKeep(now.node(leaver).orElseThrow(), move))) {
            return move.settledOn(move.members(), now.nextVersion());
        }
        if (move.target().stream().allMatch(node -> conditions.hasAllOf(node, group, move.epoch()))) {
            return move.settledOn(move.target(), now.nextVersion());
        }
        boolean hopeless = move.target().stream()
                .map(node -> now.node(node).orElseThrow())
                .anyMatch(node -> conditions.stallsMoves(node)
                        || (move.isArriving(node.id()) && conditions.stallsArrivals(node)));
        return hopeless || conditions.isStoppedByItsMove(move)
                ? move.settledOn(move.members(), now.nextVersion())
                : move;
    }
}
