package io.tallyhouse.admission;

import java.util.concurrent.CompletableFuture;

/** An admitted request. If its turn comes, call {@link #finish} once. */
public interface Pass {
    /** For a request that is neither charged nor queued. */
    Pass FREE = new Pass() {
        private final CompletableFuture<Void> now = CompletableFuture.completedFuture(null);

        @Override
        public CompletableFuture<Void> turn() {
            return now;
        }

        @Override
        public long moved(long bytes) {
            return 0;
        }

        @Override
        public void finish(Outcome outcome, long replyBytes) {}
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
     * Already complete unless there is a queue. Otherwise it completes on a thread that must not block, or fails with a
     * refusal.
     */
    CompletableFuture<Void> turn();

    /** Charges the bytes of a stream, and returns how many nanoseconds to pause it for. */
    long moved(long bytes);

    void finish(Outcome outcome, long replyBytes);
}
