package io.tallyhouse.membership.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tallyhouse.membership.Assignment;
import io.tallyhouse.membership.Liveness;
import io.tallyhouse.membership.wire.Heartbeat;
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
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands each group that this node leads back to its preferred leader. Those are spread evenly, so nodes need not agree
 * on anything but the map, and the root group need not be up. A slow node is handed nothing, and hands what it has to
 * the nodes with most room.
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
    private final Multiset<Integer> resignations = HashMultiset.create();
    private final Rebounds rebounds = new Rebounds();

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
        boolean isBusy = new Traffic(liveness, assignments.size()).isNotable();
        rebounds.forget(node -> !liveness.isPrompt(node) || !liveness.of(node).getFit());
        for (int group : groups.ledHere()) {
            String preferred =
                    group < assignments.size() && !assignments.get(group).isMoving()
                            ? assignments.get(group).members().getFirst()
                            : self;
            try {
                if (!preferred.equals(self)
                        && isReady(preferred)
                        && rebounds.mayHand(group, preferred, startNanos)
                        && ((isBusy && hasLostAMember(assignments.get(group))) || isHealthy(group))) {
                    ready.add(group);
                    if (readyLastRound.contains(group) && restUntilNanos - startNanos <= SLACK.toNanos()) {
                        Futures.await(replicas.transferLeadership(group, preferred));
                        rebounds.handed(group, preferred, startNanos);
                        restAfter(group, startNanos);
                    }
                }
            } catch (RequestException problem) {
                LOG.info("Group {} was not handed to {}: {}", group, preferred, problem.getMessage());
            }
        }
        readyLastRound = ready;
    }

    /** All groups go at once, since each exchange with a slow node takes long. The root's planner will choose much as this
     * does, but need not be waited for. A group that fails to go is offered to its next member in the next call. */
    public void resignIfSlow(List<Assignment> assignments) {
        if (!liveness.slow().contains(self)) {
            resignations.clear();
            return;
        }
        Set<Integer> led = new TreeSet<>(groups.ledHere()).headSet(assignments.size());
        resignations.retainAll(led);
        if (led.isEmpty()) {
            return;
        }
        List<Assignment> planned =
                new LeaderSpread(assignments, new Traffic(liveness, assignments.size()), liveness::isPrompt, 0).plan();
        for (int group : led) {
            List<String> successors = Stream.concat(
                            planned.get(group).members().stream(), assignments.get(group).target().stream())
                    .distinct()
                    .filter(liveness::isPrompt)
                    .toList();
            if (!successors.isEmpty()) {
                var _ = replicas.transferLeadership(
                        group, successors.get(resignations.add(group, 1) % successors.size()));
            }
        }
    }

    /** A node that is still starting has enough to do, and could lose the election that it is handed. */
    private boolean isReady(String node) {
        Heartbeat latest = liveness.of(node);
        // Only a node that has made its store reports probes.
        return liveness.isPrompt(node) && !(latest.getReturning() && latest.getLatenessUsCount() > 0);
    }

    /** Such a group cannot be healthy, but the handover itself still checks that the successor is caught up. */
    private boolean hasLostAMember(Assignment group) {
        return group.members().stream().anyMatch(node -> liveness.silence(node).compareTo(Conditions.GONE_AFTER) > 0);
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
