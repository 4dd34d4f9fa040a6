package io.tallyhouse.admission;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** An admitted request. Call {@link #finish} once, whatever becomes of it. */
public interface Pass {
    /** For a request that is neither charged nor queued. */
    Pass FREE = new Pass() {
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

    /** Whether its work must go through {@link #submit}. Otherwise it runs at once, on any thread. */
    boolean isLong();

    /** Runs its work on the node's scheduler. The result fails with a refusal if the work was never begun. */
    <T> CompletableFuture<T> submit(Supplier<T> job);

    /** Charges the bytes of a stream, and returns how many nanoseconds to pause it for. */
    long moved(long bytes);

    /** Returns how many nanoseconds to hold its reply back for. */
    long finish(Outcome outcome, long replyBytes);
}
