package io.tallyhouse.membership.root;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.tallyhouse.membership.Assignment;
import io.tallyhouse.membership.ClusterIdentity;
import io.tallyhouse.membership.ClusterMap;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.membership.Role;
import io.tallyhouse.model.catalog.ShardSplits;
import io.tallyhouse.model.upgrade.Level;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The whole of the root group's state, of which a {@link ClusterMap} is the part that other modules see.
 *
 * @param established whether the root and the first shards have all run; a later shard has once it is open
 * @param groups the root group, then each shard
 * @param openShards how many shards may be used; later ones are still being founded
 * @param removed ids that are never used again, so that a removed node cannot come back as another. Each has its last peer address, which is empty if an earlier release removed it
 * @param unconfirmed the nodes that have not confirmed their addresses since another node changed its own. If that was because the cluster is a copy, theirs lead to the original
 */
public record Topology(
        ClusterIdentity identity,
        Level level,
        boolean established,
        boolean storeHasRun,
        long version,
        List<ClusterNode> nodes,
        List<Assignment> groups,
        int openShards,
        List<Assignment> placementGroups,
        Map<String, String> removed,
        Set<String> unconfirmed,
        ShardSplits splits) {
    /** What a node knows before it has heard from any other. */
    public static final Topology NONE = new Topology(
            ClusterIdentity.NONE,
            Level.OLDEST,
            false,
            false,
            0,
            List.of(),
            List.of(),
            0,
            List.of(),
            Map.of(),
            Set.of(),
            ShardSplits.NONE);

    public Topology {
        nodes = List.copyOf(nodes);
        groups = List.copyOf(groups);
        placementGroups = List.copyOf(placementGroups);
        removed = ImmutableMap.copyOf(removed);
        unconfirmed = ImmutableSet.copyOf(unconfirmed);
    }

    public ClusterMap toMap() {
        return new ClusterMap(
                version,
                nodes,
                IntStream.rangeClosed(1, openShards)
                        .boxed()
                        .collect(Collectors.toMap(
                                shard -> shard, shard -> groups.get(shard).everyone())),
                placementGroups,
                storeHasRun);
    }

    public Optional<ClusterNode> node(String id) {
        return nodes.stream().filter(node -> node.id().equals(id)).findAny();
    }

    public List<ClusterNode> nodesWith(Role role) {
        return nodes.stream().filter(node -> node.roles().contains(role)).toList();
    }

    public Stream<Assignment> assignments() {
        return Stream.concat(groups.stream(), placementGroups.stream());
    }

    /** True of every later map of the same cluster. */
    boolean accountsForNodesOf(Topology earlier) {
        return earlier.nodes.stream()
                .map(ClusterNode::id)
                .allMatch(id -> node(id).isPresent() || removed.containsKey(id));
    }

    public boolean isEmptied(String node) {
        return assignments().noneMatch(group -> group.has(node));
    }

    /** The version that a change made to this one will have. */
    public long nextVersion() {
        return version + 1;
    }

    public Topology asNextVersion() {
        return new Topology(
                identity,
                level,
                established,
                storeHasRun,
                nextVersion(),
                nodes,
                groups,
                openShards,
                placementGroups,
                removed,
                unconfirmed,
                splits);
    }

    /** Adds the node, or replaces the one with its id. */
    public Topology with(ClusterNode node) {
        List<ClusterNode> changed = Stream.concat(othersThan(node.id()).stream(), Stream.of(node))
                .sorted(Comparator.comparing(ClusterNode::id))
                .toList();
        return new Topology(
                identity,
                level,
                established,
                storeHasRun,
                version,
                changed,
                groups,
                openShards,
                placementGroups,
                removed,
                unconfirmed,
                splits);
    }

    /** Takes a member's own word for its addresses and zone. */
    public Topology announcedBy(ClusterNode node) {
        boolean moved = !node(node.id()).orElseThrow().peerAddress().equals(node.peerAddress());
        Set<String> others = othersThan(node.id()).stream()
                .map(ClusterNode::id)
                .filter(other -> moved || unconfirmed.contains(other))
                .collect(ImmutableSet.toImmutableSet());
        return new Topology(
                        identity,
                        level,
                        established,
                        storeHasRun,
                        version,
                        nodes,
                        groups,
                        openShards,
                        placementGroups,
                        removed,
                        others,
                        splits)
                .with(node);
    }

    public Topology withIdentity(ClusterIdentity drawn) {
        return new Topology(
                drawn,
                level,
                established,
                storeHasRun,
                version,
                nodes,
                groups,
                openShards,
                placementGroups,
                removed,
                unconfirmed,
                splits);
    }

    /** A level is never lowered. */
    public Topology raisedTo(Level raised) {
        return new Topology(
                identity,
                level.orHigher(raised),
                established,
                storeHasRun,
                version,
                nodes,
                groups,
                openShards,
                placementGroups,
                removed,
                unconfirmed,
                splits);
    }

    public Topology asEstablished() {
        return new Topology(
                identity,
                level,
                true,
                storeHasRun,
                version,
                nodes,
                groups,
                openShards,
                placementGroups,
                removed,
                unconfirmed,
                splits);
    }

    public Topology withStoreHavingRun() {
        return new Topology(
                identity,
                level,
                established,
                true,
                version,
                nodes,
                groups,
                openShards,
                placementGroups,
                removed,
                unconfirmed,
                splits);
    }

    public Topology without(String node) {
        Map<String, String> gone = new LinkedHashMap<>(removed);
        gone.putIfAbsent(node, node(node).map(ClusterNode::peerAddress).orElse(""));
        return new Topology(
                identity,
                level,
                established,
                storeHasRun,
                version,
                othersThan(node),
                groups,
                openShards,
                placementGroups,
                gone,
                Sets.difference(unconfirmed, Set.of(node)),
                splits);
    }

    public Topology withGroups(List<Assignment> changed, int open) {
        return new Topology(
                identity,
                level,
                established,
                storeHasRun,
                version,
                nodes,
                changed,
                open,
                placementGroups,
                removed,
                unconfirmed,
                splits);
    }

    public Topology withPlacementGroups(List<Assignment> changed) {
        return new Topology(
                identity,
                level,
                established,
                storeHasRun,
                version,
                nodes,
                groups,
                openShards,
                changed,
                removed,
                unconfirmed,
                splits);
    }

    public Topology withSplits(ShardSplits changed) {
        return new Topology(
                identity,
                level,
                established,
                storeHasRun,
                version,
                nodes,
                groups,
                openShards,
                placementGroups,
                removed,
                unconfirmed,
                changed);
    }

    private List<ClusterNode> othersThan(String id) {
        return nodes.stream().filter(node -> !node.id().equals(id)).toList();
    }
}
