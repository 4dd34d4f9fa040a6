package io.tallyhouse.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A and B acknowledge a command that C misses, and then every trace of it that can be reached is rolled back. */
class TracelessRollbackTest {
    private static final String LOSS = "the acknowledged commands";

    private ReplicaCluster cluster;
    private ReplicaNode a;
    private ReplicaNode b;
    private Path oldDiskOfA;
    private Path oldDiskOfB;
    private byte[] oldMarkOfB;

    @BeforeEach
    void acknowledgeWithoutC(@TempDir Path directory) throws IOException {
        cluster = ReplicaCluster.ofThree(directory, Map.of());
        a = cluster.node("a");
        b = cluster.node("b");
        cluster.running().forEach(ReplicaNode::pause);
        oldDiskOfA = a.copyOfDisk();
        oldDiskOfB = b.copyOfDisk();
        oldMarkOfB = Files.readAllBytes(b.mark());
        cluster.node("c").crash();
        a.resume();
        b.resume();
        cluster.makeLeader("a");
        cluster.fill("a", 1);
        a.losePower();
        b.losePower();
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void twoDisksAreRolledBackAndRebooted() throws IOException {
        a.restoreDisk(oldDiskOfA);
        b.restoreDisk(oldDiskOfB);
        cluster.start("a", "b", "c");

        assertTheCommandIsServed();
    }

    @Test
    void oneMachineIsRestoredWithItsMemoryWhileTheOtherIsDown() throws IOException {
        b.restoreDisk(oldDiskOfB);
        Files.write(b.mark(), oldMarkOfB);
        cluster.start("b", "c");

        assertTheCommandIsServed();
    }

    private void assertTheCommandIsServed() {
        long count = cluster.awaitCount("c");
        KnownBug.stillFails(LOSS, () -> assertThat(count).as(LOSS).isOne());
    }
}
