package io.tallyhouse.gateway;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.model.Failure;
import io.tallyhouse.runtime.Patience;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The HTTP server, over raw sockets. */
class ConnectionTest {
    private static final String HEALTH = "GET /health HTTP/1.1\r\n\r\n";
    private static final String LAST = "GET /health HTTP/1.1\r\nConnection: close\r\n\r\n";

    private static final int LONG_REPLY_BYTES = 16 << 20;

    private final AtomicInteger itemsWritten = new AtomicInteger();
    private final CompletableFuture<Void> gate = new CompletableFuture<>();
    private final CompletableFuture<Void> waitBegan = new CompletableFuture<>();
    private final RouteSet probes = routes -> {
        routes.tenant(POST, "/echo", request -> Response.of(200, "text/plain", request.body()));
        routes.tenant(POST, "/long-reply", _ -> Response.of(200, "text/plain", new byte[LONG_REPLY_BYTES]));
        routes.tenant(
                GET,
                "/endless",
                _ -> Response.streamed(json -> {
                    json.writeStartArray();
                    for (int item = 0; item < LONG_REPLY_BYTES; item++) {
                        json.writeTree(Json.object().put("item", itemsWritten.incrementAndGet()));
                    }
                }));
        routes.tenant(
                POST,
                "/thread",
                _ -> Response.of(
                        200, "text/plain", Thread.currentThread().getName().getBytes(UTF_8)));
        routes.tenant(POST, "/bug", _ -> {
            throw new IllegalStateException("an internal detail");
        });
        routes.tenant(POST, "/queue", _ -> {
            waitBegan.complete(null);
            Patience patience = Patience.current();
            await().atMost(Duration.ofSeconds(30))
                    .until(() -> !patience.mayWait().getAsBoolean());
            gate.complete(null);
            throw Failure.UNAVAILABLE.because("may go on: " + patience.mayGoOn().getAsBoolean());
        });
        routes.tenant(POST, "/slow/commits", _ -> {
            gate.join();
            return Response.noContent();
        });
        routes.tenant(POST, "/wait", _ -> {
            waitBegan.complete(null);
            gate.join();
            return Response.noContent();
        });
    };
    private TestGateway gateway;
    private TestTenant acme;

    @BeforeEach
    void start() {
        start(Map.of("http.max-body-bytes", "100000", "http.buffer-bytes", "1000000"));
    }

