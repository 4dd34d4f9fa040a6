package io.tallyhouse.transport;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.tallyhouse.model.ClusterSecret;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiConsumer;

/** The transport over TCP. Each node dials every peer once for each service, and is answered on that connection. */
public final class NettyTransport implements Transport, AutoCloseable {
    private record Peer(HostAndPort address, Map<Service, Link> links) {
        void close() {
            links.values().forEach(Link::close);
        }
    }

    private final String self;
    private final long run = new SecureRandom().nextLong();
    private final ClusterSecret secret;
    private final Tls tls;
    private final IoThreads threads = new IoThreads();
    private final Executor selfThread = threads.next();
    private final Handlers handlers = new Handlers();
    private final Map<String, Peer> peers = new ConcurrentHashMap<>();
    /**
     * By node. Raft's messages between two nodes use one connection both ways, the one that the lesser id dialled, so
     * that TCP's acknowledgements ride on them and need no packets of their own.
     */
    private final Map<String, Connection> twoWay = new ConcurrentHashMap<>();

    private final Channel listener;

    /** Without TLS. */
    public NettyTransport(String self, InetSocketAddress listenAddress, ClusterSecret secret) throws IOException {
        this(self, listenAddress, secret, Tls.NONE);
    }

    /** Starts listening; port 0 picks a free one. */
    public NettyTransport(String self, InetSocketAddress listenAddress, ClusterSecret secret, Tls tls)
            throws IOException {
        this.tls = tls;
        this.self = self;
        this.secret = secret;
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
    }

    public int port() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    /** Sets whom to dial: {@code host:port} by node id. Connections to peers that have not moved are kept. */
    public synchronized void setPeers(Map<String, String> addresses) {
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

    /** The other nodes that it dials. */
    public List<String> peers() {
        return List.copyOf(peers.keySet());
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
        Calls.checkSize(message);
        Link link = linksTo(node).get(service);
        if (link != null) {
            link.send(message, service == Service.RAFT ? twoWay.get(node) : null);
        } else if (node.equals(self)) {
            runHere(() -> handlers.deliver(self, service, message));
        }
    }

    @Override
    public CompletableFuture<ByteString> call(String node, Service service, ByteString request, Duration timeout) {
        Calls.checkSize(request);
        CompletableFuture<ByteString> reply = Calls.replyWithin(timeout, node);
        Link link = linksTo(node).get(service);
        if (link != null) {
            link.call(request, reply);
        } else if (!node.equals(self)
                || !runHere(
                        () -> handlers.answer(self, service, request, reply::complete, reply::completeExceptionally))) {
            reply.completeExceptionally(Calls.unreachable(node));
        }
        return reply;
    }

    @Override
    public boolean isConnected(String node) {
        Map<Service, Link> links = linksTo(node);
        for (Link link : links.values()) {
            if (!link.isConnected()) {
                return false;
            }
        }
        return !links.isEmpty() || node.equals(self);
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

    private Map<Service, Link> linksTo(String node) {
        Peer peer = peers.get(node);
        return peer == null ? Map.of() : peer.links();
    }

    private Peer dial(String node, HostAndPort address) {
        Map<Service, Link> links = new EnumMap<>(Service.class);
        for (Service service : Service.values()) {
            Runnable onEnd = service == Service.WATCHED ? () -> resetLinks(node, address) : () -> {};
            links.put(service, new Link(node, address, service, this::handshake, handlers, onEnd, tls, threads));
        }
        return new Peer(address, links);
    }

    private void resetLinks(String node, HostAndPort address) {
        Peer peer = peers.get(node);
        if (peer != null && peer.address().equals(address)) {
            peer.links().values().forEach(Link::reset);
        }
    }

    private void accept(Channel channel) {
        tls.securePeer(channel);
        channel.pipeline()
                .addLast(new AcceptedConnection(
                        channel.eventLoop(),
                        threads,
                        handshake(),
                        handlers,
                        connection -> authenticated(connection, channel)));
    }

    private void authenticated(AcceptedConnection connection, Channel channel) {
        String node = connection.peer();
        linksTo(node).values().forEach(Link::peerSeen);
        if (connection.service() == Service.RAFT && node.compareTo(self) < 0) {
            twoWay.put(node, connection);
            var _ = channel.closeFuture().addListener(_ -> twoWay.remove(node, connection));
        }
    }

    private Handshake handshake() {
        return new Handshake(self, run, secret);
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
