package io.tallyhouse.bench.http;

import com.google.common.collect.Streams;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tallyhouse.runtime.Scheduling;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;

/**
 * Sends each request once, without waiting, over kept connections. The Java client would resend, which hides what a
 * benchmark must count.
 */
public final class Driver implements AutoCloseable {
    /** A request that has waited this long, for a connection or for its reply, is given up. */
    public static final Duration PATIENCE = Duration.ofSeconds(30);

    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final int CONNECTIONS_PER_NODE = 512;

    private final int threads;
    private final int connectionsPerNode;
    private final EventLoopGroup apiThreads;
    /** Real writers are programs of their own, so one's commit never waits for a thousand others' uploads to be sent. */
    private final EventLoopGroup storeThreads;

    private final Map<URI, List<Lane>> lanes = new ConcurrentHashMap<>();
    private final Map<URI, List<Lane>> followUpLanes = new ConcurrentHashMap<>();
    private final SSLContext trust;
    private final Duration longestQueueing;

    /** For timed requests to both ports of that many nodes, with which it shares this machine. */
    public static Driver besideNodes(SSLContext trust, int nodes) {
        return timed(trust, CORES / 8, affordableConnections(nodes, 0.5));
    }

    /** The same where the generator may have the machine to itself, and can spend cores on sending bursts quickly. */
    public static Driver apartFromNodes(SSLContext trust, int nodes) {
        return timed(trust, CORES / 2, affordableConnections(nodes, 0.5));
    }

    /** For other timed requests, which should not queue in the generator behind the main load's bursts. */
    public static Driver secondary(SSLContext trust, int nodes) {
        return timed(trust, CORES / 8, affordableConnections(nodes, 0.15));
    }

    private static Driver timed(SSLContext trust, int threads, int connectionsPerNode) {
        return new Driver(trust, Math.clamp(threads, 1, 4), Scheduling.PROMPT, PATIENCE, connectionsPerNode);
    }

    /** @param longestQueueing a request that has had no connection for this long is not sent */
    public Driver(SSLContext trust, int threads, Scheduling scheduling, Duration longestQueueing) {
        this(trust, threads, scheduling, longestQueueing, CONNECTIONS_PER_NODE);
    }

    private Driver(
            SSLContext trust, int threads, Scheduling scheduling, Duration longestQueueing, int connectionsPerNode) {
        this.connectionsPerNode = connectionsPerNode;
        this.trust = trust;
        this.threads = threads;
        this.longestQueueing = longestQueueing;
        this.apiThreads = start("api-driver", threads, scheduling);
        this.storeThreads = start("store-driver", threads, scheduling);
    }

    /** The request is built on a driver thread, and the future completes on it, so neither may block. */
    public CompletableFuture<Reply> send(URI node, String tenant, Supplier<ByteBuf> request) {
        return sendOn(lanes, apiThreads, node, tenant, request);
    }

    /** For a client that would still have the connection of its last request, and so never waits behind newcomers for one. */
    public CompletableFuture<Reply> followUp(URI node, String tenant, Supplier<ByteBuf> request) {
        return sendOn(followUpLanes, apiThreads, node, tenant, request);
    }

    CompletableFuture<Reply> sendToStore(URI front, String tenant, Supplier<ByteBuf> request) {
        return sendOn(lanes, storeThreads, front, tenant, request);
    }

    private static EventLoopGroup start(String name, int threads, Scheduling scheduling) {
        return new MultiThreadIoEventLoopGroup(
                threads, scheduling.threads(new DefaultThreadFactory(name, true)), NioIoHandler.newFactory());
    }

    private CompletableFuture<Reply> sendOn(
            Map<URI, List<Lane>> pool, EventLoopGroup group, URI node, String tenant, Supplier<ByteBuf> request) {
        return pool.computeIfAbsent(node, _ -> openLanes(group, node))
                .get(ThreadLocalRandom.current().nextInt(threads))
                .send(tenant, request);
    }

    public static InetSocketAddress addressOf(URI node) {
        int usualPort = node.getScheme().equals("https") ? 443 : 80;
        return new InetSocketAddress(node.getHost(), node.getPort() < 0 ? usualPort : node.getPort());
    }

    /** Overload opens every connection that is allowed, and a process with no descriptor left cannot even report. */
    private static int affordableConnections(int nodes, double shareOfDescriptors) {
        UnixOperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
        long free = system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount();
        return Math.clamp((long) (free * shareOfDescriptors) / (2L * nodes), 1, CONNECTIONS_PER_NODE);
    }

    private List<Lane> openLanes(EventLoopGroup group, URI node) {
        boolean secure = node.getScheme().equals("https");
        Bootstrap dialler = new Bootstrap()
                .channel(NioSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true)
                .remoteAddress(addressOf(node));
        return Streams.stream(group)
                .map(thread -> new Lane(
                        (EventLoop) thread,
                        dialler,
                        () -> secure ? Optional.of(encryption(node)) : Optional.empty(),
                        Math.max(1, connectionsPerNode / threads),
                        longestQueueing))
                .toList();
    }

    private SslHandler encryption(URI node) {
        SSLEngine engine = trust.createSSLEngine(node.getHost(), node.getPort());
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        engine.setSSLParameters(parameters);
        return new SslHandler(engine);
    }

    @Override
    public void close() {
        for (EventLoopGroup group : List.of(storeThreads, apiThreads)) {
            var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }
}
