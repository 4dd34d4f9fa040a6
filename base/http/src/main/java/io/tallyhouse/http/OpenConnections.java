package io.tallyhouse.http;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Bounds a port's connections. Strangers have a bound of their own, so a flood of them pushes out only each other. A
 * request takes this lock only if it is its connection's first with credentials.
 */
final class OpenConnections {
    private static final int KNOWN_PER_STRANGER = 4;

    private final int maxKnown;
    private final BooleanSupplier unwell;
    private final SequencedSet<HttpConnection> strangers = new LinkedHashSet<>();
    private final SequencedSet<HttpConnection> known = new LinkedHashSet<>();
    private final AtomicLong unreadBytes = new AtomicLong();
    private volatile boolean stopping;
    private volatile long lastCallNanos;

    OpenConnections(int maxKnown, BooleanSupplier unwell) {
        this.unwell = unwell;
        this.maxKnown = maxKnown;
    }

    synchronized void opened(HttpConnection connection) {
        strangers.add(connection);
        if (strangers.size() > Math.ceilDiv(maxKnown, KNOWN_PER_STRANGER)) {
            var _ = strangers.removeFirst().close();
        }
    }

    /** If every place is taken by a connection that awaits a reply, this one keeps its place among the strangers. */
    synchronized void identified(HttpConnection connection) {
        if (strangers.contains(connection) && (known.size() < maxKnown || evictIdle())) {
            strangers.remove(connection);
            known.add(connection);
        }
    }

    synchronized void closed(HttpConnection connection) {
        strangers.remove(connection);
        known.remove(connection);
    }

    /** What their {@link Inbound}s hold. */
    AtomicLong unreadBytes() {
        return unreadBytes;
    }

    synchronized int count() {
        return strangers.size() + known.size();
    }

    synchronized List<HttpConnection> all() {
        return Stream.concat(strangers.stream(), known.stream()).toList();
    }

    void beginStop(Duration untilLastCall) {
        lastCallNanos = System.nanoTime() + untilLastCall.toNanos();
        stopping = true;
    }

    boolean isStopping() {
        return stopping;
    }

    boolean isAboutToClose() {
        return stopping && System.nanoTime() - lastCallNanos > 0;
    }

    boolean shouldBeAvoided() {
        return stopping || unwell.getAsBoolean();
    }

    /** The clock algorithm: one that was used since the hand last passed gets another round. */
    private boolean evictIdle() {
        for (long passed = 0; passed < 2L * maxKnown; passed++) {
            HttpConnection oldest = known.removeFirst();
            if (!oldest.takeUsed() && !oldest.isBusy()) {
                var _ = oldest.close();
                return true;
            }
            known.addLast(oldest);
        }
        return false;
    }
}
