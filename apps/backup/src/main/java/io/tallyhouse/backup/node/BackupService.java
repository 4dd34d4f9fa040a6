package io.tallyhouse.backup.node;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.backup.ObjectParts;
import io.tallyhouse.backup.wire.StepReply;
import io.tallyhouse.backup.wire.StepRequest;
import io.tallyhouse.catalog.client.Home;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.catalog.client.tenants.AuditLog;
import io.tallyhouse.membership.ClusterService;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.function.Function;

/** A node's side of backups and restores. The command line drives both, and may send each step to another node. */
public final class BackupService {
    private final ClusterService cluster;
    private final CheckpointSteps checkpoints;
    private final AuditLog log;
    private final ObjectSteps objects;
    private final PackSteps packs;
    private final RestoreSteps restore;
    private final NewTableSteps newTables;

    /** @param clients makes the tables' clients for the live shards, or for a checkpoint */
    public BackupService(
            ClusterService cluster,
            Groups groups,
            Function<Groups, TableShards> clients,
            ObjectStore store,
            Home home,
            Settings settings) {
        TableShards live = clients.apply(groups);
        this.cluster = cluster;
        this.checkpoints = new CheckpointSteps(groups, live, clients, store);
        this.log = home.auditLog();
        this.newTables = new NewTableSteps(live.catalog().commits(), home, store);
        this.objects = new ObjectSteps(store);
        this.packs = new PackSteps(objects, settings);
        this.restore = new RestoreSteps(
                groups,
                live.catalog().shards(),
                live.backups().shards()::share,
                cluster.admin(),
                cluster.splitting(),
                home.auditLog());
    }

    public byte[] answer(byte[] encoded) {
        try {
            return answer(StepRequest.parseFrom(encoded)).build().toByteArray();
        } catch (InvalidProtocolBufferException malformed) {
            throw Failure.INVALID.because("the body is not a step of a backup or a restore", malformed);
        }
    }

    private StepReply.Builder answer(StepRequest step) {
        StepReply.Builder reply = StepReply.newBuilder();
        long id = step.getId();
        switch (step.getStepCase()) {
            case DESCRIBE_CLUSTER ->
                restore.describe(reply.setClusterId(cluster.identity().id())
                        .setRules(cluster.level().rules())
                        .setWritingNodes(writingNodes()));
            case BEGIN_BACKUP_MS ->
                reply.addAllShards(log.aroundOperator(
                                new AuditLog.Act("begin-backup", "", ""),
                                () -> checkpoints.begin(id, Duration.ofMillis(step.getBeginBackupMs()))))
                        // An upgrade may have been finalized since the backup asked for the cluster's level.
                        .setRules(cluster.preparedLevel().rules());
            case KEEP_HOLD_MS -> checkpoints.keepHold(step);
            case KEEP_CHECKPOINTS_MS -> checkpoints.keep(id, Duration.ofMillis(step.getKeepCheckpointsMs()));
            case ROWS_FROM -> reply.setRows(checkpoints.rows(step));
            case OBJECTS_AFTER -> reply.mergeFrom(checkpoints.objects(step));
            case ACCESS_AFTER_TENANT -> reply.addAllTenants(checkpoints.access(step));
            case END_BACKUP_MS -> checkpoints.end(id, step.getEndBackupMs());
            case FIND_OBJECTS ->
                reply.addAllObjects(objects.find(step.getFindObjects().getObjectsList()));
            case MISSED_OBJECTS -> checkpoints.missed(step.getMissedObjects().getObjectsList());
            case READ_OBJECTS ->
                reply.mergeFrom(objects.read(step.getReadObjects().getObjectsList()));
            case READ_PART -> reply.mergeFrom(objects.readPart(step.getReadPart()));
            case WRITE_PACK -> reply.mergeFrom(packs.write(shardOf(step), step.getWritePack()));
            case WRITE_OBJECTS -> objects.write(step.getWriteObjects().getObjectsList(), step.getContent());
            case WRITE_PART -> objects.writePart(step.getWritePart(), step.getContent());
            case JOIN_PARTS -> objects.joinParts(step.getJoinParts());
            case BEGIN_RESTORE -> restore.begin(id, step.getBeginRestore(), reply);
            case FILL_SHARD -> restore.shard(step).fill(step.getFillShard());
            case COMPLETE_SHARD -> restore.shard(step).goOnFrom(step.getCheckpoint());
            case RESTORE_ACCESS -> restore.restoreAccess(step);
            case SERVE -> restore.serve(id, step.getServe(), step.getContent().toStringUtf8());
            case FORGET_REPORT -> restore.forgetReport(id);
            case ASK_IF_OPENED -> reply.setOpened(restore.wasOpened());
            case ASK_IF_REVIEWED -> reply.setReviewed(restore.isReviewed());
            case NEW_TABLE ->
                newTables.take(step.getNewTable()).ifPresent(table -> reply.setTableUuid(table.toString()));
            case STEP_NOT_SET ->
                throw Failure.INVALID.because(
                        "this node does not know that step; use the command line of the cluster's own release");
        }
        return reply.setContentChecksum(ObjectParts.checksum(reply.getContent()));
    }

    private int writingNodes() {
        return packs.hasBucket() && cluster.level().has(Change.BACKUPS_BY_NODES)
                ? cluster.map().nodes().size()
                : 0;
    }

    /** The root group is the cluster's own, and is neither saved nor restored. */
    static int shardOf(StepRequest step) {
        if (step.getShard() <= Groups.ROOT) {
            throw Failure.INVALID.because("this step needs a shard");
        }
        return step.getShard();
    }
}
