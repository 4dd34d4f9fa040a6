package io.tallyhouse.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DiskHealthTest {
    private final AtomicLong nanos = new AtomicLong();
    private final DiskHealth health = new DiskHealth(nanos::get);

    @Test
    void workThatFinishesDoesNotHideWorkThatHangs() {
        DiskHealth.Io hung = health.begin();
        nanos.addAndGet(DiskHealth.BAD_AFTER.toNanos() - 1);
        assertThat(health.isBad()).isFalse();

        nanos.incrementAndGet();
        health.begin().close();
        assertThat(health.isBad()).isTrue();

        hung.close();
        assertThat(health.oldestUnfinished()).isZero();
    }

    @Test
    @Timeout(60)
    void anIdleDiskIsBadFromItsFirstFailedProbeUntilOneSucceeds(@TempDir Path root)
            throws IOException, InterruptedException {
        Path directory = root.resolve("missing");
        try (DiskProbe _ = new DiskProbe(directory, health)) {
            while (!health.isBad()) {
                nanos.addAndGet(Duration.ofMillis(10).toNanos());
                Thread.sleep(5);
            }
            Files.createDirectory(directory);
            while (health.isBad()) {
                Thread.sleep(5);
            }
            assertThat(directory.resolve(DiskProbe.FILE)).hasSize(Long.BYTES);
        }
    }
}
