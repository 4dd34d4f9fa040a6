package io.tallyhouse.transport;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.upgrade.Level;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;

/**
 * A network inside one process, for tests. A cut loses messages silently, as a real partition does, so calls across it
 * time out; a node that has left is known to be down, as a killed process is.
 */
public final class InProcessNetwork implements AutoCloseable {
    private record Direction(String from, String to) {}

    private final Map<String, Endpoint> endpoints = new ConcurrentHashMap<>();
    private final Set<Direction> cuts = ConcurrentHashMap.newKeySet();

    /** Attaches a node. If the id was attached already, that earlier transport goes dead, as in a restart. */
    public Transport join(String node) {
        leave(node);
        Endpoint endpoint = new Endpoint(node);
        endpoints.put(node, endpoint);
        return endpoint;
    }

    public void leave(String node) {
        Endpoint endpoint = endpoints.remove(node);
        if (endpoint != null) {
            endpoint.unanswered.forEach(reply -> reply.completeExceptionally(CallFailures.cutOff(node)));
        }
    }

    /** Loses everything that {@code from} sends to {@code to}, replies included. The other direction still works. */
    public void cut(String from, String to) {
        cuts.add(new Direction(from, to));
    }

    public void partition(List<String> side, List<String> otherSide) {
        for (String node : side) {
            for (String other : otherSide) {
                cut(node, other);
                cut(other, node);
            }
        }
    }

    /** Cuts a node off from all the others that have joined. */
    public void isolate(String node) {
        partition(List.of(node), List.copyOf(endpoints.keySet()));
    }

    public void heal() {
        cuts.clear();
    }

    @Override
    public void close() {
        List.copyOf(endpoints.keySet()).forEach(this::leave);
    }

    private final class Endpoint implements Transport {
        private final String self;
        private final Handlers handlers = new Handlers();
        private final Set<CompletableFuture<ByteString>> unanswered = ConcurrentHashMap.newKeySet();
        private final ExecutorService thread =
                Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());

        Endpoint(String self) {
            this.self = self;
        }

        @Override
        public Level level() {
            return Level.NEWEST;
        }

        @Override
        public String self() {
            return self;
        }

        @Override
        public void onMessage(Service service, BiConsumer<String, ByteString> handler) {
            handlers.onMessage(service, handler);
        }

        @Override
        public void onCall(Service service, CallHandler handler) {
            handlers.onCall(service, handler);
        }

        @Override
        public void send(String node, Service service, ByteString message) {
            CallFailures.checkSize(message);
            Endpoint target = endpoints.get(node);
            if (target != null) {
                carry(target, () -> target.handlers.deliver(self, service, message));
            }
        }

        @Override
        public CompletableFuture<ByteString> call(String node, Service service, ByteString request, Duration timeout) {
            CallFailures.checkSize(request);
            Endpoint target = endpoints.get(node);
            if (target == null || !isAttached()) {
                return CompletableFuture.failedFuture(CallFailures.unreachable(node));
            }
            CompletableFuture<ByteString> reply = CallFailures.replyWithin(timeout, node);
            target.unanswered.add(reply);
            reply.whenComplete((_, _) -> target.unanswered.remove(reply));
            carry(
                    target,
                    () -> target.handlers.answer(
                            self,
                            service,
                            request,
                            answer -> target.carry(this, () -> reply.complete(answer)),
                            problem -> target.carry(this, () -> reply.completeExceptionally(problem))));
            return reply;
        }

        @Override
        public boolean isConnected(String node) {
            return isAttached() && endpoints.containsKey(node);
        }

        private boolean isAttached() {
            return endpoints.get(self) == this;
        }

        private void carry(Endpoint target, Runnable arrival) {
            if (isAttached() && (target == this || !cuts.contains(new Direction(self, target.self)))) {
                target.thread.execute(() -> {
                    if (target.isAttached()) {
                        arrival.run();
                    }
                });
            }
        }
    }
}
