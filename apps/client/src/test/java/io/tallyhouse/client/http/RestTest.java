package io.tallyhouse.client.http;

import static io.tallyhouse.client.http.ScriptedNode.HANG;
import static io.tallyhouse.client.http.ScriptedNode.HANG_UP;
import static io.tallyhouse.client.http.ScriptedNode.OK;
import static io.tallyhouse.client.http.ScriptedNode.answer;
import static io.tallyhouse.client.http.ScriptedNode.refuse;
import static io.tallyhouse.client.http.ScriptedNode.withHeader;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.sun.net.httpserver.HttpHandler;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.model.Avoidance;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.access.NewTenants;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class RestTest {
    private static final RoutePath ROUTE = RoutePath.ROOT.to("commits");
    private static final Duration NEVER_SILENT = Duration.ofMinutes(1);

    private final List<AutoCloseable> opened = new ArrayList<>();

    @AfterEach
    void close() throws Exception {
        for (AutoCloseable each : opened) {
            each.close();
        }
    }

    @Test
    void aLostReplyIsResentToAnotherNodeWithTheSameKey() throws IOException {
        ScriptedNode first = node(HANG_UP);
        ScriptedNode second = node(refuse(Failure.UNKNOWN), OK);

        assertThat(post(rest(first, second), Resend.WITH_KEY)).isEqualTo(7);

        String key = first.requests.getFirst().key();
        assertThat(UUID.fromString(key).version()).isEqualTo(7);
        assertThat(second.requests).extracting(ScriptedNode.Seen::key).containsExactly(key, key);
    }

    @Test
    @Timeout(60)
    void aRebuildThatKeepsFailingSoonTellsWhy() throws IOException {
        try (Tallyhouse house =
                Tallyhouse.connect(List.of(node(refuse(Failure.UNKNOWN)).url()))) {
            assertThatThrownBy(() -> house.admin("token").rebuild(List.of())).hasMessageContaining("the cause");
        }
    }

    @Test
    void aNewTenantOutwaitsTheRefusalThatFollowsARestore() throws IOException {
        HttpHandler wait = ScriptedNode.answer(
                429,
                "{\"error\": {\"message\": \"%s\"}}"
                        .formatted(NewTenants.mustWait("now").getMessage()));
        Stopwatch since = Stopwatch.createStarted();
        ScriptedNode node = node(exchange ->
                (since.elapsed().toSeconds() < 35 ? wait : refuse(Failure.ALREADY_EXISTS)).handle(exchange));
        try (Tallyhouse house = Tallyhouse.connect(List.of(node.url()))) {
            assertThatThrownBy(() -> house.admin("token").createTenant("acme")).hasMessageContaining("the cause");
        }
    }

    @Test
    void aHungNodeIsPassedOverUntilItAnswersAProbe() throws IOException {
        ScriptedNode hung = node(HANG, OK);
        Rest rest = rest(new Timeouts(Duration.ofSeconds(1), NEVER_SILENT), hung, node(OK));

        for (int call = 0; call < 10; call++) {
            assertThat(post(rest, Resend.WITH_KEY)).isEqualTo(7);
        }
        assertThat(hung.requests).hasSize(1);

        hung.healthy = true;
        await().until(() -> post(rest, Resend.WITH_KEY) == 7 && hung.requests.size() > 1);
    }

    /** In a minute, the silence allowed to the hung node doubles at most ten times. */
    @Test
    void aHungNodeDoesNotKeepACallFromOneThatRefusesItForAWhile() throws IOException {
        ScriptedNode hung = node(HANG);
        ScriptedNode recovering = node(Stream.concat(
                        Stream.generate(() -> refuse(Failure.UNAVAILABLE)).limit(20), Stream.of(OK))
                .toArray(HttpHandler[]::new));

        Rest rest = withNoneWell(new Timeouts(Duration.ofMillis(100), NEVER_SILENT), hung, recovering);

        assertThat(post(rest, Resend.WITH_KEY)).isEqualTo(7);
        assertThat(hung.requests).hasSizeLessThanOrEqualTo(11);
    }

    /** Five seconds have room for nine doublings, and for five waits each of the call and of its revisits. */
    @Test
    void whileItWaitsForAHungNodeItStillObeysRetryAfter() throws IOException {
        ScriptedNode busy = node(withHeader("Retry-After", 1, refuse(Failure.UNAVAILABLE)));

        Rest rest = withNoneWell(new Timeouts(Duration.ofMillis(10), Duration.ofSeconds(5)), node(HANG), busy);

        assertFails(rest, Resend.WITH_KEY, Failure.UNKNOWN);
        assertThat(busy.requests).hasSizeLessThanOrEqualTo(20);
    }

    @Test
    void aSmallWriteLeavesASilentNodeLongBeforeItsTimeout() throws IOException {
        ScriptedNode hung = node(HANG);
        Nodes nodes = nodes(new Timeouts(Duration.ofMinutes(1), Duration.ofSeconds(50)));
        Pulse pulse = nodes.pulse(hung.url());
        for (int call = 0; call < 1_000; call++) {
            pulse.asked(0);
            pulse.answered(0, true);
            pulse.ended();
        }
        Rest rest = Rest.withToken(nodes, List.of(hung.url(), node(OK).url()), "token");

        for (int call = 0; call < 4; call++) {
            assertThat(rest.write(ROUTE, Map.of(), UUID.randomUUID()).has("snapshot-id"))
                    .isTrue();
        }
        assertThat(hung.requests).hasSizeLessThan(2);
    }

    @Test
    void norDoesItWaitOutTheTimeThatALargeOneMayTake() throws IOException {
        Rest rest = rest(new Timeouts(Duration.ofMillis(200), NEVER_SILENT), node(HANG), node(OK));

        assertTimeoutPreemptively(
                NEVER_SILENT, () -> rest.allowing(Duration.ofHours(1)).write(ROUTE, Map.of(), UUID.randomUUID()));
    }

    @Test
    void aNodeThatAsksToBeAvoidedIsPassedOverEvenForTheTablesThatItLed() throws IOException {
        ScriptedNode slow = node(
                exchange -> withHeader(
                                Rest.LEADER_HEADER,
                                "http://" + exchange.getRequestHeaders().getFirst("Host"),
                                OK)
                        .handle(exchange),
                withHeader(Avoidance.HEADER, true, OK),
                OK);
        Rest table = rest(slow, node(OK));
        post(table, Resend.WITH_KEY);
        Rest other = table.fork();
        await().until(() -> post(other, Resend.WITH_KEY) == 7 && slow.requests.size() == 2);

        for (int call = 0; call < 10; call++) {
            post(table, Resend.WITH_KEY);
        }

        assertThat(table.leader()).isEqualTo(slow.url());
        assertThat(slow.requests).hasSize(2);
        slow.healthy = true;
        await().until(() -> post(table, Resend.WITH_KEY) == 7 && slow.requests.size() > 2);
    }

    @Test
    void aStoppingNodesRetryAfterDoesNotDelayTheNextNode() throws IOException {
        ScriptedNode stopping =
                node(withHeader(Avoidance.HEADER, true, withHeader("Retry-After", 3600, refuse(Failure.UNAVAILABLE))));

        assertThat(post(rest(stopping, node(OK)), Resend.NEVER)).isEqualTo(7);
        assertFails(rest(stopping), Resend.NEVER, Failure.UNAVAILABLE);
        assertThat(stopping.requests)
                .as("with no other node, the wait is obeyed")
                .hasSize(2);
    }

    @Test
    void aNodeThatIsBackGetsOneCallAtATime() throws IOException {
        ScriptedNode cold = node(HANG_UP, HANG);
        ScriptedNode warm = node(OK);
        cold.healthy = true;
        Rest rest = rest(cold, warm);
        post(rest, Resend.WITH_KEY);
        Runnable call = () -> {
            var _ = CompletableFuture.runAsync(() -> post(rest, Resend.WITH_KEY), Thread::startVirtualThread);
        };
        await().until(() -> {
            call.run();
            return cold.requests.size() > 1;
        });
        int before = cold.requests.size() + warm.requests.size();

        IntStream.range(0, 20).forEach(_ -> call.run());

        await().until(() -> cold.requests.size() + warm.requests.size() >= before + 20);
        assertThat(cold.requests).hasSize(2);
    }

    @Test
    void aSlowAnswerStillCountsAfterTheNextNodeHasBeenAsked() throws IOException {
        ScriptedNode hung = node(HANG);
        ScriptedNode slow = node(
                exchange -> {
                    await().until(() -> !hung.requests.isEmpty());
                    OK.handle(exchange);
                },
                HANG);

        assertThat(post(rest(new Timeouts(Duration.ofMillis(300), NEVER_SILENT), slow, hung), Resend.WITH_KEY))
                .isEqualTo(7);
    }

    @ParameterizedTest
    @CsvSource({"NO_SUCH_TABLE,NO_SUCH_TABLE", "UNAVAILABLE,NO_SUCH_TABLE", "UNKNOWN,UNKNOWN"})
    void aRefusalWaitsForTheAnswerToASlowAttempt(Failure late, Failure reported) throws IOException {
        assertFails(refusedWhileAwaiting(refuse(late)), Resend.WITH_KEY, reported);
    }

    @Test
    void aSlowSuccessCountsAfterItsResendWasRefused() throws IOException {
        assertThat(post(refusedWhileAwaiting(OK), Resend.WITH_KEY)).isEqualTo(7);
    }

    @ParameterizedTest
    @CsvSource({
        "UNAVAILABLE,UNKNOWN",
        "EXPIRED,UNKNOWN",
        "UNAUTHENTICATED,UNKNOWN",
        "NO_SUCH_TABLE,UNKNOWN",
        "CONFLICT,CONFLICT",
        "INVALID,INVALID"
    })
    void afterAnUnknownOutcomeOnlyARefusalThatLookedForTheKeySettlesIt(Failure second, Failure reported)
            throws IOException {
        ScriptedNode node = node(refuse(Failure.UNKNOWN), withHeader("Retry-After", 3600, refuse(second)));

        assertFails(rest(node), Resend.WITH_KEY, reported);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "UNKNOWN")
    void aRefusalKeepsItsKindAndMessage(Failure failure) throws IOException {
        ScriptedNode node = node(withHeader("Retry-After", 3600, refuse(failure)));

        assertThatThrownBy(() -> post(rest(node), Resend.WITH_KEY))
                .hasMessage("the cause")
                .extracting("failure")
                .isEqualTo(failure);
    }

    @Test
    void itWaitsAsLongAsRetryAfterSays() throws IOException {
        ScriptedNode node = node(withHeader("Retry-After", 1, refuse(Failure.UNAVAILABLE)), OK);

        post(rest(node), Resend.WITH_KEY);

        assertThat(Duration.ofNanos(node.requests.getLast().atNanos()
                        - node.requests.getFirst().atNanos()))
                .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }

    @Test
    void aRequestThatMustNotBeRepeatedMovesOnOnlyIfItWasNeverSent() throws IOException {
        ScriptedNode dead = node(OK);
        dead.close();
        assertThat(post(rest(dead, node(OK)), Resend.NEVER)).isEqualTo(7);

        ScriptedNode spare = node(OK);
        assertFails(rest(node(HANG_UP), spare), Resend.NEVER, Failure.UNKNOWN);
        assertThat(spare.requests).isEmpty();
    }

    @Test
    void silenceIsUnknownButADeadClusterCertainlyAppliedNothing() throws IOException {
        Timeouts brief = new Timeouts(Duration.ofMillis(500), Duration.ofSeconds(1));
        assertFails(rest(brief, node(HANG)), Resend.WITH_KEY, Failure.UNKNOWN);
        assertFails(rest(brief, node(HANG)), Resend.FREELY, Failure.UNAVAILABLE);

        ScriptedNode dead = node(OK);
        dead.close();
        assertFails(rest(brief, dead), Resend.WITH_KEY, Failure.UNAVAILABLE);
    }

    @Test
    void itGoesStraightToANamedLeaderButNeverToAStranger() throws IOException {
        ScriptedNode stranger = node(OK);
        ScriptedNode leader = node(OK, OK, OK, withHeader(Rest.LEADER_HEADER, stranger.url(), OK));
        ScriptedNode follower = node(withHeader(Rest.LEADER_HEADER, leader.url(), OK));
        Rest rest = rest(follower, leader);

        IntStream.range(0, 5).forEach(_ -> post(rest, Resend.WITH_KEY));
        assertThat(follower.requests).hasSize(1);

        post(rest, Resend.WITH_KEY);
        assertThat(stranger.requests).isEmpty();
    }

    @Test
    void aTokenIsReplacedWhenItIsRefusedAndBeforeItExpires() throws IOException {
        ScriptedNode node = node(refuse(Failure.UNAUTHENTICATED), OK);
        node.tokenSeconds = 4;
        Rest rest = Rest.withClientCredentials(nodes(Timeouts.DEFAULT), List.of(node.url()), "id", "secret");

        post(rest, Resend.WITH_KEY);
        assertThat(node.requests.getFirst().authorization())
                .isNotEqualTo(node.requests.getLast().authorization());

        String token = rest.token();
        await().until(() -> !rest.token().equals(token));
    }

    @Test
    void callsFinishWhileEveryThreadOfTheCommonPoolIsBlocked() throws Exception {
        Rest rest = rest(new Timeouts(NEVER_SILENT, Duration.ofSeconds(20)), node(OK));
        int threads = ForkJoinPool.getCommonPoolParallelism();
        CountDownLatch blocked = new CountDownLatch(threads);
        Semaphore done = new Semaphore(0);
        for (int thread = 0; thread < threads; thread++) {
            ForkJoinPool.commonPool().execute(() -> {
                blocked.countDown();
                done.acquireUninterruptibly();
            });
        }
        blocked.await();
        try {
            assertThat(post(rest, Resend.WITH_KEY)).isEqualTo(7);
        } finally {
            done.release(threads);
        }
    }

    @Test
    void anEmptyPageIsNotTheLast() throws IOException {
        ScriptedNode node = node(
                answer(200, "{\"items\": [1], \"next-page-token\": \"a\"}"),
                answer(200, "{\"items\": [], \"next-page-token\": \"b\"}"),
                answer(200, "{\"items\": [2], \"next-page-token\": null}"));

        assertThat(rest(node).items(ROUTE, "items").map(JsonNode::asInt)).containsExactly(1, 2);
    }

    @Test
    void namesCannotChangeARoute() {
        assertThat(RoutePath.ROOT.to("a/b?c", "é +").with("filter", "x&y=#"))
                .hasToString("/a%2Fb%3Fc/%C3%A9%20%2B?filter=x%26y%3D%23");
    }

    /** The first attempt is answered only after a later one has been refused. */
    private Rest refusedWhileAwaiting(HttpHandler late) throws IOException {
        CountDownLatch refused = new CountDownLatch(1);
        ScriptedNode node = node(
                exchange -> {
                    await().during(Duration.ofMillis(200)).until(() -> refused.getCount() == 0);
                    late.handle(exchange);
                },
                exchange -> {
                    refuse(Failure.NO_SUCH_TABLE).handle(exchange);
                    refused.countDown();
                });
        return rest(new Timeouts(Duration.ofMillis(100), NEVER_SILENT), node);
    }

    private static long post(Rest rest, Resend resend) {
        return rest.send("POST", ROUTE, Map.of(), resend)
                .required("snapshot-id")
                .asLong();
    }

    private static void assertFails(Rest rest, Resend resend, Failure expected) {
        assertThatThrownBy(() -> post(rest, resend)).extracting("failure").isEqualTo(expected);
    }

    private ScriptedNode node(HttpHandler... script) throws IOException {
        ScriptedNode node = new ScriptedNode(script);
        opened.add(node);
        return node;
    }

    private Rest rest(ScriptedNode... nodes) {
        return rest(new Timeouts(NEVER_SILENT, NEVER_SILENT), nodes);
    }

    private Rest rest(Timeouts timeouts, ScriptedNode... nodes) {
        return Rest.withToken(
                nodes(timeouts), Stream.of(nodes).map(ScriptedNode::url).toList(), "token");
    }

    private Rest withNoneWell(Timeouts timeouts, ScriptedNode... nodes) {
        Rest rest = rest(timeouts, nodes);
        Stream.of(nodes).forEach(node -> rest.nodes().suspect(node.url()));
        return rest;
    }

    private Nodes nodes(Timeouts timeouts) {
        Nodes nodes = new Nodes(timeouts);
        opened.add(nodes);
        return nodes;
    }
}
