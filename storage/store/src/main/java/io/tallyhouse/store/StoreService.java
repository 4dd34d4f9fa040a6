package io.tallyhouse.store;

import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.membership.Cluster;
import io.tallyhouse.membership.Role;
import io.tallyhouse.model.RebuildPlan;
import io.tallyhouse.model.Stoppage;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.runtime.DiskHealth;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.bucket.BucketCheck;
import io.tallyhouse.store.bucket.BucketClient;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.disk.Syncer;
import io.tallyhouse.store.repair.StoreRebuilder;
import io.tallyhouse.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The object store on one node: a client always, and a holder of copies if it has the role. */
public final class StoreService implements AutoCloseable {
    private final ObjectStore objects;
    private final StoreRebuilder rebuilder;
    private final Optional<BucketClient> bucket;
    private final @Nullable Holder holder;

    private StoreService(Coordinator coordinator, Optional<BucketClient> bucket, @Nullable Holder holder) {
        this.bucket = bucket;
        this.objects = new ReplicatedStore(coordinator, bucket);
        this.rebuilder = new StoreRebuilder(coordinator);
        this.holder = holder;
    }

    /** Returns without waiting for other nodes. Only a node that holds copies touches {@code directory}. */
    public static StoreService start(
            Path directory,
            Transport transport,
            Cluster cluster,
            Settings settings,
            InstantSource clock,
            MeterRegistry meters) {
        Coordinator coordinator = Coordinator.create(transport, Placement.following(cluster), settings, clock);
        coordinator.peers().avoid(cluster::slowNodes);
        Optional<BucketClient> bucket = settings.get(StoreSettings.BUCKET)
                .map(address -> new BucketClient(address, cluster::identity, settings, meters));
        StoreDisk disk = cluster.map()
                .node(transport.self())
                .filter(node -> node.roles().contains(Role.STORE))
                .map(_ -> StoreDisk.open(directory, cluster.map().storeHasRun(), coordinator, settings, Syncer.REAL))
                .orElse(null);
        requireRightBucket(bucket, disk);
        return new StoreService(
                coordinator,
                bucket,
                disk == null ? null : new Holder(disk, coordinator, bucket, cluster::isStrained, settings, meters));
    }

    private static void requireRightBucket(Optional<BucketClient> bucket, @Nullable StoreDisk disk) {
        boolean hasMovedObjects = disk != null && disk.index().state().getMovedBytes() > 0;
        try {
            if (hasMovedObjects && bucket.isEmpty()) {
                throw new IllegalArgumentException(
                        "this node has moved objects to a bucket, so it needs " + StoreSettings.BUCKET.key());
            }
            bucket.ifPresent(client -> new BucketCheck(client, hasMovedObjects).atStart());
        } catch (RuntimeException refusal) {
            try (disk) {
                bucket.ifPresent(BucketClient::close);
            } catch (IOException problem) {
                refusal.addSuppressed(problem);
            }
            throw refusal;
        }
    }

    public ObjectStore objects() {
        return objects;
    }

    /** False while this node may have lost writes or its partners keep it out, and so it cannot stand in for another. */
    public boolean isCaughtUp() {
        return holder == null || holder.isCaughtUp();
    }

    /** False while this node's disk fails or hangs. */
    public boolean isWritable() {
        return holder == null || holder.isWritable();
    }

    /** Empty if this node holds no copies. */
    public Optional<DiskHealth> diskHealth() {
        return Optional.ofNullable(holder).map(Holder::diskHealth);
    }

    /** By moving placement group: the epoch in which this node has all of its rows and bytes. */
    public Map<Integer, Long> completeGroups() {
        return holder == null ? Map.of() : holder.completeGroups();
    }

    /** The nodes that may have the last copies of objects, since an operator had this one go on without them. */
    public List<String> awaitedNodes() {
        return holder == null ? List.of() : holder.awaited();
    }

    /** Stops waiting for a node that is gone for good. If this disk is in fact an old copy, objects may be lost. */
    public void vouch() {
        if (holder != null) {
            holder.vouch();
        }
    }

    /** Why some of this node's placement groups do not serve. Empty during an ordinary short recovery. */
    public List<Stoppage> stoppages() {
        return holder == null ? List.of() : holder.stoppages();
    }

    /** What {@link #rebuild} would do. Empty if nothing is stopped; it fails unless a majority of each group answers. */
    public CompletableFuture<Optional<RebuildPlan>> planRebuild() {
        return CompletableFuture.supplyAsync(rebuilder::plan, Thread::startVirtualThread);
    }

    /** Has the stopped groups go on from all the copies that are left, unless those end before {@code accepted}. */
    public CompletableFuture<Optional<RebuildPlan>> rebuild(Instant accepted) {
        return CompletableFuture.supplyAsync(() -> rebuilder.rebuild(accepted), Thread::startVirtualThread);
    }

    /** Whether most holders of every group answer, and have caught up. */
    public CompletableFuture<Boolean> serves() {
        return CompletableFuture.supplyAsync(rebuilder::serves, Thread::startVirtualThread);
    }

    @Override
    public void close() {
        // First, since an interrupt does not end a job's wait for the bucket.
        bucket.ifPresent(BucketClient::close);
        if (holder != null) {
            holder.close();
        }
    }
}
