package io.tallyhouse.gateway;

import io.tallyhouse.membership.ClusterAdmin;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.membership.ClusterUpgrade;
import io.tallyhouse.membership.UpgradeReport;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RebuildPlan;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.upgrade.Level;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Refuses every change, for tests of who may ask. */
final class FixedMembership implements ClusterAdmin, ClusterUpgrade {
    @Override
    public UpgradeReport status() {
        return new UpgradeReport(Level.OLDEST, List.of(new UpgradeReport.Member("silent", Optional.empty())));
    }

    @Override
    public UpgradeReport finish() {
        refuse();
        return status();
    }

    @Override
    public ClusterAdmin keyedBy(Optional<RequestKey> request) {
        return this;
    }

    @Override
    public void add(ClusterNode node, Optional<String> replaces) {
        refuse();
    }

    @Override
    public void setState(String node, ClusterNode.State state) {
        refuse();
    }

    @Override
    public void setPool(String node, String pool) {
        refuse();
    }

    @Override
    public int splitShard(int shard) {
        refuse();
        return 0;
    }

    @Override
    public void setShardCount(int count) {
        refuse();
    }

    @Override
    public void vouch(String node) {
        refuse();
    }

    @Override
    public List<RebuildPlan> planRebuild() {
        return List.of();
    }

    @Override
    public List<RebuildPlan> rebuild(Map<String, Instant> accepted, boolean resume) {
        refuse();
        return List.of();
    }

    private static void refuse() {
        throw Failure.CONFLICT.because("this cluster never changes");
    }
}
