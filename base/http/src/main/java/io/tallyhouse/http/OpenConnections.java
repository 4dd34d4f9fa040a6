package io.tallyhouse.http;

import io.tallyhouse.transport.ClientSockets;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Bounds a port's connections. Strangers have a bound of their own, so a flood of them pushes out only each other. A
 * request takes this lock only if it is a stranger's, or its connection's first with its caller's credentials.
 */
final class OpenConnections implements ClientSockets.Port {
    private static final int KNOWN_PER_STRANGER = 4;

    private final int maxKnown;
    private final int maxStrangers;
    private final BooleanSupplier unwell;
    private final SequencedSet<HttpConnection> strangers = new LinkedHashSet<>();
    /** Strangers whose whole request awaits its reply, as a sign-in does. Newcomers do not push them out. */
    private final SequencedSet<HttpConnection> served = new LinkedHashSet<>();

    private final SequencedSet<HttpConnection> known = new LinkedHashSet<>();
    private final Map<HttpConnection, Integer> callers = new HashMap<>();
    private final Map<Integer, SequencedSet<HttpConnection>> byCaller = new HashMap<>();
    private final AtomicLong unreadBytes = new AtomicLong();
    private volatile boolean stopping;
    private volatile long lastCallNanos;

    OpenConnections(int maxKnown, BooleanSupplier unwell) {
        this.unwell = unwell;
        this.maxKnown = maxKnown;
        this.maxStrangers = Math.ceilDiv(maxKnown, KNOWN_PER_STRANGER);
    }

    synchronized void opened(HttpConnection connection) {
        strangers.add(connection);
        if (strangers.size() > maxStrangers) {
            evict(strangers.getFirst());
        }
    }

    synchronized void servingStranger(HttpConnection connection) {
        if (served.size() < maxStrangers && strangers.remove(connection)) {
            served.add(connection);
        }
    }

    synchronized void servedStranger(HttpConnection connection) {
        if (served.remove(connection)) {
            opened(connection);
        }
    }

    /** If every place is taken by a connection that awaits a reply, this one keeps its place among the strangers. */
    synchronized void identified(HttpConnection connection, int caller) {
        if (known.contains(connection)
                || (strangers.contains(connection) && (known.size() < maxKnown || evictIdle(known)))) {
            closed(connection);
            known.add(connection);
            callers.put(connection, caller);
            byCaller.computeIfAbsent(caller, _ -> new LinkedHashSet<>()).add(connection);
        }
    }

    synchronized void closed(HttpConnection connection) {
        strangers.remove(connection);
        served.remove(connection);
        if (known.remove(connection)) {
            byCaller.computeIfPresent(
                    callers.remove(connection), (_, held) -> held.remove(connection) && held.isEmpty() ? null : held);
        }
    }

    @Override
    public synchronized int mostOfOneHolder() {
        return largestHolder().size();
    }

    /** One that awaits a reply goes only if its holder has no idle one. */
    @Override
    public synchronized void closeOne() {
        SequencedSet<HttpConnection> held = largestHolder();
        if (!held.isEmpty() && !evictIdle(held)) {
            evict(held.getFirst());
        }
    }

    /** What their {@link Inbound}s hold. */
    AtomicLong unreadBytes() {
        return unreadBytes;
    }

    synchronized int count() {
        return strangers.size() + served.size() + known.size();
    }

    synchronized List<HttpConnection> all() {
        return Stream.of(strangers, served, known).flatMap(Set::stream).toList();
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

    /** Every newcomer is a stranger at first, so strangers count only once they have more than their usual share. */
    private SequencedSet<HttpConnection> largestHolder() {
        return Stream.concat(
                        byCaller.values().stream(),
                        Stream.of(strangers, served).filter(held -> held.size() > known.size() / KNOWN_PER_STRANGER))
                .max(Comparator.comparingInt(Set::size))
                .orElse(known);
    }

    /** The clock algorithm: one that was used since the hand last passed gets another round. */
    private boolean evictIdle(SequencedSet<HttpConnection> among) {
        for (long passed = 0; passed < 2L * among.size(); passed++) {
            HttpConnection oldest = among.getFirst();
            if (!oldest.takeUsed() && !oldest.isBusy()) {
                evict(oldest);
                return true;
            }
            among.addLast(oldest);
        }
        return false;
    }

    private void evict(HttpConnection connection) {
        closed(connection);
        connection.hangUp();
    }
}
