package io.tallyhouse.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoneClockTest {
    @Test
    void aGroupOfOneHasTheRightTimeOnceItsFastClockIsCorrected(@TempDir Path directory) throws IOException {
        try (ReplicaCluster cluster = new ReplicaCluster(directory, 1, Map.of(), "a")) {
            cluster.awaitHealthy();
            cluster.propose("a", "x");
            cluster.node("a").platform.wallOffsetMs.set(Duration.ofDays(30).toMillis());
            cluster.propose("a", "x");
            cluster.node("a").platform.wallOffsetMs.set(0);

            long aheadMs = cluster.propose("a", "x").position().wallTimeMs() - System.currentTimeMillis();

            KnownBug.stillFails(
                    "the group's lead over the clock",
                    () -> assertThat(aheadMs)
                            .as("the group's lead over the clock")
                            .isLessThan(Duration.ofHours(1).toMillis()));
        }
    }
}
