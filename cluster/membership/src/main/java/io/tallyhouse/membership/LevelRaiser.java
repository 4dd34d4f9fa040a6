package io.tallyhouse.membership;

import com.google.common.collect.Lists;
import io.tallyhouse.membership.root.Root;
import io.tallyhouse.membership.root.Topology;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.upgrade.Level;
import java.util.List;

/**
 * Raises the level in two steps. Every member first gives up the old release, on its disk and on its connections, and
 * only then does the map change. In one step, a node that went back meanwhile could get a command of the new level from
 * a leader that had not yet heard of it, and apply that by the old rules.
 */
record LevelRaiser(Root root) implements ClusterUpgrade {
    @Override
    public UpgradeReport status() {
        return statusOf(root.keeper().topology());
    }

    @Override
    public UpgradeReport finish() {
        root.change(this::raised);
        root.gossip().deliverMap();
        return status();
    }

    /** It runs again if the map changes meanwhile, so a node that was just added is asked too. */
    private Topology raised(Topology before) {
        if (before.level() == Level.NEWEST) {
            return before;
        }
        List<String> blockers = statusOf(before).blockers();
        if (!blockers.isEmpty()) {
            throw Failure.CONFLICT.because("the upgrade cannot be finalized yet: " + String.join(". ", blockers));
        }
        before.nodes().forEach(node -> prepare(node.id()));
        return before.raisedTo(Level.NEWEST);
    }

    private void prepare(String node) {
        try {
            root.gossip().prepare(node, Level.NEWEST);
        } catch (RequestException failed) {
            throw Failure.UNKNOWN.because(
                    "%s failed partway through finalizing, and some nodes may no longer accept the earlier release; finalize again once it runs release %s: %s"
                            .formatted(node, Level.NEWEST.release(), failed.getMessage()),
                    failed);
        }
    }

    private UpgradeReport statusOf(Topology topology) {
        return new UpgradeReport(
                topology.level(), root.gossip().fetchReleases(Lists.transform(topology.nodes(), ClusterNode::id)));
    }
}
