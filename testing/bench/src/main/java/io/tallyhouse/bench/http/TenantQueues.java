package io.tallyhouse.bench.http;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;

/** A queue for each tenant, served in turn, so that one tenant's backlog does not pass for the others' latency. */
final class TenantQueues<T> {
    private final SequencedMap<String, Deque<T>> turns = new LinkedHashMap<>();
    private final SequencedMap<T, String> byAge = new LinkedHashMap<>();

    /** No two items may be equal. */
    void add(String tenant, T item) {
        turns.computeIfAbsent(tenant, _ -> new ArrayDeque<>(1)).add(item);
        byAge.put(item, tenant);
    }

    int size() {
        return byAge.size();
    }

    boolean isEmpty() {
        return byAge.isEmpty();
    }

    T removeNext() {
        Map.Entry<String, Deque<T>> turn = turns.firstEntry();
        turns.putLast(turn.getKey(), turn.getValue());
        return removeFirstOf(turn.getKey());
    }

    T oldest() {
        return byAge.firstEntry().getKey();
    }

    T removeOldest() {
        return removeFirstOf(byAge.firstEntry().getValue());
    }

    private T removeFirstOf(String tenant) {
        Deque<T> queue = Objects.requireNonNull(turns.get(tenant));
        T item = queue.remove();
        if (queue.isEmpty()) {
            turns.remove(tenant);
        }
        byAge.remove(item);
        return item;
    }
}
