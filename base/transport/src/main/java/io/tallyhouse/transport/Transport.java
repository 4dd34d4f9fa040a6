package io.tallyhouse.transport;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.upgrade.Gate;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiConsumer;

/**
 * Messages between the nodes of one cluster, addressed by node id; a node may address itself. No method blocks.
 * Messages of one service from one thread to one node arrive in order, or not at all. They can overtake each other
 * only just after the node has connected, or when a detour through a third node begins or ends.
 *
 * <p>Handlers run, and futures complete, on I/O threads, which must not block.
 */
public interface Transport extends Gate {
    int MAX_MESSAGE_BYTES = 64 << 20;

    @FunctionalInterface
    interface CallHandler {
        /** A {@link io.tallyhouse.model.RequestException} reaches the caller as it is; others as {@code UNKNOWN}. */
        CompletableFuture<ByteString> handle(String fromNode, ByteString request);
    }

    String self();

    /** Receives a service's one-way messages, with the id of the node that sent each. */
    void onMessage(Service service, BiConsumer<String, ByteString> handler);

    void onCall(Service service, CallHandler handler);

    /** Best effort: dropped if the node is unreachable, or if too many bytes already wait for it. */
    void send(String node, Service service, ByteString message);

    /**
     * Fails with a {@link io.tallyhouse.model.RequestException}: {@code UNAVAILABLE} if the request was certainly not
     * handled (at once, for a node known to be down), and {@code UNKNOWN} if the connection broke or time ran out.
     */
    CompletableFuture<ByteString> call(String node, Service service, ByteString request, Duration timeout);

    /** False from when the connection to a node breaks until it is made again. A hint: a paused node looks fine for seconds. */
    boolean isConnected(String node);

    /** The thread that all of a service's connections share, if it has one. Sending from it wakes no other. */
    default Optional<ScheduledExecutorService> threadOf(Service service) {
        return Optional.empty();
    }
}
