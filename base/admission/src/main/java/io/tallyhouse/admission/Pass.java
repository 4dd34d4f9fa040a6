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
        public boolean runsLong() {
            return false;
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
     * Already complete unless there is a queue. Otherwise it completes on a thread that must not block, or fails with a
     * refusal.
     */
    CompletableFuture<Void> turn();

    /** Whether it may keep a core for milliseconds, and so should have a thread that gives way to commits. */
    boolean runsLong();

    /** Charges the bytes of a stream, and returns how many nanoseconds to pause it for. */
    long moved(long bytes);

    /** Returns how many nanoseconds to hold its reply back for. */
    long finish(Outcome outcome, long replyBytes);
}
