package io.tallyhouse.membership.placement;

import io.tallyhouse.membership.Assignment;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.membership.Liveness;
import java.time.Duration;
import java.util.List;

/** What planning may assume of the nodes. */
public record Conditions(Liveness liveness, Duration replaceAfter) {
    /** Commands a second that cost a node about as much as holding one more idle shard. */
    private static final double COMMANDS_PER_SHARE = 500;

    private static final Duration MOVE_PATIENCE = Duration.ofMinutes(1);

    public boolean isUp(String node) {
        return liveness.isUp(node);
    }

    boolean isDead(String node) {
        return liveness.silence(node).compareTo(replaceAfter) > 0;
    }

    /** Whether a move that needs the node should stop waiting for it. */
    boolean stallsMoves(String node) {
        return isDead(node) || liveness.silence(node).compareTo(MOVE_PATIENCE) > 0;
    }

    /** Whether a move to the node should stop waiting for it to have room, or a working disk. */
    boolean stallsArrivals(ClusterNode node) {
        return !node.isActive() || liveness.sinceFit(node.id()).compareTo(MOVE_PATIENCE) > 0;
    }

    boolean canTakeMore(ClusterNode node) {
        return node.isActive() && liveness.of(node.id()).getFit();
    }

    boolean isSlow(String node) {
return liveness.slow().contains(node);
}

boolean isFull(String node) {
        return liveness.of(node).getFull();
    }

    Duration fullFor(String node) {
        return isFull(node) ? liveness.sinceFit(node) : Duration.ZERO;
    }

    /** Evening out is optional, so it waits while a node is in trouble from which it may recover. */
    boolean areCalm(List<ClusterNode> nodes) {
        return nodes.stream().allMatch(node -> !node.isActive() || canTakeMore(node) || isDead(node.id()));
    }

    /** What a replicated group's commands add to its weight. */
    double traffic(int group) {
        return liveness.commandsPerSecond(group) / COMMANDS_PER_SHARE;
    }

    /** A node deletes the copies of a group that has left it, so only an operator moves one that may have the last. */
    boolean mustKeep(ClusterNode node, Assignment placementGroup) {
        return node.isActive()
                && placementGroup.members().contains(node.id())
                && placementGroup.members().stream()
                        .anyMatch(member ->
                                liveness.of(member).getAwaitedHoldersList().contains(node.id()));
    }

    boolean hasAllOf(String node, int placementGroup, long epoch) {
        return liveness.of(node).getCompletePlacementGroupsOrDefault(placementGroup, 0) == epoch;
    }
}
