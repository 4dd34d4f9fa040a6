package io.tallyhouse.transport;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.runtime.Repeats;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The transport over TCP. Each node dials a peer once for each service that it uses, and is answered on that connection. A peer that only a third node reaches is reached through that one. */
public final class NettyTransport implements Transport, AutoCloseable {
    private record Lane(String node, Service service) {}

    private final String self;
    private final Side side;
    private final Tls tls;
    private final IoThreads threads;
    private final Executor selfThread;
    private final Handlers handlers = new Handlers();
    private final Map<String, PeerLinks> peers = new ConcurrentHashMap<>();
    private final Map<Lane, PeerConnection> acceptedTwoWay = new ConcurrentHashMap<>();
    private final Set<String> callersOfAnotherCluster = ConcurrentHashMap.newKeySet();
    private final Relay relay;
    private final Detours detours;
    private final Channel listener;
    private volatile Level level = Level.OLDEST;

    /** Without TLS. */
    public NettyTransport(String self, InetSocketAddress listenAddress, ClusterSecret secret) throws IOException {
        this(self, listenAddress, secret, Tls.NONE);
    }

    /** Starts listening; port 0 picks a free one. */
    public NettyTransport(String self, InetSocketAddress listenAddress, ClusterSecret secret, Tls tls)
            throws IOException {
        this(self, listenAddress, secret, tls, new IoThreads(EventLoops::newDiallingSocket));
    }

