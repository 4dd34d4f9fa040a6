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
import org.jspecify.annotations.Nullable;

/**
 * Start-time fair queueing: the next turn is that of the caller who has used least, in slots times nanoseconds. Not
 * thread-safe.
 */
final class Waiters {
    /** How far ahead of the busy callers an idle one starts: enough for a few requests in a row, such as a query's. */
    private static final long CREDIT = Turn.SLOTS_PER_CORE * 100_000_000L;
    /** A caller's short turns pass its long ones, until those have waited this much longer. */
    private static final long OVERTAKING_NANOS = 100_000_000;

    private static final class Flow {
        final Deque<Turn> shortTurns = new ArrayDeque<>(2);
        final Deque<Turn> longTurns = new ArrayDeque<>(2);
        /** With the arrival, its place in the order; neither changes while it is there. */
        long used;

        long arrival;
        /** When its short turns began to wait without a break. */
        long queuedAtNanos;

        Deque<Turn> lineOf(Turn turn) {
            return turn.isLong() ? longTurns : shortTurns;
        }

        boolean isWaiting() {
            return !shortTurns.isEmpty() || !longTurns.isEmpty();
        }

        Turn next() {
            boolean longIsDue = shortTurns.isEmpty()
                    || (!longTurns.isEmpty()
                            && shortTurns.element().sinceNanos - longTurns.element().sinceNanos > OVERTAKING_NANOS);
            return (longIsDue ? longTurns : shortTurns).element();
        }
    }

    private final Map<Integer, Flow> flows = new HashMap<>();
    private final NavigableSet<Flow> order =
            new TreeSet<>(Comparator.<Flow>comparingLong(flow -> flow.used).thenComparingLong(flow -> flow.arrival));
    private final SequencedSet<Turn> hurried = new LinkedHashSet<>();
    private final SequencedSet<Turn> patient = new LinkedHashSet<>();
    /** What the callers who wait have used. */
    private long level;

    private long arrivals;

    int size() {
        return hurried.size() + patient.size();
    }

    void add(Turn turn) {
        Flow flow = flowOf(turn.caller);
        boolean wasWaiting = flow.isWaiting();
        if (flow.shortTurns.isEmpty()) {
            flow.queuedAtNanos = turn.sinceNanos;
        }
        flow.lineOf(turn).add(turn);
        byAge(turn.hurried).add(turn);
        if (!wasWaiting) {
            line(flow);
        }
    }

    void remove(Turn turn) {
        Flow flow = flowOf(turn.caller);
        flow.lineOf(turn).remove(turn);
        byAge(turn.hurried).remove(turn);
        if (!flow.isWaiting()) {
            order.remove(flow);
        }
    }

    Turn takeFairest() {
        level = Math.max(level, order.getFirst().used);
        Turn turn = order.getFirst().next();
        remove(turn);
        return turn;
    }

    @Nullable
    Turn oldest(boolean isHurried) {
        return byAge(isHurried).isEmpty() ? null : byAge(isHurried).getFirst();
    }

    @Nullable
    Turn firstShort(int caller) {
        Flow flow = flows.get(caller);
        return flow == null ? null : flow.shortTurns.peek();
    }

    /** For how long the caller's next turn has waited. */
    long waitedNanos(int caller, long nowNanos) {
        Flow flow = flows.get(caller);
        return flow == null || !flow.isWaiting() ? 0 : nowNanos - flow.next().sinceNanos;
    }

    /** Whether the caller has had short turns waiting ever since that time. */
    boolean isFlooding(int caller, long sinceNanos) {
        Flow flow = flows.get(caller);
        return flow != null && !flow.shortTurns.isEmpty() && flow.queuedAtNanos - sinceNanos < 0;
    }

    boolean hasCredit(int caller) {
        Flow flow = flows.get(caller);
        return flow == null || flow.used < level;
    }

    void charge(int caller, long use) {
        Flow flow = flowOf(caller);
        boolean isWaiting = flow.isWaiting() && order.remove(flow);
        flow.used = Math.max(level - CREDIT, flow.used) + use;
        if (isWaiting) {
            line(flow);
        }
    }

    /** Drops the callers who have all their credit back. */
    void tidy() {
        flows.values().removeIf(flow -> !flow.isWaiting() && flow.used <= level - CREDIT);
    }

    /** Only while none waits. */
    void forgiveAll() {
        flows.clear();
        level = 0;
    }

    private Flow flowOf(int caller) {
        return flows.computeIfAbsent(caller, _ -> {
            Flow flow = new Flow();
            flow.used = level - CREDIT;
            return flow;
        });
    }

    private SequencedSet<Turn> byAge(boolean isHurried) {
        return isHurried ? hurried : patient;
    }

    private void line(Flow flow) {
        flow.used = Math.max(level - CREDIT, flow.used);
        flow.arrival = arrivals++;
        order.add(flow);
    }
}
