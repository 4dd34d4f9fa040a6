package io.tallyhouse.query.flight;

import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.query.service.FairConnections;
import io.tallyhouse.runtime.Scheduling;
import io.tallyhouse.transport.ClientSockets;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.arrow.flight.FlightServer;
import org.apache.arrow.flight.Location;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;

/**
 * Arrow Flight SQL. It is a client of the HTTP routes that acts with its caller's own credential, so roles, revocation
 * and limits are checked in one place.
 */
public final class FlightPort implements AutoCloseable {
    private static final long MEMORY_BYTES = 512 << 20;
    private static final int MAX_REQUEST_BYTES = 1 << 20;
    private static final int CALLS_PER_CONNECTION = 64;
    private static final int NETWORK_THREADS = 2;
    private static final long IDLE_MINUTES = 10;
    private static final long LAST_REPLIES_SECONDS = 3;

    private final BufferAllocator memory = new RootAllocator(MEMORY_BYTES);
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final EventLoopGroup network = new MultiThreadIoEventLoopGroup(
            NETWORK_THREADS,
            Scheduling.PATIENT.threads(new DefaultThreadFactory("flight", true)),
            NioIoHandler.newFactory());
    private final FlightServer server;

    public FlightPort(
            InetSocketAddress address,
            Tallyhouse house,
            SignInTokens tokens,
            Supplier<Optional<SslContext>> tls,
            FairConnections bound,
            ClientSockets sockets)
            throws IOException {
        FlightConnections connections = new FlightConnections(bound, sockets);
        Callers callers = new Callers(house, tokens, connections::usedBy);
        Consumer<NettyServerBuilder> limits = builder -> {
            builder.channelFactory(connections::newListener)
                    .bossEventLoopGroup(network)
                    .workerEventLoopGroup(network)
                    .intercept(connections)
                    .maxConcurrentCallsPerConnection(CALLS_PER_CONNECTION)
                    .maxConnectionIdle(IDLE_MINUTES, TimeUnit.MINUTES);
            tls.get()
                    .ifPresent(_ -> builder.sslContext(
                            new FollowingContext(() -> tls.get().orElseThrow())));
        };
        server = FlightServer.builder(
                        memory,
                        Location.forGrpcInsecure(address.getAddress().getHostAddress(), address.getPort()),
                        new SqlProducer(callers, new FlightStreams(memory, threads)))
                .headerAuthenticator(callers)
                .middleware(SessionCookie.Reply.KEY, (_, headers, _) -> new SessionCookie.Reply(headers))
                .executor(threads)
                .maxInboundMessageSize(MAX_REQUEST_BYTES)
                .transportHint("grpc.builderConsumer", limits)
                .build()
                .start();
    }

    /** A write outlives its call, so each caller is told that its outcome is unknown before its connection ends. */
    @Override
    public void close() {
        server.shutdown();
        threads.shutdownNow();
        try {
            var _ = server.awaitTermination(LAST_REPLIES_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        var _ = network.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
}
