package io.tallyhouse.query.flight;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSessionContext;

/** Gives each new connection the node's present certificate, although gRPC takes one context for good. */
final class FollowingContext extends SslContext {
    private final Supplier<SslContext> present;

    FollowingContext(Supplier<SslContext> present) {
        this.present = present;
    }

    @Override
    public boolean isClient() {
        return false;
    }

    @Override
    public List<String> cipherSuites() {
        return present.get().cipherSuites();
    }

    @Override
    @SuppressWarnings("deprecation") // Netty requires it, and gRPC calls it.
    public io.netty.handler.ssl.ApplicationProtocolNegotiator applicationProtocolNegotiator() {
        return present.get().applicationProtocolNegotiator();
    }

    @Override
    public SSLEngine newEngine(ByteBufAllocator memory) {
        return present.get().newEngine(memory);
    }

    @Override
    public SSLEngine newEngine(ByteBufAllocator memory, String peerHost, int peerPort) {
        return present.get().newEngine(memory, peerHost, peerPort);
    }

    @Override
    public SSLSessionContext sessionContext() {
        return present.get().sessionContext();
    }
}
