package io.tallyhouse.admission;

import java.util.concurrent.CompletableFuture;

/** A request that joins its queue only once its {@link Pacer} lets it. */
record PacedPass(int tenant, Work work, Pacer pacer, CompletableFuture<Pass> queued, CompletableFuture<Void> turn)
        implements Pass {
    PacedPass(int tenant, Work work, Pacer pacer, CompletableFuture<Pass> queued) {
        this(tenant, work, pacer, queued, queued.thenCompose(Pass::turn));
    }

    @Override
    public boolean runsLong() {
        return work.runsLong();
    }

    @Override
    public long moved(long bytes) {
        return queued.resultNow().moved(bytes);
    }

    @Override
    public long finish(Outcome outcome, long replyBytes) {
        pacer.chargeLate(tenant, work.replyCost(replyBytes));
        return queued.resultNow().finish(outcome, replyBytes);
    }
}
