package io.tallyhouse.membership;

import io.tallyhouse.membership.root.MapFile;
import io.tallyhouse.membership.root.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Who belongs to the cluster by one version of its map, and the last peer address, if known, of each that once did. */
public record Roster(List<ClusterNode> nodes, Map<String, String> removed, Set<String> unconfirmed) {
    /** Empty if the disk has no map. */
    public static Roster read(Path mapFile) throws IOException {
        return of(new MapFile(mapFile).read().orElse(Topology.NONE));
    }

    static Roster of(Topology topology) {
        return new Roster(topology.toMap().nodes(), topology.removed(), topology.unconfirmed());
    }

    List<ClusterNode> confirmed() {
        return unconfirmed.isEmpty()
                ? nodes
                : nodes.stream()
                        .filter(node -> !unconfirmed.contains(node.id()))
                        .toList();
    }
}
