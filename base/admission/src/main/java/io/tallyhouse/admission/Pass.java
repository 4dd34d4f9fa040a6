package io.tallyhouse.admission;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** An admitted request. Call {@link #finish} once, whatever becomes of it. */
public interface Pass {
    /** For a request that is neither charged nor queued. */
    Pass FREE = new Pass() {
        @Override
        public CompletableFuture<Void> turn() {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public boolean isLong() {
            return false;
        }

        @Override
        public <T> CompletableFuture<T> submit(Supplier<T> job) {
            return CompletableFuture.supplyAsync(job, Runnable::run);
        }

        @Override
        public long moved(long bytes) {
            return 0;
        }

        @Override
        public long finish(Outcome outcome, long replyBytes) {
            return 0;
        }
    };

    enum Outcome {
        DONE,
        /** Refused for what it asked. */
        REJECTED,
        /** The cluster could not serve it. */
        FAILED;

        public static Outcome ofHttpStatus(int status) {
            if (status == 429 || status >= 500) {
                return FAILED;
            }
            return status < 400 ? DONE : REJECTED;
        }
    }

    /**
     * Completes, on any thread, when a short request may begin, and never fails. Call it once, when the request no longer
     * waits for its client or for a limit.
     */
    CompletableFuture<Void> turn();

    /** Runs the work within this call if its turn has come, as it usually has, and otherwise on that executor. */
    default <T> CompletableFuture<T> inTurn(Executor later, Supplier<CompletableFuture<T>> work) {
        CompletableFuture<Void> turn = turn();
        return turn.thenComposeAsync(_ -> work.get(), turn.isDone() ? Runnable::run : later);
    }

    /** Whether its work must go through {@link #submit}. Otherwise it runs in its {@link #turn}, on any thread. */
    boolean isLong();

    /** Runs its work on the node's scheduler. The result fails with a refusal if the work was never begun. */
    <T> CompletableFuture<T> submit(Supplier<T> job);

    /** Charges the bytes of a stream, and returns how many nanoseconds to pause it for. */
    long moved(long bytes);

    /** Returns how many nanoseconds to hold its reply back for. */
    long finish(Outcome outcome, long replyBytes);
}
