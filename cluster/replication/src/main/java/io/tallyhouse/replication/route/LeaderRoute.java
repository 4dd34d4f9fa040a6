package io.tallyhouse.replication.route;

import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.replication.wire.LeaderRequest;
import io.tallyhouse.replication.wire.LogPoint;
import io.tallyhouse.replication.wire.Probe;
import io.tallyhouse.transport.Transport;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Where one group's leader may be, and the requests that wait for one to be found. Thread-safe. */
final class LeaderRoute {

    private final long identity;
    private final ParkedRequests parked;
    private final Forwards forwards;
    private volatile @Nullable String leader;
    private volatile List<String> nodes;
    private volatile LogPoint basis = LogPoint.getDefaultInstance();
    private int nextGuess;

    LeaderRoute(Probe probe, List<String> nodes, Transport transport, Platform platform) {
        this.identity = probe.getGroupIdentity();
        this.nodes = nodes;
        this.parked = new ParkedRequests(platform.loop(probe.getGroup()), platform.retries());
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
        parked.leaderAnswered();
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

    ParkedRequests parked() {
        return parked;
    }

    private synchronized String nextNode() {
        return nodes.get(Math.floorMod(nextGuess++, nodes.size()));
    }
}
