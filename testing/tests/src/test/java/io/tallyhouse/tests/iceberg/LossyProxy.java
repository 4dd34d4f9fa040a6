package io.tallyhouse.tests.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;

/** Stands between a client and a node, and can lose the reply to a commit. */
final class LossyProxy implements AutoCloseable {
    /** A request that reached the node. */
    record Sent(String path, Map<String, List<String>> headers, String body) {
        HttpResponse<String> sendTo(TestNode node) throws IOException, InterruptedException {
            return RawHttp.send("POST", node.url().resolve(path), headers, body);
        }

        Sent withoutKey() {
            return new Sent(path, Maps.filterKeys(headers, name -> !name.equalsIgnoreCase("Idempotency-Key")), body);
        }
    }

    private record Loss(int status, Runnable meanwhile) {}

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final AtomicReference<Loss> nextLoss = new AtomicReference<>();
    private volatile Sent lost;

    LossyProxy(TestNode node) throws IOException {
        server.createContext("/", exchange -> {
            try (exchange) {
                forward(exchange, node);
            } catch (InterruptedException interrupted) {
                Thread.currentThread().interrupt();
            }
        });
        server.start();
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    /** The next commit is applied, then the action runs, and then the client gets this status instead of the reply. */
    void loseNextReply(int status, Runnable meanwhile) {
        nextLoss.set(new Loss(status, meanwhile));
    }

    Sent lost() {
        return lost;
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void forward(HttpExchange exchange, TestNode node) throws IOException, InterruptedException {
        Sent request = new Sent(
                exchange.getRequestURI().toString(),
                Map.copyOf(Maps.filterKeys(
                        exchange.getRequestHeaders(),
                        Set.of("Authorization", "Content-type", "Idempotency-key")::contains)),
                new String(exchange.getRequestBody().readAllBytes(), UTF_8));
        HttpResponse<String> reply = RawHttp.send(
                exchange.getRequestMethod(), node.url().resolve(request.path()), request.headers(), request.body());
        Loss loss =
                reply.statusCode() == 200 && request.body().contains("\"updates\"") ? nextLoss.getAndSet(null) : null;
        int status = reply.statusCode();
        String body = reply.body();
        if (loss != null) {
            lost = request;
            loss.meanwhile().run();
            status = loss.status();
            body = "{\"error\": {\"message\": \"lost\", \"type\": \"Lost\", \"code\": %d}}".formatted(status);
        }
        byte[] bytes = body.getBytes(UTF_8);
        reply.headers()
                .firstValue("Retry-After")
                .ifPresent(value -> exchange.getResponseHeaders().set("Retry-After", value));
        exchange.sendResponseHeaders(status, bytes.length == 0 ? -1 : bytes.length);
        exchange.getResponseBody().write(bytes);
    }
}
