package io.tallyhouse.client.http;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a client's open calls, each of which needs a connection. The others wait their turn here, which costs the
 * nodes nothing. Slow calls have places of their own, so that waits for a query or an election keep no commit out.
 */
final class Places {
    static final int QUICK = 256;
    static final int SLOW = 1_024;

    private final Semaphore quick;
    private final Semaphore slow;

    Places(int quick, int slow) {
        this.quick = new Semaphore(quick, true);
        this.slow = new Semaphore(slow, true);
    }

    Claim forCall(boolean isQuick) {
        return new Claim(isQuick ? quick : slow);
    }

    int waiting() {
        return quick.getQueueLength() + slow.getQueueLength();
    }

    /** One call's place, which it has only while an attempt is open. */
    final class Claim {
        private final Semaphore wanted;
        private @Nullable Semaphore held;

        private Claim(Semaphore wanted) {
            this.wanted = wanted;
        }

        boolean take(long waitNanos) throws InterruptedException {
            if (held == null && wanted.tryAcquire(waitNanos, TimeUnit.NANOSECONDS)) {
                held = wanted;
            }
            return held != null;
        }

        /** The call has turned out to be slow. It changes places if one is free. */
        void makeWay() {
            if (quick.equals(held) && !slow.hasQueuedThreads() && slow.tryAcquire()) {
                quick.release();
                held = slow;
            }
        }

        void release() {
            if (held != null) {
                held.release();
                held = null;
            }
        }
    }
}
