package io.tallyhouse.store;

import static io.tallyhouse.store.StoreCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.Stoppage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Strikes nodes without waiting for the others to be back. Only one disk at a time is short of data. */
final class OverlappingFaults {
    private enum Step {
        CRASH,
        POWER_OFF,
        EMPTY_DISK,
        OLD_DISK,
        CUT_OFF,
        CUT_ONE_LINK
    }

    private final StoreCluster cluster;
    private final Random random;
    private final Set<String> down = new HashSet<>();
    private final Map<String, Path> backups = new HashMap<>();
    private String loser = "";

    OverlappingFaults(StoreCluster cluster, Random random) {
        this.cluster = cluster;
        this.random = random;
    }

    /** Any node may be struck, and one of them may lose data, again and again. */
    void storm(int steps) throws IOException {
        loser = anyNode();
        for (int step = 0; step < steps; step++) {
            String node = anyNode();
            if (down.remove(node)) {
                cluster.start(node);
            } else if (random.nextInt(4) == 0) {
                cluster.heal();
                startAll();
            } else {
                strike(Step.values()[random.nextInt(Step.values().length)], node);
            }
            LockSupport.parkNanos(random.nextInt(600_000_000));
        }
    }

    /** Brings everything back. If that is not enough, an operator vouches for the disks that have lost nothing. */
    void calm() {
        cluster.heal();
        startAll();
        eventually(() -> {
            for (String node : cluster.holders) {
                boolean asked = cluster.service(node).stoppages().stream()
                        .anyMatch(stoppage -> stoppage.cause() == Stoppage.Cause.MAJORITY_LOST
                                && stoppage.nodes().equals(List.of(loser))
                                && stoppage.unproven().contains(node));
                if (asked) {
                    cluster.service(node).vouch();
                }
            }
            assertThat(cluster.holders)
                    .allMatch(node ->
                            cluster.service(node).isCaughtUp() && cluster.metric(node, "store.copies.wanted") == 0);
        });
    }

    private void strike(Step step, String node) throws IOException {
        switch (step) {
            case CRASH -> stop(node);
            case POWER_OFF -> {
                stop(node);
                cluster.powerOff(node);
            }
            case EMPTY_DISK, OLD_DISK -> loseDisk(step == Step.OLD_DISK ? backups.remove(loser) : null);
            case CUT_OFF -> cluster.network.isolate(node);
            case CUT_ONE_LINK -> cluster.network.cut(node, anyNode());
        }
    }

    private void loseDisk(@Nullable Path backup) throws IOException {
        stop(loser);
        if (random.nextBoolean()) {
            cluster.powerOff(loser);
        }
        if (backup == null) {
            cluster.wipe(loser);
        } else {
            cluster.restore(loser, backup);
        }
    }

    private void stop(String node) throws IOException {
        if (down.add(node)) {
            cluster.stop(node);
            if (!backups.containsKey(node)) {
                backups.put(node, cluster.backUp(node));
            }
        }
    }

    private void startAll() {
        down.forEach(cluster::start);
        down.clear();
    }

    private String anyNode() {
        return cluster.holders.get(random.nextInt(cluster.holders.size()));
    }
}
