package io.tallyhouse.backup.node;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.backup.ObjectParts;
import io.tallyhouse.backup.wire.StepReply;
import io.tallyhouse.backup.wire.StepRequest;
import io.tallyhouse.catalog.CommandRules;
import io.tallyhouse.catalog.home.Home;
import io.tallyhouse.catalog.table.TableShards;
import io.tallyhouse.catalog.tenants.AuditLog;
import io.tallyhouse.membership.ClusterService;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.replication.Groups;
import java.time.Duration;
import java.util.function.Function;

/** A node's side of backups and restores. The command line drives both, and may send each step to another node. */
public final class BackupService {
    private final ClusterService cluster;
    private final CheckpointSteps checkpoints;
    private final AuditLog log;
    private final ObjectSteps objects;
    private final RestoreSteps restore;
    private final NewTableSteps newTables;

    /** @param clients makes the tables' clients for the live shards, or for a checkpoint */
    public BackupService(
            ClusterService cluster,
            Groups groups,
            Function<Groups, TableShards> clients,
            ObjectStore store,
            Home home) {
        TableShards live = clients.apply(groups);
        this.cluster = cluster;
        this.checkpoints = new CheckpointSteps(groups, live, clients, store);
        this.log = home.auditLog();
        this.newTables = new NewTableSteps(live.catalog().commits(), home, store);
        this.objects = new ObjectSteps(store);
        this.restore = new RestoreSteps(groups, live.catalog().shards(), cluster.admin(), home.auditLog());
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
                restore.describe(reply.setClusterId(cluster.identity().id()).setRules(CommandRules.CURRENT));
            case BEGIN_BACKUP_MS ->
                reply.addAllShards(log.aroundOperator(
                        new AuditLog.Act("begin-backup", "", ""),
                        () -> checkpoints.begin(id, Duration.ofMillis(step.getBeginBackupMs()))));
            case KEEP_HOLD_MS -> checkpoints.hold(id, Duration.ofMillis(step.getKeepHoldMs()));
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

    /** The root group is the cluster's own, and is neither saved nor restored. */
    static int shardOf(StepRequest step) {
        if (step.getShard() <= Groups.ROOT) {
            throw Failure.INVALID.because("this step needs a shard");
        }
        return step.getShard();
    }
}
