package io.tallyhouse.postgres.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import io.tallyhouse.client.Queries;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.http.Rest;
import io.tallyhouse.model.QueryIds;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NamedSubmissionsTest {
    @Test
    void aSubmissionOfUnknownOutcomeIsNamedAndCancelled() throws IOException {
        CompletableFuture<String> key = new CompletableFuture<>();
        CompletableFuture<String> cancelled = new CompletableFuture<>();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            int status = switch (exchange.getRequestMethod()) {
                // The refusal of the resend does not show what became of the first attempt.
                case "POST" -> key.complete(exchange.getRequestHeaders().getFirst("Idempotency-Key")) ? 500 : 403;
                case "DELETE" -> cancelled.complete(exchange.getRequestURI().getPath()) ? 404 : 400;
                default -> 200;
            };
            exchange.sendResponseHeaders(status, -1);
            exchange.close();
        });
        node.start();
        try (Tallyhouse house = Tallyhouse.connect(
                List.of(URI.create("http://127.0.0.1:" + node.getAddress().getPort())))) {
            Queries queries = house.tenant("acme", () -> new Rest.Token("token", Duration.ofHours(1)))
                    .queries();

            Throwable failure = catchThrowable(() -> NamedSubmissions.submit(queries, "", "DELETE FROM t", List.of()));

            String id = QueryIds.of(UUID.fromString(key.join()), "", "").toString();
            assertThat(failure).hasMessageContaining("query " + id);
            assertThat(cancelled.join()).endsWith("/queries/" + id);
        } finally {
            node.stop(0);
        }
    }
}
