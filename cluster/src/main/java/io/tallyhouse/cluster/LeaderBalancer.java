package io.tallyhouse.cluster;

import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.Replicas;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands each group that this node leads back to its preferred leader. Those are spread evenly, so nodes need not agree
 * on anything but the map, and the root group need not be up.
 */
final class LeaderBalancer {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderBalancer.class);

    private final String self;
    private final Groups groups;
    private final Replicas replicas;
    private Set<Integer> readyLastRound = Set.of();

    LeaderBalancer(String self, Groups groups, Replicas replicas) {
        this.self = self;
        this.groups = groups;
        this.replicas = replicas;
    }

    /** A group must be healthy in two rounds running, so that a node that keeps crashing is given nothing to lead. */
    void runRound(List<Assignment> assignments) {
        Set<Integer> ready = new HashSet<>();
        for (int group : groups.ledHere()) {
            String preferred =
                    group < assignments.size() && !assignments.get(group).isMoving()
                            ? assignments.get(group).members().getFirst()
                            : self;
            try {
                if (!preferred.equals(self) && isHealthy(group)) {
                    ready.add(group);
                    if (readyLastRound.contains(group)) {
                        Futures.await(replicas.transferLeadership(group, preferred));
                    }
                }
            } catch (RequestException problem) {
                LOG.info("Group {} was not handed to {}: {}", group, preferred, problem.getMessage());
            }
        }
        readyLastRound = ready;
    }

    private boolean isHealthy(int group) {
        return Futures.await(replicas.status(group))
                .filter(Replicas.Status::healthy)
                .isPresent();
    }
}
