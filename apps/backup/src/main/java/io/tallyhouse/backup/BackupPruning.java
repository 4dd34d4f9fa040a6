package io.tallyhouse.backup;

import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.repository.ObjectPack;
import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.backup.repository.RepositoryLock;
import io.tallyhouse.backup.repository.ShardPacks;
import io.tallyhouse.backup.wire.BackupManifest;
import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.store.ObjectVersion;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;

/**
 * Deletes old backups, and then every byte that only they needed. A pack that is partly needed is written again without the
 * rest, so erased rows leave the repository with the last backup that had them. It is safe to stop at any point.
 */
public final class BackupPruning {
    private static final int PACKS_AT_ONCE = 4;

    private final Repository repository;
    private final CopyProgress progress;
    private final LongAdder freedBytes = new LongAdder();

    /** @param freedBytes of objects, without the removed backups' own files */
    public record Result(List<String> kept, List<String> removed, long freedBytes) {}

    public BackupPruning(Repository repository, CopyProgress progress) {
        this.repository = repository;
        this.progress = progress;
    }

    /**
     * Keeps this many of the newest finished backups, and also any whose moment is after {@code keptSince}. If the oldest
     * of them lacks objects that the cluster had lost, it keeps the last one from before each such loss.
     */
    public Result keep(int count, Instant keptSince) {
        try (RenewedLock lock = new RenewedLock(repository, RepositoryLock.Purpose.PRUNE, progress)) {
            Runnable requireLock = () -> {
                if (!lock.isHeld()) {
                    throw Failure.UNAVAILABLE.because(
                            "this process stalled for so long that a backup may have begun; prune again");
                }
            };
            List<Backup> all = repository.backups();
            Map<Backup, BackupManifest> kept = choose(all, count, keptSince);
            List<Backup> removed =
                    all.stream().filter(backup -> !kept.containsKey(backup)).toList();
            for (Backup backup : removed) {
                requireLock.run();
                backup.delete();
            }
            List<Integer> shards = repository.shardsWithPacks();
            progress.begin("Pruning", shards.size(), "shards");
            shards.forEach(shard -> prune(shard, kept, requireLock));
            return new Result(names(kept.keySet()), names(removed), freedBytes.sum());
        }
    }

    /** Nothing is given up for backups that could not be restored. */
    private Map<Backup, BackupManifest> choose(List<Backup> all, int count, Instant keptSince) {
        Map<Backup, BackupManifest> kept = new HashMap<>();
        Set<SavedObject> lacking = Set.of();
        for (Backup backup : all.reversed()) {
            boolean mayBeWanted = kept.size() < count || backup.namedTime().isAfter(keptSince);
            if ((mayBeWanted || !lacking.isEmpty()) && backup.isFinished()) {
                BackupManifest manifest = backup.refusingDamage(backup::manifest);
                boolean wanted = kept.size() < count
                        || Instant.ofEpochMilli(manifest.getMomentMs()).isAfter(keptSince);
                Set<SavedObject> lost = Set.copyOf(manifest.getLostList());
                if (wanted || !lost.containsAll(lacking)) {
                    kept.put(backup, manifest);
                    lacking = lost;
                }
            }
        }
        int shards = kept.values().stream()
                .mapToInt(BackupManifest::getShardsCount)
                .max()
                .orElse(0);
        for (int shard = 1; shard <= shards; shard++) {
            needed(shard, repository.packs(shard), kept);
        }
        kept.forEach((backup, manifest) -> backup.refusingDamage(() -> {
            SideBySide.forEach(Verification.readsOfOwnFiles(backup, manifest), PACKS_AT_ONCE, Runnable::run);
            return true;
        }));
        return kept;
    }

    private void prune(int shard, Map<Backup, BackupManifest> kept, Runnable requireLock) {
        ShardPacks packs = repository.packs(shard);
        Set<ObjectVersion> needed = needed(shard, packs, kept);
        Queue<ObjectPack> whole = new ConcurrentLinkedQueue<>();
        SideBySide.forEach(packs.all().stream(), PACKS_AT_ONCE, pack -> {
            List<SavedObject> live = pack.objects().stream()
                    .filter(object -> needed.contains(ObjectParts.version(object)))
                    .toList();
            if (live.size() == pack.objects().size()) {
                whole.add(pack);
            } else if (!live.isEmpty()) {
                progress.awaitTurn(ObjectParts.totalBytes(live));
                packs.write(live, _ -> pack.bytesOf(live));
                freedBytes.add(-ObjectParts.totalBytes(live));
            }
        });
        freedBytes.add(packs.deleteAllBut(whole, requireLock));
        progress.finished(1);
    }

    private static Set<ObjectVersion> needed(int shard, ShardPacks packs, Map<Backup, BackupManifest> kept) {
        Set<ObjectVersion> needed = new HashSet<>();
        kept.forEach((backup, manifest) -> backup.refusingDamage(() -> {
            manifest.getShardsList().stream()
                    .filter(saved -> saved.getNumber() == shard)
                    .flatMap(saved -> backup.copiedObjects(manifest, saved))
                    .forEach(version -> needed.add(
                            ObjectParts.version(packs.require(version).object())));
            return true;
        }));
        return needed;
    }

    private static List<String> names(Collection<Backup> backups) {
        return backups.stream().map(Backup::name).sorted().toList();
    }
}
