package io.tallyhouse.transport;

import com.google.common.net.HostAndPort;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import java.util.Optional;

/** How a node's ports are encrypted. Every port calls it first on each new connection. */
public interface Tls {
    Tls NONE = new Tls() {
        @Override
        public Optional<SslContext> serverContext() {
            return Optional.empty();
        }

        @Override
        public void secureClient(Channel accepted) {}

        @Override
        public void secureDialled(Channel dialled, HostAndPort peer) {}
    };

    /** For a server that builds its own pipeline. It changes when the certificate does. */
    Optional<SslContext> serverContext();

    /** As {@link #serverContext}, for a port that speaks only HTTP/2. */
    default Optional<SslContext> http2Context() {
        return Optional.empty();
    }

    /** The PEM text of the authorities in use, unless they are the JDK's. It changes when their file does. */
    default Optional<byte[]> authorities() {
        return Optional.empty();
    }

    /** The handshake's arithmetic runs off the network thread, so a flood of new connections delays no request. */
    void secureClient(Channel accepted);

    /** The handshake runs on the network thread, so nodes never queue behind clients. */
    default void securePeer(Channel accepted) {
        serverContext().ifPresent(context -> accepted.pipeline().addFirst(context.newHandler(accepted.alloc())));
    }

    /** The peer's certificate must be trusted, and name its host. */
    void secureDialled(Channel dialled, HostAndPort peer);
}
