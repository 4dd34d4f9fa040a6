package io.tallyhouse.membership;

import static java.util.Objects.requireNonNull;

import io.tallyhouse.membership.wire.Heartbeat;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What each member last said, and for how long this node has listened without hearing more. Thread-safe. */
public final class Liveness {
    private static final Duration UP_WITHIN = Duration.ofSeconds(3);

    private final Map<String, Heartbeat> latest = new HashMap<>();
    private final Map<String, Duration> silences = new HashMap<>();
    private final Map<String, Duration> sinceFit = new HashMap<>();

    synchronized void hear(String node, Heartbeat heartbeat) {
        latest.put(node, heartbeat);
        silences.put(node, Duration.ZERO);
        if (heartbeat.getFit()) {
            sinceFit.put(node, Duration.ZERO);
        }
    }

    /** Silence is counted in rounds and not by the clock, so that a node that was paused blames nobody. */
    synchronized void listened(Duration round, List<String> members) {
        latest.keySet().retainAll(members);
        for (Map<String, Duration> times : List.of(silences, sinceFit)) {
            times.keySet().retainAll(members);
            members.forEach(node -> times.merge(node, round, Duration::plus));
        }
    }

    public synchronized Duration silence(String node) {
        return silences.getOrDefault(node, Duration.ZERO);
    }

    public synchronized Duration sinceFit(String node) {
        return sinceFit.getOrDefault(node, Duration.ZERO);
    }

    public synchronized boolean isUp(String node) {
        return latest.containsKey(node) && !isSilent(node);
    }

    /** A node that has had no time to be heard is neither up nor silent. */
    synchronized boolean isSilent(String node) {
        return silence(node).compareTo(UP_WITHIN) > 0;
    }

    /** A node that is not up says nothing. */
    public synchronized Heartbeat of(String node) {
        return isUp(node) ? requireNonNull(latest.get(node)) : Heartbeat.getDefaultInstance();
    }

    /** Whether the node, knowing this version of the map, runs no queries; or is down, and so cannot. */
    public synchronized boolean isIdle(String node, long version) {
        return isUp(node) ? of(node).getWork() == 0 && of(node).getMapVersion() >= version : isSilent(node);
    }

    public synchronized double commandsPerSecond(int group) {
        return latest.keySet().stream()
                .mapToDouble(node -> of(node).getCommandsPerSecondOrDefault(group, 0))
                .max()
                .orElse(0);
    }
}
