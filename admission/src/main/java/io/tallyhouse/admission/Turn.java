package io.tallyhouse.admission;

import java.util.concurrent.CompletableFuture;

/** One request's place in a {@link FairQueue} or a {@link Pacer}, whose lock guards it. */
final class Turn {
    static final int MAX_SLOTS = 16;

    final int caller;
    final long weight;
    final CompletableFuture<Void> granted = new CompletableFuture<>();

    /** When it began to wait, and later when it began to run. */
    long sinceNanos;

    Turn(int caller, long weight, long nowNanos) {
        this.caller = caller;
        this.weight = weight;
        this.sinceNanos = nowNanos;
    }

    int slots() {
        return Math.clamp(weight, 1, MAX_SLOTS);
    }
}
