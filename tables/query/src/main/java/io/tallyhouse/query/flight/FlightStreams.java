package io.tallyhouse.query.flight;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.service.AccessCheck;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.apache.arrow.flight.BackpressureStrategy;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.FlightProducer.ServerStreamListener;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.memory.BufferAllocator;

/** Sends streams of rows, each on its own thread and no faster than its client reads. */
final class FlightStreams {
    private static final int MAX_PER_TENANT = 100;
    private static final long STALL_MS = Duration.ofHours(1).toMillis();

    interface Source {
        void sendTo(Sink sink) throws IOException;
    }

    record Sink(ServerStreamListener listener, BackpressureStrategy pace, BufferAllocator memory, AccessCheck access) {
        /** Sends the rows that the stream's root holds now. */
        void put() {
            if (pace.waitForListener(STALL_MS) != BackpressureStrategy.WaitResult.READY) {
                throw CallStatus.CANCELLED
                        .withDescription("the client has stopped reading")
                        .toRuntimeException();
            }
            access.require();
            listener.putNext();
        }
    }

    private final BufferAllocator memory;
    private final Executor threads;
    private final Multiset<String> openByTenant = HashMultiset.create();
    private final Map<String, BufferAllocator> memoryByTenant = new HashMap<>();

    FlightStreams(BufferAllocator memory, Executor threads) {
        this.memory = memory;
        this.threads = threads;
    }

    BufferAllocator memory() {
        return memory;
    }

    /** Returns at once, because gRPC reports a cancel or a drained buffer only after the call's handler has. */
    void send(
            Tenant tenant,
            ServerStreamListener listener,
            Source source,
            Function<Exception, FlightRuntimeException> status) {
        BackpressureStrategy pace = new BackpressureStrategy.CallbackBackpressureStrategy();
        pace.register(listener);
        threads.execute(() -> {
            try {
                BufferAllocator share = open(tenant.name());
                try {
                    source.sendTo(new Sink(listener, pace, share, new AccessCheck(tenant)));
                } finally {
                    close(tenant.name());
                }
                listener.completed();
            } catch (IOException | RuntimeException failure) {
                listener.error(status.apply(failure));
            }
        });
    }

    /** A tenant's streams share at most half of the memory. */
    private synchronized BufferAllocator open(String tenant) {
        if (openByTenant.count(tenant) >= MAX_PER_TENANT) {
            throw Failure.UNAVAILABLE.because("this tenant has %d open streams on this node".formatted(MAX_PER_TENANT));
        }
        openByTenant.add(tenant);
        return memoryByTenant.computeIfAbsent(tenant, _ -> memory.newChildAllocator(tenant, 0, memory.getLimit() / 2));
    }

    private synchronized void close(String tenant) {
        if (openByTenant.remove(tenant, 1) == 1) {
            requireNonNull(memoryByTenant.remove(tenant)).close();
        }
    }
}
