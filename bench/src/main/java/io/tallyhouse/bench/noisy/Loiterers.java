package io.tallyhouse.bench.noisy;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** Connections that are opened and then left idle, or fed a byte now and then. */
record Loiterers(Offender owner, List<URI> storeNodes) {
    private static final Duration DRIP = Duration.ofSeconds(2);

    private enum Manner {
        SILENT,
        SILENT_AT_THE_STORE,
        SLOW_HEAD,
        SLOW_BODY,
        IDLE_AFTER_A_REQUEST
    }

    /** Holds one connection until the server drops it or the noise ends. */
    void hold(int index, Noise noise) throws IOException {
        Manner manner = Manner.values()[index % Manner.values().length];
        List<URI> nodes = manner == Manner.SILENT_AT_THE_STORE ? storeNodes : owner.nodes();
        URI node = nodes.get(index / Manner.values().length % nodes.size());
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(node.getHost(), node.getPort()), (int) DRIP.toMillis());
            socket.getOutputStream().write(opening(manner).getBytes(US_ASCII));
            noise.count("connections", "opened");
            while (noise.pause(DRIP)) {
                if (manner == Manner.SLOW_HEAD || manner == Manner.SLOW_BODY) {
                    socket.getOutputStream().write('x');
                }
            }
        }
    }

    private String opening(Manner manner) {
        String head = owner.tablesPath() + " HTTP/1.1\r\nAuthorization: Bearer "
                + owner.tenant().token() + "\r\n";
        return switch (manner) {
            case SILENT, SILENT_AT_THE_STORE -> "";
            case SLOW_HEAD -> "GET /health HTTP/1.1\r\nPadding: ";
            case SLOW_BODY -> "POST " + head + "Content-Length: 100000\r\n\r\n";
            case IDLE_AFTER_A_REQUEST -> "GET " + head + "\r\n";
        };
    }
}
