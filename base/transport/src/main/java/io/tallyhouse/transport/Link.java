package io.tallyhouse.transport;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one service's connection to one peer open. A virtual thread dials, because resolving a name blocks. */
final class Link {
    private static final Logger LOG = LoggerFactory.getLogger(Link.class);
    private static final long FIRST_RETRY_MS = 20;
    private static final long SLOWEST_RETRY_MS = 500;

    private final String peer;
    private final HostAndPort given;
    private final Service service;
    private final Side side;
    private final Runnable onEnd;
    private final Tls tls;
    private final IoThreads threads;
    private final EventLoop thread;
    private final Bootstrap bootstrap;
    private final Semaphore retryNow = new Semaphore(0);
    private final Thread dialler;
    private volatile @Nullable DialledConnection usable;
    private volatile boolean connected;
    private volatile boolean leadsToStranger;
    private volatile boolean used = true;
    /** Where the peer last said that it is. It differs from the given address while the peer is being moved. */
    private volatile HostAndPort announced;

    private volatile HostAndPort address;
    private volatile String lastLogged = "";

    /** The watched link. */
    Link(String peer, HostAndPort address, Side side, Runnable onEnd, Tls tls, IoThreads threads) {
        this(peer, address, address, Service.WATCHED, side, onEnd, tls, threads);
    }

    private Link(
            String peer,
            HostAndPort given,
            HostAndPort address,
            Service service,
            Side side,
            Runnable onEnd,
            Tls tls,
            IoThreads threads) {
        this.threads = threads;
        this.onEnd = onEnd;
        this.tls = tls;
        this.peer = peer;
        this.given = given;
        this.announced = address;
        this.address = address;
        this.service = service;
        this.side = side;
        this.thread = threads.reservedFor(service).orElseGet(threads::next);
        this.bootstrap = threads.dialler(thread);
        // The peer is not yet known to be down, so messages may wait for the first attempt.
        DialledConnection first = newConnection();
        this.usable = first;
        this.dialler = Thread.ofVirtual().name("dial-" + peer).unstarted(() -> keepConnected(first));
        dialler.start();
    }

    /**
     * Null while the peer is known to be down. Otherwise {@code preferred}, a connection that was accepted, if that leads
     * to the same process as this link's own.
     */
    @Nullable
    PeerConnection connection(@Nullable PeerConnection preferred) {
        PeerConnection own = usable;
        return own != null
                        && preferred != null
                        && own.isAuthenticated()
                        && preferred.handshake().peerRun() == own.handshake().peerRun()
                ? preferred
                : own;
    }

    /** A link to the same peer, which first tries the address that this one is using. */
    Link another(Service other) {
        return new Link(peer, given, address, other, side, () -> {}, tls, threads);
    }

    boolean isDown() {
        return usable == null;
    }

    boolean hasOpenCalls() {
        PeerConnection connection = usable;
        return connection != null && connection.hasOpenCalls();
    }

    void markUsed() {
        if (!used) {
            used = true;
        }
    }

    /** Whether it has been used since the last call. */
    boolean takeUsed() {
        boolean was = used;
        used = false;
        return was;
    }

    boolean isConnected() {
        return connected;
    }

    boolean leadsToStranger() {
        return leadsToStranger;
    }

    void peerSeen(String at) {
        announced = at.isEmpty() ? given : HostAndPort.fromString(at);
        if (!connected) {
            retryNow.release();
        }
    }

    /** Ends the present connection, and dials again. */
    void reset() {
        PeerConnection connection = usable;
        if (connection != null) {
            connection.close();
        }
    }

    void closeSoon() {
        dialler.interrupt();
    }

    void close() {
        closeSoon();
        // The I/O thread must outlive the dialler, unless a name server holds that up.
        Uninterruptibles.joinUninterruptibly(dialler, 1, TimeUnit.SECONDS);
    }

    private DialledConnection newConnection() {
        return new DialledConnection(thread, side, peer, service, connection -> {
            usable = connection;
            connected = true;
            leadsToStranger = false;
            logChange("connected");
        });
    }

    private void keepConnected(DialledConnection first) {
        long retryMs = FIRST_RETRY_MS;
        try {
            for (DialledConnection connection = first; ; connection = newConnection()) {
                boolean worked = tryToUse(connection);
                retryMs = worked ? FIRST_RETRY_MS : Math.min(2 * retryMs, SLOWEST_RETRY_MS);
                if (retryNow.tryAcquire(retryMs, TimeUnit.MILLISECONDS)) {
                    retryNow.drainPermits();
                }
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    /** Nothing but its closing may end a link. */
    private boolean tryToUse(DialledConnection connection) throws InterruptedException {
        try {
            return useUntilClosed(connection);
        } catch (RuntimeException | Error problem) {
            ended(connection);
            logChange("unreachable: " + Throwables.getRootCause(problem).getMessage());
            return false;
        }
    }

    private void ended(DialledConnection connection) {
        usable = null;
        connected = false;
        connection.end();
    }

    private boolean useUntilClosed(DialledConnection connection) throws InterruptedException {
        ChannelFuture dial = bootstrap
                .clone()
                .handler(pipeline(connection))
                .connect(new InetSocketAddress(address.getHost(), address.getPort()));
        Channel channel = dial.channel();
        CompletableFuture<String> endReason = new CompletableFuture<>();
        var _ = channel.closeFuture().addListener(_ -> {
            ended(connection);
            endReason.complete(connection.endReason());
            if (connection.isAuthenticated()) {
                onEnd.run();
            }
        });
        try {
            if (dial.await().isSuccess()) {
                var _ = channel.closeFuture().await();
            }
        } finally {
            // A dial that got no socket has a stand-in, which cannot be closed.
            if (channel.isOpen()) {
                var _ = channel.close();
            }
        }
        ended(connection);
        logChange("unreachable: "
                + (dial.isSuccess() ? endReason.join() : dial.cause().getMessage()));
        leadsToStranger = connection.metStranger();
        if (!dial.isSuccess()) {
            address = address.equals(given) ? announced : given;
        }
        return connection.isAuthenticated();
    }

    private ChannelInitializer<Channel> pipeline(DialledConnection connection) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                tls.secureDialled(channel, address);
                channel.pipeline().addLast(connection);
            }
        };
    }

    // One service speaks for all, as they share their fate.
    private void logChange(String state) {
        if (service == Service.WATCHED && !state.equals(lastLogged)) {
            lastLogged = state;
            LOG.info("Node {} at {} is {}", peer, address, state);
        }
    }
}
