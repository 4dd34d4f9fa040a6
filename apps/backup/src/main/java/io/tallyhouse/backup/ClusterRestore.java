package io.tallyhouse.backup;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.backup.wire.BackupManifest;
import io.tallyhouse.backup.wire.SavedShard;
import io.tallyhouse.backup.wire.StepReply;
import io.tallyhouse.backup.wire.StepRequest;
import io.tallyhouse.catalog.protocol.home.TenantAccess;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.wire.ExportedRow;
import io.tallyhouse.replication.wire.ExportedRows;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Fills a cluster that has no tenant from a backup. The cluster refuses all other work until it has everything, and a run
 * that is cut short is continued by the next.
 */
public final class ClusterRestore {
    public static final String NOT_EMPTY =
            "this cluster has tenants, or has had some; a whole backup can be restored only into a new cluster";

    private static final int SHARDS_AT_ONCE = 8;
    private static final int ROW_BYTES_PER_STEP = 512 << 10;
    private static final int TENANTS_PER_STEP = 50;
    private static final Duration TIME_PER_TENANT = Duration.ofMillis(20);
    private static final Duration REVIEW_POLL = Duration.ofMillis(200);

    private final ClusterSteps cluster;
    private final Repository repository;
    private final Backup backup;
    private final CopyProgress progress;

    /**
     * @param moment to which the cluster has gone back
     * @param accessAsOf the moment of the newest backup, whose credentials, suspensions and deleted tenants count
     */
    public record Result(
            String backup,
            String moment,
            String accessAsOf,
            long tenants,
            boolean suspended,
            long objects,
            long bytes) {}

    private record Filled(long id, Result result, boolean mayHaveChanged) {}

    public ClusterRestore(ClusterSteps cluster, Repository repository, Backup backup, CopyProgress progress) {
        this.cluster = cluster;
        this.repository = repository;
        this.backup = backup;
        this.progress = progress;
    }

    /**
     * @param suspend whether every tenant must wait for the operator, and not only those that were suspended
     * @param reporting gets the result; until it has returned, another run gives that result too
     */
    public void run(boolean suspend, Consumer<Result> reporting) {
        BackupManifest manifest = backup.refusingDamage(backup::manifest);
        Filled filled = backup.refusingDamage(() -> restore(manifest, suspend));
        cluster.take(step(filled.id())
                .setServe(backup.name())
                .setContent(ByteString.copyFromUtf8(
                        RestJson.MAPPER.valueToTree(filled.result()).toString())));
        cluster.take(step(manifest.getHoldId()).setEndBackupMs(manifest.getMomentMs()));
        progress.say("Checking the tables' names");
        while (!cluster.take(step(filled.id()).setAskIfReviewed(true)).getReviewed()) {
            Uninterruptibles.sleepUninterruptibly(REVIEW_POLL);
        }
        if (filled.mayHaveChanged()) {
            throw Failure.INVALID.because(
                    ("%s. An earlier run restored this backup here, but its tenants were let in, so"
                                    + " the data may have changed since. Its moment was %s, and its access-as-of %s")
                            .formatted(
                                    NOT_EMPTY,
                                    filled.result().moment(),
                                    filled.result().accessAsOf()));
        }
        reporting.accept(filled.result());
        cluster.take(step(filled.id()).setForgetReport(true));
    }

