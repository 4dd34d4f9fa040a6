package io.tallyhouse.membership.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.tallyhouse.membership.Assignment;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.membership.ClusterSettings;
import io.tallyhouse.membership.Role;
import io.tallyhouse.membership.root.Topology;
import io.tallyhouse.model.TableId;
import io.tallyhouse.runtime.Settings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Lays out a new cluster. Nodes that were given the same founders, in any order, get the same layout. */
public final class InitialLayout {
    /** Every commit is then on two disks, as when a third member is out. The balancer adds that one when it can. */
    public static final int FEWEST_FOUNDERS = 2;

    static final int REPLICAS = 3;

    private static final int MAX_GROUPS = Math.min(TableId.MAX_SHARD, 4096);
    /** A node then leads and follows as many shards, whatever the cluster's size. */
    private static final int SHARDS_PER_NODE = 8;

    private InitialLayout() {}

    /** An edit of {@link Topology#NONE}. */
    public static Topology firstMap(List<ClusterNode> founders, Settings settings) {
        Topology empty = founders.stream().reduce(Topology.NONE, Topology::with, (first, _) -> first);
        List<ClusterNode> catalogs = empty.nodesWith(Role.CATALOG);
        List<ClusterNode> stores = empty.nodesWith(Role.STORE);
        if (catalogs.isEmpty() || stores.isEmpty()) {
            throw new IllegalArgumentException("a cluster needs at least one node with the role "
                    + (stores.isEmpty() ? Role.STORE : Role.CATALOG));
        }
        int shards = settings.get(ClusterSettings.SHARDS).orElse(SHARDS_PER_NODE * Math.max(REPLICAS, catalogs.size()));
        long version = empty.nextVersion();
        List<Assignment> groups = new ArrayList<>(spread(0, 1, catalogs, version));
        groups.addAll(spread(0, shards, catalogs, version));
        return empty.withGroups(groups, shards)
                .withPlacementGroups(spread(0, settings.get(ClusterSettings.PLACEMENT_GROUPS), stores, version));
    }

    public static int checkedCount(int groups) {
        if (groups < 1 || groups > MAX_GROUPS) {
            throw new IllegalArgumentException("there can be 1 to " + MAX_GROUPS + " shards or placement groups");
        }
        return groups;
    }

    /**
     * Each group starts one node further round a ring, which evens out both replicas and preferred leaders, and has a
     * node share groups with only its four neighbours.
     */
    public static List<Assignment> spread(int from, int to, List<ClusterNode> nodes, long version) {
        List<ClusterNode> ring = alternatingZones(
                nodes.stream().sorted(Comparator.comparing(ClusterNode::zone)).toList());
        return IntStream.range(from, checkedCount(to))
                .mapToObj(group -> Assignment.founded(nextInRing(ring, group), version))
                .toList();
    }

    /** The first node of each zone, then the second of each, and so on. */
    private static List<ClusterNode> alternatingZones(List<ClusterNode> nodes) {
        Multiset<String> seen = HashMultiset.create();
        Map<ClusterNode, Integer> placeInZone = Maps.toMap(nodes, node -> seen.add(node.failureDomain(), 1));
        return nodes.stream().sorted(Comparator.comparing(placeInZone::get)).toList();
    }

    /** A second node of a zone is taken only if the zones are too few. */
    private static List<String> nextInRing(List<ClusterNode> ring, int start) {
        List<ClusterNode> onward = new ArrayList<>(ring);
        Collections.rotate(onward, -start);
        return alternatingZones(onward).stream()
                .limit(REPLICAS)
                .map(ClusterNode::id)
                .toList();
    }
}
