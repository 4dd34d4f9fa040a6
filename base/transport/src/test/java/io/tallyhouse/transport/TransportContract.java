package io.tallyhouse.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
abstract class TransportContract {
    static final Duration PATIENCE = Duration.ofSeconds(30);
    static final ByteString PING = ByteString.copyFromUtf8("ping");
    static final Transport.CallHandler ECHO = (_, request) -> completedFuture(request);

    Transport a;
    Transport b;

    /** Starts a node, or starts it again, and makes it known to the others. */
    abstract Transport start(String node) throws Exception;

    abstract void stop(String node);

    @BeforeEach
    void startTwoNodes() throws Exception {
        a = start("a");
        b = start("b");
    }

    static RequestException failureOf(CompletableFuture<ByteString> reply) {
        return catchThrowableOfType(RequestException.class, () -> Futures.await(reply));
    }

    CompletableFuture<ByteString> callB(ByteString request) {
        return a.call("b", Service.QUERY, request, PATIENCE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void messagesArriveInOrderWithTheirSender(String target) {
        Queue<String> received = new ConcurrentLinkedQueue<>();
        (target.equals("a") ? a : b)
                .onMessage(Service.RAFT, (from, message) -> received.add(from + message.toStringUtf8()));
        IntStream.range(0, 20_000).forEach(i -> a.send(target, Service.RAFT, ByteString.copyFromUtf8("" + i)));

        await().until(() -> received.size() == 20_000);
        assertThat(List.copyOf(received))
                .isEqualTo(IntStream.range(0, 20_000).mapToObj(i -> "a" + i).toList());
    }

    @Test
    void concurrentCallsEachGetTheirOwnReply() {
        b.onCall(Service.QUERY, (_, request) -> CompletableFuture.supplyAsync(() -> request));
        IntStream.range(0, 5_000).parallel().forEach(i -> {
            ByteString request = ByteString.copyFromUtf8("call " + i);
            assertThat(callB(request).join()).isEqualTo(request);
        });
    }

    @Test
    void aNodeCanCallItself() {
        a.onCall(Service.QUERY, (from, _) -> completedFuture(ByteString.copyFromUtf8(from)));
        assertThat(a.call("a", Service.QUERY, PING, PATIENCE).join().toStringUtf8())
                .isEqualTo("a");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, Transport.MAX_MESSAGE_BYTES})
    void theSmallestAndLargestMessagesPass(int size) {
        byte[] bytes = new byte[size];
        new Random(1).nextBytes(bytes);
        ByteString request = ByteString.copyFrom(bytes);
        b.onCall(Service.QUERY, ECHO);
        assertThat(callB(request).join().equals(request)).isTrue();
    }

    @Test
    void aRefusalReachesTheCallerAndABugDoesNot() {
        b.onCall(
                Service.QUERY,
                (_, _) -> CompletableFuture.supplyAsync(() -> {
                    throw Failure.CONFLICT.because("lost");
                }));
        RequestException refusal = failureOf(callB(PING));
        assertThat(refusal.failure()).isEqualTo(Failure.CONFLICT);
        assertThat(refusal).hasMessage("lost");

        b.onCall(Service.QUERY, (_, _) -> {
            throw new IllegalStateException("private detail");
        });
        RequestException bug = failureOf(callB(PING));
        assertThat(bug.failure()).isEqualTo(Failure.UNKNOWN);
        assertThat(bug).hasMessageNotContaining("private detail");
    }

    @Test
    void aCallThatNobodyHandlesIsUnavailable() {
        assertThat(failureOf(callB(PING)).failure()).isEqualTo(Failure.UNAVAILABLE);
        assertThat(failureOf(a.call("stranger", Service.QUERY, PING, PATIENCE)).failure())
                .isEqualTo(Failure.UNAVAILABLE);
    }

    @Test
    void aCallThatTimesOutIsUnknown() {
        b.onCall(Service.QUERY, (_, _) -> new CompletableFuture<>());
        assertThat(failureOf(a.call("b", Service.QUERY, PING, Duration.ofMillis(50)))
                        .failure())
                .isEqualTo(Failure.UNKNOWN);
    }

    @Test
    void aDeathMakesOpenCallsUnknownAndLaterOnesUnavailableUntilTheNodeReturns() throws Exception {
        CountDownLatch handling = new CountDownLatch(1);
        b.onCall(Service.QUERY, (_, _) -> {
            handling.countDown();
            return new CompletableFuture<>();
        });
        CompletableFuture<ByteString> open = a.call("b", Service.QUERY, PING, Duration.ofHours(1));
        handling.await();

        stop("b");
        assertThat(failureOf(open).failure()).isEqualTo(Failure.UNKNOWN);
        assertDisconnected();
        assertThat(failureOf(callB(PING)).failure()).isEqualTo(Failure.UNAVAILABLE);

        start("b").onCall(Service.QUERY, ECHO);
        await().until(() -> a.isConnected("b"));
        assertThat(callB(PING).join()).isEqualTo(PING);
    }

    void assertDisconnected() {
        assertThat(a.isConnected("b")).isFalse();
    }
}
