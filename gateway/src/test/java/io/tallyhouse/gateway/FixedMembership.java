package io.tallyhouse.gateway;

import io.tallyhouse.cluster.ClusterAdmin;
import io.tallyhouse.cluster.ClusterNode;
import io.tallyhouse.model.Failure;
import java.util.Optional;

/** Refuses every change, for tests of who may ask. */
final class FixedMembership implements ClusterAdmin {
    @Override
    public void add(ClusterNode node, Optional<String> replaces) {
        refuse();
    }

    @Override
    public void setState(String node, ClusterNode.State state) {
        refuse();
    }

    @Override
    public void setShardCount(int count) {
        refuse();
    }

    @Override
    public void vouch(String node) {
        refuse();
    }

    private static void refuse() {
        throw Failure.CONFLICT.because("this cluster never changes");
    }
}
