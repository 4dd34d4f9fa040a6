package io.tallyhouse.backup;

import com.google.common.collect.Sets;
import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.repository.DamagedBackupException;
import io.tallyhouse.backup.repository.ObjectPack;
import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.backup.repository.RepositoryLock;
import io.tallyhouse.backup.repository.ShardPacks;
import io.tallyhouse.backup.wire.BackupManifest;
import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.backup.wire.SavedShard;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.store.ObjectVersion;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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

    private record NeededPack(ObjectPack pack, List<SavedObject> live) {
        boolean isWhole() {
            return live.size() == pack.objects().size();
        }
    }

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
            Optional<Backup> lastAccess = unfinishedWithLastAccess(all).filter(_ -> !kept.isEmpty());
            List<Backup> removed =
                    all.stream().filter(backup -> !kept.containsKey(backup)).toList();
            requireSoundSuccessors(all, kept);
            for (Backup backup : removed) {
                requireLock.run();
                if (lastAccess.equals(Optional.of(backup))) {
                    backup.deleteAllButAccess();
                    progress.say("Unfinished backup %s keeps its record of revocations, which is the newest"
                            .formatted(backup.name()));
                } else {
                    backup.delete();
                }
            }
            List<Integer> shards = repository.shardsWithPacks();
            progress.begin("Pruning", shards.size(), "shards");
            // A full place has room for a rewrite only after the deletions.
            List<Integer> partlyNeeded = new ArrayList<>();
            for (int shard : shards) {
                if (deleteUnneeded(shard, kept, requireLock)) {
                    progress.finished(1);
                } else {
                    partlyNeeded.add(shard);
                }
            }
            partlyNeeded.forEach(shard -> rewrite(shard, kept, requireLock));
            return new Result(names(kept.keySet()), names(removed), freedBytes.sum());
        }
    }

    /** The backup that follows those which go may have their rows only in files that nothing has read since they were copied. */
    private void requireSoundSuccessors(List<Backup> all, Map<Backup, BackupManifest> kept) {
        Verification verification = new Verification(repository, progress);
        Backup oldestToGo = null;
        for (Backup backup : all) {
            BackupManifest manifest = kept.get(backup);
            if (manifest != null && oldestToGo != null) {
                Backup earlier = oldestToGo;
                backup.refusingDamage(() -> {
                    verification.requireNewSince(earlier, backup, manifest);
                    return true;
                });
                oldestToGo = null;
            } else if (manifest == null && oldestToGo == null && backup.isFinished()) {
                oldestToGo = backup;
            }
        }
    }

    /** A restore of any earlier backup takes its revocations from that one. */
    private static Optional<Backup> unfinishedWithLastAccess(List<Backup> all) {
        return all.reversed().stream()
                .takeWhile(backup -> !backup.isFinished())
                .filter(BackupPruning::hasSoundAccess)
                .findFirst();
    }

    private static boolean hasSoundAccess(Backup backup) {
        try {
            backup.access();
            return true;
        } catch (DamagedBackupException _) {
            return false;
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
                if (wanted || !lacksAll(backup, manifest, Sets.difference(lacking, lost))) {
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

    /** A backup that names lost objects is no way back to their rows if its own copies proved damaged, and were deleted. */
    private boolean lacksAll(Backup backup, BackupManifest manifest, Set<SavedObject> lost) {
        Set<ObjectVersion> unpacked = new HashSet<>();
        for (SavedShard shard : lost.isEmpty() ? List.<SavedShard>of() : manifest.getShardsList()) {
            List<ObjectVersion> named = backup.refusingDamage(() -> backup.objects(shard)
                    .filter(version -> lost.contains(ObjectParts.named(version)))
                    .toList());
            if (!named.isEmpty()) {
                ShardPacks packs = repository.packsFor(manifest, Repository.familyOf(shard));
                named.stream().filter(version -> packs.find(version).isEmpty()).forEach(unpacked::add);
            }
        }
        return unpacked.size() == lost.size();
    }

    /** Returns whether all that is left is needed. */
    private boolean deleteUnneeded(int shard, Map<Backup, BackupManifest> kept, Runnable requireLock) {
        ShardPacks packs = repository.packs(shard);
        List<NeededPack> needed = neededPacks(shard, packs, kept);
        freedBytes.add(packs.deleteAllBut(needed.stream().map(NeededPack::pack).toList(), requireLock));
        return needed.stream().allMatch(NeededPack::isWhole);
    }

    private void rewrite(int shard, Map<Backup, BackupManifest> kept, Runnable requireLock) {
        ShardPacks packs = repository.packs(shard);
        SideBySide.forEach(
                neededPacks(shard, packs, kept).stream().filter(old -> !old.isWhole()), PACKS_AT_ONCE, old -> {
                    long liveBytes = ObjectParts.totalBytes(old.live());
                    progress.awaitTurn(liveBytes);
                    packs.write(old.live(), _ -> old.pack().bytesOf(old.live()));
                    freedBytes.add(packs.delete(old.pack(), requireLock) - liveBytes);
                });
        progress.finished(1);
    }

    private List<NeededPack> neededPacks(int shard, ShardPacks packs, Map<Backup, BackupManifest> kept) {
        Set<ObjectVersion> needed = needed(shard, packs, kept);
        return packs.all().stream()
                .map(pack -> new NeededPack(
                        pack,
                        pack.objects().stream()
                                .filter(object -> needed.contains(ObjectParts.version(object)))
                                .toList()))
                .filter(pack -> !pack.live().isEmpty())
                .toList();
    }

    private Set<ObjectVersion> needed(int shard, ShardPacks packs, Map<Backup, BackupManifest> kept) {
        Set<ObjectVersion> needed = new HashSet<>();
        Map<Integer, ShardPacks> others = new HashMap<>();
        kept.forEach((backup, manifest) -> backup.refusingDamage(() -> {
            manifest.getShardsList().stream()
                    .filter(saved ->
                            Repository.familyOf(saved) == shard || (saved.getNumber() == shard && packs.hasFiles()))
                    .forEach(saved -> {
                        int other = saved.getNumber() == shard ? Repository.familyOf(saved) : saved.getNumber();
                        backup.copiedObjects(manifest, saved).forEach(version -> {
                            // See Repository.packsFor.
                            if (other == shard || packs.find(version).isPresent()) {
                                needed.add(ObjectParts.version(
                                        packs.require(version).object()));
                            } else {
                                others.computeIfAbsent(other, repository::packs).require(version);
                            }
                        });
                    });
            return true;
        }));
        return needed;
    }

    private static List<String> names(Collection<Backup> backups) {
        return backups.stream().map(Backup::name).sorted().toList();
    }
}
