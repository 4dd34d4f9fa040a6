package io.tallyhouse.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.transport.ClientSockets;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A node with fewer file descriptors than its ports' settings allow connections. */
class FewDescriptorsTest {
    private static final int DESCRIPTORS = 128;

    private final TestGateway gateway =
            new TestGateway(Map.of(), new ClientSockets(DESCRIPTORS, () -> 0), (_, _) -> List.of());
    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void stop() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        gateway.close();
    }

    @Test
    void aTenantsConnectionsPushOutOnlyItsOwnAndLeaveTheNodeAReserve() throws IOException {
        TestTenant loud = gateway.tenant("loud");
        TestTenant quiet = gateway.tenant("quiet");
        Socket early = connect();
        assertThat(serves(early, quiet)).isTrue();

        for (int count = 0; count < 2 * DESCRIPTORS; count++) {
            var _ = serves(connect(), loud);
        }

        assertThat(serves(early, quiet)).isTrue();
        await().until(() -> serves(connect(), quiet));
        assertThat(sockets.stream().filter(socket -> serves(socket, loud)).count())
                .isBetween(DESCRIPTORS / 2L, DESCRIPTORS - DESCRIPTORS / 16L + 1);
    }

    private Socket connect() throws IOException {
        sockets.add(new Socket(gateway.url().getHost(), gateway.url().getPort()));
        return sockets.getLast();
    }

    /** A reply to HEAD ends with its headers. */
    private static boolean serves(Socket socket, TestTenant tenant) {
        String request = "HEAD %s/namespaces/none HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n";
        try {
            socket.getOutputStream()
                    .write(request.formatted(tenant.prefix, tenant.token).getBytes(UTF_8));
            StringBuilder reply = new StringBuilder();
            for (int next;
                    reply.indexOf("\r\n\r\n") < 0
                            && (next = socket.getInputStream().read()) >= 0; ) {
                reply.append((char) next);
            }
            return reply.toString().startsWith("HTTP/1.1 404");
        } catch (IOException closed) {
            return false;
        }
    }
}
