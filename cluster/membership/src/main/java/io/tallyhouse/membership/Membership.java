package io.tallyhouse.membership;

import io.tallyhouse.membership.placement.Conditions;
import io.tallyhouse.membership.placement.InitialLayout;
import io.tallyhouse.membership.root.Root;
import io.tallyhouse.membership.root.Topology;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RebuildPlan;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.model.upgrade.Gate;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;

/** Checks an operator's changes against the latest map, and commits them. */
record Membership(Root root, Conditions conditions, ClusterRebuilder rebuilder, Optional<RequestKey> key)
        implements ClusterAdmin {
    private static final SecureRandom RANDOM = new SecureRandom();

    @Override
    public void add(ClusterNode node, Optional<String> replaces) {
        if (replaces.equals(Optional.of(node.id()))) {
            throw Failure.INVALID.because("a node cannot replace itself; to replace its disk, just start it");
        }
        change(before -> {
            String pool = replaces.flatMap(before::node)
                    .filter(_ -> node.roles().contains(Role.WORKER))
                    .map(ClusterNode::pool)
                    .orElse("");
            Topology added = added(before, node.inPool(pool));
            return replaces.map(old -> inState(added, old, ClusterNode.State.LEAVING))
                    .orElse(added);
        });
    }

    @Override
    public void setState(String node, ClusterNode.State state) {
        change(before -> inState(before, node, state));
    }

    @Override
    public void setPool(String node, String pool) {
        change(before -> {
            before.level().require(Change.POOLS);
            if (!member(before, node).roles().contains(Role.WORKER)) {
                throw Failure.INVALID.because("node %s is no worker".formatted(node));
            }
            return requireSharedWorker(before.with(member(before, node).inPool(pool)));
        });
    }

    @Override
    public void setShardCount(int count) {
        change(before -> withShards(before, count, conditions));
    }

    @Override
    public int splitShard(int shard) {
        return change(
                before -> withSplit(before, shard, conditions),
                after -> after.splits()
                        .from(shard)
                        .mapToInt(ShardSplit::getChild)
                        .max()
                        .orElseThrow());
    }

    @Override
    public ClusterAdmin keyedBy(Optional<RequestKey> request) {
        return new Membership(root, conditions, rebuilder, request);
    }

    @Override
    public void vouch(String node) {
        root.gossip().vouch(member(root.keeper().topology(), node).id());
    }

    @Override
    public List<RebuildPlan> planRebuild() {
        return rebuilder.plan();
    }

    @Override
    public List<RebuildPlan> rebuild(Map<String, Instant> accepted, boolean resume) {
        return rebuilder.rebuild(accepted, resume);
    }

    private void change(UnaryOperator<Topology> edit) {
        var _ = change(edit, _ -> 0);
    }

    private int change(UnaryOperator<Topology> edit, ToIntFunction<Topology> answer) {
        if (key.isPresent() && root.latest().level().has(Change.KEYED_MAP_CHANGES)) {
            return root.changeOnce(key.get(), edit, answer);
        }
        root.change(edit);
        return answer.applyAsInt(root.keeper().topology());
    }

    static Topology withSplit(Topology before, int shard, Conditions conditions) {
        Gate level = before::level;
        level.require(Change.SPLITS);
        if (shard < 1 || shard > before.openShards()) {
            throw Failure.NOT_FOUND.because("the cluster has no shard " + shard);
        }
        Optional<ShardSplit> copying = before.splits().copyingFromOrTo(shard);
        if (copying.isPresent() && copying.get().getChild() == shard) {
            throw Failure.CONFLICT.because("shard %d is still getting its tables".formatted(shard));
        }
        int child = before.groups().size();
        return copying.isPresent()
                ? before
                : withShards(before, child, conditions)
                        .withSplits(before.splits().dividing(shard, child));
    }

    private static Topology withShards(Topology before, int count, Conditions conditions) {
        int present = before.groups().size() - 1;
        if (count < present) {
            throw Failure.INVALID.because("the cluster has %d shards, and none can be removed".formatted(present));
        }
        List<ClusterNode> hosts = before.nodesWith(Role.CATALOG).stream()
                .filter(node -> node.isActive() && conditions.isUp(node.id()))
                .toList();
        if (count > present && hosts.size() < Math.min(InitialLayout.FEWEST_FOUNDERS, copies(before.groups()))) {
            throw Failure.UNAVAILABLE.because("too few catalog nodes are up to hold a new shard");
        }
        List<Assignment> groups = new ArrayList<>(before.groups());
        try {
            for (Assignment added : InitialLayout.spread(present, count, hosts, before.nextVersion())) {
                groups.add(
                        before.level().has(Change.GROUP_IDENTITIES)
                                ? added.identifiedAs(RANDOM.nextLong(1, Long.MAX_VALUE))
                                : added);
            }
        } catch (IllegalArgumentException tooMany) {
            throw Failure.INVALID.because(String.valueOf(tooMany.getMessage()), tooMany);
        }
        return before.withGroups(groups, before.openShards());
    }

    private static Topology added(Topology before, ClusterNode node) {
        if (before.removed().containsKey(node.id())) {
            throw Failure.ALREADY_EXISTS.because(
                    "node %s was removed, and its id cannot be used again".formatted(node.id()));
        }
        for (ClusterNode member : before.nodes()) {
            if (member.in(node.state()).inPool(node.pool()).equals(node)) {
                return before;
            }
            if (member.id().equals(node.id())) {
                throw Failure.ALREADY_EXISTS.because("another node has the id " + node.id());
            }
            if (!Collections.disjoint(member.addresses(), node.addresses())) {
                throw Failure.ALREADY_EXISTS.because("node %s has one of these addresses".formatted(member.id()));
            }
        }
        return before.with(node);
    }

    private static Topology inState(Topology before, String id, ClusterNode.State state) {
        if (state == ClusterNode.State.LEAVING && before.removed().containsKey(id)) {
            return before;
        }
        if (state == ClusterNode.State.HELD && !member(before, id).isActive()) {
            throw Failure.CONFLICT.because("node %s is being drained; resume it before you hold it".formatted(id));
        }
        Topology after = before.with(member(before, id).in(state));
        requireRoom(after, Role.CATALOG, copies(after.groups()));
        requireRoom(after, Role.STORE, copies(after.placementGroups()));
        requireRoom(after, Role.WORKER, Math.min(1, after.nodesWith(Role.WORKER).size()));
        return requireSharedWorker(after);
    }

    private static Topology requireSharedWorker(Topology topology) {
        if (!topology.nodesWith(Role.WORKER).isEmpty()
                && topology.nodes().stream().noneMatch(node -> node.worksFor(""))) {
            throw Failure.CONFLICT.because(
                    "that would leave no active worker outside the pools; add or release one first");
        }
        return topology;
    }

    private static void requireRoom(Topology topology, Role role, int needed) {
        if (topology.nodesWith(role).stream().filter(ClusterNode::isActive).count() < needed) {
            throw Failure.CONFLICT.because("that would leave fewer than %d active nodes with the role %s; add one first"
                    .formatted(needed, role.name().toLowerCase(Locale.ROOT)));
        }
    }

    private static int copies(List<Assignment> groups) {
        return groups.stream().mapToInt(group -> group.target().size()).max().orElseThrow();
    }

    private static ClusterNode member(Topology topology, String id) {
        return topology.node(id).orElseThrow(() -> Failure.NOT_FOUND.because("the cluster has no node " + id));
    }
}
