package io.tallyhouse.membership.placement;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.tallyhouse.membership.Assignment;
import io.tallyhouse.membership.ClusterIdentity;
import io.tallyhouse.membership.root.Root;
import io.tallyhouse.membership.root.Topology;
import io.tallyhouse.model.Futures;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.Replicas;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs on the root group's leader: takes each replicated group to its target, and commits what the planner decides. */
public final class Controller {
    private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

    private record Move(List<String> target, CompletableFuture<Void> done) {}

    private final Root root;
    private final Replicas replicas;
    private final Planner planner;
    private final Map<Integer, Move> moves = new HashMap<>();
    private int round;

    public Controller(Root root, Replicas replicas, Planner planner) {
        this.root = root;
        this.replicas = replicas;
        this.planner = planner;
    }

    public void runRound() {
        Topology now = Topology.NONE;
        try {
            now = root.groups().ledHere().contains(Groups.ROOT) ? root.latest() : Topology.NONE;
        } finally {
            callOffMovesNotIn(now);
        }
        if (now.version() > 0 && !now.identity().isKnown()) {
            root.replace(now.withIdentity(ClusterIdentity.draw(false)));
        } else if (now.version() > 0 && !now.established() && everyShardHasALeader(now)) {
            root.replace(now.asEstablished());
        } else if (!now.storeHasRun() && planner.seesTheStoreServe(now)) {
            root.replace(now.withStoreHavingRun());
        } else if (now.version() > 0) {
            Topology next = planner.next(now, advanceGroups(now));
            if (!next.equals(now) && root.replace(next)) {
                report("groups", now.groups(), next.groups());
                report("placement groups", now.placementGroups(), next.placementGroups());
            }
        }
    }

    private boolean everyShardHasALeader(Topology now) {
        return IntStream.rangeClosed(1, now.openShards()).mapToObj(replicas::status).toList().stream()
                .allMatch(status -> Futures.await(status).isPresent());
    }

    private void callOffMovesNotIn(Topology now) {
        moves.forEach((group, move) -> {
            if (group >= now.groups().size()
                    || !now.groups().get(group).target().equals(move.target())) {
                move.done().cancel(false);
            }
        });
        moves.values().removeIf(move -> move.done().isDone());
    }

    /** Returns the groups that have reached their target. One at rest is looked at too, in case a deposed leader moved it. */
    private Set<Integer> advanceGroups(Topology now) {
        int inTurn = Math.floorMod(round++, now.groups().size());
        List<Integer> watched = IntStream.range(0, now.groups().size())
                .filter(group -> group == inTurn
                        || group > now.openShards()
                        || now.groups().get(group).isMoving())
                .boxed()
                .toList();
        Set<Integer> arrived = new HashSet<>();
        Maps.toMap(watched, replicas::status)
                .forEach((group, answer) -> Futures.await(answer).ifPresent(status -> {
                    List<String> target = now.groups().get(group).target();
                    if (hasArrived(status, now.groups().get(group))) {
                        arrived.add(group);
                    } else if (now.groups().get(group).isMoving() || hasStranger(status, target)) {
                        moves.computeIfAbsent(group, _ -> new Move(target, replicas.changeMembers(group, target)));
                    }
                }));
        return arrived;
    }

    /** An old member that is out comes back by itself, so a move waits only for its newcomers. */
    private static boolean hasArrived(Replicas.Status status, Assignment assignment) {
        return !hasStranger(status, assignment.target()) && assignment.members().containsAll(status.learners());
    }

    /** A member that is only replacing its own lost disk does that by itself. */
    private static boolean hasStranger(Replicas.Status status, List<String> target) {
        return !ImmutableSet.copyOf(Iterables.concat(status.voters(), status.learners()))
                .equals(Set.copyOf(target));
    }

    private static void report(String kind, List<Assignment> before, List<Assignment> after) {
        Map<String, List<Integer>> changes = new TreeMap<>();
        for (int group = 0; group < before.size(); group++) {
            Assignment now = after.get(group);
            if (!now.equals(before.get(group))) {
                String change = now.isMoving()
                        ? "move from %s to %s".formatted(now.members(), now.target())
                        : "are on " + now.members();
                changes.computeIfAbsent(change, _ -> new ArrayList<>()).add(group);
            }
        }
        changes.forEach((change, groups) -> LOG.info("The {} {} {}", kind, groups, change));
    }
}
