package io.tallyhouse.membership.placement;

import io.tallyhouse.membership.Assignment;
import io.tallyhouse.membership.Liveness;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.Replicas;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands each group that this node leads back to its preferred leader. Those are spread evenly, so nodes need not agree
 * on anything but the map, and the root group need not be up. A slow node is handed nothing, and hands on what it has.
 */
public final class LeaderBalancer {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderBalancer.class);

    /** A node that has just started runs cold code on empty caches, so each peer gives it load only this fast. */
    private static final double ADDED_COMMANDS_PER_SECOND_SQUARED = 50;

    /** Lets quiet groups move together. */
    private static final Duration SLACK = Duration.ofSeconds(1);

    private static final Duration LONGEST_REST = Duration.ofSeconds(10);

    private final String self;
    private final Groups groups;
    private final Replicas replicas;
    private final IntToDoubleFunction commandsPerSecond;
    private final Liveness liveness;
    private Set<Integer> readyLastRound = Set.of();
    private long restUntilNanos = System.nanoTime();
    private int resignations;

    public LeaderBalancer(
            String self, Groups groups, Replicas replicas, IntToDoubleFunction commandsPerSecond, Liveness liveness) {
        this.liveness = liveness;
        this.commandsPerSecond = commandsPerSecond;
        this.self = self;
        this.groups = groups;
        this.replicas = replicas;
    }

    /** A group must be healthy in two rounds running, so that a node that keeps crashing is given nothing to lead. */
    public void runRound(List<Assignment> assignments) {
        long startNanos = System.nanoTime();
        Set<Integer> ready = new HashSet<>();
        for (int group : groups.ledHere()) {
            String preferred =
                    group < assignments.size() && !assignments.get(group).isMoving()
                            ? assignments.get(group).members().getFirst()
                            : self;
            try {
                if (!preferred.equals(self) && !liveness.slow().contains(preferred) && isHealthy(group)) {
                    ready.add(group);
                    if (readyLastRound.contains(group) && restUntilNanos - startNanos <= SLACK.toNanos()) {
                        Futures.await(replicas.transferLeadership(group, preferred));
                        restAfter(group, startNanos);
                    }
                }
            } catch (RequestException problem) {
                LOG.info("Group {} was not handed to {}: {}", group, preferred, problem.getMessage());
            }
        }
        readyLastRound = ready;
    }

    /** All groups go at once, since each exchange with a slow node takes long. Those that fail are left for the next call. */
    public void resignIfSlow(List<Assignment> assignments) {
        if (!liveness.slow().contains(self)) {
            return;
        }
        int turn = resignations++;
        for (int group : new TreeSet<>(groups.ledHere()).headSet(assignments.size())) {
            List<String> successors = assignments.get(group).everyone().stream()
                    .filter(node -> liveness.isUp(node) && !liveness.slow().contains(node))
                    .toList();
            if (!successors.isEmpty()) {
                var _ = replicas.transferLeadership(group, successors.get(Math.floorMod(turn++, successors.size())));
            }
        }
    }

    private void restAfter(int group, long startNanos) {
        long restNanos = (long) (commandsPerSecond.applyAsDouble(group) / ADDED_COMMANDS_PER_SECOND_SQUARED * 1e9);
        restUntilNanos =
                startNanos + Math.max(0, restUntilNanos - startNanos) + Math.min(restNanos, LONGEST_REST.toNanos());
    }

    private boolean isHealthy(int group) {
        return Futures.await(replicas.status(group))
                .filter(Replicas.Status::healthy)
                .isPresent();
    }
}
