package io.tallyhouse.transport;

import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.ClusterSecret;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Between "a" and "b", a connection stalls for good at its first large packet, as it does if their MTUs disagree. */
class LargePacketsTest {
    private static final int MTU = 1400;
    private static final ByteString LARGE = ByteString.copyFrom(new byte[20_000]);
    private static final Duration PATIENCE = Duration.ofSeconds(40);

    private final Closer opened = Closer.create();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile boolean mended;

    @AfterEach
    void stop() throws IOException {
        opened.close();
        threads.shutdownNow();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void suchALinkIsAvoidedUntilItIsMended(boolean dropsRequests) throws IOException {
        NettyTransport a = listening("a");
        NettyTransport b = listening("b");
        NettyTransport c = listening("c");
        b.onCall(Service.QUERY, (_, request) -> CompletableFuture.completedFuture(request));
        a.setPeers(Map.of("b", address(bridgeTo(b.port(), dropsRequests)), "c", address(c.port())));
        b.setPeers(Map.of("a", address(bridgeTo(a.port(), !dropsRequests)), "c", address(c.port())));
        c.setPeers(Map.of("a", address(a.port()), "b", address(b.port())));

        await().atMost(PATIENCE).during(Duration.ofSeconds(3)).until(() -> echoes(a) && a.cutLinks() == 1);

        mended = true;
        await().atMost(PATIENCE).until(() -> a.cutLinks() == 0 && echoes(a));
    }

    private static boolean echoes(Transport from) {
        return from.call("b", Service.QUERY, LARGE, Duration.ofSeconds(3))
                .handle((reply, _) -> LARGE.equals(reply))
                .join();
    }

    private int bridgeTo(int port, boolean dropsForward) throws IOException {
        ServerSocket bridge = opened.register(new ServerSocket(0, 0, InetAddress.getLoopbackAddress()));
        var _ = threads.submit(() -> {
            while (true) {
                Socket near = bridge.accept();
                Socket far = new Socket(InetAddress.getLoopbackAddress(), port);
                carry(near, far, dropsForward);
                carry(far, near, !dropsForward);
            }
        });
        return bridge.getLocalPort();
    }

    private void carry(Socket from, Socket to, boolean drops) {
        var _ = threads.submit(() -> {
            try (from;
                    to) {
                byte[] bytes = new byte[1 << 16];
                int count = 0;
                while (count >= 0 && (count <= MTU || mended || !drops)) {
                    to.getOutputStream().write(bytes, 0, count);
                    count = from.getInputStream().read(bytes);
                }
                return from.getInputStream().transferTo(OutputStream.nullOutputStream());
            }
        });
    }

    private NettyTransport listening(String node) throws IOException {
        NettyTransport transport = new NettyTransport(
                node, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), new ClusterSecret("s".repeat(32)));
        opened.register(transport::close);
        return transport;
    }

    private static String address(int port) {
        return "127.0.0.1:" + port;
    }
}
