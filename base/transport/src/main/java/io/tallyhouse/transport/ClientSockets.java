package io.tallyhouse.transport;

import com.google.common.util.concurrent.RateLimiter;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an eighth of a node's file descriptors from its clients, on all ports together, so that it can always open its
 * files and reach its peers. When the rest are in use, a new connection closes one of whoever holds most. Thread-safe.
 */
public final class ClientSockets {
    private static final Logger LOG = LoggerFactory.getLogger(ClientSockets.class);
    private static final int RESERVED_PART = 8;

    /** Counting the process's descriptors takes a look at each, so it is done this often while a reserve's worth is accepted. */
    private static final int COUNTS_PER_RESERVE = 8;

    /** One port's connections. */
    public interface Port {
        /** How many the holder has that {@link #closeOne} would take from. */
        int mostOfOneHolder();

        void closeOne();
    }

    private final List<Port> ports = new CopyOnWriteArrayList<>();
    private final AtomicInteger sockets = new AtomicInteger();
    private final RateLimiter warnings = RateLimiter.create(1.0 / 60);
    private final LongSupplier openDescriptors;
    private final long limit;
    private final long reserve;
    private long otherDescriptors;
    private long acceptsUntilCount;

    public ClientSockets(long limit, LongSupplier openDescriptors) {
        this.limit = limit;
        this.reserve = limit / RESERVED_PART;
        this.openDescriptors = openDescriptors;
    }

    public static ClientSockets ofThisProcess() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? new ClientSockets(system.getMaxFileDescriptorCount(), system::getOpenFileDescriptorCount)
                : new ClientSockets(Integer.MAX_VALUE, () -> 0);
    }

    /** The first handler for the port's listening socket. It counts there, since a flood outruns the threads behind it. */
    public ChannelHandler doorOf(Port port) {
        ports.add(port);
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object accepted) {
                Channel channel = (Channel) accepted;
                if (makeRoom()) {
                    sockets.incrementAndGet();
                    var _ = channel.closeFuture().addListener(_ -> sockets.decrementAndGet());
                    context.fireChannelRead(channel);
                } else {
                    channel.unsafe().closeForcibly();
                }
            }
        };
    }

    /** False if the newcomer must go too, because closing others has not kept up. */
    private boolean makeRoom() {
        long free = freeDescriptors();
        if (free >= reserve) {
            return true;
        }
        if (warnings.tryAcquire()) {
            LOG.warn("Closing clients' connections, since few of the {} file descriptors are left", limit);
        }
        closeOne();
        if (free < reserve - reserve / 4) {
            closeOne();
        }
        return free >= reserve / 2;
    }

    private void closeOne() {
        ports.stream().max(Comparator.comparingInt(Port::mostOfOneHolder)).ifPresent(Port::closeOne);
    }

    private synchronized long freeDescriptors() {
        if (acceptsUntilCount-- <= 0) {
            acceptsUntilCount = reserve / COUNTS_PER_RESERVE;
            try {
                long open = openDescriptors.getAsLong();
                otherDescriptors = Math.max(0, open - sockets.get());
            } catch (InternalError noneToCountWith) {
                otherDescriptors = limit - sockets.get();
            }
        }
        return limit - otherDescriptors - sockets.get();
    }
}
