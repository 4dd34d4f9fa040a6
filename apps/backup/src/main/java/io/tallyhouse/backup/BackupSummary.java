package io.tallyhouse.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.repository.DamagedBackupException;
import io.tallyhouse.backup.wire.BackupManifest;
import io.tallyhouse.backup.wire.SavedShard;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One backup, as the operator sees it.
 *
 * @param state {@code finished}, {@code verified}, {@code unfinished}, {@code damaged}, or {@code incomplete} if it
 *     lacks objects that the cluster had lost
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record BackupSummary(
        String backup,
        String state,
        @Nullable String moment,
        @Nullable Integer tenants,
        @Nullable Long objects,
        @Nullable Long bytes,
        @Nullable String problem) {
    /** By its manifest alone. */
    public static BackupSummary of(Backup backup) {
        return of(backup, "finished", _ -> {});
    }

    static BackupSummary of(Backup backup, String stateIfSound, Consumer<BackupManifest> check) {
        if (!backup.isFinished()) {
            return new BackupSummary(backup.name(), "unfinished", null, null, null, null, null);
        }
        try {
            BackupManifest manifest = backup.manifest();
            check.accept(manifest);
            return new BackupSummary(
                    backup.name(),
                    manifest.getLostCount() == 0 ? stateIfSound : "incomplete",
                    moment(manifest),
                    manifest.getTenants(),
                    objects(manifest),
                    manifest.getObjectBytes(),
                    losses(manifest).orElse(null));
        } catch (DamagedBackupException damage) {
            return new BackupSummary(backup.name(), "damaged", null, null, null, null, damage.getMessage());
        }
    }

    static String moment(BackupManifest manifest) {
        return Instant.ofEpochMilli(manifest.getMomentMs()).toString();
    }

    static long objects(BackupManifest manifest) {
        return manifest.getShardsList().stream()
                        .mapToLong(SavedShard::getObjects)
                        .sum()
                - manifest.getLostCount();
    }

    static Optional<String> losses(BackupManifest manifest) {
        return manifest.getLostList().stream()
                .findFirst()
                .map(first -> "it lacks %d objects that the cluster had lost, such as %s"
                        .formatted(manifest.getLostCount(), first.getKey()));
    }
}
