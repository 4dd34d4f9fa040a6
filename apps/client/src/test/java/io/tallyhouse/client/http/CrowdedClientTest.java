package io.tallyhouse.client.http;

import static io.tallyhouse.client.http.ScriptedNode.HANG;
import static io.tallyhouse.client.http.ScriptedNode.OK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpHandler;
import io.tallyhouse.model.Avoidance;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What many calls at once, and slow ones, cost the nodes. */
class CrowdedClientTest {
    private static final RoutePath ROUTE = RoutePath.ROOT.to("commits");
    private static final Duration LONG = Duration.ofMinutes(5);
    private static final Timeouts PATIENT = new Timeouts(LONG, LONG);
    private static final ConditionFactory SOON = await().atMost(Duration.ofMinutes(2));

    private final List<AutoCloseable> opened = new ArrayList<>();
    private final CountDownLatch answers = new CountDownLatch(1);
    private final HttpHandler held = exchange -> {
        Uninterruptibles.awaitUninterruptibly(answers);
        OK.handle(exchange);
    };

    @AfterEach
    void close() throws Exception {
        answers.countDown();
        for (AutoCloseable each : opened) {
            each.close();
        }
    }

    @Test
    void callsBeyondTheBoundWaitInTheClientAndThenSucceed() throws IOException {
        ScriptedNode node = node(held);
        Nodes nodes = keep(new Nodes(PATIENT));

        List<CompletableFuture<Void>> calls = start(rest(nodes, node), Places.QUICK + 30);

        SOON.until(() -> nodes.places().waiting() == 30 && node.requests.size() == Places.QUICK);
        answers.countDown();
        calls.forEach(CompletableFuture::join);
        assertThat(node.requests).hasSize(Places.QUICK + 30);
    }

    @Test
    void callsThatAreMeantToWaitKeepNoQuickOneOut() throws IOException {
        ScriptedNode slow = node(held);
        Nodes nodes = keep(new Nodes(PATIENT));
        var _ = start(rest(nodes, slow).allowing(LONG), Places.QUICK);
        SOON.until(() -> slow.requests.size() == Places.QUICK);

        post(rest(nodes, node(OK)));
    }

    @Test
    void norDoThoseThatHaveStalled() throws IOException {
        ScriptedNode stalled = node(held);
        Nodes nodes = keep(new Nodes(new Timeouts(Duration.ofSeconds(1), LONG)));
        var _ = start(rest(nodes, stalled), Places.QUICK);
        SOON.until(() ->
                stalled.requests.stream().map(ScriptedNode.Seen::key).distinct().count() == Places.QUICK);

        post(rest(nodes, node(OK)));
    }

    @Test
    void aCallThatNeverGotAPlaceCertainlyChangedNothing() throws Exception {
        ScriptedNode node = node(OK);
        Nodes nodes = keep(new Nodes(new Timeouts(LONG, Duration.ofMillis(100))));
        for (int call = 0; call < Places.QUICK; call++) {
            assertThat(nodes.places().forCall(true).take(0)).isTrue();
        }

        assertThatThrownBy(() -> post(rest(nodes, node))).extracting("failure").isEqualTo(Failure.UNAVAILABLE);
        assertThat(node.requests).isEmpty();
    }

    /** Each call has time for five copies. A starved machine can add a few attempts after failed ones. */
    @Test
    void slowCallsAreNotAllCopied() throws IOException {
        ScriptedNode node = node(HANG);
        Nodes nodes = keep(new Nodes(new Timeouts(Duration.ofMillis(50), Duration.ofSeconds(2))));

        start(rest(nodes, node), 40)
                .forEach(call -> call.exceptionally(_ -> null).join());

        assertThat(node.requests).hasSizeLessThan(3 * 40);
    }

    @Test
    void everyCallLeavesASilentNodeHoweverFewCopiesAreLeft() throws IOException {
        ScriptedNode dead = node(HANG);
        ScriptedNode alive = node(OK);
        alive.healthy = true;
        Nodes nodes = keep(new Nodes(new Timeouts(Duration.ofSeconds(1), LONG)));
        while (nodes.copies().trySpend()) {
            assertThat(dead.requests).isEmpty();
        }

        start(rest(nodes, dead, alive), 40).forEach(CompletableFuture::join);
    }

    @Test
    void aNodeSendsItselfNoCopies() throws IOException {
        ScriptedNode self = node(HANG);
        Timeouts timeouts = new Timeouts(Duration.ofMillis(500), Duration.ofSeconds(2));
        Nodes nodes = keep(Nodes.withinNode(timeouts, Trust.standard(), InstantSource.system()));

        assertThatThrownBy(() -> post(rest(nodes, self))).isInstanceOf(RequestException.class);

        assertThat(self.requests).hasSizeLessThanOrEqualTo(1);
    }

    @Test
    void tenSuccessesEarnOneCopy() {
        CopyBudget budget = new CopyBudget();
        AtomicInteger copies = new AtomicInteger();

        for (int call = 0; call < 1_001; call++) {
            while (budget.trySpend()) {
                copies.incrementAndGet();
            }
            budget.earn();
        }

        assertThat(copies).hasValue(CopyBudget.MOST_SAVED + 100);
    }

    @Test
    void aLeaderThatWasOnlySuspectedGetsAllItsCallsAgainAtOnce() throws IOException {
        ScriptedNode leader = node(OK);
        URI other = URI.create("http://other.invalid");
        Nodes nodes = keep(new Nodes(PATIENT));
        nodes.suspect(leader.url());
        post(rest(nodes, leader));

        var _ = nodes.begin(leader.url());

        assertThat(nodes.first(List.of(other, leader.url()), leader.url())).isEqualTo(leader.url());
    }

    @Test
    void butOneThatHasBeenAwayStartsSlowly() throws IOException {
        ScriptedNode leader = node(ScriptedNode.withHeader(Avoidance.HEADER, true, OK), OK);
        URI other = URI.create("http://other.invalid");
        Nodes nodes = keep(new Nodes(PATIENT));
        post(rest(nodes, leader));
        post(rest(nodes, leader));

        var _ = nodes.begin(leader.url());

        assertThat(nodes.first(List.of(other, leader.url()), leader.url())).isEqualTo(other);
    }

    private static List<CompletableFuture<Void>> start(Rest rest, int calls) {
        return Stream.generate(() -> CompletableFuture.runAsync(() -> post(rest), Thread::startVirtualThread))
                .limit(calls)
                .toList();
    }

    private static void post(Rest rest) {
        assertThat(rest.send("POST", ROUTE, Map.of(), Resend.WITH_KEY).has("snapshot-id"))
                .isTrue();
    }

    private static Rest rest(Nodes nodes, ScriptedNode... known) {
        return Rest.withToken(nodes, Stream.of(known).map(ScriptedNode::url).toList(), "token");
    }

    private ScriptedNode node(HttpHandler... script) throws IOException {
        return keep(new ScriptedNode(script));
    }

    private <T extends AutoCloseable> T keep(T closeable) {
        opened.add(closeable);
        return closeable;
    }
}
