package io.tallyhouse.transport;

import com.google.common.collect.Iterables;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.locks.LockSupport;

/** Event loops and the sockets that suit them: Linux's epoll where it is available, and otherwise the JDK's. */
public final class EventLoops {
    private static final boolean EPOLL = Epoll.isAvailable();

    private EventLoops() {}

    public static EventLoopGroup start(String name, int count) {
        return new MultiThreadIoEventLoopGroup(
                count,
                new DefaultThreadFactory(name, true),
                EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    public static Class<? extends ServerChannel> listeningSocket() {
        return EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    static Class<? extends SocketChannel> diallingSocket() {
        return EPOLL ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    /** Experiment: the loops that clients' sockets, and perhaps peers', share. */
    public static final class Shared {
        public static final EventLoopGroup LOOPS = new MultiThreadIoEventLoopGroup(
                Integer.getInteger("x.loops", 4),
                new DefaultThreadFactory("http", true),
                executor -> new Ticking(EpollIoHandler.newFactory().newHandler(executor)));

        private Shared() {}

        public static EventLoop get(int index) {
            return (EventLoop) Iterables.get(LOOPS, index);
        }
    }

    /** Experiment: a loop that has just worked sleeps until its next tick, and nothing wakes it meanwhile. */
    private static final class Ticking implements IoHandler {
        private static final long TICK_NANOS = 1000L * Integer.getInteger("x.tick", 0);
        private final IoHandler io;
        private long nextNanos = System.nanoTime();

        Ticking(IoHandler io) {
            this.io = io;
        }

        @Override
        public int run(IoHandlerContext context) {
            if (TICK_NANOS == 0 || !context.canBlock()) {
                return io.run(context);
            }
            LockSupport.parkNanos(nextNanos - System.nanoTime());
            long startNanos = System.nanoTime();
            int events = io.run(context);
            nextNanos = startNanos + (events > 0 ? TICK_NANOS : 0);
            return events;
        }

        @Override
        public void initialize() {
            io.initialize();
        }

        @Override
        public void prepareToDestroy() {
            io.prepareToDestroy();
        }

        @Override
        public void destroy() {
            io.destroy();
        }

        @Override
        public IoRegistration register(IoHandle handle) throws Exception {
            return io.register(handle);
        }

        @Override
        public void wakeup() {
            io.wakeup();
        }

        @Override
        public boolean isCompatible(Class<? extends IoHandle> type) {
            return io.isCompatible(type);
        }
    }
}
