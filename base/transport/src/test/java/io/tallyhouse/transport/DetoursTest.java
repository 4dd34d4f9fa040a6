package io.tallyhouse.transport;

import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import io.tallyhouse.model.ClusterSecret;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The whole contract between two nodes that have wrong addresses for each other, and both reach a third. */
class DetoursTest extends TransportContract {
    private static final ClusterSecret SECRET = new ClusterSecret("s".repeat(32));
    private static final String THIRD = "third";

    private final Map<String, NettyTransport> running = new HashMap<>();

    @Override
    Transport start(String node) throws IOException {
        if (running.isEmpty()) {
            running.put(THIRD, listening(THIRD));
        }
        running.put(node, listening(node));
        running.forEach((self, transport) -> transport.setPeers(addressesFor(self)));
        await().until(() -> running.values().stream()
                .allMatch(each -> running.keySet().stream().allMatch(each::isConnected)));
        return running.get(node);
    }

    @Override
    void stop(String node) {
        running.remove(node).close();
    }

    /** A detour ends only with its next ping. */
    @Override
    void assertDisconnected() {
        await().untilAsserted(super::assertDisconnected);
    }

    @AfterEach
    void stopAll() {
        running.values().forEach(NettyTransport::close);
    }

    @Test
    void aDetourShowsAsACutLinkAndEndsWithTheThirdNode() {
        await().atMost(Duration.ofMinutes(1)).until(() -> running.get("a").cutLinks() == 1);

        stop(THIRD);

        await().until(() -> !a.isConnected("b") && running.get("a").cutLinks() == 0);
    }

    @Test
    void anotherProcessWithAMembersIdIsGivenNoDetour() throws IOException {
        try (NettyTransport clone = listening("a")) {
            clone.setPeers(addressesFor("a"));
            await().until(() -> clone.isConnected(THIRD));

            await().during(Duration.ofSeconds(1)).until(() -> !clone.isConnected("b"));
        }
    }

    private Map<String, String> addressesFor(String self) {
        return Map.copyOf(Maps.transformEntries(
                running,
                (peer, transport) -> "127.0.0.1:"
                        + (self.equals(THIRD) || peer.equals(THIRD) || peer.equals(self)
                                ? transport.port()
                                : running.get(THIRD).port())));
    }

    private static NettyTransport listening(String node) throws IOException {
        return new NettyTransport(node, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), SECRET);
    }
}
