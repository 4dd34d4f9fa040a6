package io.tallyhouse.iceberg.render;

import static java.util.Objects.requireNonNull;

import io.tallyhouse.model.TableId;
import io.tallyhouse.runtime.scheduler.LongWait;
import io.tallyhouse.runtime.scheduler.Scheduler;
import io.tallyhouse.runtime.scheduler.WorkLine;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Renders each table's lists one at a time, so that each can build on the last. That is a job of its own, which requests only
 * wait for. So a rendering outlasts an impatient client, and one that has not begun is dropped with its last waiter.
 */
final class RenderingQueue {
    interface Work {
        /** @param isAwaited whether any request still waits for it */
        ManifestList run(BooleanSupplier isAwaited);
    }

    private static final class Order {
        final CompletableFuture<ManifestList> list = new CompletableFuture<>();
        final Work work;
        int waiters;
        boolean hasBegun;

        Order(Work work) {
            this.work = work;
        }
    }

    private final Scheduler scheduler;

    /** A table is here for as long as its job runs. */
    private final Map<TableId, SequencedMap<Series.Key, Order>> orders = new HashMap<>();

    RenderingQueue(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    synchronized boolean isBusy(TableId table) {
        return orders.containsKey(table);
    }

    /** Callers with one key share the work of the first. */
    ManifestList await(TableId table, Series.Key key, Work work) {
        boolean wasIdle;
        Order order;
        synchronized (this) {
            wasIdle = !isBusy(table);
            order = orders.computeIfAbsent(table, _ -> new LinkedHashMap<>())
                    .computeIfAbsent(key, _ -> new Order(work));
            order.waiters++;
        }
        if (wasIdle) {
            scheduler
                    .threads(new WorkLine(table.tenant(), WorkLine.RENDERING))
                    .newThread(() -> renderAll(table))
                    .start();
        }
        try {
            return LongWait.on(order.list, "the table's manifest list is still being rendered");
        } finally {
            leave(table, key, order);
        }
    }

    private void renderAll(TableId table) {
        for (Order next = next(table); next != null; ) {
            Order order = next;
            // It leaves the queue before its waiters wake, so that none who comes later is given an old failure.
            CompletableFuture<ManifestList> outcome =
                    CompletableFuture.supplyAsync(() -> order.work.run(() -> isAwaited(order)), Runnable::run);
            next = next(table);
            var _ = outcome.whenComplete((list, failure) -> {
                if (failure == null) {
                    order.list.complete(list);
                } else {
                    order.list.completeExceptionally(failure);
                }
            });
        }
    }

    /** Forgets the one that has ended. */
    private synchronized @Nullable Order next(TableId table) {
        SequencedMap<Series.Key, Order> queue = requireNonNull(orders.get(table));
        if (!queue.isEmpty() && queue.firstEntry().getValue().hasBegun) {
            queue.pollFirstEntry();
        }
        if (queue.isEmpty()) {
            orders.remove(table);
            return null;
        }
        Order first = queue.firstEntry().getValue();
        first.hasBegun = true;
        return first;
    }

    private synchronized boolean isAwaited(Order order) {
        return order.waiters > 0;
    }

    private synchronized void leave(TableId table, Series.Key key, Order order) {
        if (--order.waiters == 0 && !order.hasBegun) {
            requireNonNull(orders.get(table)).remove(key);
        }
    }
}
