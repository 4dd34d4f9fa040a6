package io.tallyhouse.store.agreement;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Throwables;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.store.format.Response;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The answers to one request from several nodes, in the order that they come. One thread reads them. */
public final class PeerReplies {
    /** How long a disagreement between a majority waits for the remaining node to resolve it. */
    static final long STRAGGLER_NANOS = 20_000_000;

    private record Arrival(
            String node,
            @Nullable Response response,
            @Nullable Throwable failure) {}

    private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
    private final Map<String, Response> answers = new LinkedHashMap<>();
    private final Map<String, Throwable> failures = new LinkedHashMap<>();
    private final List<String> silent = new ArrayList<>();

    public void expect(String node, CompletableFuture<Response> reply) {
        silent.add(node);
        var _ = reply.whenComplete((response, failure) -> arrivals.add(new Arrival(node, response, failure)));
    }

    /** Waits for one more node. True if it answered; false if it failed, or none did either in time. */
    public boolean awaitNext(long timeoutNanos) {
        Arrival arrival;
        try {
            arrival = silent.isEmpty() ? null : arrivals.poll(timeoutNanos, NANOSECONDS);
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            throw Failure.UNAVAILABLE.because("interrupted while waiting for the store", stopping);
        }
        if (arrival == null) {
            return false;
        }
        silent.remove(arrival.node());
        if (arrival.response() == null) {
            failures.put(arrival.node(), Throwables.getRootCause(requireNonNull(arrival.failure())));
            return false;
        }
        answers.put(arrival.node(), arrival.response());
        return true;
    }

    /** Waits until the answers are {@code enough}, no node is left to hear from, or time is up. */
    public boolean awaitUntil(Predicate<Map<String, Response>> enough, long timeoutNanos) {
        long startNanos = System.nanoTime();
        while (!enough.test(answers)) {
            int silentBefore = silent.size();
            awaitNext(timeoutNanos - (System.nanoTime() - startNanos));
            if (silent.size() == silentBefore) {
                return false;
            }
        }
        return true;
    }

    /** At least {@code count} answers, or the reason why not. */
    public List<Response> gather(int count, long timeoutNanos) {
        if (!awaitUntil(heard -> heard.size() >= count, timeoutNanos)) {
            throw shortfall();
        }
        return List.copyOf(answers.values());
    }

    /** Waits for a quorum's answers, or throws the reason why there are none. */
    public void awaitQuorum(Holders holders) {
        if (!awaitUntil(holders::haveAnswered, Long.MAX_VALUE)) {
            throw shortfall();
        }
    }

    public Map<String, Response> answers() {
        return answers;
    }

    boolean isAnyAwaited() {
        return !silent.isEmpty();
    }

    boolean failedWith(String node, Failure kind) {
        return failures.get(node) instanceof RequestException refusal && refusal.failure() == kind;
    }

    public boolean anyFailedWith(Failure kind) {
        return failures.keySet().stream().anyMatch(node -> failedWith(node, kind));
    }

    public RequestException shortfall() {
        Stream<String> reasons = Stream.concat(
                failures.entrySet().stream()
                        .map(failure ->
                                failure.getKey() + ": " + failure.getValue().getMessage()),
                silent.stream().map(node -> node + ": no answer"));
        return Failure.UNAVAILABLE.because(
                reasons.collect(Collectors.joining("; ", "too few store nodes could serve the request (", ")")));
    }
}
