package io.tallyhouse.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Seeded faults strike one node at a time, under load. -Dfaults.seed and -Dfaults.count make a longer run. */
class RandomFaultsTest {
    private static final List<String> NODES = List.of("a", "b", "c");

    private enum Fault {
        CRASH,
        POWER_LOSS,
        POWER_LOSS_OF_ALL,
        EMPTY_DISK,
        OLD_DISK,
        PAUSE,
        ISOLATION,
        ONE_WAY_CUT,
        STALLED_DISK,
        HANDOVER
    }

    @TempDir
    Path directory;

    @Test
    void noFaultCausesAWrongAnswer() throws IOException {
        Random random = new Random(Long.getLong("faults.seed", 1));
        List<Fault> faults = new ArrayList<>();
        for (int i = 0; i < Integer.getInteger("faults.count", 10); i++) {
            faults.add(Fault.values()[i % Fault.values().length]);
        }
        Collections.shuffle(faults, random);
        try (ReplicaCluster cluster = ReplicaCluster.ofThree(directory, ReplicaCluster.SMALL_LOG)) {
            cluster.start("outsider");
            try (LedgerClients load = new LedgerClients(cluster, "a", "b", "c", "outsider")) {
                for (Fault fault : faults) {
                    String leader = cluster.awaitHealthy().getFirst().leader();
                    strike(
                            fault,
                            cluster.node(random.nextBoolean() ? leader : NODES.get(random.nextInt(3))),
                            cluster,
                            load);
                    load.awaitMore(20);
                }
                NODES.forEach(load::verifyOn);
                assertThat(cluster.running()).allMatch(node -> node.count("halts") == 0);
            }
        }
    }

    private static void strike(Fault fault, ReplicaNode node, ReplicaCluster cluster, LedgerClients load)
            throws IOException {
        switch (fault) {
            case CRASH -> node.crash();
            case POWER_LOSS -> node.losePower();
            case POWER_LOSS_OF_ALL -> {
                NODES.forEach(id -> cluster.node(id).pause());
                for (String id : NODES) {
                    cluster.node(id).losePower();
                }
                NODES.forEach(cluster::start);
            }
            case EMPTY_DISK -> {
                node.losePower();
                node.wipe();
            }
            case OLD_DISK -> {
                node.pause();
                Path oldDisk = node.copyOfDisk();
                node.resume();
                load.awaitMore(100);
                node.crash();
                node.restoreDisk(oldDisk);
            }
            case PAUSE -> node.pause();
            case ISOLATION -> cluster.network.isolate(node.id);
            case ONE_WAY_CUT -> NODES.forEach(other -> cluster.network.cut(other, node.id));
            case STALLED_DISK -> node.platform.syncs.shut();
            case HANDOVER -> cluster.makeLeader(node.id);
        }
        load.awaitMore(100);
        cluster.network.heal();
        node.resume();
        if (!node.isRunning()) {
            cluster.start(node.id);
        }
    }
}
