package io.tallyhouse.gateway;

import io.tallyhouse.membership.Assignment;
import io.tallyhouse.membership.Cluster;
import io.tallyhouse.membership.ClusterMap;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.membership.ClusterReport;
import io.tallyhouse.membership.Role;
import io.tallyhouse.replication.MemoryGroups;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** A map that never changes. Nothing connects to its addresses. */
final class OneNodeCluster implements Cluster {
    static final ClusterNode NODE = new ClusterNode(
            MemoryGroups.NODE,
            Set.of(Role.values()),
            "127.0.0.1:1",
            URI.create("http://127.0.0.1:2"),
            URI.create("http://127.0.0.1:3"));

    @Override
    public ClusterMap map() {
        return new ClusterMap(1, List.of(NODE), Map.of(), List.of(), true);
    }

    @Override
    public void watch(Consumer<ClusterMap> listener) {
        listener.accept(map());
    }

    ClusterReport status() {
        Assignment replicas = Assignment.founded(List.of(NODE.id()), 1);
        return new ClusterReport(
                1,
                true,
                List.of(new ClusterReport.NodeStatus(
                        NODE, true, false, Duration.ZERO, false, false, 1, 0, Map.of("store.objects", 2.0))),
                new ClusterReport.GroupStatus(0, Optional.empty(), replicas, List.of(), false, Map.of(), 0),
                List.of(new ClusterReport.GroupStatus(
                        1, Optional.of(NODE.id()), replicas, List.of(), true, Map.of("other", 3L), 5)),
                0,
                List.of());
    }
}
