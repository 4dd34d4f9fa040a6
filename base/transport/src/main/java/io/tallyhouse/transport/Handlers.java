package io.tallyhouse.transport;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's handlers. A handler that throws fails its own message and never the connection. */
final class Handlers {
    private static final Logger LOG = LoggerFactory.getLogger(Handlers.class);

    private final Map<Service, BiConsumer<String, ByteString>> forMessages = new ConcurrentHashMap<>();
    private final Map<Service, Transport.CallHandler> forCalls = new ConcurrentHashMap<>();

    void onMessage(Service service, BiConsumer<String, ByteString> handler) {
        forMessages.put(service, handler);
    }

    void onCall(Service service, Transport.CallHandler handler) {
        forCalls.put(service, handler);
    }

    void deliver(String fromNode, Service service, ByteString message) {
        try {
            forMessages.getOrDefault(service, (_, _) -> {}).accept(fromNode, message);
        } catch (RuntimeException problem) {
            LOG.error("A {} message from {} failed", service, fromNode, problem);
        }
    }

    void answer(
            String fromNode,
            Service service,
            ByteString request,
            Consumer<ByteString> onReply,
            Consumer<RequestException> onFailure) {
        answer(service, handle(fromNode, service, request), onReply, onFailure);
    }

    static void answer(
            Service service,
            CompletableFuture<ByteString> handling,
            Consumer<ByteString> onReply,
            Consumer<RequestException> onFailure) {
        var _ = handling.whenComplete((reply, problem) -> {
            if (problem != null) {
                onFailure.accept(forCaller(service, problem));
            } else if (reply == null || reply.size() > Transport.MAX_MESSAGE_BYTES) {
                onFailure.accept(forCaller(service, new IllegalStateException("the reply is missing or too large")));
            } else {
                onReply.accept(reply);
            }
        });
    }

    CompletableFuture<ByteString> handle(String fromNode, Service service, ByteString request) {
        Transport.CallHandler handler = forCalls.get(service);
        if (handler == null) {
            return CompletableFuture.failedFuture(Failure.UNAVAILABLE.because("the node does not serve " + service));
        }
        try {
            return handler.handle(fromNode, request);
        } catch (RuntimeException problem) {
            return CompletableFuture.failedFuture(problem);
        }
    }

    private static RequestException forCaller(Service service, Throwable problem) {
        for (Throwable cause : Throwables.getCausalChain(problem)) {
            if (cause instanceof RequestException fitToShow) {
                return fitToShow;
            }
            if (!(cause instanceof CompletionException)) {
                break;
            }
        }
        LOG.error("A {} call failed: {}", service, Throwables.getRootCause(problem), problem);
        return Failure.UNKNOWN.because("an internal error, which the node has logged");
    }
}
