package io.tallyhouse.gateway.http;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds a node's connections. Those that have shown no token have a bound of their own, so a flood of them pushes
 * out only each other. A request takes this lock only if it is its connection's first with a token.
 */
final class OpenConnections {
    private static final int KNOWN_PER_STRANGER = 4;

    private final int maxKnown;
    private final SequencedSet<ConnectionAccount> strangers = new LinkedHashSet<>();
    private final SequencedSet<ConnectionAccount> known = new LinkedHashSet<>();

    OpenConnections(int maxKnown) {
        this.maxKnown = maxKnown;
    }

    synchronized void opened(ConnectionAccount connection) {
        strangers.add(connection);
        if (strangers.size() > Math.ceilDiv(maxKnown, KNOWN_PER_STRANGER)) {
            strangers.removeFirst().evict();
        }
    }

    synchronized void identified(ConnectionAccount connection) {
        if (strangers.remove(connection)) {
            if (known.size() >= maxKnown) {
                evictIdle();
            }
            known.add(connection);
        }
    }

    synchronized void closed(ConnectionAccount connection) {
        strangers.remove(connection);
        known.remove(connection);
    }

    /** The clock algorithm: one that was used since the hand last passed gets another round. */
    private void evictIdle() {
        for (int spared = 0; spared < maxKnown && known.getFirst().takeUsed(); spared++) {
            known.addLast(known.getFirst());
        }
        known.removeFirst().evict();
    }
}
