package io.tallyhouse.http;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.concurrent.EventExecutor;
import io.tallyhouse.transport.ClientSockets;
import io.tallyhouse.transport.EventLoops;
import io.tallyhouse.transport.Tls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** HTTP/1.1 for all of a node's ports, on a few event loops. */
public final class HttpServer implements AutoCloseable {
    private static final int MAX_HEADER_BYTES = 16 << 10;
    private static final int MAX_PIECE_BYTES = 64 << 10;

    /** Enough for the head and the body of a small write, which then take one read. */
    private static final int LEAST_READ_BYTES = 8 << 10;

    private static final int BACKLOG = 4096;
    private static final int CORES_PER_LOOP = 3;

    /** Half of the time that {@code down} and the systemd unit give a node before they kill it. */
    private static final Duration DRAIN = Duration.ofSeconds(15);

    private static final Duration TIME_TO_REFUSE = Duration.ofSeconds(3);
    private static final Duration DRAIN_POLL = Duration.ofMillis(5);

    /** Accepting has a thread of its own, so that a new client is not kept waiting by a busy loop. */
    private final EventLoopGroup acceptor = EventLoops.start("http-accept", 1);

    /** Each port has its own, so that a commit or a head never waits on its loop behind a burst of uploads. */
    private final List<EventLoopGroup> loopsOfPorts = new CopyOnWriteArrayList<>();

    private final Tls tls;
    private final ClientSockets sockets;
    private final List<HttpPort> ports = new CopyOnWriteArrayList<>();

    private volatile BooleanSupplier unwell = () -> false;

    public HttpServer(Tls tls, ClientSockets sockets) {
        this.sockets = sockets;
        this.tls = tls;
    }

    /** While the condition holds, and during a stop, replies ask clients to use another node. It must be cheap. */
    public void askToBeAvoidedWhile(BooleanSupplier condition) {
        unwell = condition;
    }

    /** @param sessions gives each new connection its session */
    public HttpPort listen(InetSocketAddress address, PortLimits limits, Supplier<HttpSession> sessions) {
        OpenConnections open = new OpenConnections(limits.maxConnections(), () -> unwell.getAsBoolean());
        HttpDecoderConfig decoding = new HttpDecoderConfig()
                .setMaxInitialLineLength(limits.maxLineBytes())
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(MAX_PIECE_BYTES);
        EventLoopGroup loops = EventLoops.start(
                "http", Math.clamp(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_LOOP), 2, 12));
        loopsOfPorts.add(loops);
        Map<EventExecutor, LoopBacklog> backlogs = Maps.toMap(loops, loop -> new LoopBacklog((EventLoop) loop));
        ChannelFuture bound = new ServerBootstrap()
                .group(acceptor, loops)
                .channel(EventLoops.listeningSocket())
                .handler(sockets.doorOf(open))
                .option(ChannelOption.SO_BACKLOG, BACKLOG)
                .option(ChannelOption.SO_REUSEADDR, true)
                // One read a turn, so that a long body holds up its loop's other connections only briefly.
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(LEAST_READ_BYTES, LEAST_READ_BYTES, MAX_PIECE_BYTES)
                                .maxMessagesPerRead(1))
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        tls.secureClient(channel);
                        channel.pipeline()
                                .addLast(
                                        new HttpServerCodec(decoding),
                                        new HttpConnection(
                                                channel,
                                                requireNonNull(backlogs.get(channel.eventLoop())),
                                                limits,
                                                open,
                                                sessions.get()));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new UncheckedIOException(
                    "cannot listen on " + address + ": " + bound.cause().getMessage(), new IOException(bound.cause()));
        }
        HttpPort port = new HttpPort(bound.channel(), loops, open);
        ports.add(port);
        return port;
    }

    /** Takes no more connections, and lets the requests in progress finish before it closes the others. */
    @Override
    public void close() {
        ports.forEach(port -> port.beginStop(DRAIN.minus(TIME_TO_REFUSE)));
        Stopwatch waited = Stopwatch.createStarted();
        while (ports.stream().anyMatch(HttpPort::isBusy) && waited.elapsed().compareTo(DRAIN) < 0) {
            Uninterruptibles.sleepUninterruptibly(DRAIN_POLL);
        }
        ports.forEach(HttpPort::closeConnections);
        ports.clear();
        for (EventLoopGroup threads : Iterables.concat(List.of(acceptor), loopsOfPorts)) {
            threads.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }
}
