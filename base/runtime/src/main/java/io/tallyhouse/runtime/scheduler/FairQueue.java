package io.tallyhouse.runtime.scheduler;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Start-time fair queueing: the next item is the oldest of the caller who has used least. Use is counted in whatever
 * unit the owner charges. Not thread-safe.
 */
public final class FairQueue<C, T> {
    private final class Flow {
        final C caller;
        final Deque<T> items = new ArrayDeque<>(2);
        /** With the arrival, this is its place in the order, so neither may change while it is there. */
        long used = level - credit;

        long arrival;

        Flow(C caller) {
            this.caller = caller;
        }
    }

    private final Map<C, Flow> flows = new LinkedHashMap<>();
    private final NavigableSet<Flow> order =
            new TreeSet<>(Comparator.<Flow>comparingLong(flow -> flow.used).thenComparingLong(flow -> flow.arrival));
    private final long credit;
    /** What the callers who keep the queue busy have used. */
    private long level;

    private long arrivals;
    private int size;

    /** @param credit how far ahead of the busy callers an idle one starts */
    public FairQueue(long credit) {
        this.credit = credit;
    }

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    public void add(C caller, T item) {
        Flow flow = flows.computeIfAbsent(caller, Flow::new);
        if (flow.items.isEmpty()) {
            lineUp(flow);
        }
        flow.items.add(item);
        size++;
    }

    public @Nullable T poll() {
        return order.isEmpty() ? null : takeFrom(order.getFirst());
    }

    /** Passes over the callers that may not go now. */
    public @Nullable T poll(Predicate<C> mayGo) {
        for (Flow flow : order) {
            if (mayGo.test(flow.caller)) {
                return takeFrom(flow);
            }
        }
        return null;
    }

    public @Nullable T oldestOf(C caller) {
        Flow flow = flows.get(caller);
        return flow == null ? null : flow.items.peek();
    }

    public @Nullable T removeNewestOf(C caller) {
        Flow flow = flows.get(caller);
        if (flow == null || flow.items.isEmpty()) {
            return null;
        }
        if (flow.items.size() == 1) {
            order.remove(flow);
        }
        size--;
        return flow.items.removeLast();
    }

    /** The newest comes first. */
    Stream<T> newestOf(C caller) {
        Flow flow = flows.get(caller);
        return flow == null ? Stream.empty() : flow.items.reversed().stream();
    }

    int sizeOf(C caller) {
        Flow flow = flows.get(caller);
        return flow == null ? 0 : flow.items.size();
    }

    Set<C> callersWhoseOldest(Predicate<T> test) {
        return order.stream()
                .filter(flow -> test.test(flow.items.element()))
                .map(flow -> flow.caller)
                .collect(Collectors.toSet());
    }

    /** How far the next caller is ahead of the busy ones. There must be one. */
    long leadOfNext() {
        return level - order.getFirst().used;
    }

    void limitLead(C caller, long most) {
        long excess = leadOf(caller) - Math.max(0, most);
        if (excess > 0) {
            charge(caller, excess);
        }
    }

    public void charge(C caller, long use) {
        Flow flow = flows.computeIfAbsent(caller, Flow::new);
        boolean isWaiting = !flow.items.isEmpty() && order.remove(flow);
        flow.used = Math.max(level - credit, flow.used) + use;
        if (isWaiting) {
            lineUp(flow);
        }
    }

    /** Takes each caller's oldest items, for as long as they pass the test, and then tidies. */
    public List<T> removeOldest(Predicate<T> test) {
        List<T> removed = new ArrayList<>();
        order.removeIf(flow -> {
            while (!flow.items.isEmpty() && test.test(flow.items.element())) {
                removed.add(flow.items.remove());
            }
            return flow.items.isEmpty();
        });
        size -= removed.size();
        tidy();
        return removed;
    }

    /** Forgets the callers who owe nothing. If nobody waits it forgets all debts, since that use delays nobody. */
    public void tidy() {
        flows.values().removeIf(flow -> size == 0 || (flow.items.isEmpty() && flow.used <= level - credit));
    }

    long leadOf(C caller) {
        Flow flow = flows.get(caller);
        return flow == null ? credit : Math.min(credit, level - flow.used);
    }

    private T takeFrom(Flow flow) {
        level = Math.max(level, order.getFirst().used);
        T item = flow.items.remove();
        size--;
        if (flow.items.isEmpty()) {
            order.remove(flow);
        }
        return item;
    }

    private void lineUp(Flow flow) {
        flow.used = Math.max(level - credit, flow.used);
        flow.arrival = arrivals++;
        order.add(flow);
    }
}
