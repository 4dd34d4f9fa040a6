package io.tallyhouse.bench.noisy;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    /** Goes round them all once a drip until the noise ends, and opens again any that it finds broken. */
    void hold(int count, Noise noise) throws IOException {
        @Nullable Socket[] sockets = new Socket[count];
        long dueNanos = System.nanoTime();
        try (Closer closer = Closer.create()) {
            for (int index = 0;
                    noise.pause(Duration.ofNanos(dueNanos - System.nanoTime()));
                    index = (index + 1) % count) {
                sockets[index] = visit(index, sockets[index], noise);
                dueNanos += DRIP.toNanos() / count;
            }
            Arrays.stream(sockets).forEach(closer::register);
        }
    }

    private @Nullable Socket visit(int index, @Nullable Socket known, Noise noise) throws IOException {
        Manner manner = Manner.values()[index % Manner.values().length];
        Socket socket = known == null ? new Socket() : known;
        try {
            if (known == null) {
                List<URI> nodes = manner == Manner.SILENT_AT_THE_STORE ? storeNodes : owner.nodes();
                URI node = nodes.get(index / Manner.values().length % nodes.size());
                socket.connect(new InetSocketAddress(node.getHost(), node.getPort()), (int) DRIP.toMillis());
                socket.getOutputStream().write(opening(manner).getBytes(US_ASCII));
                noise.count("connections", "opened");
            } else if (manner == Manner.SLOW_HEAD || manner == Manner.SLOW_BODY) {
                socket.getOutputStream().write('x');
            }
            return socket;
        } catch (IOException broken) {
            noise.count("connections", "broken off");
            socket.close();
            return null;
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
