package io.tallyhouse.backup.node;

import com.google.protobuf.ByteString;
import io.tallyhouse.backup.ClusterRestore;
import io.tallyhouse.backup.SideBySide;
import io.tallyhouse.backup.wire.StepReply;
import io.tallyhouse.backup.wire.StepRequest;
import io.tallyhouse.catalog.client.HomeBackups;
import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.tenants.AuditLog;
import io.tallyhouse.catalog.protocol.tables.Share;
import io.tallyhouse.membership.ClusterAdmin;
import io.tallyhouse.membership.MappedSplits;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.ShardSplits;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.export.GroupImport;
import io.tallyhouse.replication.wire.ImportState;
import io.tallyhouse.replication.wire.ImportState.Phase;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/**
 * Replaces the rows of a cluster that never had a tenant. The registry's shard closes first and opens last, so its state alone
 * says whether a restore is under way, and no tenant can be made in the middle of one.
 */
record RestoreSteps(
        Groups groups,
        Supplier<List<Integer>> shards,
        IntFunction<Share> shares,
        ClusterAdmin admin,
        MappedSplits splits,
        AuditLog log) {
    private static final int SHARDS_AT_ONCE = 32;

    void describe(StepReply.Builder reply) {
        ImportState registry = GroupImport.stateOf(groups, HomeShards.REGISTRY);
        reply.setHasHadTenants(registry.getPhase() == Phase.SERVING && hasHadTenants());
        if (!registry.getReport().isEmpty() && registry.getPhase() == Phase.SERVING) {
            reply.setUnreportedSource(registry.getSource())
                    .setReport(registry.getReport())
                    .setRestoreId(registry.getId());
        }
    }

    /**
     * Deleted ones count, since nodes remember them by ids that restored tenants may have too. The homes are asked, because
     * a rebuilt registry may have forgotten some.
     */
    private boolean hasHadTenants() {
        HomeBackups homes = new HomeBackups(groups);
        return shards.get().stream()
                .anyMatch(shard -> !homes.accessAfter(shard, 0, 1).isEmpty());
    }

    void begin(long newId, StepRequest.BeginRestore begin, StepReply.Builder reply) {
        if (newId == 0) {
            throw Failure.INVALID.because("a restore needs an id");
        }
        if (GroupImport.stateOf(groups, HomeShards.REGISTRY).getPhase() == Phase.SERVING && !hasHadTenants()) {
            splits.requireNone();
        }
        ImportState registry = new GroupImport(groups, HomeShards.REGISTRY, newId)
                .beginIf(begin.getSource(), HomeBackups.anyTenant(), ByteString.EMPTY);
        if (registry.getPhase() == Phase.SERVING) {
            throw Failure.INVALID.because(ClusterRestore.NOT_EMPTY);
        }
        if (!registry.getSource().equals(begin.getSource())) {
            throw Failure.INVALID.because(
                    "this cluster holds a part of backup %s; finish restoring that, or start a new cluster"
                            .formatted(registry.getSource()));
        }
        if (shards.get().size() < begin.getShards()) {
            admin.setShardCount(begin.getShards());
            throw Failure.UNAVAILABLE.because("the shards that the backup needs are being added");
        }

        // Once the registry has its rows, every shard has begun, and one that was added since must keep what it has.
        IntFunction<ImportState> joining = shard -> registry.getPhase() == Phase.FILLING
                ? new GroupImport(groups, shard, registry.getId()).begin(begin.getSource())
                : GroupImport.stateOf(groups, shard);
        shards.get().stream()
                .gather(Gatherers.mapConcurrent(SHARDS_AT_ONCE, shard -> Map.entry(shard, joining.apply(shard))))
                .filter(begun -> begun.getValue().getPhase() == Phase.FILLING)
                .forEach(begun -> reply.addShardsBuilder().setNumber(begun.getKey()));
        // Only now, or a split that was under way would be carried out on the empty shards, and pass for done.
        splits.restore(new ShardSplits(begin.getSplitsList()));
        reply.setRestoreId(registry.getId());
    }

    GroupImport shard(StepRequest step) {
        return new GroupImport(groups, BackupService.shardOf(step), step.getId());
    }

    void restoreAccess(StepRequest step) {
        StepRequest.RestoreAccess access = step.getRestoreAccess();
        shard(step)
                .adjust(access.getTenantsList().stream()
                        .map(tenant -> HomeBackups.restoring(tenant, access.getSuspend(), groups.level()))
                        .toList());
    }

    void serve(long id, String backup, String report) {
        SideBySide.forEach(
                shards.get().stream().filter(shard -> shard != HomeShards.REGISTRY),
                SHARDS_AT_ONCE,
                shard -> new GroupImport(groups, shard, id).serve());
        splits.restoreIfNone(this::splitsInRows);
        new GroupImport(groups, HomeShards.REGISTRY, id).serve(report);
        log.aroundOperator(new AuditLog.Act("restore-from-backup", backup, ""), () -> {
            new HomeBackups(groups).askForReview();
            return true;
        });
    }

    /** Release 0.5.0's command does not pass a backup's splits on. */
    private ShardSplits splitsInRows() {
        return new ShardSplits(shards.get().stream()
                .filter(shard -> shard != HomeShards.REGISTRY)
                .gather(Gatherers.mapConcurrent(SHARDS_AT_ONCE, shares::apply))
                .filter(Share::hasOrigin)
                .map(share -> share.getOrigin().toBuilder().clearStage().build())
                .toList());
    }

    boolean wasOpened() {
        HomeBackups homes = new HomeBackups(groups);
        return shards.get().stream()
                .flatMap(shard -> homes.accessAfter(shard, 0, Integer.MAX_VALUE).stream())
                .anyMatch(tenant -> !tenant.getDeleted() && !homes.isSuspendedSinceItsRestore(tenant));
    }

    void forgetReport(long id) {
        new GroupImport(groups, HomeShards.REGISTRY, id).forgetReport();
    }

    boolean isReviewed() {
        return new HomeBackups(groups).isReviewed();
    }
}
