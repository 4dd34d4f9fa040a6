package io.tallyhouse.transport;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.tallyhouse.runtime.Repeats;
import io.tallyhouse.transport.wire.Relayed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the peers that answer through a third node and not directly. A dead or slow peer answers neither way, so it
 * gets no detour. One thread ticks it, and any may read it.
 */
final class Detours {

    private static final Logger LOG = LoggerFactory.getLogger(Detours.class);
    private static final long TICK_MS = 150;

    /** A detour is harmless and is taken at once. Ending the connections fails calls, and so waits for this many pings. */
    private static final int PINGS_UNTIL_RESET = 7;

    /** A node that is starting on a busy machine can take seconds to connect to the last of its peers. */
    private static final int PINGS_UNTIL_REPORTED = 30;

    /** It fills a packet of any usual size, since a link may drop only the large ones. */
    private static final ByteString PADDING = ByteString.copyFrom(new byte[9000]);

    private static final int TRIED_AT_ONCE = 3;
    private static final Duration RELAYED_TIMEOUT = Duration.ofSeconds(1);

    /** Longer than a silent connection lasts. */
    private static final Duration DIRECT_TIMEOUT = Duration.ofSeconds(2L * Silence.LIMIT_SECONDS);

    /** A node's own connections to one peer. */
    interface Direct {
        boolean isConnected();

        boolean hasOpenCalls();

        /** Ends them and fails their calls. They count as connected again only after a new handshake. */
        void reset();
    }

    private static final class Watch {
        CompletableFuture<?> directPing = CompletableFuture.completedFuture(null);
        Map<String, CompletableFuture<ByteString>> relayedPings = Map.of();
        int answeredInARow;
        int answeredSinceDirectPing;
    }

    private final Relay relay;
    private final Map<String, ? extends Direct> peers;
    private final Map<String, Watch> watches = new HashMap<>();
    private final Map<String, String> viaByPeer = new ConcurrentHashMap<>();
    private final Set<String> cut = ConcurrentHashMap.newKeySet();

    Detours(Relay relay, Map<String, ? extends Direct> peers) {
        this.relay = relay;
        this.peers = peers;
    }

    /** The node through which the peer is reached, or null if there is no detour. */
    @Nullable
    String via(String peer) {
        return viaByPeer.get(peer);
    }

    /** How many peers have been reached only by a detour for several seconds. */
    int cutLinks() {
        return cut.size();
    }

    Relayed.Builder envelope(String peer, Duration timeout) {
        return Relayed.newBuilder().setFromNode(relay.self()).setToNode(peer).setTimeoutMs(timeout.toMillis());
    }

    void tickOn(ScheduledExecutorService thread) {
        Repeats.every(Duration.ofMillis(TICK_MS), thread, "watch the links", this::tick);
    }

    private void tick() {
        Stream.of(watches.keySet(), viaByPeer.keySet(), cut).forEach(known -> known.retainAll(peers.keySet()));
        peers.forEach((peer, direct) -> {
            Watch watch = watches.computeIfAbsent(peer, _ -> new Watch());
            if (direct.isConnected() && watch.directPing.isCompletedExceptionally() && via(peer) != null) {
                // A handshake is too small to show that the link is well again.
                watch.directPing = ping(peer, peer, DIRECT_TIMEOUT);
                watch.answeredSinceDirectPing = 0;
                seekDetour(peer, direct, watch);
            } else if (direct.isConnected() && watch.directPing.isDone()) {
                endDetour(peer, watch);
                if (direct.hasOpenCalls()) {
                    watch.directPing = ping(peer, peer, DIRECT_TIMEOUT);
                }
            } else {
                seekDetour(peer, direct, watch);
            }
        });
    }

    private void seekDetour(String peer, Direct direct, Watch watch) {
        Optional<String> answered = watch.relayedPings.entrySet().stream()
                .filter(ping -> ping.getValue().state() == Future.State.SUCCESS)
                .map(Map.Entry::getKey)
                .findFirst();
        if (answered.isPresent()) {
            viaByPeer.put(peer, answered.get());
            if (++watch.answeredInARow == PINGS_UNTIL_REPORTED) {
                LOG.warn("The link to node {} is cut; it is reached through node {}", peer, answered.get());
                cut.add(peer);
            }
            if (!watch.directPing.isDone() && ++watch.answeredSinceDirectPing == PINGS_UNTIL_RESET) {
                direct.reset();
            }
        } else if (watch.relayedPings.values().stream().allMatch(Future::isDone)) {
            endDetour(peer, watch);
        } else {
            return;
        }
        watch.relayedPings = Maps.toMap(
                answered.map(List::of).orElseGet(() -> candidates(peer)), via -> ping(via, peer, RELAYED_TIMEOUT));
    }

    private void endDetour(String peer, Watch watch) {
        viaByPeer.remove(peer);
        cut.remove(peer);
        watch.relayedPings = Map.of();
        watch.answeredInARow = 0;
        watch.answeredSinceDirectPing = 0;
    }

    /** At random, which spreads the load when two whole zones have lost each other. */
    private List<String> candidates(String peer) {
        List<String> others =
                new ArrayList<>(Maps.filterValues(peers, Direct::isConnected).keySet());
        others.removeIf(other -> other.equals(peer) || viaByPeer.containsKey(other));
        Collections.shuffle(others);
        return others.subList(0, Math.min(TRIED_AT_ONCE, others.size()));
    }

    private CompletableFuture<ByteString> ping(String via, String peer, Duration timeout) {
        return relay.call(
                via,
                Service.WATCHED,
                envelope(peer, timeout).setPadding(PADDING).build());
    }
}
