package io.tallyhouse.gateway.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tallyhouse.transport.Tls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** HTTP/1.1 on a few network threads. */
public final class HttpServer implements AutoCloseable {
    /** Room for a filter with a long list of values. */
    private static final int MAX_URL_BYTES = 64 << 10;

    private static final int MAX_HEADER_BYTES = 16 << 10;
    private static final int BACKLOG = 4096;
    private static final int CORES_PER_NETWORK_THREAD = 3;
    private static final long DRAIN_SECONDS = 2;

    private final EventLoopGroup network = new MultiThreadIoEventLoopGroup(
            Math.clamp(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_NETWORK_THREAD), 1, 12),
            new DefaultThreadFactory("http", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    private final Answers answers;
    private final Channel listener;

    public HttpServer(InetSocketAddress address, Tls tls, Dispatcher dispatcher, Duration idle, int maxConnections) {
        answers = dispatcher.answers();
        OpenConnections open = new OpenConnections(maxConnections);
        HttpDecoderConfig limits = new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_URL_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(MAX_URL_BYTES);
        ChannelFuture bound = new ServerBootstrap()
                .group(network)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_BACKLOG, BACKLOG)
                .option(ChannelOption.SO_REUSEADDR, true)
                // One read a turn, so that a long body holds up its thread's other connections only briefly.
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(1))
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        tls.secureClient(channel);
                        channel.pipeline()
                                .addLast(
                                        new HttpServerCodec(limits),
                                        new HttpConnection(
                                                dispatcher,
                                                new ConnectionAccount(channel, open, dispatcher.newSeat(), idle)));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            stopNetwork();
            throw new UncheckedIOException(
                    "cannot listen on " + address + ": " + bound.cause().getMessage(), new IOException(bound.cause()));
        }
        listener = bound.channel();
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) listener.localAddress();
    }

    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        answers.drain();
        // A loop that stops closes its sockets before it runs its tasks, among which the last replies may wait.
        network.forEach(loop -> loop.submit(() -> {}).awaitUninterruptibly(DRAIN_SECONDS, TimeUnit.SECONDS));
        stopNetwork();
    }

    private void stopNetwork() {
        network.shutdownGracefully(0, DRAIN_SECONDS, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
