package io.tallyhouse.query.flight;

import io.grpc.netty.NettyServerBuilder;
import io.netty.handler.ssl.SslContext;
import io.tallyhouse.client.Tallyhouse;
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
    private static final long IDLE_MINUTES = 10;

    private final BufferAllocator memory = new RootAllocator(MEMORY_BYTES);
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final FlightServer server;

    public FlightPort(InetSocketAddress address, Tallyhouse house, Supplier<Optional<SslContext>> tls)
            throws IOException {
        Callers callers = new Callers(house);
        Consumer<NettyServerBuilder> limits = builder -> {
            builder.maxConcurrentCallsPerConnection(CALLS_PER_CONNECTION)
                    .maxConnectionIdle(IDLE_MINUTES, TimeUnit.MINUTES);
            tls.get()
                    .ifPresent(_ -> builder.sslContext(
                            new FollowingContext(() -> tls.get().orElseThrow())));
        };
        server = FlightServer.builder(
                        memory,
                        Location.forGrpcInsecure(address.getAddress().getHostAddress(), address.getPort()),
                        new SqlProducer(callers, new Streams(memory, threads)))
                .headerAuthenticator(callers)
                .executor(threads)
                .maxInboundMessageSize(MAX_REQUEST_BYTES)
                .transportHint("grpc.builderConsumer", limits)
                .build()
                .start();
    }

    @Override
    public void close() {
        server.shutdown();
        threads.shutdownNow();
    }
}
