package io.tallyhouse.query.flight;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.apache.arrow.flight.BackpressureStrategy;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.FlightProducer.ServerStreamListener;
import org.apache.arrow.memory.BufferAllocator;

/** Sends streams of rows, each on its own thread and no faster than its client reads. */
final class Streams {
    private static final int MAX_PER_TENANT = 100;
    private static final long STALL_MS = Duration.ofHours(1).toMillis();

    interface Source {
        void sendTo(Sink sink) throws IOException;
    }

    record Sink(ServerStreamListener listener, BackpressureStrategy pace, BufferAllocator memory) {
        /** Sends the rows that the stream's root holds now. */
        void put() {
            if (pace.waitForListener(STALL_MS) != BackpressureStrategy.WaitResult.READY) {
                throw CallStatus.CANCELLED
                        .withDescription("the client has stopped reading")
                        .toRuntimeException();
            }
            listener.putNext();
        }
    }

    private final BufferAllocator memory;
    private final Executor threads;
    private final Multiset<String> openByTenant = ConcurrentHashMultiset.create();

    Streams(BufferAllocator memory, Executor threads) {
        this.memory = memory;
        this.threads = threads;
    }

    BufferAllocator memory() {
        return memory;
    }

    /** Returns at once, because gRPC reports a cancel or a drained buffer only after the call's handler has. */
    void send(Tenant tenant, ServerStreamListener listener, Source source) {
        BackpressureStrategy pace = new BackpressureStrategy.CallbackBackpressureStrategy();
        pace.register(listener);
        threads.execute(() -> {
            try {
                if (openByTenant.add(tenant.name(), 1) >= MAX_PER_TENANT) {
                    throw Failure.UNAVAILABLE.because(
                            "this tenant has %d open streams on this node".formatted(MAX_PER_TENANT));
                }
                source.sendTo(new Sink(listener, pace, memory));
                listener.completed();
            } catch (IOException | RuntimeException failure) {
                listener.error(Statuses.of(failure));
            } finally {
                openByTenant.remove(tenant.name());
            }
        });
    }
}
