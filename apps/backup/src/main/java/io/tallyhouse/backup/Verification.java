package io.tallyhouse.backup;

import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.repository.ObjectPack;
import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.backup.wire.BackupManifest;
import io.tallyhouse.backup.wire.SavedShard;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
        return BackupSummary.of(backup, "verified", manifest -> require(backup, manifest));
    }

    /** Throws {@link io.tallyhouse.backup.repository.DamagedBackupException} at the first damage. */
    void require(Backup backup, BackupManifest manifest) {
        progress.begin("Verifying", BackupSummary.objects(manifest), "objects");
        SideBySide.forEach(readsOfOwnFiles(backup, manifest), FILES_AT_ONCE, Runnable::run);
        SideBySide.forEach(
                manifest.getShardsList().stream().flatMap(shard -> reads(backup, manifest, shard)),
                FILES_AT_ONCE,
                Runnable::run);
    }

    /** Without the lists of objects, which whoever looks for those reads anyway. */
    static Stream<Runnable> readsOfOwnFiles(Backup backup, BackupManifest manifest) {
        return Stream.concat(
                Stream.<Runnable>of(backup::access),
                manifest.getShardsList().stream()
                        .flatMap(shard -> IntStream.range(0, shard.getRowFileStartsCount())
                                .<Runnable>mapToObj(file -> () -> backup.rows(shard.getNumber(), file))));
    }

    private Stream<Runnable> reads(Backup backup, BackupManifest manifest, SavedShard shard) {
        return repository.packsFor(shard).locate(backup.copiedObjects(manifest, shard)).entrySet().stream()
                .map(needed -> () -> read(needed.getKey(), needed.getValue().size()));
    }

    private void read(ObjectPack pack, int neededObjects) {
        if (!soundPacks.contains(pack.name())) {
            IntStream.range(0, pack.partCount())
                    .forEach(part -> progress.awaitTurn(pack.part(part).size()));
            soundPacks.add(pack.name());
        }
        progress.finished(neededObjects);
    }
}
