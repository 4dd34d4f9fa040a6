package io.tallyhouse.admission;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** @param account null for a stranger, who is queued but not charged */
record QueuedPass(@Nullable Account account, Work work, FairQueue queue, Turn place, LongSupplier nanoTime)
        implements Pass {
    /** A writer that loops on a bad commit would otherwise have the whole limit to waste. */
    private static final int REJECTED_COMMIT_COST = 25;

    private static final long MAX_PAUSE_NANOS = 1_000_000_000;

    @Override
    public CompletableFuture<Void> turn() {
        return place.granted;
    }

    @Override
    public boolean runsLong() {
        return work.runsLong();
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
        queue.leave(place, outcome == Outcome.DONE, work.weight(lateCost));
        return account != null && wasted ? account.holdRejectionNanos(nanoTime.getAsLong()) : 0;
    }
}
