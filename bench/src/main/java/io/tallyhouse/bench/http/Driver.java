package io.tallyhouse.bench.http;

import com.google.common.collect.Streams;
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
import io.tallyhouse.model.Scheduling;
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

    private static final int CONNECTIONS_PER_NODE = 512;

    private final int threads;
    private final EventLoopGroup group;
    private final Map<URI, List<Lane>> lanes = new ConcurrentHashMap<>();
    private final SSLContext trust;
    private final Duration longestQueueing;

    public Driver(SSLContext trust) {
        this(trust, Math.clamp(Runtime.getRuntime().availableProcessors() / 8, 1, 4), Scheduling.PROMPT, PATIENCE);
    }

    /** @param longestQueueing a request that has had no connection for this long is not sent */
    public Driver(SSLContext trust, int threads, Scheduling scheduling, Duration longestQueueing) {
        this.trust = trust;
        this.threads = threads;
        this.longestQueueing = longestQueueing;
        this.group = new MultiThreadIoEventLoopGroup(
                threads, scheduling.threads(new DefaultThreadFactory("driver", true)), NioIoHandler.newFactory());
    }

    /** The request is built on a driver thread, and the future completes on it, so neither may block. */
    public CompletableFuture<Reply> send(URI node, Supplier<ByteBuf> request) {
        return lanes.computeIfAbsent(node, this::openLanes)
                .get(ThreadLocalRandom.current().nextInt(threads))
                .send(request);
    }

    private List<Lane> openLanes(URI node) {
        boolean secure = node.getScheme().equals("https");
        int usualPort = secure ? 443 : 80;
        Bootstrap dialler = new Bootstrap()
                .channel(NioSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true)
                .remoteAddress(new InetSocketAddress(node.getHost(), node.getPort() < 0 ? usualPort : node.getPort()));
        return Streams.stream(group)
                .map(thread -> new Lane(
                        (EventLoop) thread,
                        dialler,
                        () -> secure ? Optional.of(encryption(node)) : Optional.empty(),
                        CONNECTIONS_PER_NODE / threads,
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
        var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
