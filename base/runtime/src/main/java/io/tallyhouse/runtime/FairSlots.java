package io.tallyhouse.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Places for tasks that can run for seconds and cannot be interrupted. A free one goes to the tenant that holds fewest,
 * and equals take turns. The last quarter is only for tenants that hold none, who would otherwise wait those seconds.
 */
public final class FairSlots {
    private final int count;
    private final int mostPerTenant;
    private final Multiset<Integer> held = HashMultiset.create();
    private final SequencedMap<Integer, Queue<CompletableFuture<Void>>> waiting = new LinkedHashMap<>();

    public FairSlots(int count) {
        this(count, count);
    }

    FairSlots(int count, int mostPerTenant) {
        this.count = count;
        this.mostPerTenant = mostPerTenant;
    }

    /** Completes when the tenant has the place. */
    public synchronized CompletableFuture<Void> take(int tenant) {
        CompletableFuture<Void> place = new CompletableFuture<>();
        if (tryTake(tenant)) {
            place.complete(null);
        } else {
            waiting.computeIfAbsent(tenant, _ -> new ArrayDeque<>()).add(place);
        }
        return place;
    }

    /** Leaves the queue. Returns false if it is too late, because the place has been given. */
    @SuppressWarnings("UndefinedEquals") // A place is equal only to itself.
    public synchronized boolean withdraw(int tenant, CompletableFuture<Void> place) {
        waiting.computeIfPresent(tenant, (_, tasks) -> tasks.remove(place) && tasks.isEmpty() ? null : tasks);
        return !place.isDone();
    }

    /** It passes nobody, since whoever waits may not have a place now. */
    public synchronized boolean tryTake(int tenant) {
        return mayTake(tenant) && held.add(tenant);
    }

    public synchronized boolean isAwaitedByOther(int tenant) {
        return waiting.size() > (waiting.containsKey(tenant) ? 1 : 0);
    }

    public synchronized void giveBack(int tenant) {
        held.remove(tenant);
        for (Optional<Integer> next = fairest(); next.isPresent(); next = fairest()) {
            held.add(next.get());
            Queue<CompletableFuture<Void>> tasks = requireNonNull(waiting.remove(next.get()));
            tasks.remove().complete(null);
            if (!tasks.isEmpty()) {
                waiting.putLast(next.get(), tasks);
            }
        }
    }

    private Optional<Integer> fairest() {
        return waiting.keySet().stream()
                .min(Comparator.comparingInt(held::count))
                .filter(this::mayTake);
    }

    private boolean mayTake(int tenant) {
        return held.count(tenant) < mostPerTenant && held.size() < (held.contains(tenant) ? count - count / 4 : count);
    }
}
