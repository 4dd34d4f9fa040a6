package io.tallyhouse.membership.placement;

import io.tallyhouse.membership.Assignment;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.membership.Liveness;
import java.time.Duration;
import java.util.List;

/** What planning may assume of the nodes. */
public record Conditions(Liveness liveness, Duration replaceAfter) {

    static final Duration GONE_AFTER = Duration.ofSeconds(5);

    private static final Duration MOVE_PATIENCE = Duration.ofMinutes(1);
    private static final Duration CATCH_UP_PATIENCE = Duration.ofMinutes(20);

    public boolean isUp(String node) {
        return liveness.isUp(node);
    }

    boolean isDead(String node) {
        return liveness.unexcusedSilence(node).compareTo(replaceAfter) > 0;
    }

    /** Whether a move that needs the node should stop waiting for it. That discards all that the move has copied. */
    boolean stallsMoves(ClusterNode node) {
        return isDead(node.id()) || (!node.isActive() && isLongSilent(node.id()));
    }

    /** A moving group needs a majority of its target too, so without the move this one would serve. */
    boolean isStoppedByItsMove(Assignment move) {
        return 2
                                * move.target().stream()
                                        .filter(node -> isLongSilent(node)
                                                || (move.isArriving(node)
                                                        && liveness.sinceFit(node)
                                                                        .compareTo(MOVE_PATIENCE)
                                                                > 0))
                                        .count()
                        >= move.target().size()
                && 2 * move.members().stream().filter(this::isUp).count()
                        > move.members().size();
    }

    private boolean isLongSilent(String node) {
        return liveness.silence(node).compareTo(MOVE_PATIENCE) > 0;
    }

    /** Whether a move to the node should stop waiting for it to have room, or a working disk, or to stay up. */
    boolean stallsArrivals(ClusterNode node) {
        return !node.isActive()
                || liveness.unableFor(node.id()).compareTo(MOVE_PATIENCE) > 0
                || liveness.sinceFit(node.id()).compareTo(replaceAfter.plus(CATCH_UP_PATIENCE)) > 0;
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
    public boolean areCalm(List<ClusterNode> nodes) {
        return nodes.stream().allMatch(node -> !node.isActive() || canTakeMore(node) || isDead(node.id()));
    }

    /** Whether the nodes that answer are all well, and the others have been gone for longer than a pause. */
    boolean areCalmOrGone(List<ClusterNode> nodes) {
        return areCalm(nodes.stream()
                .filter(node -> liveness.silence(node.id()).compareTo(GONE_AFTER) <= 0)
                .toList());
    }

    /**
     * A node deletes the copies of a group that has left it. If those may be the last, the group leaves only a node that
     * an operator removes, and that stays away for longer than a start takes.
     */
    boolean mustKeep(ClusterNode node, Assignment placementGroup) {
        return (node.state() != ClusterNode.State.LEAVING
                        || !stallsMoves(node)
                        || liveness.leavingFor(node.id()).compareTo(MOVE_PATIENCE) <= 0)
                && placementGroup.members().contains(node.id())
                && placementGroup.members().stream()
                        .anyMatch(member ->
                                liveness.of(member).getAwaitedHoldersList().contains(node.id()));
    }

    boolean hasAllOf(String node, int placementGroup, long epoch) {
        return liveness.of(node).getCompletePlacementGroupsOrDefault(placementGroup, 0) == epoch;
    }
}
