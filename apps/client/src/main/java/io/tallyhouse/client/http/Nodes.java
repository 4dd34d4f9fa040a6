package io.tallyhouse.client.http;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.model.Avoidance;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Sends calls to whichever nodes are well. A node that fails, stays silent or asks to be avoided is passed over until it
 * answers a probe, so only the calls that were already on their way to it lose time.
 */
public final class Nodes implements AutoCloseable {
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

    private final HttpClient http;
    private final Timeouts timeouts;
    private final InstantSource clock;
    private final Map<URI, Long> suspectsByProbeNanos = new ConcurrentHashMap<>();
    /** The suspects that were shown to be down or unwell. The others may only have lost a connection, or paused. */
    private final Set<URI> away = ConcurrentHashMap.newKeySet();

    private final Map<URI, SlowStart> returning = new ConcurrentHashMap<>();
    private final Map<URI, Pulse> pulses = new ConcurrentHashMap<>();
    private final AtomicInteger turn = new AtomicInteger();
    private final UploadRoutes uploadRoutes = new UploadRoutes();
    private final CopyBudget copies = new CopyBudget();
    private final Places places;
    private final boolean isWithinNode;
    private volatile boolean closed;

    public Nodes(Timeouts timeouts) {
        this(timeouts, Trust.standard(), InstantSource.system());
    }

    public Nodes(Timeouts timeouts, SSLContext trust, InstantSource clock) {
        this(timeouts, trust, clock, false);
    }

    private Nodes(Timeouts timeouts, SSLContext trust, InstantSource clock, boolean isWithinNode) {
        this.isWithinNode = isWithinNode;
        this.places =
                isWithinNode ? new Places(Integer.MAX_VALUE, Integer.MAX_VALUE) : new Places(Places.QUICK, Places.SLOW);
        this.clock = clock;
        this.timeouts = timeouts;
        this.http = HttpClient.newBuilder()
                .sslContext(trust)
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(timeouts.failover().multipliedBy(4))
                .build();
    }

    /**
     * For a node's calls on behalf of its sessions and queries, whose numbers bound them. In a queue here, one tenant
     * would wait behind another, and a query behind the calls that await it.
     */
    public static Nodes withinNode(Timeouts timeouts, SSLContext trust, InstantSource clock) {
        return new Nodes(timeouts, trust, clock, true);
    }

    public InstantSource clock() {
        return clock;
    }

    public UploadRoutes uploadRoutes() {
        return uploadRoutes;
    }

    /** Returns a successful reply from one of {@code urls}, or throws a {@code RequestException}. */
    public HttpResponse<byte[]> send(List<URI> urls, Exchange exchange) {
        if (closed) {
            throw Failure.INVALID.because("the client is closed");
        }
        return new Attempts(this, http, urls, exchange, timeouts).run();
    }

    URI first(List<URI> urls, @Nullable URI preferred) {
        if (preferred != null && urls.contains(preferred) && isWell(preferred) && !isWarmingUp(preferred)) {
            return preferred;
        }
        return from(urls, Math.floorMod(turn.getAndIncrement(), urls.size()));
    }

    URI after(List<URI> urls, URI previous) {
        return from(urls, (urls.indexOf(previous) + 1) % urls.size());
    }

    void suspect(URI node) {
        suspectsByProbeNanos.putIfAbsent(node, System.nanoTime());
    }

    void markAway(URI node) {
        away.add(node);
        suspect(node);
    }

    Places places() {
        return places;
    }

    CopyBudget copies() {
        return copies;
    }

    /** Whether a URL that has a call may be sent its copy. Behind a load balancer, that can reach another node. */
    boolean mayAskTwice() {
        return !isWithinNode;
    }

    void interruptLater(Thread loser) {
        Thread.startVirtualThread(() -> {
            Uninterruptibles.joinUninterruptibly(loser, timeouts.failover().multipliedBy(4));
            loser.interrupt();
        });
    }

    Pulse pulse(URI node) {
        return pulses.computeIfAbsent(node, _ -> new Pulse(timeouts.failover()));
    }

    /** The node is passed over, but only until it answers anything, so a short pause costs it nothing afterwards. */
    void fellSilent(URI node) {
        if (pulse(node).stop()) {
            probe(node);
        }
    }

    /** The node has answered, and is used again unless it asks not to be. */
    void heard(URI node, HttpResponse<?> reply) {
        if (asksToBeAvoided(reply)) {
            markAway(node);
        } else if (suspectsByProbeNanos.remove(node) != null) {
            if (away.remove(node)) {
                returning.put(node, new SlowStart(true));
            } else {
                returning.putIfAbsent(node, new SlowStart(false));
            }
        }
    }

    static boolean asksToBeAvoided(HttpResponse<?> reply) {
        return reply.headers().firstValue(Avoidance.HEADER).isPresent();
    }

    boolean anyIsWell(List<URI> urls) {
        return urls.stream().anyMatch(this::isWell);
    }

    /** Returns what to run when the call has ended. */
    Runnable begin(URI node) {
        SlowStart start = returning.get(node);
        return start == null ? () -> {} : start.begin();
    }

    private URI from(List<URI> urls, int start) {
        URI full = null;
        URI silent = null;
        for (int step = 0; step < urls.size(); step++) {
            URI node = urls.get((start + step) % urls.size());
            if (isWell(node)) {
                if (hasRoom(node)) {
                    return node;
                }
                full = node;
            } else if (silent == null && !suspectsByProbeNanos.containsKey(node)) {
                silent = node;
            }
        }
        return Objects.requireNonNullElse(full, Objects.requireNonNullElse(silent, urls.get(start)));
    }

    /** Any other node would only pass a leader's calls on to it, so one that was merely suspected gets them all. */
    private boolean isWarmingUp(URI node) {
        SlowStart start = returning.get(node);
        return start != null && start.isCold() && !hasRoom(node);
    }

    private boolean hasRoom(URI node) {
        SlowStart start = returning.get(node);
        if (start != null && start.isOver()) {
            returning.remove(node, start);
        }
        return start == null || !start.isFull();
    }

    boolean isWell(URI node) {
        Long probedNanos = suspectsByProbeNanos.get(node);
        if (probedNanos == null) {
            return !pulse(node).isStopped();
        }
        long nowNanos = System.nanoTime();
        if (nowNanos - probedNanos > PROBE_INTERVAL.toNanos()
                && suspectsByProbeNanos.replace(node, probedNanos, nowNanos)) {
            probe(node);
        }
        return false;
    }

    /** An S3 front refuses the probe, which shows just as well that it is there. */
    private void probe(URI node) {
        HttpRequest health = HttpRequest.newBuilder(node.resolve("/health"))
                .timeout(PROBE_INTERVAL)
                .build();
        Thread.startVirtualThread(() -> {
            try {
                HttpResponse<Void> reply = http.send(health, HttpResponse.BodyHandlers.discarding());
                if (reply.statusCode() < Failure.UNAVAILABLE.httpStatus()) {
                    heard(node, reply);
                } else {
                    markAway(node);
                }
                pulse(node).answered(System.nanoTime(), false);
            } catch (IOException | InterruptedException stillUnwell) {
                markAway(node);
            }
        });
    }

    public boolean isClosed() {
        return closed;
    }

    @Override
    public void close() {
        closed = true;
        http.shutdownNow();
    }
}
