package io.tallyhouse.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** A real HTTP server that gives a list of answers in turn, and then keeps to the last. */
final class ScriptedNode implements AutoCloseable {
    static final HttpHandler OK = answer(200, "{\"snapshot-id\": 7}");
    static final HttpHandler HANG = _ -> {};
    static final HttpHandler HANG_UP = HttpExchange::close;

    record Seen(String key, String authorization, long atNanos) {}

    final List<Seen> requests = new CopyOnWriteArrayList<>();
    final AtomicInteger tokensIssued = new AtomicInteger();
    volatile boolean healthy;
    volatile int tokenSeconds = 3600;

    private final HttpServer server;

    ScriptedNode(HttpHandler... script) throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1_024);
        server.setExecutor(Thread::startVirtualThread);
        server.createContext("/health", exchange -> (healthy ? OK : HANG).handle(exchange));
        server.createContext(
                "/v1/oauth/tokens",
                exchange -> answer(
                                200,
                                "{\"access_token\": \"t%d\", \"expires_in\": %d}"
                                        .formatted(tokensIssued.incrementAndGet(), tokenSeconds))
                        .handle(exchange));
        server.createContext("/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            var headers = exchange.getRequestHeaders();
            requests.add(new Seen(
                    headers.getFirst("Idempotency-Key"), headers.getFirst("Authorization"), System.nanoTime()));
            script[Math.min(requests.size(), script.length) - 1].handle(exchange);
        });
        server.start();
    }

    static HttpHandler answer(int status, String body) {
        return exchange -> {
            exchange.sendResponseHeaders(status, body.length());
            exchange.getResponseBody().write(body.getBytes(UTF_8));
            exchange.close();
        };
    }

    static HttpHandler refuse(Failure failure) {
        return answer(
                failure.httpStatus(),
                "{\"error\": {\"message\": \"the cause\", \"type\": \"%s\"}}".formatted(failure.errorType()));
    }

    static HttpHandler withHeader(String name, Object value, HttpHandler answer) {
        return exchange -> {
            exchange.getResponseHeaders().set(name, value.toString());
            answer.handle(exchange);
        };
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
