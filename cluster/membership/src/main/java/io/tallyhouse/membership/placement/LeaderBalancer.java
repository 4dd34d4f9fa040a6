package io.tallyhouse.membership.placement;

import io.tallyhouse.membership.Assignment;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.Replicas;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands each group that this node leads back to its preferred leader. Those are spread evenly, so nodes need not agree
 * on anything but the map, and the root group need not be up.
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
    private Set<Integer> readyLastRound = Set.of();
    private long restUntilNanos = System.nanoTime();

    public LeaderBalancer(String self, Groups groups, Replicas replicas, IntToDoubleFunction commandsPerSecond) {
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
                if (!preferred.equals(self) && isHealthy(group)) {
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
