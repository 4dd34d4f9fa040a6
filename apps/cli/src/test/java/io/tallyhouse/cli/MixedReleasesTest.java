package io.tallyhouse.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The operator has one address, and what answers there may lack the routes of this release. */
class MixedReleasesTest {
    private final AtomicInteger balanced = new AtomicInteger();
    private final HttpServer older = serve(() -> false);
    private final HttpServer newer = serve(() -> true);
    private final HttpServer balancer = serve(() -> balanced.incrementAndGet() % 3 == 2);

    @TempDir
    Path directory;

    MixedReleasesTest() throws IOException {}

    @AfterEach
    void stop() {
        older.stop(0);
        newer.stop(0);
        balancer.stop(0);
    }

    @Test
    void theAddressOfAnOlderNodeLeadsToANewerOne() throws IOException {
        assertThat(upgradeStatusAt(older)).contains("\"newest-level\":6");
    }

    @Test
    void soDoesThatOfABalancer() throws IOException {
        assertThat(upgradeStatusAt(balancer)).contains("\"newest-level\":6");
    }

    private String upgradeStatusAt(HttpServer server) throws IOException {
        Path token = Files.writeString(directory.resolve("token"), "secret");
        StringWriter said = new StringWriter();
        Main.commandLine()
                .setOut(new PrintWriter(said, true))
                .setErr(new PrintWriter(said, true))
                .execute("upgrade", "status", "--url", url(server), "--admin-token-file", token.toString());
        return said.toString();
    }

    private HttpServer serve(BooleanSupplier isNewer) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/admin/v1/cluster", exchange -> answer(exchange, 200, members()));
        server.createContext("/admin/v1/upgrade", exchange -> {
            if (isNewer.getAsBoolean()) {
                answer(exchange, 200, "{'level': 5, 'newest-level': 6, 'nodes': [], 'blockers': []}");
            } else {
                answer(exchange, 404, "{'error': {'message': 'there is no route', 'type': 'NotFoundException'}}");
            }
        });
        server.start();
        return server;
    }

    private String members() {
        return "{'nodes': [{'url': '%s'}, {'url': '%s'}]}".formatted(url(older), url(newer));
    }

    private static void answer(HttpExchange exchange, int status, String json) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, json.length());
            exchange.getResponseBody().write(json.replace('\'', '"').getBytes(UTF_8));
        }
    }

    private static String url(HttpServer server) {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }
}
