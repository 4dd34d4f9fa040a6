package io.tallyhouse.backup.repository;

import static io.tallyhouse.backup.repository.RepositoryLock.Purpose.BACKUP;
import static io.tallyhouse.backup.repository.RepositoryLock.Purpose.PRUNE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepositoryLockTest {
    @TempDir
    Path directory;

    private Instant now = Instant.parse("2027-01-01T00:00:00Z");

    @Test
    void backupsRunTogetherAndAPruneAlone() {
        try (RepositoryLock _ = lock(BACKUP);
                RepositoryLock _ = lock(BACKUP)) {
            assertThatThrownBy(() -> lock(PRUNE)).hasMessageContaining("a backup is using");
        }
        try (RepositoryLock _ = lock(PRUNE)) {
            assertThatThrownBy(() -> lock(BACKUP)).hasMessageContaining("a prune is using");
            assertThatThrownBy(() -> lock(PRUNE)).hasMessageContaining("ends in 120 s");
        }
    }

    @Test
    void aLockThatHasLapsedIsNotRevived() {
        RepositoryLock stalled = lock(BACKUP);
        now = now.plusSeconds(119);
        stalled.renew();
        now = now.plusSeconds(119);
        assertThatThrownBy(() -> lock(PRUNE)).hasMessageContaining("ends in 1 s");

        now = now.plusSeconds(1);
        lock(PRUNE).close();
        stalled.renew();
        assertThat(stalled.isHeld()).isFalse();
    }

    @Test
    void norIsOneThatAPruneWithAFastClockHasRemoved() {
        RepositoryLock running = lock(BACKUP);

        new RepositoryLock(new DirectoryStorage(directory), PRUNE, () -> now.plusSeconds(3600)).close();

        running.renew();
        assertThat(running.isHeld()).isFalse();
    }

    @Test
    void anotherUserCanReadWhenALockEnds() throws IOException {
        try (RepositoryLock _ = lock(RepositoryLock.Purpose.VERIFICATION)) {
            assertThat(Files.getPosixFilePermissions(
                            MoreFiles.listFiles(directory.resolve("locks")).getFirst()))
                    .contains(PosixFilePermission.OTHERS_READ);
            assertThatThrownBy(() -> lock(PRUNE)).hasMessageContaining("a verification is using");
        }
    }

    @Test
    void aPlaceThatTakesNoLockCanStillBeRead() throws IOException {
        Files.createFile(directory.resolve("locks"));

        try (RepositoryLock reading = lock(RepositoryLock.Purpose.RESTORE)) {
            assertThat(reading.isHeld()).isFalse();
        }
        assertThatThrownBy(() -> lock(BACKUP)).hasMessageContaining("cannot write");
    }

    private RepositoryLock lock(RepositoryLock.Purpose purpose) {
        return new RepositoryLock(new DirectoryStorage(directory), purpose, () -> now);
    }
}
