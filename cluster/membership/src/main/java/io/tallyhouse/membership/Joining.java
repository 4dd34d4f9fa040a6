package io.tallyhouse.membership;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tallyhouse.membership.placement.InitialLayout;
import io.tallyhouse.membership.placement.Reconciler;
import io.tallyhouse.membership.root.Root;
import io.tallyhouse.membership.root.Topology;
import io.tallyhouse.membership.wire.Heartbeat;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a node a map that it can act on: its own, that of any node that has a newer one, or a new cluster's once all say
 * that they have none, if one was asked for.
 */
record Joining(
        String self,
        List<ClusterNode> configured,
        ClusterHome home,
        Root root,
        Reconciler reconciler,
        Settings settings) {
    private static final Logger LOG = LoggerFactory.getLogger(Joining.class);
    private static final Duration PAUSE = Duration.ofMillis(100);
    /** In this time a running member that the configuration leaves out dials this node, and gives it the map. */
    private static final Duration LISTENING = Duration.ofSeconds(2);

    /** Returns once the map names this node, as a member or as removed. */
    void await() throws InterruptedException {
        if (isNamed() && rolesHeldAlone().isEmpty()) {
            return;
        }
        root.keeper().setSeeking(true);
        Stopwatch waited = Stopwatch.createStarted();
        String logged = "";
        for (Optional<String> obstacle = attempt(waited); obstacle.isPresent(); obstacle = attempt(waited)) {
            if (!obstacle.get().equals(logged)) {
                logged = obstacle.get();
                LOG.info("Waiting {}", logged);
            }
            Thread.sleep(PAUSE);
        }
        root.keeper().setSeeking(false);
    }

    private Optional<String> attempt(Stopwatch waited) {
        List<String> silent = askEveryone();
        boolean hasMap = root.keeper().topology().version() > 0;
        if (hasMap && !isNamed()) {
            return Optional.of("for an operator to add this node: `tallyhouse nodes add`");
        }
        if (hasMap && rolesHeldAlone().isEmpty()) {
            return Optional.empty();
        }
        if (!hasMap && !root.keeper().belongsToACluster() && !home.mayFound()) {
            return Optional.of(
                    "for a member of this node's cluster to call, since its disk is empty. To found a new cluster"
                            + " instead, create the file `new-cluster` in each node's data directory");
        }
        List<String> needed = hasMap ? witnessesAmong(silent) : silent;
        if (!needed.isEmpty()) {
            return Optional.of("to hear from " + needed
                    + (hasMap
                            ? ", since this disk may be a copy from before the cluster grew. If it is not, start this node with --vouch"
                            : ""));
        }
        if (waited.elapsed().compareTo(LISTENING) < 0) {
            return Optional.of("a moment for any other member to call");
        }
        return hasMap ? Optional.empty() : askRootGroup();
    }

    /** A disk that has been in a cluster founds no other. It has only lost its copy of the map. */
    private Optional<String> askRootGroup() {
        Topology proposal = InitialLayout.firstMap(configured, settings).withIdentity(ClusterIdentity.draw(true));
        reconciler.follow(proposal.groups().subList(0, 1), 0, false);
        try {
            if (root.keeper().belongsToACluster()) {
                root.latest();
            } else {
                root.replace(proposal.raisedTo(levelOfFounders()));
            }
            return Optional.of("for the root group's map");
        } catch (RequestException notYet) {
            return Optional.of("for the root group: " + notYet.getMessage());
        }
    }

    /** The highest that all can follow. A founder of the previous release would drop a higher one from its map. */
    private Level levelOfFounders() {
        return Level.of(root.gossip().fetchReleases(Lists.transform(configured, ClusterNode::id)).stream()
                .mapToInt(founder -> founder.running()
                        .orElseThrow(() -> Failure.UNAVAILABLE.because(founder.id() + " does not answer"))
                        .release()
                        .highestLevel())
                .reduce(Level.NEWEST.number(), Math::min));
    }

    /**
     * Those in which the map makes this node a group's only member, though the disk may be old. Any other group asks
     * its members before it serves.
     */
    private Set<Role> rolesHeldAlone() {
        Topology known = root.keeper().topology();
        Predicate<Assignment> alone = group -> group.members().equals(List.of(self));
        Set<Role> roles = EnumSet.noneOf(Role.class);
        if (!home.isCurrent() && known.groups().stream().anyMatch(alone)) {
            roles.add(Role.CATALOG);
        }
        if (!home.isCurrent() && known.placementGroups().stream().anyMatch(alone)) {
            roles.add(Role.STORE);
        }
        return roles;
    }

    /** Each node that may have become this one's partner must answer, and so must one of those that hold anything. */
    private List<String> witnessesAmong(List<String> silent) {
        Topology known = root.keeper().topology();
        Set<Role> roles = rolesHeldAlone();
        List<ClusterNode> holders = configured.stream()
                .filter(node -> !node.id().equals(self) && !known.removed().containsKey(node.id()))
                .filter(node -> !node.roles().equals(Set.of(Role.WORKER)))
                .toList();
        boolean allSilent = holders.stream().allMatch(node -> silent.contains(node.id()));
        return holders.stream()
                .filter(node -> allSilent || !Collections.disjoint(node.roles(), roles))
                .map(ClusterNode::id)
                .filter(silent::contains)
                .toList();
    }

    private boolean isNamed() {
        Topology known = root.keeper().topology();
        return known.node(self).isPresent() || known.removed().containsKey(self);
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
