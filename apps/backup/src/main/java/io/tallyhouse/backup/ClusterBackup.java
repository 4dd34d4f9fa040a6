package io.tallyhouse.backup;

import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.repository.BucketStorage;
import io.tallyhouse.backup.repository.FileStorage;
import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.backup.repository.RepositoryLock;
import io.tallyhouse.backup.wire.BackupManifest;
import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.backup.wire.SavedShard;
import io.tallyhouse.backup.wire.StepReply;
import io.tallyhouse.backup.wire.StepRequest;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.store.ObjectVersion;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Backs up a serving cluster: a hold on deletion, a checkpoint of each shard, a copy of each object that those name, and
 * then the manifest.
 *
 * <p>The hold only saves work. If it lapses and an object is collected, or a checkpoint is lost, the backup takes new
 * checkpoints and keeps all that it has copied. So does a new run after this process has died.
 */
public final class ClusterBackup {
    private static final int ATTEMPTS = 10;

    private final ClusterSteps cluster;
    private final Repository repository;
    private final int rules;
    private final Duration lease;
    private final CopyProgress progress;
    private final NodeCopy byNodes;
    private final ObjectCopy objects;

    /** If a later checkpoint still needs one of these, the collector did not take it: the cluster has lost it. */
    private final Set<ObjectVersion> missedBefore = new HashSet<>();

    /**
     * @param moment everything that was acknowledged before it is in the backup
     * @param bytesByNodes those of the copied bytes that nodes wrote to the place themselves
     * @param bytesByBucket those that the bucket copied within itself
     * @param lostObjects the keys of objects that tables need, but of which the cluster has no sound copy
     */
    public record Result(
            String backup,
            String moment,
            long objects,
            long bytes,
            long copiedObjects,
            long copiedBytes,
            long bytesByNodes,
            long bytesByBucket,
            List<String> lostObjects) {}

    /** @param lease how long the cluster keeps garbage for a backup that has gone silent */
    public ClusterBackup(ClusterSteps cluster, FileStorage storage, Duration lease, CopyProgress progress) {
        StepReply described = cluster.describe();
        this.cluster = cluster;
        this.repository = Repository.openFor(described.getClusterId(), storage);
        this.rules = described.getRules();
        this.lease = lease;
        this.progress = progress;
        this.byNodes = new NodeCopy(
                cluster,
                storage.location(),
                storage instanceof BucketStorage ? described.getWritingNodes() : 0,
                progress);
        this.objects = new ObjectCopy(cluster, repository, byNodes, progress);
    }

    public Result run() {
        for (int attempt = 1; ; attempt++) {
            try {
                return underHold(ClusterSteps.newId());
            } catch (RequestException failure) {
                if (failure.failure() != Failure.EXPIRED || attempt == ATTEMPTS) {
                    throw failure;
                }
                progress.say("Taking new checkpoints, since " + failure.getMessage());
            }
        }
    }

    private Result underHold(long id) {
        long finishedMs = 0;
        try (RenewedLock lock = new RenewedLock(repository, RepositoryLock.Purpose.BACKUP, progress);
                Hold hold = new Hold(cluster, id, lease)) {
            List<Backup> earlier = repository.backups();
            long askedMs = System.currentTimeMillis();
            StepReply begun = cluster.take(step(id).setBeginBackupMs(lease.toMillis()));
            List<SavedShard> checkpoints = begun.getShardsList();
            // The first was taken before any other.
            long shardMs = checkpoints.getFirst().getCheckpoint().getWallTimeMs();
            // A shard's time never goes back, so it stays ahead after a fast clock has been corrected.
            Instant moment = Instant.ofEpochMilli(shardMs > System.currentTimeMillis() ? askedMs : shardMs);
            Backup backup = repository.newBackup(moment, earlier);
            try {
                BackupManifest manifest = copy(id, hold, backup, checkpoints, moment)
                        .setRules(Math.max(rules, begun.getRules()))
                        .build();
                requireHeld(lock);
                backup.finish(manifest);
                requireHeld(lock);
                // One that lacks objects must not quiet the alert about old backups.
                finishedMs = manifest.getLostCount() == 0 ? shardMs : 0;
                return describe(backup, manifest);
            } catch (RequestException failure) {
                if (failure.failure() == Failure.EXPIRED) {
                    backup.delete();
                }
                throw failure;
            }
        } finally {
            end(id, finishedMs);
        }
    }

    private static void requireHeld(RenewedLock lock) {
        if (!lock.isHeld()) {
            throw Failure.EXPIRED.because("this backup's lock has lapsed, so that a prune may have run");
        }
    }

    private BackupManifest.Builder copy(
            long id, Hold hold, Backup backup, List<SavedShard> checkpoints, Instant moment) {
        BackupManifest.Builder manifest =
                BackupManifest.newBuilder().setHoldId(id).setMomentMs(moment.toEpochMilli());
        progress.say("Making backup " + backup.name());
        progress.begin("Saving", checkpoints.size(), "shards");
        try (Renewal _ = new Renewal(lease, () -> cluster.once(step(id).setKeepCheckpointsMs(lease.toMillis())))) {
            CheckpointCopy rows = new CheckpointCopy(cluster, id, backup, progress);
            manifest.setTenants((int) rows.saveAccess(checkpoints, moment).stream()
                            .filter(tenant -> !tenant.getDeleted())
                            .count())
                    .addAllShards(rows.saveShards(checkpoints));
        }
        hold.objectsAreListed();
        cluster.take(step(id).setKeepCheckpointsMs(0));

        ObjectCopy.Outcome copied = objects.copy(backup, manifest.getShardsList(), hold::letGoOf);
        if (missedBefore.addAll(copied.missing())) {
            throw Failure.EXPIRED.because("%d of the objects that the last ones named are gone"
                    .formatted(copied.missing().size()));
        }
        copied.missing().forEach(lost -> manifest.addLost(ObjectParts.named(lost)));
        return manifest.setObjectBytes(copied.bytes());
    }

    private void end(long id, long finishedMs) {
        try {
            cluster.once(step(id).setEndBackupMs(finishedMs));
        } catch (RequestException unreachable) {
            progress.say("The hold could not be released, and will end with its lease: " + unreachable.getMessage());
        }
    }

    private Result describe(Backup backup, BackupManifest manifest) {
        return new Result(
                backup.name(),
                BackupSummary.moment(manifest),
                BackupSummary.objects(manifest),
                manifest.getObjectBytes(),
                objects.copiedObjects(),
                objects.copiedBytes(),
                byNodes.bytesByNodes(),
                byNodes.bytesByBucket(),
                manifest.getLostList().stream()
                        .map(SavedObject::getKey)
                        .sorted()
                        .toList());
    }

    private static StepRequest.Builder step(long id) {
        return StepRequest.newBuilder().setId(id);
    }
}
