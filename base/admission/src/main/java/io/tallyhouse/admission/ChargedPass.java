package io.tallyhouse.admission;

import io.tallyhouse.runtime.scheduler.Scheduler;
import io.tallyhouse.runtime.scheduler.WorkLine;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The pass of a request that is charged to a tenant, or that at least takes its turn. */
final class ChargedPass implements Pass {
    /** A writer that loops on a bad commit would otherwise have the whole limit to waste. */
    private static final int REJECTED_COMMIT_COST = 25;

    private static final long MAX_PAUSE_NANOS = 1_000_000_000;

    /** What all of a node's passes share. */
    record Shared(Scheduler scheduler, Intake intake, LongSupplier nanoTime) {}

    private final Shared node;
    private final int caller;
    private final @Nullable Account account;
    private final Work work;
    private final Work.Length length;
    private final CompletableFuture<Void> charged;
    private volatile Intake.@Nullable Ticket ticket;

    /** @param account null for a stranger, who is not charged */
    ChargedPass(
            Shared node,
            int caller,
            @Nullable Account account,
            Work work,
            Work.Length length,
            CompletableFuture<Void> charged) {
        this.node = node;
        this.caller = caller;
        this.account = account;
        this.work = work;
        this.length = length;
        this.charged = charged;
    }

    @Override
    public CompletableFuture<Void> turn() {
        if (length != Work.Length.SHORT) {
            return FREE.turn();
        }
        Intake.Ticket taken = node.intake().enter(caller, work, node.nanoTime().getAsLong());
        ticket = taken;
        return taken.turn;
    }

    @Override
    public boolean isLong() {
        return length == Work.Length.LONG || length == Work.Length.STREAM;
    }

    @Override
    public <T> CompletableFuture<T> submit(Supplier<T> job) {
        WorkLine line = new WorkLine(
                caller,
                switch (work) {
                    case RENDERING -> WorkLine.RENDERING;
                    case LARGE_COMMIT -> WorkLine.LARGE_COMMIT;
                    case ENGINE_COMMIT -> WorkLine.ENGINE_COMMIT;
                    default -> work.name();
                });
        return length == Work.Length.LONG
                ? charged.thenCompose(_ -> node.scheduler().submit(line, job))
                : node.scheduler().proceed(line, job);
    }

    @Override
    public long moved(long bytes) {
        if (account == null) {
            return 0;
        }
        long nowNanos = node.nanoTime().getAsLong();
        account.spend(Limit.BYTES, bytes, nowNanos);
        return Math.min(MAX_PAUSE_NANOS, account.waitNanos(Limit.BYTES, nowNanos));
    }

    @Override
    public long finish(Outcome outcome, long replyBytes) {
        if (account == null) {
            return 0;
        }
        long nowNanos = node.nanoTime().getAsLong();
        if (ticket != null) {
            node.intake().leave(ticket, outcome != Outcome.FAILED, nowNanos);
        }
        boolean wasted = work == Work.COMMIT && outcome == Outcome.REJECTED;
        long lateCost = wasted ? REJECTED_COMMIT_COST : work.replyCost(replyBytes);
        if (lateCost > 0) {
            account.spend(work.limit(), lateCost, nowNanos);
        }
        return wasted ? account.holdRejectionNanos(nowNanos) : 0;
    }
}
