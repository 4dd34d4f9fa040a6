package io.tallyhouse.membership;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.tallyhouse.membership.wire.Heartbeat;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** What each member last said, and for how long this node has listened without hearing more. Thread-safe. */
public final class Liveness {
    static final int REMEMBERED_BEATS = 20;

    private static final Duration UP_WITHIN = Duration.ofSeconds(3);

    private final Map<String, Deque<Heartbeat>> latest = new HashMap<>();
    private final Map<String, Duration> silences = new HashMap<>();
    private final Map<String, Duration> sinceFit = new HashMap<>();
    private final Map<String, Duration> unexcusedSilences = new HashMap<>();
    private final Map<String, Duration> unableFor = new HashMap<>();
    private final Map<String, Duration> leavingFor = new HashMap<>();
    private final Map<Integer, Double> commandsPerSecond = new HashMap<>();
    private volatile Set<String> slow = Set.of();

    synchronized void hear(String node, Heartbeat heartbeat) {
        Deque<Heartbeat> beats = latest.computeIfAbsent(node, _ -> new ArrayDeque<>());
        beats.addLast(heartbeat);
        commandsPerSecond.putAll(heartbeat.getCommandsPerSecondMap());
        if (beats.size() > REMEMBERED_BEATS) {
            beats.removeFirst();
        }
        silences.put(node, Duration.ZERO);
        unexcusedSilences.put(node, Duration.ZERO);
        if (heartbeat.getSlow() != slow.contains(node)) {
            findSlow();
        }
        if (heartbeat.getFit()) {
            sinceFit.put(node, Duration.ZERO);
        }
        if (heartbeat.getFit() || heartbeat.getReturning()) {
            unableFor.put(node, Duration.ZERO);
        }
    }

    /** Replaces the node's latest heartbeat. */
    synchronized void amend(String node, Heartbeat heartbeat) {
        requireNonNull(latest.get(node)).removeLast();
        hear(node, heartbeat);
    }

    /** Silence is counted in rounds and not by the clock, so that a node that was paused blames nobody. */
    synchronized void listened(Duration round, List<ClusterNode> nodes) {
        List<String> members = Lists.transform(nodes, ClusterNode::id);
        latest.keySet().retainAll(members);
        for (Map<String, Duration> times : List.of(silences, sinceFit, unexcusedSilences, unableFor, leavingFor)) {
            times.keySet().retainAll(members);
            members.forEach(node -> times.merge(node, round, Duration::plus));
        }
        for (ClusterNode node : nodes) {
            if (node.state() != ClusterNode.State.LEAVING) {
                leavingFor.remove(node.id());
            }
            if (!isUp(node.id())) {
                unableFor.remove(node.id());
                if (isExcused(node, nodes)) {
                    unexcusedSilences.remove(node.id());
                    sinceFit.remove(node.id());
                }
            }
        }
        findSlow();
    }

    /** The nodes that are up and say that they are slow. It takes no lock. */
    public Set<String> slow() {
        return slow;
    }

    /** Up, and not slow. */
    public boolean isPrompt(String node) {
        return isUp(node) && !slow.contains(node);
    }

    synchronized List<String> up() {
        return latest.keySet().stream().filter(this::isUp).toList();
    }

    /** What the node's latest heartbeats said of one probe, newest first. */
    synchronized LongStream latenessUs(String node, String probe) {
        return List.copyOf(latest.getOrDefault(node, new ArrayDeque<>())).reversed().stream()
                .mapToLong(beat -> beat.getLatenessUsOrDefault(probe, 0));
    }

    public synchronized Duration silence(String node) {
        return silences.getOrDefault(node, Duration.ZERO);
    }

    /** It begins anew when an excuse ends, so the nodes of a zone need not all return at once. */
    public synchronized Duration unexcusedSilence(String node) {
        return unexcusedSilences.getOrDefault(node, Duration.ZERO);
    }

    /**
     * Whether the node's silence waits for an operator. A whole zone mostly comes back, and rebuilding it would add half
     * again to every other disk. A zone of one node is just a node.
     */
    synchronized boolean isExcused(ClusterNode node, List<ClusterNode> nodes) {
        List<ClusterNode> zone = nodes.stream()
                .filter(other -> other.failureDomain().equals(node.failureDomain())
                        && !other.roles().equals(Set.of(Role.WORKER)))
                .toList();
        return node.state() == ClusterNode.State.HELD
                || (node.isActive() && zone.size() > 1 && zone.stream().noneMatch(other -> isUp(other.id())));
    }

    /** Whether a partner has yet to read the node's disk since a rebuild or a vouch. */
    synchronized boolean mayHaveLastCopies(String node) {
        return up().stream()
                .anyMatch(partner -> of(partner).getAwaitedHoldersList().contains(node));
    }

    /** How long the node has been up with a disk that is full or failing. */
    public synchronized Duration unableFor(String node) {
        return unableFor.getOrDefault(node, Duration.ZERO);
    }

    public synchronized Duration leavingFor(String node) {
        return leavingFor.getOrDefault(node, Duration.ZERO);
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
        return isUp(node) ? requireNonNull(latest.get(node)).getLast() : Heartbeat.getDefaultInstance();
    }

    /** Whether the node, knowing this version of the map, runs no queries; or is down, and so cannot. */
    public synchronized boolean isIdle(String node, long version) {
        return isUp(node) ? of(node).getWork() == 0 && of(node).getMapVersion() >= version : isSilent(node);
    }

    /** As a leader last said. It outlasts a handover, during which the group would otherwise look idle. */
    public synchronized double commandsPerSecond(int group) {
        return commandsPerSecond.getOrDefault(group, 0.0);
    }

    private void findSlow() {
        slow = up().stream().filter(node -> of(node).getSlow()).collect(Collectors.toUnmodifiableSet());
    }
}
