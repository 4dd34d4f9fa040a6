package io.tallyhouse.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.KnownBug;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node "a" is on a new address, and only its map names "b". Addresses alone cannot always tell a move from a copy. */
class CopiedNodeTest {
    private static final ClusterSecret SECRET = new ClusterSecret("s".repeat(32));

    private NettyTransport a;
    private NettyTransport b;
    private NettyTransport c;
    private NettyTransport formerA;
    private Map<String, String> before;

    @BeforeEach
    void start() throws IOException {
        a = listening("a");
        b = listening("b");
        c = listening("c");
        formerA = listening("nobody");
        before = Map.of("a", address(formerA), "b", address(b), "c", address(c));
        b.onCall(Service.QUERY, (_, request) -> CompletableFuture.completedFuture(request));
        b.setPeers(new AddressBook(Map.of("b", address(b)), before, before, Map.of()));
    }

    @AfterEach
    void stop() {
        a.close();
        b.close();
        c.close();
        formerA.close();
    }

    @Test
    void aMovedNodeIsHeardIfItsFileNamesOneThatHasStayed() {
        a.setPeers(new AddressBook(Map.of("a", address(a), "c", address(c)), before, before, Map.of()));

        assertThat(isHeard()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soIsOneWhoseFileNamesNobodyElseOrWhoseDiskIsEmpty(boolean isEmpty) {
        a.setPeers(
                isEmpty
                        ? new AddressBook(Map.of("a", address(a), "c", address(c)), before, Map.of(), Map.of())
                        : new AddressBook(Map.of("a", address(a)), before, before, Map.of()));

        KnownBug.stillFails(
                "the move is heard",
                () -> assertThat(isHeard()).as("the move is heard").isTrue());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCopyIsNotHeardByAnOriginalThatHasRemovedItOrIsStillJoining(boolean hasRemovedIt) {
        Map<String, String> onlyB = Map.of("b", address(b));
        b.setPeers(
                hasRemovedIt
                        ? new AddressBook(onlyB, onlyB, onlyB, Map.of("a", address(formerA)))
                        : new AddressBook(onlyB, Map.of(), before, Map.of()));
        a.setPeers(new AddressBook(Map.of("a", address(a)), before, before, Map.of()));

        assertThat(isHeard()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRemovedNodeIsHeardFromItsLastAddressOrByOneThatItsFileNames(boolean namesIt) {
        Map<String, String> onlyB = Map.of("b", address(b));
        Map<String, String> both = Map.of("a", address(a), "b", address(b));
        b.setPeers(new AddressBook(onlyB, onlyB, onlyB, Map.of("a", address(namesIt ? formerA : a))));
        a.setPeers(new AddressBook(namesIt ? both : Map.of("a", address(a)), both, both, Map.of()));

        assertThat(isHeard()).isTrue();
    }

    @Test
    void aCopyIsNotHeardByAnOriginalThatNeverKnewItsId() {
        b.setPeers(Map.of("b", address(b)));
        a.setPeers(new AddressBook(Map.of("a", address(a)), before, before, Map.of(), Set.of("b", "c")));

        assertThat(isHeard()).isFalse();
    }

    /** That is how a node with an empty disk gets its map. */
    @Test
    void anUnknownMemberOfAnyClusterIsHeardAtAConfirmedAddress() {
        b.setPeers(Map.of("b", address(b)));
        a.setCluster("any");
        a.setPeers(new AddressBook(Map.of("a", address(a)), before, before, Map.of(), Set.of("c")));

        assertThat(isHeard()).isTrue();
    }

    private boolean isHeard() {
        return a.call("b", Service.QUERY, ByteString.EMPTY, Duration.ofSeconds(10))
                .handle((_, problem) -> problem == null)
                .join();
    }

    private static NettyTransport listening(String node) throws IOException {
        return new NettyTransport(node, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), SECRET);
    }

    private static String address(NettyTransport transport) {
        return "127.0.0.1:" + transport.port();
    }
}
