package io.tallyhouse.gateway.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.netty.handler.codec.http.HttpMethod;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Steps;
import io.tallyhouse.runtime.scheduler.Payer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the handlers of admitted requests. Long ones go to the node's scheduler. A short one stays on the network thread
 * if it is small and never blocks, and otherwise gets a thread of its own.
 */
final class Answers {
    private static final Logger LOG = LoggerFactory.getLogger(Answers.class);
    /** Parsing this much holds a network thread's other connections for a fraction of a millisecond. */
    private static final int MAX_THREADLESS_BYTES = 16 << 10;

    private static final Duration[] LATENCY_BUCKETS = LongStream.of(1, 2, 3, 5, 10, 25, 50, 100, 250, 1000, 5000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private record Outcome(HttpMethod method, String template, int status) {}

    private final ExecutorService threads = Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("request").factory());
    private final Map<Outcome, Timer> timers = new ConcurrentHashMap<>();
    private final MeterRegistry metrics;

    Answers(MeterRegistry metrics) {

        this.metrics = metrics;
    }

    /** Call it on {@code network}. It calls {@code reply} once, on any thread, but never from within this call. */
    void start(HttpExchange exchange, Executor network, Consumer<Response> reply) {
        Consumer<Response> done = response -> {
            record(exchange, response);
            reply.accept(response);
        };
        if (exchange.pass().isLong()) {
            var _ = exchange.pass()
                    .submit(() -> exchange.patience().call(() -> answer(exchange)))
                    .whenCompleteAsync(ending(exchange, done), network);
        } else if (exchange.route().handler() instanceof Handler.NonBlocking handler && needsNoThread(exchange)) {
            CompletableFuture<Void> turn = exchange.pass().turn();
            boolean waits = !turn.isDone();
            Executor loop = waits ? exchange.backlog() : network;
            Steps steps = new Steps(onBehalf(exchange, threads), onBehalf(exchange, loop));
            var _ = turn.thenComposeAsync(
                            _ -> onBehalf(exchange, () -> {
                                exchange.requireClient();
                                return handler.start(exchange.request(), steps);
                            }),
                            waits ? loop : Runnable::run)
                    .whenCompleteAsync(ending(exchange, done), loop);
        } else {
            var _ = exchange.pass().turn().thenRun(() -> onThread(exchange, network, done));
        }
    }

    void close() {
        threads.shutdownNow();
    }

    private boolean needsNoThread(HttpExchange exchange) {
        return exchange.bodyBytes() <= MAX_THREADLESS_BYTES && exchange.isCallerConfirmed();
    }

    private void onThread(HttpExchange exchange, Executor network, Consumer<Response> done) {
        try {
            threads.execute(() -> done.accept(finish(exchange, onBehalf(exchange, () -> answer(exchange)))));
        } catch (RejectedExecutionException stopped) {
            network.execute(() -> done.accept(finish(exchange, Response.error(stopping()))));
        }
    }

    private static BiConsumer<Response, @Nullable Throwable> ending(HttpExchange exchange, Consumer<Response> done) {
        return (response, problem) ->
                done.accept(finish(exchange, problem == null ? response : failure(exchange, problem)));
    }

    private Response answer(HttpExchange exchange) {
        try {
            exchange.requireClient();
            exchange.confirmCaller();
            exchange.requireRoomForReply();
            return ScopedValue.where(Response.PROGRESS, exchange::draftReply)
                    .call(() -> exchange.route().handler().handle(exchange.request()));
        } catch (RuntimeException | Error problem) {
            return failure(exchange, problem);
        }
    }

    private static Executor onBehalf(HttpExchange exchange, Executor executor) {
        return step -> executor.execute(() -> onBehalf(exchange, () -> {
            step.run();
            return exchange;
        }));
    }

    private static <T> T onBehalf(HttpExchange exchange, Supplier<T> work) {
        return exchange.client().isEmpty()
                ? work.get()
                : new Payer(exchange.caller(), false)
                        .call(() -> exchange.patience().call(work));
    }

    private static Response failure(HttpExchange exchange, Throwable problem) {
        if ((problem instanceof CompletionException ? problem.getCause() : problem)
                instanceof RequestException refusal) {
            return Response.error(refusal);
        }
        LOG.error("{} failed", exchange.route(), problem);
        return Response.error(Failure.UNKNOWN.because("the server failed; its log has the cause"));
    }

    /** Ends the request's turn. */
    private static Response finish(HttpExchange exchange, Response response) {
        int replyBytes = response.message().content().readableBytes();
        exchange.endTurn(response.message().status().code(), replyBytes);
        try {
            exchange.holdReply(replyBytes);
            return response;
        } catch (RequestException refusal) {
            return Response.error(refusal);
        }
    }

    static RequestException stopping() {
        return Failure.UNAVAILABLE.because("this node is stopping");
    }

    private void record(HttpExchange exchange, Response response) {
        timers.computeIfAbsent(
                        new Outcome(
                                exchange.route().method(),
                                exchange.route().template(),
                                response.message().status().code()),
                        this::timer)
                .record(exchange.elapsedNanos(), TimeUnit.NANOSECONDS);
    }

    private Timer timer(Outcome outcome) {
        return Timer.builder("tallyhouse.http.requests")
                .tags(
                        "route",
                        outcome.method() + " " + outcome.template(),
                        "status",
                        Integer.toString(outcome.status()))
                .serviceLevelObjectives(LATENCY_BUCKETS)
                .register(metrics);
    }
}
