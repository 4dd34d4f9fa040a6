package io.tallyhouse.tests.iceberg;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A load balancer of TCP connections, which gives each to the next node that accepts it. */
final class TcpBalancer implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
    private final AtomicInteger turn = new AtomicInteger();
    private volatile int busiestPort;

    TcpBalancer() throws IOException {}

    URI url() {
        return URI.create("http://127.0.0.1:" + listener.getLocalPort());
    }

    /** The port of the node that last sent anything. */
    int servingPort() {
        return busiestPort;
    }

    void serve(List<URI> nodes) {
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    Thread.startVirtualThread(() -> relay(client, nodes));
                }
            } catch (IOException closed) {
                // The test is over.
            }
        });
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void relay(Socket client, List<URI> nodes) {
        try (client;
                Socket node = connect(nodes)) {
            Thread.startVirtualThread(() -> copy(client, node, () -> {}));
            copy(node, client, () -> busiestPort = node.getPort());
        } catch (IOException noNode) {
            // The client sees its connection close.
        }
    }

    private Socket connect(List<URI> nodes) throws IOException {
        for (int attempt = 1; ; attempt++) {
            URI node = nodes.get(turn.getAndIncrement() % nodes.size());
            try {
                return new Socket(node.getHost(), node.getPort());
            } catch (IOException down) {
                if (attempt == nodes.size()) {
                    throw down;
                }
            }
        }
    }

    private static void copy(Socket from, Socket to, Runnable onBytes) {
        byte[] buffer = new byte[8 << 10];
        try (to) {
            for (int count = from.getInputStream().read(buffer);
                    count >= 0;
                    count = from.getInputStream().read(buffer)) {
                onBytes.run();
                to.getOutputStream().write(buffer, 0, count);
            }
        } catch (IOException broken) {
            // Closing the other side passes that on.
        }
    }
}
