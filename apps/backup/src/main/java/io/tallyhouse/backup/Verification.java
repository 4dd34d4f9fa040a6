package io.tallyhouse.backup;

import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.repository.DamagedBackupException;
import io.tallyhouse.backup.repository.ObjectPack;
import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.backup.wire.BackupManifest;
import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.model.store.ObjectVersion;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads every byte that backups need against its checksum. A pack that several share is read once. */
public final class Verification {
    private static final int FILES_AT_ONCE = 8;

    private final Repository repository;
    private final CopyProgress progress;
    private final Set<String> soundPacks = ConcurrentHashMap.newKeySet();

    public Verification(Repository repository, CopyProgress progress) {
        this.repository = repository;
        this.progress = progress;
    }

    public BackupSummary judge(Backup backup) {
        return BackupSummary.of(
                backup,
                "verified",
                manifest -> require(backup, manifest, (_, damage) -> {
                    throw damage;
                }));
    }

    /**
     * Throws at the first damage.
     *
     * @param damagedInBucket is told of it instead if it is in an object that the bucket copied
     */
    void require(
            Backup backup, BackupManifest manifest, BiConsumer<SavedObject, DamagedBackupException> damagedInBucket) {
        progress.begin("Verifying", BackupSummary.objects(manifest), "objects");
        SideBySide.forEach(readsOfOwnFiles(backup, manifest), FILES_AT_ONCE, Runnable::run);
        SideBySide.forEach(new NeededPacks(repository, backup, manifest).all(), FILES_AT_ONCE, needed -> {
            try {
                read(needed.getKey());
            } catch (DamagedBackupException damage) {
                if (!needed.getKey().wasCopiedByBucket()) {
                    throw damage;
                }
                damagedInBucket.accept(needed.getValue().getFirst(), damage);
            }
            progress.finished(needed.getValue().size());
        });
    }

    /** Reads the objects that an earlier backup lacks. Giving that one up can lose nothing else. */
    void requireNewSince(Backup earlier, Backup backup, BackupManifest manifest) {
        progress.say("Verifying what backup %s has in place of backup %s".formatted(backup.name(), earlier.name()));
        SideBySide.forEach(
                new NeededPacks(repository, backup, manifest)
                        .of(manifest.getShardsList(), family -> Predicate.not(objectsOf(earlier, family)::contains)),
                FILES_AT_ONCE,
                needed -> read(needed.getKey()));
    }

    private static Set<ObjectVersion> objectsOf(Backup backup, int family) {
        try {
            return backup.manifest().getShardsList().stream()
                    .filter(shard -> Repository.familyOf(shard) == family)
                    .flatMap(backup::objects)
                    .collect(Collectors.toSet());
        } catch (DamagedBackupException _) {
            return Set.of();
        }
    }

    /** Without the lists of objects, which whoever looks for those reads anyway. */
    static Stream<Runnable> readsOfOwnFiles(Backup backup, BackupManifest manifest) {
        return Stream.concat(
                Stream.<Runnable>of(backup::access),
                manifest.getShardsList().stream()
                        .flatMap(shard -> IntStream.range(0, shard.getRowFileStartsCount())
                                .<Runnable>mapToObj(file -> () -> backup.rows(shard.getNumber(), file))));
    }

    private void read(ObjectPack pack) {
        if (!soundPacks.contains(pack.name())) {
            IntStream.range(0, pack.partCount())
                    .forEach(part -> progress.awaitTurn(pack.part(part).size()));
            soundPacks.add(pack.name());
        }
    }
}
