package io.tallyhouse.admission;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;

/**
 * Start-time fair queueing: the next turn is that of the caller who has been served least since the queue formed. A
 * caller who was idle saves up no credit, but starts just ahead of the least served, so a crowd of them does not
 * delay it. Not thread-safe.
 */
final class Waiters {
    private static final class Flow {
        final Deque<Turn> turns = new ArrayDeque<>(2);

        /** With the arrival, its place in the order; neither changes while it is there. */
        long served;

        long arrival;
        long lateWeight;
    }

    private final Map<Integer, Flow> flows = new HashMap<>();
    private final NavigableSet<Flow> order =
            new TreeSet<>(Comparator.<Flow>comparingLong(flow -> flow.served).thenComparingLong(flow -> flow.arrival));
    private final SequencedSet<Turn> byAge = new LinkedHashSet<>();
    private long level;
    private long arrivals;

    int size() {
        return byAge.size();
    }

    void add(Turn turn) {
        Flow flow = flows.computeIfAbsent(turn.caller, _ -> new Flow());
        flow.turns.add(turn);
        byAge.add(turn);
        if (flow.turns.size() == 1) {
            line(flow);
        }
    }

    Turn takeFairest() {
        Flow flow = order.removeFirst();
        Turn turn = flow.turns.remove();
        level = Math.max(level, flow.served);
        flow.served += turn.weight;
        if (!flow.turns.isEmpty()) {
            line(flow);
        }
        return forget(turn);
    }

    long longestWaitNanos(long nowNanos) {
        return byAge.isEmpty() ? 0 : nowNanos - byAge.getFirst().sinceNanos;
    }

    long longestWaitNanos(int caller, long nowNanos) {
        Flow flow = flows.get(caller);
        return flow == null || flow.turns.isEmpty() ? 0 : nowNanos - flow.turns.element().sinceNanos;
    }

    Turn takeOldest() {
        Turn turn = byAge.getFirst();
        Flow flow = flows.computeIfAbsent(turn.caller, _ -> new Flow());
        flow.turns.remove();
        if (flow.turns.isEmpty()) {
            order.remove(flow);
        }
        return forget(turn);
    }

    /** Charges what a turn proved to cost beyond its weight. */
    void chargeLate(int caller, long weight) {
        Flow flow = flows.get(caller);
        if (flow != null) {
            flow.lateWeight += weight;
        }
    }

    private void line(Flow flow) {
        flow.served = Math.max(level - 1, flow.served + flow.lateWeight);
        flow.lateWeight = 0;
        flow.arrival = arrivals++;
        order.add(flow);
    }

    private Turn forget(Turn turn) {
        byAge.remove(turn);
        if (byAge.isEmpty()) {
            flows.clear();
        }
        return turn;
    }
}