    private Filled restore(BackupManifest manifest, boolean suspend) {
        StepReply target = cluster.describe();
        String source = backup.name() + " of cluster " + repository.clusterId();
        if (target.getUnreportedSource().equals(source)) {
            Result earlier = RestJson.as(
                    Result.class, RestJson.read(target.getReportBytes().toByteArray()));
            if (suspend || !earlier.suspended()) {
                progress.say("An earlier run restored this backup here, so nothing is restored again");
                StepRequest.Builder question = step(target.getRestoreId()).setAskIfOpened(true);
                return new Filled(
                        target.getRestoreId(),
                        earlier,
                        !earlier.suspended()
                                || cluster.takeAllowing(question, TIME_PER_TENANT.multipliedBy(earlier.tenants()))
                                        .getOpened());
            }
        }
        if (target.getHasHadTenants()) {
            throw Failure.INVALID.because(NOT_EMPTY);
        }
        backup.requireReadableBy(target.getRules());
        Set<ObjectVersion> damaged = ConcurrentHashMap.newKeySet();
        new Verification(repository, progress).require(backup, manifest, (object, damage) -> {
            damaged.add(ObjectParts.version(object));
            progress.say("The file %s is left out, since %s. An earlier backup may have its rows"
                    .formatted(object.getKey(), damage.getMessage()));
        });
        BackupSummary.losses(manifest).ifPresent(losses -> progress.say("The backup is sound, but " + losses));
        AccessRecords records = new AccessRecords(repository, backup, progress);
        Backup newest = records.newest();
        List<TenantAccess> tenants = latestAccess(newest).stream()
                .map(tenant -> records.enforceableAt(Level.ofRules(target.getRules()), tenant))
                .toList();

        StepReply begun = cluster.take(step(ClusterSteps.newId())
                .setBeginRestore(StepRequest.BeginRestore.newBuilder()
                        .setSource(source)
                        .setShards(manifest.getShardsCount())
                        .addAllSplits(manifest.getShardsList().stream()
                                .filter(SavedShard::hasOrigin)
                                .map(SavedShard::getOrigin)
                                .toList())));
        long id = begun.getRestoreId();
        Map<Integer, SavedShard> saved = Maps.uniqueIndex(manifest.getShardsList(), SavedShard::getNumber);
        fill(
                id,
                manifest,
                begun.getShardsList().stream()
                        .map(empty -> saved.getOrDefault(empty.getNumber(), empty))
                        .toList(),
                damaged);
        restoreAccess(id, tenants, suspend);
        return new Filled(
                id,
                new Result(
                        backup.name(),
                        BackupSummary.moment(manifest),
                        newest.moment().toString(),
                        tenants.stream().filter(tenant -> !tenant.getDeleted()).count(),
                        suspend,
                        BackupSummary.objects(manifest) - damaged.size(),
                        manifest.getObjectBytes()),
                false);
    }

    /** Objects go first, so a shard that has its rows needs nothing more from a later run. */
    private void fill(long id, BackupManifest manifest, List<SavedShard> shards, Set<ObjectVersion> damaged) {
        progress.begin(
                "Restoring", shards.stream().mapToLong(SavedShard::getObjects).sum(), "objects");
        ObjectReturn objects = new ObjectReturn(cluster, progress);
        SideBySide.forEach(
                new NeededPacks(repository, backup, manifest).of(shards, _ -> Predicate.not(damaged::contains)),
                ObjectReturn.PACKS_AT_ONCE,
                needed -> objects.sendMissing(needed.getKey(), needed.getValue()));
        progress.begin("Filling", shards.size(), "shards");
        SideBySide.forEach(shards.stream(), SHARDS_AT_ONCE, shard -> fillRows(id, shard));
    }

    private void fillRows(long id, SavedShard shard) {
        for (int file = 0; file < shard.getRowFileStartsCount(); file++) {
            for (Iterator<ExportedRow> rows =
                            backup.rows(shard.getNumber(), file).iterator();
                    rows.hasNext(); ) {
                ExportedRows.Builder page = ExportedRows.newBuilder();
                int bytes = 0;
                while (rows.hasNext() && bytes < ROW_BYTES_PER_STEP) {
                    ExportedRow row = rows.next();
                    page.addRows(row);
                    bytes += row.getSerializedSize();
                }
                progress.awaitTurn(bytes);
                cluster.take(step(id).setShard(shard.getNumber()).setFillShard(page));
            }
        }
        cluster.take(step(id).setShard(shard.getNumber())
                .setCheckpoint(shard.getCheckpoint())
                .setCompleteShard(true));
        progress.finished(1);
    }

    private void restoreAccess(long id, List<TenantAccess> tenants, boolean suspend) {
        tenants.stream()
                .collect(Collectors.groupingBy(tenant -> tenant.getKeyring().getHomeShard()))
                .forEach((home, all) -> {
                    for (List<TenantAccess> some : Lists.partition(all, TENANTS_PER_STEP)) {
                        cluster.take(step(id).setShard(home)
                                .setRestoreAccess(StepRequest.RestoreAccess.newBuilder()
                                        .addAllTenants(some)
                                        .setSuspend(suspend)));
                    }
                });
    }

    private List<TenantAccess> latestAccess(Backup newest) {
        Map<Integer, TenantAccess> latest = Maps.uniqueIndex(newest.access(), TenantAccess::getTenant);
        return backup.access().stream()
                .map(then -> then.getDeleted() ? then : latest.getOrDefault(then.getTenant(), then))
                .toList();
    }

    private static StepRequest.Builder step(long id) {
        return StepRequest.newBuilder().setId(id);
    }
}
