package io.tallyhouse.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.concurrent.Future;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The transport's event loops, and sockets that run on them. */
final class IoThreads implements AutoCloseable {

    private static final int CONNECT_TIMEOUT_MS = 1_000;
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(256 << 10, 1 << 20);

    private final EventLoopGroup group =
            EventLoops.start("transport", Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 6));
    private final EventLoopGroup raft = EventLoops.start("raft", 1);
    private final EventLoopGroup storeWrites = EventLoops.start("store-relay", 1);

    private final ChannelFactory<? extends Channel> sockets;

    IoThreads(ChannelFactory<? extends Channel> sockets) {
        this.sockets = sockets;
    }

    EventLoop next() {
        return group.next();
    }

    /** All connections of such a service share one thread, which can then run its protocol too, with no hand-over. */
    Optional<EventLoop> reservedFor(Service service) {
        return switch (service) {
            case RAFT -> Optional.of(raft.next());
            case STORE_WRITES -> Optional.of(storeWrites.next());
            default -> Optional.empty();
        };
    }

    Bootstrap dialler(EventLoop thread) {
        return new Bootstrap()
                .group(thread)
                .channelFactory(sockets)
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK);
    }

    ServerBootstrap acceptor() {
        return new ServerBootstrap()
                .group(group)
                .channel(EventLoops.listeningSocket())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK);
    }

    @Override
    public void close() {
        Stream.of(group, raft, storeWrites)
                .map(threads -> threads.shutdownGracefully(0, 2, TimeUnit.SECONDS))
                .toList()
                .forEach(Future::awaitUninterruptibly);
    }
}
