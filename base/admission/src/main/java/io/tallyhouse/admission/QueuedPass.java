package io.tallyhouse.admission;

import io.tallyhouse.model.RequestException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A request that takes its turn at the cores, and then in the queue for its kind of work. */
final class QueuedPass implements Pass {
    /** A writer that loops on a bad commit would otherwise have the whole limit to waste. */
    private static final int REJECTED_COMMIT_COST = 25;

    private static final long MAX_PAUSE_NANOS = 1_000_000_000;

    private final @Nullable Account account;
    private final Work work;
    private final boolean runsLong;
    private final LongSupplier nanoTime;
    private final @Nullable FairQueue cores;
    private final FairQueue queue;
    private final Turn atCores;
    private final Turn inQueue;
    private final CompletableFuture<Void> turn;

    /**
     * Enters the queues, or throws a refusal.
     *
     * @param account null for a stranger, who is queued but not charged
     */
    QueuedPass(int caller, @Nullable Account account, Work work, long bytes, Queues queues, LongSupplier nanoTime) {
        this.account = account;
        this.work = work;
        this.runsLong = work.runsLong(bytes);
        this.nanoTime = nanoTime;
        this.cores = work.onlyWaits() ? null : queues.cores();
        this.atCores = new Turn(caller, work.weight(bytes), work == Work.COMMIT);
        this.inQueue = new Turn(caller, atCores.weight, atCores.hurried);
        this.queue = queues.of(work, inQueue);
        if (cores != null) {
            cores.enter(atCores, true);
        }
        if (cores == null || atCores.granted.state() == CompletableFuture.State.SUCCESS) {
            this.turn = enterQueue(true);
        } else {
            // A refusal here would start the next waiter, whose refusal would start the next, all on one stack.
            this.turn = atCores.granted.thenCompose(_ -> enterQueue(false));
        }
    }

    @Override
    public CompletableFuture<Void> turn() {
        return turn;
    }

    @Override
    public boolean runsLong() {
        return runsLong;
    }

    @Override
    public long moved(long bytes) {
        if (account == null) {
            return 0;
        }
        long nowNanos = nanoTime.getAsLong();
        account.spend(Limit.BYTES, bytes, nowNanos);
        return Math.min(MAX_PAUSE_NANOS, account.waitNanos(Limit.BYTES, nowNanos));
    }

    @Override
    public long finish(Outcome outcome, long replyBytes) {
        boolean wasted = work == Work.COMMIT && outcome == Outcome.REJECTED;
        long lateCost = wasted ? REJECTED_COMMIT_COST : work.replyCost(replyBytes);
        if (account != null && lateCost > 0) {
            account.spend(work.limit(), lateCost, nanoTime.getAsLong());
        }
        queue.leave(inQueue, outcome);
        leaveCores(outcome);
        return account != null && wasted ? account.holdRejectionNanos(nanoTime.getAsLong()) : 0;
    }

    private CompletableFuture<Void> enterQueue(boolean mayRefuse) {
        try {
            queue.enter(inQueue, mayRefuse);
        } catch (RequestException refusal) {
            leaveCores(Outcome.FAILED);
            throw refusal;
        }
        if (inQueue.granted.state() != CompletableFuture.State.SUCCESS) {
            var _ = inQueue.granted.exceptionally(_ -> {
                leaveCores(Outcome.FAILED);
                return null;
            });
        }
        return inQueue.granted;
    }

    private void leaveCores(Outcome outcome) {
        if (cores != null) {
            cores.leave(atCores, outcome, inQueue.sinceNanos);
        }
    }
}
