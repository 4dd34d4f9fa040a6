package io.tallyhouse.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelException;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.Failure;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NettyTransportTest extends TransportContract {
    private static final ClusterSecret SECRET = new ClusterSecret("s".repeat(32));

    private final Map<String, NettyTransport> running = new HashMap<>();
    private final Map<String, String> addresses = new HashMap<>();

    private static InetSocketAddress loopback(int port) {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    }

    @Override
    Transport start(String node) throws IOException {
        NettyTransport transport = new NettyTransport(node, loopback(0), SECRET);
        running.put(node, transport);
        addresses.put(node, "127.0.0.1:" + transport.port());
        running.values().forEach(each -> each.setPeers(addresses));
        return transport;
    }

    @Override
    void stop(String node) {
        running.remove(node).close();
    }

    @AfterEach
    void stopAll() {
        running.values().forEach(NettyTransport::close);
    }

    @Test
    void reconnectsToTheSameAddress() throws IOException {
        int port = running.get("b").port();
        stop("b");
        await().until(() -> !a.isConnected("b"));
        running.put("b", new NettyTransport("b", loopback(port), SECRET));
        await().until(() -> a.isConnected("b"));
    }

    @Test
    void aNodeThatHadNoDescriptorsDialsAgainOnceItHas() throws IOException {
        AtomicBoolean hasDescriptors = new AtomicBoolean();
        IoThreads threads = new IoThreads(() -> {
            if (!hasDescriptors.get()) {
                throw new ChannelException("Too many open files");
            }
            return EventLoops.newDiallingSocket();
        });
        b.onCall(Service.QUERY, ECHO);
        try (NettyTransport starved = new NettyTransport("c", loopback(0), SECRET, Tls.NONE, threads)) {
            starved.setPeers(Map.of("b", addresses.get("b")));
            assertUnavailable(starved.call("b", Service.QUERY, PING, PATIENCE));

            hasDescriptors.set(true);

            await().until(() -> starved.isConnected("b"));
            assertThat(starved.call("b", Service.QUERY, PING, PATIENCE)).succeedsWithin(PATIENCE);
        }
    }

    @Test
    void aNodeWithAnotherSecretIsNeitherHeardNorBelieved() throws IOException {
        b.onCall(Service.QUERY, ECHO);
        try (NettyTransport stranger = new NettyTransport("c", loopback(0), new ClusterSecret("x".repeat(32)))) {
            stranger.onCall(Service.QUERY, ECHO);
            stranger.setPeers(addresses);
            running.get("a").setPeers(Map.of("c", "127.0.0.1:" + stranger.port()));
            assertUnavailable(stranger.call("b", Service.QUERY, PING, PATIENCE));
            assertUnavailable(a.call("c", Service.QUERY, PING, PATIENCE));
        }
    }

    @Test
    void aConnectionEndsOnceItsNodesLearnThatTheyAreOfTwoClusters() {
        AtomicInteger heard = new AtomicInteger();
        b.onCall(Service.QUERY, (from, request) -> {
            heard.incrementAndGet();
            return ECHO.handle(from, request);
        });
        running.get("b").setCluster("production");
        await().until(() -> a.isConnected("b") && b.isConnected("a"));
        assertThat(a.call("b", Service.QUERY, PING, PATIENCE)).succeedsWithin(PATIENCE);

        running.get("a").setCluster("staging");
        assertThat(a.call("b", Service.QUERY, PING, PATIENCE)).failsWithin(PATIENCE);
        await().until(running.get("a")::strangers, List.of("b")::equals);
        assertUnavailable(a.call("b", Service.QUERY, PING, PATIENCE));
        assertThat(heard).hasValue(1);
        assertThat(running.get("b").outnumberedBy()).isEmpty();
    }

    @Test
    void aPeerThatHasMovedIsFoundByThoseThatHaveItsOldAddress() throws IOException {
        stop("b");
        await().until(() -> !a.isConnected("b"));
        NettyTransport moved = new NettyTransport("b", loopback(0), SECRET);
        running.put("b", moved);
        moved.setPeers(Map.of("a", addresses.get("a"), "b", "127.0.0.1:" + moved.port()));
        await().until(() -> a.isConnected("b"));
    }

    /** The copy's file names "a" and "c" at new addresses. Only its map names "b", which is the original's. */
    @Test
    void aCopyIsNotHeardByAnOriginalThatOnlyItsMapNames() throws IOException {
        b.onCall(Service.QUERY, ECHO);
        Map<String, String> original = Map.of("a", addresses.get("a"), "b", addresses.get("b"), "c", "127.0.0.1:1");
        stop("a");
        try (NettyTransport copy = new NettyTransport("a", loopback(0), SECRET)) {
            Map<String, String> file = Map.of("a", "127.0.0.1:" + copy.port(), "c", "127.0.0.1:2");
            copy.setPeers(new AddressBook(file, original, original, Map.of()));
            assertUnavailable(copy.call("b", Service.QUERY, PING, PATIENCE));

            // Had it been a move of them all, the map of "b" would have come to say so.
            running.get("b").setPeers(new AddressBook(addresses, file, original, Map.of()));
            await().until(() -> copy.isConnected("b"));
        }
    }

    @Test
    void aNodeThatMovedAloneIsHeardByAPeerThatOnlyItsMapNames() throws IOException {
        Map<String, String> before = Map.of("a", addresses.get("a"), "b", addresses.get("b"), "c", "127.0.0.1:1");
        stop("a");
        try (NettyTransport moved = new NettyTransport("a", loopback(0), SECRET)) {
            moved.setPeers(new AddressBook(
                    Map.of("a", "127.0.0.1:" + moved.port(), "c", "127.0.0.1:1"), before, before, Map.of()));
            await().until(() -> moved.isConnected("b") && b.isConnected("a"));
        }
    }

    @Test
    void aMessageNeverReachesAnotherNodeAtItsAddress() {
        b.onCall(Service.QUERY, ECHO);
        running.get("a").setPeers(Map.of("c", addresses.get("b")));
        assertUnavailable(a.call("c", Service.QUERY, PING, PATIENCE));
    }

    /** The second process dials "b" last, so its connection is the newest that claims to come from "a". */
    @Test
    void raftMessagesNeverReachAnotherProcessWithTheSameId() throws IOException {
        AtomicInteger real = new AtomicInteger();
        AtomicInteger stray = new AtomicInteger();
        a.onMessage(Service.RAFT, (_, _) -> real.incrementAndGet());
        await().until(() -> a.isConnected("b") && b.isConnected("a"));
        b.send("a", Service.RAFT, PING);
        await().until(() -> real.get() == 1);

        try (NettyTransport clone = new NettyTransport("a", loopback(0), SECRET)) {
            clone.onMessage(Service.RAFT, (_, _) -> stray.incrementAndGet());
            clone.setPeers(addresses);
            await().until(() -> clone.isConnected("b"));
            b.send("a", Service.RAFT, PING);
            await().until(() -> real.get() + stray.get() == 2);
        }
        assertThat(stray).hasValue(0);
    }

    /** "b" calls on the connection that "a" dialled. */
    @Test
    void aCallOnAnAcceptedConnectionIsAnsweredOrCutOff() {
        CompletableFuture<ByteString> arrived = new CompletableFuture<>();
        a.onCall(Service.STORE_WRITES, (_, request) -> {
            if (request.isEmpty()) {
                arrived.complete(request);
                return new CompletableFuture<>();
            }
            return CompletableFuture.completedFuture(request);
        });
        await().until(() -> a.isConnected("b") && b.isConnected("a"));

        CompletableFuture<ByteString> open = b.call("a", Service.STORE_WRITES, ByteString.EMPTY, Duration.ofHours(1));
        assertThat(b.call("a", Service.STORE_WRITES, PING, PATIENCE).join()).isEqualTo(PING);
        arrived.join();
        stop("a");

        assertThat(failureOf(open).failure()).isEqualTo(Failure.UNKNOWN);
    }

    @Test
    void aServiceHasASocketOnlyWhileItIsUsed() throws IOException {
        AtomicInteger open = new AtomicInteger();
        try (NettyTransport c = new NettyTransport("c", loopback(0), SECRET);
                NettyTransport d = new NettyTransport("d", loopback(0), SECRET);
                ServerSocket relay = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            d.onCall(Service.QUERY, ECHO);
            Thread.startVirtualThread(() -> catchThrowable(() -> relayChanging(relay, d.port(), "same", "same", open)));
            c.setPeers(Map.of("d", "127.0.0.1:" + relay.getLocalPort()));
            await().until(() -> c.isConnected("d"));
            assertThat(open).hasValue(1);

            for (int period = 0; period < 3; period++) {
                assertThat(c.call("d", Service.QUERY, PING, PATIENCE)).succeedsWithin(PATIENCE);
                c.closeUnusedLinks();
                assertThat(open).hasValue(2);
            }

            c.closeUnusedLinks();
            c.closeUnusedLinks();
            await().until(() -> open.get() == 1);
            assertThat(c.isConnected("d")).isTrue();
            assertThat(c.call("d", Service.QUERY, PING, PATIENCE)).succeedsWithin(PATIENCE);
        }
    }

    @Test
    void anUnresolvableAddressIsUnavailable() {
        running.get("a").setPeers(Map.of("c", "[::zz]:1"));
        assertUnavailable(a.call("c", Service.QUERY, PING, PATIENCE));
    }

    @Test
    void aMessageWithoutAHandshakeEndsTheConnection() throws IOException {
        AtomicInteger delivered = new AtomicInteger();
        b.onMessage(Service.CLUSTER, (_, _) -> delivered.incrementAndGet());
        try (Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), running.get("b").port())) {
            Frame message = new Frame(Frame.Kind.MESSAGE, 0, PING);
            socket.getOutputStream().write(ByteBufUtil.getBytes(message.writeTo(message.writeTo(Unpooled.buffer()))));
            socket.getInputStream().readAllBytes();
        }
        assertThat(delivered).hasValue(0);
    }

    @Test
    void aCallThatWasChangedOnTheWayIsNotDelivered() throws IOException {
        List<String> heard = new CopyOnWriteArrayList<>();
        try (NettyTransport c = new NettyTransport("c", loopback(0), SECRET);
                NettyTransport d = new NettyTransport("d", loopback(0), SECRET);
                ServerSocket relay = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            d.onCall(Service.QUERY, (from, request) -> {
                heard.add(request.toStringUtf8());
                return ECHO.handle(from, request);
            });
            Thread.startVirtualThread(() ->
                    catchThrowable(() -> relayChanging(relay, d.port(), "keep it", "drop it", new AtomicInteger())));
            c.setPeers(Map.of("d", "127.0.0.1:" + relay.getLocalPort()));
            await().atMost(Duration.ofMinutes(1))
                    .ignoreExceptions()
                    .until(() -> c.call("d", Service.QUERY, PING, PATIENCE).join(), PING::equals);

            c.call("d", Service.QUERY, ByteString.copyFromUtf8("keep it"), PATIENCE)
                    .exceptionally(_ -> ByteString.EMPTY)
                    .join();
        }

        assertThat(heard).as("the calls that arrived").doesNotContain("drop it");
    }

    @Test
    void bytesWaitingForAStuckPeerAreBounded() {
        CountDownLatch stuck = new CountDownLatch(1);
        b.onCall(Service.QUERY, (_, _) -> {
            Uninterruptibles.awaitUninterruptibly(stuck);
            return CompletableFuture.completedFuture(PING);
        });
        ByteString megabyte = ByteString.copyFrom(new byte[1 << 20]);
        List<CompletableFuture<ByteString>> replies =
                Stream.generate(() -> callB(megabyte)).limit(400).toList();
        stuck.countDown();

        assertThat(replies.getFirst().join()).isEqualTo(PING);
        // Not always the last ones, since the socket may take its few megabytes only after the queue has filled.
        assertThat(replies)
                .filteredOn(reply -> catchThrowable(reply::join) != null)
                .hasSizeGreaterThanOrEqualTo(200)
                .allSatisfy(refused -> assertThat(failureOf(refused)).hasMessageContaining("too many bytes"));
    }

    @Test
    void aBusyPortIsAClearError() {
        assertThatThrownBy(
                        () -> new NettyTransport("c", loopback(running.get("a").port()), SECRET))
                .hasMessageContaining("cannot listen on");
    }

    /** Passes on whole frames, so that the text is never split between two reads. */
    private static void relayChanging(ServerSocket relay, int port, String text, String changed, AtomicInteger open)
            throws IOException {
        while (true) {
            Socket dialler = relay.accept();
            open.incrementAndGet();
            Thread.startVirtualThread(() -> catchThrowable(() -> {
                try (dialler;
                        Socket listener = new Socket(InetAddress.getLoopbackAddress(), port)) {
                    Thread.startVirtualThread(() ->
                            catchThrowable(() -> listener.getInputStream().transferTo(dialler.getOutputStream())));
                    DataInputStream in = new DataInputStream(dialler.getInputStream());
                    DataOutputStream out = new DataOutputStream(listener.getOutputStream());
                    while (true) {
                        int length = in.readInt();
                        byte[] rest = in.readNBytes(Frame.HEADER_BYTES - Integer.BYTES + length);
                        out.writeInt(length);
                        out.write(new String(rest, ISO_8859_1)
                                .replace(text, changed)
                                .getBytes(ISO_8859_1));
                    }
                } finally {
                    open.decrementAndGet();
                }
            }));
        }
    }

    private static void assertUnavailable(CompletableFuture<ByteString> reply) {
        assertThat(failureOf(reply).failure()).isEqualTo(Failure.UNAVAILABLE);
    }
}
