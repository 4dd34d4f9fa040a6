package io.tallyhouse.store.disk;

import io.tallyhouse.model.Failure;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Bounds a queue by the bytes that wait in it. */
final class ByteBudget {
    private static final int LIMIT_BYTES = 64 << 20;
    private static final int OVERHEAD_BYTES = 500;

    private final Semaphore room = new Semaphore(LIMIT_BYTES);

    /** Starts a task if there is room for its bytes until it completes, and otherwise refuses it. */
    <T> CompletableFuture<T> admit(int bytes, Supplier<CompletableFuture<T>> start) {
        int cost = bytes + OVERHEAD_BYTES;
        if (!room.tryAcquire(cost)) {
            return CompletableFuture.failedFuture(Failure.UNAVAILABLE.because("the store's disk is overloaded"));
        }
        return start.get().whenComplete((_, _) -> room.release(cost));
    }
}
