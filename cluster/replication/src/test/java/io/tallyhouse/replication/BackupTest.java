package io.tallyhouse.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Copied files on rebooted machines, where no mark shows that they are old. */
class BackupTest {
    private static final String[] ALL = {"a", "b", "c"};
    private static final int SAVED = 5;
    private static final int LATER = 3;

    @TempDir
    Path directory;

    private final Map<String, Path> backups = new HashMap<>();
    private ReplicaCluster cluster;

    @BeforeEach
    void backUpAndGoOn() throws IOException {
        cluster = ReplicaCluster.ofThree(directory, Map.of());
        cluster.fill("a", SAVED);
        stopAll();
        for (String id : ALL) {
            backups.put(id, cluster.node(id).copyOfDisk());
        }
        cluster.start(ALL);
        cluster.awaitHealthy();
        cluster.fill("a", LATER);
        cluster.awaitHealthy();
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aWholeBackupMovesTheIdsBeforeItsFirstCommandAndNotAgain() throws IOException {
        restore(ALL);
        cluster.fill("b", 1);

        long moved = cluster.awaitCount("b");
        assertThat(moved).isGreaterThan(LedgerMachine.JUMP);
        assertThat(moved % LedgerMachine.JUMP).isEqualTo(SAVED + 1);
        assertEveryLeaderCounts(moved);
        cutThePower();
        assertEveryLeaderCounts(moved);
    }

    @Test
    void aCopyThatWasStartedAloneIsStillOneAtItsNextStart() throws IOException {
        stopAll();
        for (String id : ALL) {
            cluster.node(id).restoreBackup(backups.get(id));
            cluster.start(id);
            cluster.node(id).losePower();
        }
        cluster.start(ALL);
        cluster.awaitHealthy();
        cluster.fill("a", 1);

        assertThat(cluster.awaitCount("a")).isGreaterThan(LedgerMachine.JUMP);
    }

    @Test
    void oneCopyBesideTheOthersOwnDisksMovesNothing() throws IOException {
        restore("a");

        assertEveryLeaderCounts(SAVED + LATER);
    }

    @Test
    void norDoesAPowerCut() throws IOException {
        cutThePower();

        assertEveryLeaderCounts(SAVED + LATER);
    }

    private void restore(String... ids) throws IOException {
        stopAll();
        for (String id : ids) {
            cluster.node(id).restoreBackup(backups.get(id));
        }
        cluster.start(ALL);
        cluster.awaitHealthy();
    }

    private void cutThePower() throws IOException {
        for (String id : ALL) {
            cluster.node(id).losePower();
        }
        cluster.start(ALL);
        cluster.awaitHealthy();
    }

    private void assertEveryLeaderCounts(long count) {
        for (String id : ALL) {
            assertThat(cluster.countOn(id)).isEqualTo(count);
        }
    }

    private void stopAll() {
        cluster.running().forEach(ReplicaNode::stop);
    }
}
