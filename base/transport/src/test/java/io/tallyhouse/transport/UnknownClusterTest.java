package io.tallyhouse.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.ClusterSecret;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UnknownClusterTest {
    private static final ClusterSecret SECRET = new ClusterSecret("a secret that two clusters happen to share");
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    @Test
    void twoStoresAreKeptApartWhileOnlyOneKnowsItsCluster() throws IOException {
        InetSocketAddress anyPort = new InetSocketAddress("127.0.0.1", 0);
        try (NettyTransport a = new NettyTransport("a", anyPort, SECRET);
                NettyTransport b = new NettyTransport("b", anyPort, SECRET)) {
            b.setCluster("production");
            for (NettyTransport node : List.of(a, b)) {
                node.onCall(Service.STORE_CONTROL, (_, request) -> completedFuture(request));
                node.setPeers(Map.of("a", "127.0.0.1:" + a.port(), "b", "127.0.0.1:" + b.port()));
            }
            await().atMost(PATIENCE).until(() -> a.isConnected("b") && b.isConnected("a"));

            assertRefused(a, "b");
            assertRefused(b, "a");

            a.setCluster("production");
            assertThat(a.call("b", Service.STORE_CONTROL, ByteString.EMPTY, PATIENCE))
                    .succeedsWithin(PATIENCE);
            assertThat(b.call("a", Service.STORE_CONTROL, ByteString.EMPTY, PATIENCE))
                    .succeedsWithin(PATIENCE);
        }
    }

    private static void assertRefused(Transport from, String to) {
        assertThat(from.call(to, Service.STORE_CONTROL, ByteString.EMPTY, PATIENCE))
                .failsWithin(PATIENCE)
                .withThrowableThat()
                .withMessageContaining("do not both know their cluster");
    }
}
