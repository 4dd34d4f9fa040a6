package io.tallyhouse.tests.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tallyhouse.harness.RawHttp;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.Set;

/** Passes requests on to a node, until it is cut. From then on it refuses them for longer than a client keeps trying. */
final class CuttableProxy implements AutoCloseable {
    private static final Set<String> HEADERS = Set.of("Accept", "Authorization", "Content-type", "Idempotency-key");

    private final HttpServer server;
    private final URI node;
    private Runnable onReply = () -> {};
    private String awaited = "";
    private int status;
    private boolean isCut;

    CuttableProxy(URI node) throws IOException {
        this.node = node;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::pass);
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    /** Acts once, before it passes on the next success that has this text in its URL or its body. */
    synchronized void at(String text, Runnable act) {
        isCut = false;
        awaited = text;
        onReply = act;
    }

    synchronized void cut() {
        isCut = true;
    }

    /** Also replaces the reply that is on its way with a 500. */
    synchronized void cutAndLoseReply() {
        isCut = true;
        status = 500;
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private synchronized void pass(HttpExchange exchange) throws IOException {
        byte[] request = exchange.getRequestBody().readAllBytes();
        if (isCut) {
            exchange.getResponseHeaders().set("Retry-After", "3600");
            answer(exchange, 429, "{}".getBytes(UTF_8));
            return;
        }
        HttpResponse<byte[]> reply;
        try {
            reply = RawHttp.send(
                    exchange.getRequestMethod(),
                    node.resolve(exchange.getRequestURI()),
                    Maps.filterKeys(exchange.getRequestHeaders(), HEADERS::contains),
                    request,
                    HttpResponse.BodyHandlers.ofByteArray());
        } catch (InterruptedException stopped) {
            throw new InterruptedIOException();
        }
        status = reply.statusCode();
        if (status < 300 && (exchange.getRequestURI() + new String(reply.body(), UTF_8)).contains(awaited)) {
            Runnable act = onReply;
            onReply = () -> {};
            act.run();
        }
        reply.headers()
                .firstValue("Content-Type")
                .ifPresent(type -> exchange.getResponseHeaders().set("Content-Type", type));
        answer(exchange, status, reply.body());
    }

    private static void answer(HttpExchange exchange, int status, byte[] bytes) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, bytes.length == 0 ? -1 : bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }
}
