package io.tallyhouse.admission;

import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.Patience;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Spaces out each tenant's DDL. Most of its cost falls on the shards, so it delays others' commits long before the
 * scheduler holds its tenant back. A request is charged only as it begins, since a client that waits sends copies.
 */
final class DdlQueues {
    /** Clients give up after 30 s. */
    private static final long LONGEST_WAIT_NANOS = 20_000_000_000L;

    private record Waiter(long cost, long sinceNanos, Patience patience, CompletableFuture<Void> turn) {}

    private final Map<Account, Queue<Waiter>> queues = new HashMap<>();

    /** Completes once the request has been charged, or fails with its refusal. */
    synchronized CompletableFuture<Void> enter(Account account, long cost, long nowNanos) {
        if (!queues.containsKey(account) && account.tryBeginDdl(cost, nowNanos)) {
            return CompletableFuture.completedFuture(null);
        }
        Waiter waiter = new Waiter(cost, nowNanos, Patience.current(), new CompletableFuture<>());
        queues.computeIfAbsent(account, _ -> new ArrayDeque<>()).add(waiter);
        return waiter.turn;
    }

    void tick(long nowNanos) {
        List<Runnable> answers = new ArrayList<>();
        synchronized (this) {
            queues.forEach((account, queue) -> advance(account, queue, nowNanos, answers));
            queues.values().removeIf(Queue::isEmpty);
        }
        answers.forEach(Runnable::run);
    }

    private static void advance(Account account, Queue<Waiter> queue, long nowNanos, List<Runnable> answers) {
        while (!queue.isEmpty()) {
            Waiter next = queue.element();
            try {
                if (nowNanos - next.sinceNanos > LONGEST_WAIT_NANOS
                        || !next.patience.mayWait().getAsBoolean()) {
                    throw account.overLimit(Limit.DDL, 0);
                }
                if (!account.tryBeginDdl(next.cost, nowNanos)) {
                    return;
                }
                answers.add(() -> next.turn.complete(null));
            } catch (RequestException refusal) {
                answers.add(() -> next.turn.completeExceptionally(refusal));
            }
            queue.remove();
        }
    }
}
