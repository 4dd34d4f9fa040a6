package io.tallyhouse.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallyhouse.replication.platform.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatchUpTest {
    @TempDir
    Path directory;

    @Test
    void aShortOutageIsMadeUpFromTheLogOnDisk() throws IOException {
        try (ReplicaCluster cluster = ReplicaCluster.ofThree(directory, Map.of())) {
            cluster.node("c").crash();
            cluster.fill("a", 400);
            try (LedgerClients load = new LedgerClients(cluster, "a", "b")) {
                cluster.start("c");
                cluster.awaitHealthy();
                load.verifyOn("c");
            }
            cluster.assertFilled("c", 400);
            assertThat(cluster.node("c").count("copies")).isZero();
        }
    }

    /** The copy is slow enough that the load outruns the retained log, so it ends only if the log is held. */
    @Test
    void aLongOutageIsMadeUpByOneCopyEvenIfTheLeaderChanges() throws IOException {
        Map<String, String> settings =
                Map.of("replication.log-retained-bytes", "65536", "replication.copy-bytes-per-second", "1500000");
        try (ReplicaCluster cluster = ReplicaCluster.ofThree(directory, settings)) {
            cluster.node("c").crash();
            cluster.fill("a", 400);
            ReplicaCluster.eventually().until(() -> cluster.node("a").logBytes() < 1_000_000);
            try (LedgerClients load = new LedgerClients(cluster, "a", "b")) {
                cluster.start("c");
                ReplicaCluster.eventually().until(() -> cluster.node("c").count("copies") == 1);
                load.awaitMore(20);
                cluster.makeLeader("b");
                cluster.awaitHealthy();
                load.verifyOn("c");
            }
            cluster.assertFilled("c", 400);
            assertThat(cluster.node("c").count("copies")).isEqualTo(1);
        }
    }

    @Test
    void aCopyCutShortByACrashIsMadeAgain() throws IOException {
        try (ReplicaCluster cluster =
                ReplicaCluster.ofThree(directory, Map.of("replication.copy-bytes-per-second", "2000000"))) {
            cluster.fill("a", 200);
            ReplicaNode c = cluster.node("c");
            c.losePower();
            c.wipe();
            cluster.start("c");
            ReplicaCluster.eventually()
                    .ignoreExceptions()
                    .until(() ->
                            !Disk.list(c.directory.resolve("groups/1/incoming")).isEmpty());
            c.losePower();
            cluster.start("c");

            assertThat(cluster.countOn("c")).isEqualTo(200);
            cluster.assertFilled("c", 200);
        }
    }

    @Test
    void anIdleGroupDoesNotHoldTheLog() throws IOException {
        try (ReplicaCluster cluster = new ReplicaCluster(directory, 2, ReplicaCluster.SMALL_LOG, "a")) {
            cluster.awaitHealthy();
            cluster.node("a")
                    .groups()
                    .propose(2, ByteString.copyFromUtf8("early"))
                    .join();
            cluster.fill("a", 300);

            ReplicaCluster.eventually().until(() -> cluster.node("a").logBytes() < 400_000);
            cluster.node("a").losePower();
            cluster.start("a");
            assertThat(cluster.node("a")
                            .groups()
                            .query(2, ByteString.copyFromUtf8("1"))
                            .join()
                            .toStringUtf8())
                    .isEqualTo("early");
            cluster.assertFilled("a", 300);
        }
    }
}