    NettyTransport(String self, InetSocketAddress listenAddress, ClusterSecret secret, Tls tls, IoThreads threads)
            throws IOException {
        this.threads = threads;
        this.selfThread = threads.next();
        this.tls = tls;
        this.self = self;
        this.relay = new Relay(self, handlers, this::connectionTo);
        this.detours = new Detours(relay, peers);
        this.side = new Side(new Side.Credentials(self, new SecureRandom().nextLong(), secret), handlers, relay);
        ChannelFuture bound = threads.acceptor()
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(channel);
                    }
                })
                .bind(listenAddress)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            threads.close();
            throw new IOException(
                    "cannot listen on %s: %s"
                            .formatted(listenAddress, bound.cause().getMessage()),
                    bound.cause());
        }
        this.listener = bound.channel();
        detours.tickOn(threads.next());
        closeUnusedLinksRegularly();
    }

    public int port() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    /** From now on, no node of another cluster is heard. */
    public void setCluster(String id) {
        side.credentials().cluster = id;
    }

    /** From now on, nothing passes to or from a node whose release cannot follow this level. */
    public void requireOfPeers(Level required) {
        side.credentials().requiredLevel = required;
    }

    /** Opens the gate for everything on this node that sends or stores. */
    public void setLevel(Level active) {
        level = active;
    }

    /** The peers that were of another cluster when they were last dialled. */
    List<String> strangers() {
        return List.copyOf(Maps.filterValues(peers, PeerLinks::leadsToStranger).keySet());
    }

    /**
     * The nodes of another cluster that this one finds itself among. Empty unless they are most of all the nodes that it
     * dials or that have called it, and it reaches none of its own.
     */
    public SortedSet<String> outnumberedBy() {
        SortedSet<String> strangers = new TreeSet<>(strangers());
        if (strangers.isEmpty() || peers().stream().anyMatch(this::isConnected)) {
            return new TreeSet<>();
        }
        Set<String> unlisted = Set.copyOf(Sets.difference(callersOfAnotherCluster, peers.keySet()));
        strangers.addAll(unlisted);
        return 2 * strangers.size() > peers.size() + unlisted.size() + 1 ? strangers : new TreeSet<>();
    }

    /**
     * Sets whom to dial: {@code host:port} by node id. Connections to peers that have not moved are kept. Where nothing
     * listens at a peer's address, the one that the peer gave when it last dialled this node is tried too.
     */
    public void setPeers(Map<String, String> addresses) {
        setPeers(AddressBook.of(addresses));
    }

    /** The same for a node that also has addresses from its map. */
    public synchronized void setPeers(AddressBook book) {
        side.credentials().addresses = book;
        Map<String, String> addresses = book.dialled();
        peers.forEach((node, peer) -> {
            String address = addresses.get(node);
            if (address == null || !HostAndPort.fromString(address).equals(peer.address())) {
                peers.remove(node);
                peer.close();
            }
        });
        addresses.forEach((node, address) -> {
            if (!node.equals(self) && !peers.containsKey(node)) {
                peers.put(node, dial(node, HostAndPort.fromString(address)));
            }
        });
    }

    /** How many peers it reaches only through a third node. */
    public int cutLinks() {
        return detours.cutLinks();
    }

    /** The other nodes that it dials. */
    public List<String> peers() {
        return List.copyOf(peers.keySet());
    }

    @Override
    public Level level() {
        return level;
    }

    @Override
    public String self() {
        return self;
    }

    @Override
    public void onMessage(Service service, BiConsumer<String, ByteString> handler) {
        handlers.onMessage(service, handler);
    }

    @Override
    public void onCall(Service service, CallHandler handler) {
        handlers.onCall(service, handler);
    }

    @Override
    public void send(String node, Service service, ByteString message) {
        CallFailures.checkSize(message);
        String via = detours.via(node);
        PeerConnection connection = connectionTo(node, service);
        if (via != null) {
            relay.send(
                    via,
                    service,
                    detours.envelope(node, Duration.ZERO).setPayload(message).build());
        } else if (connection != null) {
            connection.enqueue(new Frame(Frame.Kind.MESSAGE, 0, message));
        } else if (node.equals(self)) {
            runHere(() -> handlers.deliver(self, service, message));
        }
    }

    @Override
    public CompletableFuture<ByteString> call(String node, Service service, ByteString request, Duration timeout) {
        CallFailures.checkSize(request);
        String via = detours.via(node);
        if (via != null) {
            return relay.call(
                    via,
                    service,
                    detours.envelope(node, timeout).setPayload(request).build());
        }
        CompletableFuture<ByteString> reply = CallFailures.replyWithin(timeout, node);
        PeerConnection connection = connectionTo(node, service);
        if (connection != null) {
            connection.call(Frame.Kind.CALL, request, reply);
        } else if (!node.equals(self)
                || !runHere(
                        () -> handlers.answer(self, service, request, reply::complete, reply::completeExceptionally))) {
            reply.completeExceptionally(CallFailures.unreachable(node));
        }
        return reply;
    }

    @Override
    public boolean isConnected(String node) {
        PeerLinks peer = peers.get(node);
        return peer == null ? node.equals(self) : peer.isConnected() || detours.via(node) != null;
    }

    @Override
    public Optional<ScheduledExecutorService> threadOf(Service service) {
        return threads.reservedFor(service).map(thread -> thread);
    }

    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        setPeers(Map.of());
        threads.close();
    }

    private @Nullable PeerConnection connectionTo(String node, Service service) {
        PeerLinks peer = peers.get(node);
        Link link = peer == null ? null : peer.use(service);
        return link == null ? null : link.connection(accepted(node, service));
    }

    private @Nullable PeerConnection accepted(String node, Service service) {
        return service.isTwoWay() ? acceptedTwoWay.get(new Lane(node, service)) : null;
    }

    private PeerLinks dial(String node, HostAndPort address) {
        return new PeerLinks(
                address,
                onEnd -> new Link(node, address, side, onEnd, tls, threads),
                service -> accepted(node, service));
    }

    private void closeUnusedLinksRegularly() {
        Repeats.every(PeerLinks.UNUSED_AFTER, threads.next(), "close unused links", this::closeUnusedLinks);
    }

    void closeUnusedLinks() {
        peers.values().forEach(PeerLinks::closeUnused);
    }

    private void accept(Channel channel) {
        tls.securePeer(channel);
        AcceptedConnection accepted = new AcceptedConnection(
                channel.eventLoop(), threads, side, connection -> authenticated(connection, channel));
        channel.pipeline().addLast(accepted);
        var _ = channel.closeFuture().addListener(_ -> {
            if (accepted.metStranger()) {
                callersOfAnotherCluster.add(accepted.peer());
            }
        });
    }

    private void authenticated(AcceptedConnection connection, Channel channel) {
        String node = connection.peer();
        Optional.ofNullable(peers.get(node)).ifPresent(peer -> peer.seenAt(connection.peerAddress()));
        if (connection.service().isTwoWay() && node.compareTo(self) < 0) {
            Lane lane = new Lane(node, connection.service());
            acceptedTwoWay.put(lane, connection);
            var _ = channel.closeFuture().addListener(_ -> acceptedTwoWay.remove(lane, connection));
        }
    }

    // Never on the caller's stack, so that a handler cannot re-enter a caller that holds a lock.
    private boolean runHere(Runnable task) {
        try {
            selfThread.execute(task);
            return true;
        } catch (RejectedExecutionException closed) {
            return false;
        }
    }
}
