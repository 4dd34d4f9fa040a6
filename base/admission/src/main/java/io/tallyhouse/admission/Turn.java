package io.tallyhouse.admission;

import java.util.concurrent.CompletableFuture;

/** One request's place in a {@link FairQueue}, whose lock guards it. */
final class Turn {
    /** A small request computes for about an eighth of its time, and a long one keeps a core to itself. */
    static final int SLOTS_PER_CORE = 8;

    final int caller;
    final long weight;
    /** Its client sends it again, and would rather be refused than wait for long. */
    final boolean hurried;

    final CompletableFuture<Void> granted = new CompletableFuture<>();
    /** When it began to wait, and later when it began to run. */
    long sinceNanos;
    /** Whether its slots are its caller's own, and not common ones. */
    boolean isOwn;
    /** What its caller has paid for it so far, in slots times nanoseconds. Zero if it is free. */
    long paid;

    Turn(int caller, long weight, boolean hurried) {
        this.caller = caller;
        this.weight = weight;
        this.hurried = hurried;
    }

    int slots() {
        return Math.clamp(weight, 1, SLOTS_PER_CORE);
    }

    boolean isLong() {
        return weight >= SLOTS_PER_CORE;
    }
}
