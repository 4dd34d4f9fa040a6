package io.tallyhouse.s3;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tallyhouse.admission.Admission;
import io.tallyhouse.model.access.Permits;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.RenderedObjects;
import io.tallyhouse.model.store.UploadReceipts;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.s3.auth.Authenticator;
import io.tallyhouse.s3.auth.SignedCredentials;
import io.tallyhouse.s3.http.S3ChannelInitializer;
import io.tallyhouse.transport.Tls;
import java.net.InetSocketAddress;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/** Serves an {@link ObjectStore} to tenants by the S3 protocol. It keeps no state, so any node can take any call. */
public final class S3Server implements AutoCloseable {
    private static final int CORES_PER_EVENT_LOOP = 4;

    private final EventLoopGroup eventLoops;
    private final Channel listener;

    private S3Server(EventLoopGroup eventLoops, Channel listener) {
        this.eventLoops = eventLoops;
        this.listener = listener;
    }

    public static S3Server start(
            InetSocketAddress address,
            Tls tls,
            ObjectStore store,
            RenderedObjects rendered,
            SignedCredentials credentials,
            Permits permits,
            UploadReceipts receipts,
            Admission admission,
            Settings settings,
            InstantSource clock,
            MeterRegistry meters) {
        S3Dispatcher dispatcher = new S3Dispatcher(
                new Authenticator(credentials, permits, clock), store, rendered, receipts, admission, settings, meters);
        S3ChannelInitializer acceptor = new S3ChannelInitializer(tls, dispatcher, admission, settings, meters);
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(
                Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_EVENT_LOOP),
                new DefaultThreadFactory("s3-io"),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
        ChannelFuture bound = new ServerBootstrap()
                .group(eventLoops)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(acceptor)
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            stop(eventLoops);
            throw new IllegalStateException("cannot serve S3 on " + address, bound.cause());
        }
        return new S3Server(eventLoops, bound.channel());
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) listener.localAddress();
    }

    /** Drops every connection. Clients resend what was under way to another node. */
    @Override
    public void close() {
        stop(eventLoops);
    }

    private static void stop(EventLoopGroup eventLoops) {
        var _ = eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
