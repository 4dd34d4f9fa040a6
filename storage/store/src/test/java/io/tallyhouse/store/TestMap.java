package io.tallyhouse.store;

import com.google.common.collect.Lists;
import io.tallyhouse.membership.Assignment;
import io.tallyhouse.membership.Cluster;
import io.tallyhouse.membership.ClusterIdentity;
import io.tallyhouse.membership.ClusterMap;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.membership.Role;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** One node's copy of a cluster map, which the test changes. */
final class TestMap implements Cluster {
    private final List<Consumer<ClusterMap>> listeners = new ArrayList<>();
    private ClusterMap map;

    TestMap(List<String> stores, List<List<String>> groups) {
        URI nowhere = URI.create("http://127.0.0.1:1");
        map = new ClusterMap(
                1,
                Lists.transform(stores, id -> new ClusterNode(id, Set.of(Role.STORE), id, nowhere, nowhere)),
                Map.of(),
                Lists.transform(groups, members -> Assignment.founded(members, 1)),
                false);
    }

    TestMap(ClusterMap map) {
        this.map = map;
    }

    @Override
    public synchronized ClusterMap map() {
        return map;
    }

    @Override
    public synchronized void watch(Consumer<ClusterMap> listener) {
        listeners.add(listener);
        listener.accept(map);
    }

    @Override
    public ClusterIdentity identity() {
        return new ClusterIdentity("ours", true);
    }

    synchronized void adopt(ClusterMap offered) {
        if (offered.version() > map.version()) {
            map = offered;
            listeners.forEach(listener -> listener.accept(offered));
        }
    }
}
