package io.tallyhouse.replication;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;

/** Drops the one-way messages for which {@code losing} holds. */
record LossyTransport(Transport real, BiPredicate<Service, ByteString> losing) implements Transport {
    @Override
    public Level level() {
        return real.level();
    }

    @Override
    public String self() {
        return real.self();
    }

    @Override
    public void onMessage(Service service, BiConsumer<String, ByteString> handler) {
        real.onMessage(service, handler);
    }

    @Override
    public void onCall(Service service, CallHandler handler) {
        real.onCall(service, handler);
    }

    @Override
    public void send(String node, Service service, ByteString message) {
        if (!losing.test(service, message)) {
            real.send(node, service, message);
        }
    }

    @Override
    public CompletableFuture<ByteString> call(String node, Service service, ByteString request, Duration timeout) {
        return real.call(node, service, request, timeout);
    }

    @Override
    public boolean isConnected(String node) {
        return real.isConnected(node);
    }
}
