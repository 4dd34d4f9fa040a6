package io.tallyhouse.transport;

import com.google.common.net.HostAndPort;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's links to one peer. Only the watched one is always there. Another is dialled when its service is first
 * used, so the many peers with which a node shares no group cost it few sockets. Thread-safe.
 */
final class PeerLinks implements Detours.Direct {
    static final Duration UNUSED_AFTER = Duration.ofMinutes(1);

    private final HostAndPort address;
    private final Function<Service, @Nullable PeerConnection> accepted;
    private final Map<Service, Link> links = new ConcurrentHashMap<>();

    /** A sender may have taken one just before it was given up, so each stays open for another period. */
    private final List<Link> unused = new ArrayList<>();

    private final Link watched;
    private volatile boolean closed;

    /**
     * @param dialWatched is given what to run when that link's connection ends
     * @param accepted the peer's own connection for a service, if that is used both ways
     */
    PeerLinks(
            HostAndPort address,
            Function<Runnable, Link> dialWatched,
            Function<Service, @Nullable PeerConnection> accepted) {
        this.address = address;
        this.accepted = accepted;
        this.watched = dialWatched.apply(this::reset);
        links.put(Service.WATCHED, watched);
    }

    HostAndPort address() {
        return address;
    }

    /** Null if there is none yet, and the peer is known to be down. */
    @Nullable
    Link use(Service service) {
        Link link = links.get(service);
        if (link == null) {
            return dial(service);
        }
        link.markUsed();
        return link;
    }

    @Override
    public boolean isConnected() {
        for (Link link : links.values()) {
            if (link.isDown()) {
                return false;
            }
        }
        return watched.isConnected();
    }

    boolean leadsToStranger() {
        return links.values().stream().anyMatch(Link::leadsToStranger);
    }

    void seenAt(String announced) {
        links.values().forEach(link -> link.peerSeen(announced));
    }

    @Override
    public boolean hasOpenCalls() {
        return links.values().stream().anyMatch(Link::hasOpenCalls)
                || acceptedConnections().anyMatch(PeerConnection::hasOpenCalls);
    }

    @Override
    public void reset() {
        if (!closed) {
            links.values().forEach(Link::reset);
            acceptedConnections().forEach(PeerConnection::close);
        }
    }

    /** A link that is used both ways stays, since the peer may be calling on it. */
    synchronized void closeUnused() {
        List<Link> quiet = unused.stream().filter(link -> !link.hasOpenCalls()).toList();
        quiet.forEach(Link::closeSoon);
        unused.removeAll(quiet);
        links.forEach((service, link) -> {
            if (!link.takeUsed() && service != Service.WATCHED && !service.isTwoWay() && !link.hasOpenCalls()) {
                links.remove(service);
                unused.add(link);
            }
        });
    }

    void close() {
        List<Link> all;
        synchronized (this) {
            closed = true;
            all = Stream.concat(links.values().stream(), unused.stream()).toList();
        }
        all.forEach(Link::close);
    }

    private synchronized @Nullable Link dial(Service service) {
        return closed || watched.isDown() ? null : links.computeIfAbsent(service, watched::another);
    }

    private Stream<PeerConnection> acceptedConnections() {
        return Stream.of(Service.values())
                .filter(Service::isTwoWay)
                .flatMap(service -> Stream.ofNullable(accepted.apply(service)));
    }
}
