package io.tallyhouse.backup.repository;

import static io.tallyhouse.backup.repository.RepositoryLock.Purpose.BACKUP;
import static io.tallyhouse.backup.repository.RepositoryLock.Purpose.PRUNE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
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
            assertThatThrownBy(() -> lock(PRUNE)).hasMessageContaining("ends in 60 s");
        }
    }

    @Test
    void aLockThatHasLapsedIsNotRevived() {
        RepositoryLock stalled = lock(BACKUP);
        now = now.plusSeconds(59);
        stalled.renew();
        now = now.plusSeconds(59);
        assertThatThrownBy(() -> lock(PRUNE)).hasMessageContaining("ends in 1 s");

        now = now.plusSeconds(1);
        lock(PRUNE).close();
        stalled.renew();
        assertThat(stalled.isHeld()).isFalse();
    }

    private RepositoryLock lock(RepositoryLock.Purpose purpose) {
        return new RepositoryLock(new DirectoryStorage(directory), purpose, Duration.ofMinutes(1), () -> now);
    }
}
