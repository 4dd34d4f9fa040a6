package io.tallyhouse.replication.route;

import io.tallyhouse.replication.platform.Loop;
import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.replication.wire.LeaderRequest;
import io.tallyhouse.replication.wire.LogPoint;
import io.tallyhouse.replication.wire.Probe;
import io.tallyhouse.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Where one group's leader may be, and the requests that wait for one to be found. Thread-safe. */
final class LeaderRoute {
    private static final Duration PAUSE = Duration.ofMillis(10);
    private static final long MAX_PARKED_BYTES = 16 << 20;
    private static final int OVERHEAD_BYTES = 1024;

    private final long identity;
    private final Loop loop;
    private final Forwards forwards;
    private volatile @Nullable String leader;
    private volatile List<String> nodes;
    private volatile LogPoint basis = LogPoint.getDefaultInstance();
    private int nextGuess;
    private List<Runnable> parked = new ArrayList<>();
    private long parkedBytes;

    LeaderRoute(Probe probe, List<String> nodes, Transport transport, Platform platform) {
        this.identity = probe.getGroupIdentity();
        this.nodes = nodes;
        this.loop = platform.loop(probe.getGroup());
        this.forwards = new Forwards(probe, transport, platform, () -> this.nodes, this::answeredBy);
    }

    /** Names the group that is meant, if another may have had its number. */
    LeaderRequest addressed(LeaderRequest request) {
        return identity == 0
                ? request
                : request.toBuilder().setGroupIdentity(identity).build();
    }

    Forwards forwards() {
        return forwards;
    }

    List<String> nodes() {
        return nodes;
    }

    void setNodes(List<String> newNodes) {
        nodes = newNodes;
    }

    Optional<String> leader() {
        return Optional.ofNullable(leader);
    }

    /** The node that last answered as leader, or else each node in turn. */
    String guess() {
        String known = leader;
        return known != null ? known : nextNode();
    }

    void answeredBy(String node) {
        if (!node.equals(leader)) {
            leader = node;
        }
    }

    LogPoint basis() {
        return basis;
    }

    void setBasis(LogPoint latest) {
        basis = latest;
    }

    void missedBy(String node) {
        if (node.equals(leader)) {
            leader = null;
        }
    }

    /** Runs {@code retry} shortly, unless too much already waits. */
    synchronized boolean park(int sizeBytes, Runnable retry) {
        if (parkedBytes > MAX_PARKED_BYTES) {
            return false;
        }
        if (parked.isEmpty()) {
            loop.schedule(this::wakeAll, PAUSE);
        }
        parked.add(retry);
        parkedBytes += sizeBytes + OVERHEAD_BYTES;
        return true;
    }

    void wakeAll() {
        List<Runnable> woken;
        synchronized (this) {
            woken = parked;
            parked = new ArrayList<>();
            parkedBytes = 0;
        }
        woken.forEach(Runnable::run);
    }

    private synchronized String nextNode() {
        return nodes.get(Math.floorMod(nextGuess++, nodes.size()));
    }
}
