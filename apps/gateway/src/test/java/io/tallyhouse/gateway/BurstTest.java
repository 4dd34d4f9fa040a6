package io.tallyhouse.gateway;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.gateway.http.Response;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Honest requests that all come at once, through real sockets. */
class BurstTest {
    private static final int BURST = 300;

    private final CompletableFuture<Void> release = new CompletableFuture<>();
    private final AtomicInteger computing = new AtomicInteger();
    private final TestGateway gateway = new TestGateway(
            Map.of(),
            (_, _) -> List.of(routes -> {
                routes.tenant(GET, "/slow/files", _ -> {
                    release.join();
                    return Response.noContent();
                });
                routes.tenant(GET, "/dear/{table}", _ -> {
                    computing.incrementAndGet();
                    while (!release.isDone()) {
                        Thread.onSpinWait();
                    }
                    return Response.noContent();
                });
            }));
    private final TestTenant engines = gateway.tenant("engines");
    private final TestTable table = gateway.tenant("writers").table("t");

    @AfterEach
    void stop() {
        release.complete(null);
        gateway.close();
    }

    @Test
    void aBurstOfListingsWaitsAndNoneIsRefused() {
        List<CompletableFuture<Integer>> listings = burst("/slow/files");

        await().until(() -> arrived() >= BURST);
        gateway.advance(Duration.ofSeconds(6));
        await().during(Duration.ofMillis(200)).until(() -> listings.stream().noneMatch(CompletableFuture::isDone));
        assertThat(table.files("")).isEmpty();
        release.complete(null);

        assertThat(listings).map(CompletableFuture::join).containsOnly(204);
    }

    @Test
    void loadsThatComputeWithoutEndKeepNoOtherTenantWaiting() {
        List<CompletableFuture<Integer>> loads = burst("/dear/t");
        await().during(Duration.ofMillis(500)).until(() -> computing.get() > 0);

        assertThat(CompletableFuture.runAsync(() -> {
                    assertThat(table.append("a")).isEqualTo(1);
                    assertThat(table.get("/head").snapshotId()).isEqualTo(1);
                    assertThat(table.files("")).containsExactly("a");
                }))
                .succeedsWithin(Duration.ofSeconds(20));
        release.complete(null);

        assertThat(loads).map(CompletableFuture::join).containsOnly(204);
    }

    /** Each request holds 16 KiB. */
    private double arrived() {
        return gateway.metrics().get("tallyhouse.http.buffered.bytes").gauge().value() / (16 << 10);
    }

    private List<CompletableFuture<Integer>> burst(String path) {
        HttpRequest request = HttpRequest.newBuilder(gateway.url().resolve(path))
                .header("Authorization", "Bearer " + engines.token)
                .build();
        return IntStream.range(0, BURST)
                .mapToObj(_ -> engines.caller
                        .http()
                        .sendAsync(request, HttpResponse.BodyHandlers.discarding())
                        .thenApply(HttpResponse::statusCode))
                .toList();
    }
}
