package io.tallyhouse.cluster;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tallyhouse.cluster.wire.Heartbeat;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets a node its first map: from any node that has one, or by founding the cluster once all say that they have none. */
record Joining(String self, List<ClusterNode> configured, Root root, Reconciler reconciler, Settings settings) {
    private static final Logger LOG = LoggerFactory.getLogger(Joining.class);
    private static final Duration PAUSE = Duration.ofMillis(100);

    /** Returns once the map names this node, as a member or as removed. */
    void await() throws InterruptedException {
        String logged = "";
        for (Optional<String> obstacle = attempt(); obstacle.isPresent(); obstacle = attempt()) {
            if (!obstacle.get().equals(logged)) {
                logged = obstacle.get();
                LOG.info("Waiting {}", logged);
            }
            Thread.sleep(PAUSE);
        }
    }

    private Optional<String> attempt() {
        if (isNamed()) {
            return Optional.empty();
        }
        List<String> silent = askEveryone();
        if (root.keeper().topology().version() > 0) {
            return isNamed()
                    ? Optional.empty()
                    : Optional.of("for an operator to add this node: `tallyhouse nodes add`");
        }
        if (!silent.isEmpty()) {
            return Optional.of("to hear from " + silent);
        }
        Topology proposal = Founding.firstMap(configured, settings);
        reconciler.follow(proposal.groups().subList(0, 1), 0);
        try {
            root.replace(proposal);
            return attempt();
        } catch (RequestException notYet) {
            return Optional.of("for the root group: " + notYet.getMessage());
        }
    }

    private boolean isNamed() {
        Topology known = root.keeper().topology();
        return known.node(self).isPresent() || known.removed().contains(self);
    }

    /** Returns those that did not answer. */
    private List<String> askEveryone() {
        Heartbeat heartbeat = Heartbeat.newBuilder()
                .setMapVersion(root.keeper().topology().version())
                .build();
        Map<String, CompletableFuture<Boolean>> answers = Maps.toMap(
                Lists.transform(configured, ClusterNode::id),
                node -> root.gossip().beat(node, heartbeat));
        return List.copyOf(Maps.filterValues(answers, answer -> !answer.join()).keySet());
    }
}
