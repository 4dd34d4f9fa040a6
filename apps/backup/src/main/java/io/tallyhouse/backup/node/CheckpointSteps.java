package io.tallyhouse.backup.node;

import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.backup.wire.SavedShard;
import io.tallyhouse.backup.wire.StepReply;
import io.tallyhouse.backup.wire.StepRequest;
import io.tallyhouse.catalog.client.HomeBackups;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.shard.ShardBackups;
import io.tallyhouse.catalog.protocol.Shares;
import io.tallyhouse.catalog.protocol.home.TenantAccess;
import io.tallyhouse.catalog.protocol.tables.Share;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.export.GroupExport;
import io.tallyhouse.replication.wire.ExportedRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Holds the collector back, takes the shards' checkpoints, and reads them through the catalog's own queries. */
record CheckpointSteps(Groups groups, TableShards live, Function<Groups, TableShards> clients, ObjectStore store) {
    private static final int SHARDS_AT_ONCE = 256;
    private static final int TENANTS_PER_PAGE = 50;

    /**
     * The checkpoints are taken within moments of each other, so that few changes of name straddle them. The registry's
     * comes first, so every tenant that it lists is in its home shard's.
     */
    List<SavedShard> begin(long id, Duration lease) {
        List<Integer> shards = live.catalog().shards().get();
        onEveryShard(shard -> live.backups().hold(shard, id, lease));
        // This step may be sent twice, and one copy must not end the other's pause.
        long pause = ThreadLocalRandom.current().nextLong() | 1;
        long endNanos = System.nanoTime() + ShardBackups.LONGEST_PAUSE.toNanos();
        try {
            onEveryShard(shard -> live.backups().pauseDrops(shard, id, pause, ShardBackups.LONGEST_PAUSE));
            List<SavedShard> all = takeAll(shards, id, lease);
            if (System.nanoTime() - endNanos >= 0) {
                throw Failure.UNAVAILABLE.because("the checkpoints took longer than drops wait for them");
            }
            if (!live.catalog().shards().get().equals(shards)) {
                throw Failure.UNAVAILABLE.because("shards were added while the checkpoints were taken");
            }
            return withOrigins(all, id);
        } finally {
            onEveryShard(shard -> live.backups().pauseDrops(shard, id, pause, Duration.ZERO));
        }
    }

    /** Refuses checkpoints that a handover has come between, which would have its tables twice or not at all. */
    private List<SavedShard> withOrigins(List<SavedShard> all, long id) {
        List<ShardSplit> splits = live.splits().all().stream()
                .filter(split -> split.getChild() <= all.size())
                .toList();
        IntFunction<Share> shareOf = shard -> clients.apply(new GroupExport(groups, shard, id)
                        .asOf(all.get(shard - 1).getCheckpoint()))
                .backups()
                .shards()
                .share(shard);
        List<SavedShard> marked = new ArrayList<>(all);
        for (ShardSplit split : splits) {
            boolean serves = Shares.serves(shareOf.apply(split.getChild()));
            if (serves != Shares.hasGiven(shareOf.apply(split.getParent()), split.getChild())) {
                keep(id, Duration.ZERO);
                throw Failure.UNAVAILABLE.because(
                        "shard %d was split while the checkpoints were taken".formatted(split.getParent()));
            }
            ShardSplit.Builder origin =
                    split.toBuilder().setStage(serves ? ShardSplit.Stage.DONE : ShardSplit.Stage.COPYING);
            marked.set(
                    split.getChild() - 1,
                    all.get(split.getChild() - 1).toBuilder().setOrigin(origin).build());
        }
        return marked;
    }

    private List<SavedShard> takeAll(List<Integer> shards, long id, Duration lease) {
        Function<Integer, SavedShard> take = shard -> SavedShard.newBuilder()
                .setNumber(shard)
                .setCheckpoint(new GroupExport(groups, shard, id).take(lease))
                .build();
        SavedShard registry = take.apply(HomeShards.REGISTRY);
        return Stream.concat(
                        Stream.of(registry),
                        shards.stream()
                                .filter(shard -> shard != HomeShards.REGISTRY)
                                .gather(Gatherers.mapConcurrent(SHARDS_AT_ONCE, take)))
                .toList();
    }

    void keepHold(StepRequest step) {
        Duration lease = Duration.ofMillis(step.getKeepHoldMs());
        onEveryShard(shard -> {
            int family =
                    live.splits().originOf(shard).map(ShardSplit::getFamily).orElse(shard);
            if (step.getCopiedFamiliesList().contains(family)) {
                live.backups().release(shard, step.getId(), 0);
            } else if (step.getObjectsListed()) {
                live.backups().holdListed(shard, step.getId(), lease);
            } else {
                live.backups().hold(shard, step.getId(), lease);
            }
        });
    }

    void keep(long id, Duration lease) {
        onEveryShard(shard -> new GroupExport(groups, shard, id).keep(lease));
    }

    void end(long id, long momentMs) {
        keep(id, Duration.ZERO);
        onEveryShard(shard -> live.backups().release(shard, id, momentMs));
    }

    ExportedRows rows(StepRequest step) {
        return export(step).rows(step.getCheckpoint(), step.getRowsFrom());
    }

    List<TenantAccess> access(StepRequest step) {
        return new HomeBackups(export(step).asOf(step.getCheckpoint()))
                .accessAfter(step.getShard(), step.getAccessAfterTenant(), TENANTS_PER_PAGE);
    }

    StepReply objects(StepRequest step) {
        return new NamedObjects(clients.apply(export(step).asOf(step.getCheckpoint())), store)
                .page(step.getShard(), step.getObjectsAfter());
    }

    void missed(List<SavedObject> objects) {
        live.packer()
                .recoverPacksAmong(objects.stream().map(SavedObject::getKey).toList());
    }

    private GroupExport export(StepRequest step) {
        return new GroupExport(groups, BackupService.shardOf(step), step.getId());
    }

    /** One that fails holds up no other. */
    private void onEveryShard(IntConsumer work) {
        Futures.await(CompletableFuture.allOf(live.catalog().shards().get().stream()
                .map(shard -> CompletableFuture.runAsync(() -> work.accept(shard), Thread::startVirtualThread))
                .toArray(CompletableFuture<?>[]::new)));
    }
}
