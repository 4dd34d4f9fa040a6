package io.tallyhouse.store.agreement;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.upgrade.Gate;
import io.tallyhouse.store.disk.Formats;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Calls to store nodes. A call to this node skips the transport. */
public final class Peers {
    private static final long SHUN_NANOS = 1_000_000_000;
    private static final int SHUNNED = 1 << 30;
    private static final int SLOW = 1 << 29;
    private static final int SMALL_WRITE_BYTES = 32 << 10;
    private static final Duration LEAST_CALL_TIMEOUT = Duration.ofSeconds(2);

    private static final class Health {
        final AtomicInteger unanswered = new AtomicInteger();
        volatile long shunnedUntilNanos = System.nanoTime();

        int cost() {
            return unanswered.get() + (shunnedUntilNanos - System.nanoTime() > 0 ? SHUNNED : 0);
        }
    }

    private record Ranked(String node, int cost) {}

    private final Transport transport;
    private final BallotClock ballots;
    private final Duration callTimeout;
    private final Map<String, Health> health = new ConcurrentHashMap<>();
    private volatile Supplier<Set<String>> slowNodes = Set::of;
    private volatile BiFunction<String, Request, CompletableFuture<Response>> local =
            (_, _) -> CompletableFuture.failedFuture(Failure.UNAVAILABLE.because("the store is starting"));

    Peers(Transport transport, BallotClock ballots, Duration requestTimeout) {
        this.transport = transport;
        this.ballots = ballots;
        // An upload cannot repeat a call, so one outlasts a stalled sync that a request would give up on.
        this.callTimeout = requestTimeout.multipliedBy(2).plus(LEAST_CALL_TIMEOUT);
    }

    public String self() {
        return transport.self();
    }

    public Gate gate() {
        return transport;
    }

    public boolean isConnected(String node) {
        return transport.isConnected(node);
    }

    public void avoid(Supplier<Set<String>> slow) {
        slowNodes = slow;
    }

    public Set<String> slowNodes() {
        return slowNodes.get();
    }

    /** Answers this node's calls and the others' with {@code handler}, which must not block. */
    public void serve(BiFunction<String, Request, CompletableFuture<Response>> handler) {
        local = handler;
        Transport.CallHandler remote = (from, bytes) ->
                answer(from, Formats.parseInPlace(Request.parser(), bytes)).thenApply(Response::toByteString);
        transport.onCall(Service.STORE_CONTROL, remote);
        transport.onCall(Service.STORE_DATA, remote);
        transport.onCall(Service.STORE_WRITES, remote);
    }

    public CompletableFuture<Response> call(String node, Request request) {
        return node.equals(self()) ? callSelf(request) : callOther(node, request, request.toByteString());
    }

    /** Every upload needs the lock that a promise or a vote takes, and a virtual thread may be long work, which can lose its core. */
    private CompletableFuture<Response> callSelf(Request request) {
        Executor relay = Thread.currentThread().isVirtual() && (request.hasAccept() || request.hasPrepare())
                ? transport.threadOf(Service.STORE_WRITES).orElse(null)
                : null;
        if (relay == null) {
            return answer(self(), request);
        }
        return CompletableFuture.completedFuture(request).thenComposeAsync(own -> answer(self(), own), relay);
    }

    /** For a request that goes to several nodes, and is encoded once. */
    CompletableFuture<Response> callOther(String node, Request request, ByteString encoded) {
        Health peer = healthOf(node);
        peer.unanswered.incrementAndGet();
        return transport
                .call(node, serviceFor(request), encoded, callTimeout)
                .whenComplete((_, failure) -> {
                    peer.unanswered.decrementAndGet();
                    if (failure != null) {
                        peer.shunnedUntilNanos = System.nanoTime() + SHUN_NANOS;
                    }
                })
                .thenApply(bytes -> {
                    Response response = Formats.parse(Response.parser(), bytes);
                    ballots.observe(response.getClock());
                    return response;
                });
    }

    /** Calls one node and waits, giving up if interrupted. */
    public Response ask(String node, Request request) {
        PeerReplies replies = new PeerReplies();
        replies.expect(node, call(node, request));
        return replies.gather(1, Long.MAX_VALUE).getFirst();
    }

    public PeerReplies askAll(Collection<String> nodes, Request request) {
        PeerReplies replies = new PeerReplies();
        nodes.forEach(node -> replies.expect(node, call(node, request)));
        return replies;
    }

    /** This node first, then those with the fewest calls unanswered, then slow ones, and last any that has just failed one. */
    public Iterator<String> bestFirst(List<String> nodes) {
        List<Ranked> ranked = new ArrayList<>(nodes.size());
        for (String node : nodes) {
            ranked.add(new Ranked(
                    node,
                    node.equals(self())
                            ? -1
                            : healthOf(node).cost() + (slowNodes().contains(node) ? SLOW : 0)));
        }
        ranked.sort(Comparator.comparingInt(Ranked::cost));
        return Lists.transform(ranked, Ranked::node).iterator();
    }

    private CompletableFuture<Response> answer(String from, Request request) {
        try {
            return local.apply(from, request);
        } catch (RuntimeException problem) {
            return CompletableFuture.failedFuture(problem);
        }
    }

    private Health healthOf(String node) {
        return health.computeIfAbsent(node, _ -> new Health());
    }

    // A commit's look-up must not queue behind anything large, and nor must small writes that a relay sends together.
    private static Service serviceFor(Request request) {
        return switch (request.getKindCase()) {
            case LOOKUP, REFILL, FENCE, ROLL_CALL, REBUILD, NEXT_GENERATION -> Service.STORE_CONTROL;
            case PREPARE -> request.getPrepare().getKeysCount() == 1 ? Service.STORE_CONTROL : Service.STORE_DATA;
            case ACCEPT, OFFER ->
                request.getSerializedSize() / Math.max(1, request.getAccept().getBallotsCount()) <= SMALL_WRITE_BYTES
                        ? Service.STORE_WRITES
                        : Service.STORE_DATA;
            default -> Service.STORE_DATA;
        };
    }
}