    @AfterEach
    void stop() {
        gate.complete(null);
        gateway.close();
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrder() throws IOException {
        String replies = exchange(post("/echo", acme, "one")
                + "GET /none HTTP/1.1\r\n\r\n".repeat(100)
                + post("/echo", acme, "two")
                + LAST);

        assertThat(statuses(replies)).hasSize(103).startsWith(200, 404).endsWith(404, 200, 200);
        assertThat(replies).containsSubsequence("one", "two", "ready");
    }

    @Test
    void nothingRunsAfterARefusalThatEndsTheConnection() throws IOException {
        String replies = exchange("GET /none HTTP/1.1\r\nConnection: close\r\n\r\n" + post("/wait", acme, ""));

        assertThat(statuses(replies)).containsExactly(404);
        acme.caller.get("/health").ok();
        awaitBufferedBytes(bytes -> bytes == 0);
    }

    @Test
    void anOversizedBodyIsRefusedBeforeItIsSent() throws IOException {
        try (Socket socket = open(head("/echo", acme, "Content-Length: 5000000000"))) {
            assertThat(status(socket)).isEqualTo(413);
        }
    }

    @Test
    void aSmallBodyThatWouldParseIntoAHugeTreeIsRefused() throws IOException {
        String replies = exchange(post("/echo", acme, "[" + "{},".repeat(20_000) + "{}]") + LAST);

        assertThat(statuses(replies)).containsExactly(413, 200);
        awaitBufferedBytes(bytes -> bytes == 0);
    }

    @Test
    void aRefusedBodyIsSkippedAndTheConnectionLivesOn() throws IOException {
        String chunks = ("ea60\r\n" + "x".repeat(60_000) + "\r\n").repeat(3) + "0\r\n\r\n";

        String replies = exchange(head("/echo", acme, "Transfer-Encoding: chunked") + chunks
                + "POST /echo HTTP/1.1\r\nContent-Length: " + HEALTH.length() + "\r\n\r\n" + HEALTH + LAST);

        assertThat(statuses(replies)).containsExactly(413, 401, 200);
        awaitBufferedBytes(bytes -> bytes == 0);
    }

    @Test
    void aClientThatAsksFirstIsToldToContinueOnlyIfAdmitted() throws IOException {
        try (Socket socket = open(head("/echo", acme, "Expect: 100-continue\r\nContent-Length: 2"))) {
            assertThat(status(socket)).isEqualTo(100);
            socket.getOutputStream().write(("hi" + LAST).getBytes(UTF_8));
            assertThat(statuses(new String(socket.getInputStream().readAllBytes(), UTF_8)))
                    .containsExactly(200, 200);
        }
        assertThat(statuses(exchange("POST /echo HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n")))
                .containsExactly(401);
    }

    @Test
    void malformedHttpGetsOneRefusal() throws IOException {
        for (String request : List.of(
                "\u0001garbage\r\n\r\n",
                "GET /" + "x".repeat(100_000) + " HTTP/1.1\r\n\r\n",
                head("/echo", acme, "Content-Length: minus"),
                head("/echo", acme, "Transfer-Encoding: chunked") + "zz\r\n")) {
            assertThat(statuses(exchange(request + HEALTH))).containsExactly(400);
        }
        awaitBufferedBytes(bytes -> bytes == 0);
    }

    @Test
    void aBugIsAnUnknownOutcomeAndShowsNothingOfItself() throws IOException {
        String replies = exchange(post("/bug", acme, "") + LAST);

        assertThat(statuses(replies)).containsExactly(500, 200);
        assertThat(replies).doesNotContain("internal detail");
    }

    @Test
    void aTenantThatFillsItsShareOfMemoryIsRefusedAndOthersAreNot() throws IOException {
        TestTenant other = gateway.tenant("other");
        String large = "x".repeat(100_000);
        try (Socket _ = open(post("/wait", acme, large))) {
            awaitBufferedBytes(bytes -> bytes > 400_000);

            assertThat(exchange(post("/echo", acme, large) + LAST))
                    .startsWith("HTTP/1.1 429")
                    .contains("Retry-After: 1");
            try (Socket unsent = open(head("/echo", acme, "Expect: 100-continue\r\nContent-Length: 100000"))) {
                assertThat(status(unsent)).isEqualTo(429);
            }
            assertThat(exchange(post("/echo", other, large) + LAST)).startsWith("HTTP/1.1 200");
        }
        gate.complete(null);
        awaitBufferedBytes(bytes -> bytes == 0);
    }

    @Test
    void largeCommitsThatWouldFillTheirTenantsMemoryWaitAndLeaveRoomForItsOtherRequests() throws IOException {
        gateway.close();
        start(Map.of("http.max-body-bytes", "100000", "http.buffer-bytes", "4000000"));
        try (Closer closer = Closer.create()) {
            List<Socket> commits = new ArrayList<>();
            for (int commit = 0; commit < 12; commit++) {
                commits.add(closer.register(open(post("/slow/commits", acme, "x".repeat(70_000)))));
            }
            awaitBufferedBytes(bytes -> bytes > 700_000);

            assertThat(exchange(post("/echo", acme, "hi") + LAST)).startsWith("HTTP/1.1 200");
            gate.complete(null);
            for (Socket commit : commits) {
                assertThat(status(commit)).isEqualTo(204);
            }
        }
        awaitBufferedBytes(bytes -> bytes == 0);
    }

    @Test
    void unreadRepliesToChangesTakeNoMoreThanTheirTenantsShare() throws IOException {
        gateway.close();
        start(Map.of("http.max-body-bytes", "100000", "http.buffer-bytes", Integer.toString(3 * LONG_REPLY_BYTES)));
        TestTenant other = gateway.tenant("other");
        String request = post("/long-reply", acme, "");
        try (Socket first = open(request)) {
            assertThat(status(first)).isEqualTo(200);
            try (Socket second = open(request);
                    Socket third = open(request)) {
                assertThat(List.of(status(second), status(third))).contains(500).isSubsetOf(429, 500);
                assertThat(statuses(exchange(post("/echo", other, "hi") + LAST)))
                        .containsExactly(200, 200);
            }
        }
        awaitBufferedBytes(bytes -> bytes == 0);
    }

    @Test
    void aChangeIsRefusedBeforeItIsMadeIfItsTenantIsNearlyFull() throws IOException {
        gateway.close();
        start(Map.of(
                "http.max-body-bytes",
                "100000",
                "http.buffer-bytes",
                Integer.toString(2 * LONG_REPLY_BYTES + 1_000_000)));
        String request = post("/long-reply", acme, "");
        try (Socket unread = open(request)) {
            assertThat(status(unread)).isEqualTo(200);
            try (Socket next = open(request)) {
                assertThat(status(next)).isEqualTo(429);
            }
        }
    }

    @Test
    void aReplyIsGivenUpAsSoonAsItOutgrowsItsTenantsShare() throws IOException {
        String replies = exchange(head("/endless", acme, "Content-Length: 0").replace("POST", "GET") + LAST);

        assertThat(statuses(replies)).containsExactly(413, 200);
        assertThat(itemsWritten).hasValueLessThan(100_000);
        awaitBufferedBytes(bytes -> bytes == 0);
    }

    @Test
    void aLargeReplyWaitsForTheRoomThatOthersHold() throws IOException {
        try (Socket _ = open(post("/wait", acme, "x".repeat(20_000)))) {
            awaitBufferedBytes(bytes -> bytes > 90_000);
            try (Socket reader =
                    open(head("/endless", acme, "Content-Length: 0").replace("POST", "GET"))) {
                awaitBufferedBytes(bytes -> bytes > 470_000);
                gate.complete(null);

                // It gets as far as it would alone.
                assertThat(status(reader)).isEqualTo(413);
            }
        }
    }

    @Test
    void aLongChangeOfDefinitionRunsOnTheScheduler() throws IOException {
        assertThat(exchange(post("/thread", acme, "x".repeat(90_000)) + LAST)).contains("long-work");
    }

    @Test
    void idleAndStalledConnectionsAreClosedButNotOneThatAwaitsItsAnswer() throws IOException {
        gateway.close();
        start(Map.of("http.idle-seconds", "2"));
        try (Socket waiting = open(post("/wait", acme, ""));
                Socket idle = open("");
                Socket stalled = open(head("/echo", acme, "Content-Length: 10") + "half")) {
            assertThat(idle.getInputStream().read()).isEqualTo(-1);
            assertThat(stalled.getInputStream().read()).isEqualTo(-1);
            gate.complete(null);
            assertThat(status(waiting)).isEqualTo(204);
        }
        awaitBufferedBytes(bytes -> bytes == 0);
    }

    @Test
    void aStoppingNodeAnswersARequestWhoseBodyIsStillArriving() throws IOException {
        try (Socket slow = open(head("/echo", acme, "Expect: 100-continue\r\nContent-Length: 4"))) {
            String consent = "HTTP/1.1 100 Continue\r\n\r\n";
            assertThat(slow.getInputStream().readNBytes(consent.length()))
                    .asString(UTF_8)
                    .isEqualTo(consent);

            CompletableFuture<Void> stop = CompletableFuture.runAsync(gateway::close, Thread::startVirtualThread);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
            slow.getOutputStream().write("late".getBytes(UTF_8));
            String reply = new String(slow.getInputStream().readAllBytes(), UTF_8);
            stop.join();
            start(Map.of());

            assertThat(statuses(reply)).singleElement().isIn(200, 429);
        }
    }

    @Test
    void andOneThatRunsForLong() throws IOException {
        try (Socket slow = open(post("/wait", acme, ""))) {
            waitBegan.join();
            CompletableFuture<Void> stop = CompletableFuture.runAsync(gateway::close, Thread::startVirtualThread);
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
            gate.complete(null);
            String reply = new String(slow.getInputStream().readAllBytes(), UTF_8);
            stop.join();
            start(Map.of());

            assertThat(reply).startsWith("HTTP/1.1 204").containsIgnoringCase("connection: close");
        }
    }

    @Test
    void andOneThatWouldOutlastTheStopIsRefusedInTime() throws IOException {
        try (Socket slow = open(post("/queue", acme, ""))) {
            waitBegan.join();
            gateway.close();
            start(Map.of());

            assertThat(slow.getInputStream().readAllBytes())
                    .asString(UTF_8)
                    .startsWith("HTTP/1.1 429")
                    .contains("may go on: false");
        }
    }

    @Test
    void aRequestStopsWaitingOnceItsClientHasLeft() throws IOException {
        try (Socket _ = open(post("/queue", acme, ""))) {
            waitBegan.join();
        }

        assertThat(gate).succeedsWithin(Duration.ofSeconds(30));
    }

    private void start(Map<String, String> settings) {
        gateway = new TestGateway(settings, (_, _) -> List.of(probes));
        acme = gateway.tenant("acme");
    }

    private void awaitBufferedBytes(Predicate<Double> expected) {
        await().until(
                        () -> gateway.metrics()
                                .get("tallyhouse.http.buffered.bytes")
                                .gauge()
                                .value(),
                        expected);
    }

    private static String post(String path, TestTenant tenant, String body) {
        return head(path, tenant, "Content-Length: " + body.length()) + body;
    }

    private static String head(String path, TestTenant tenant, String headers) {
        return "POST " + path + " HTTP/1.1\r\nAuthorization: Bearer " + tenant.token + "\r\n" + headers + "\r\n\r\n";
    }

    private Socket open(String sent) throws IOException {
        Socket socket = new Socket(gateway.url().getHost(), gateway.url().getPort());
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(sent.getBytes(UTF_8));
        return socket;
    }

    /** All that the server sends until it closes. */
    private String exchange(String sent) throws IOException {
        try (Socket socket = open(sent)) {
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static int status(Socket socket) throws IOException {
        return statuses(new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8))
                .getFirst();
    }

    private static List<Integer> statuses(String replies) {
        return Pattern.compile("HTTP/1.1 (\\d{3})")
                .matcher(replies)
                .results()
                .map(found -> Integer.valueOf(found.group(1)))
                .toList();
    }
}
