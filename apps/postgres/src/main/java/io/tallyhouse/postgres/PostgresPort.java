package io.tallyhouse.postgres;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.model.upgrade.Gate;
import io.tallyhouse.postgres.session.CancelKeys;
import io.tallyhouse.postgres.session.PgConversation;
import io.tallyhouse.postgres.session.PortContext;
import io.tallyhouse.postgres.session.PortMemory;
import io.tallyhouse.postgres.wire.PgSocket;
import io.tallyhouse.query.service.DirectRoute;
import io.tallyhouse.query.service.FairConnections;
import io.tallyhouse.runtime.Scheduling;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.transport.ClientSockets;
import io.tallyhouse.transport.Tls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * PostgreSQL's wire protocol, with DuckDB's SQL. It is a client of the HTTP routes that acts with its caller's own
 * credential, so roles, revocation and limits are checked in one place.
 */
public final class PostgresPort implements AutoCloseable {
    private static final int NETWORK_THREADS = 2;
    private static final long LAST_REPLIES_SECONDS = 3;

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final EventLoopGroup network = new MultiThreadIoEventLoopGroup(
            NETWORK_THREADS,
            Scheduling.PATIENT.threads(new DefaultThreadFactory("postgres", true)),
            NioIoHandler.newFactory());
    private final Channel listener;

    public PostgresPort(
            InetSocketAddress address,
            Tallyhouse house,
            DirectRoute direct,
            Gate gate,
            Tls tls,
            ClientSockets sockets,
            Settings settings)
            throws IOException {
        PortContext context = new PortContext(
                house,
                direct,
                gate,
                tls,
                new FairConnections(settings.get(PostgresSettings.MAX_CONNECTIONS)),
                new PortMemory(settings.get(PostgresSettings.MEMORY_BYTES)),
                new CancelKeys());
        ChannelFuture bound = new ServerBootstrap()
                .group(network)
                .channel(NioServerSocketChannel.class)
                .handler(sockets.doorOf(context.connections()))
                .childOption(ChannelOption.AUTO_READ, false)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        PgSocket socket = new PgSocket(channel);
                        channel.pipeline().addLast(socket);
                        context.connections().opened(channel);
                        threads.execute(new PgConversation(socket, context));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        listener = bound.channel();
        if (!bound.isSuccess()) {
            close();
            throw new IOException(
                    "cannot listen on %s: %s".formatted(address, bound.cause().getMessage()), bound.cause());
        }
    }

    /** A write outlives its connection, so each client is told that its outcome is unknown before that ends. */
    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        threads.shutdownNow();
        try {
            var _ = threads.awaitTermination(LAST_REPLIES_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        var _ = network.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
}
