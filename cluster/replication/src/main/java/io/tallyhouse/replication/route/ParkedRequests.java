package io.tallyhouse.replication.route;

import io.tallyhouse.replication.platform.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * The requests that wait for one group's leader to be found. Only a few at a time look for it, and the rest follow once
 * one has had an answer. No crowd runs on the loop, which has an election to hold. Thread-safe.
 */
final class ParkedRequests {
    static final int SCOUTS = 4;

    /** All try this seldom anyway, so that each can give up when its time has come. */
    static final int PAUSES_PER_FULL_ROUND = 25;

    private static final Duration PAUSE = Duration.ofMillis(10);
    private static final long MAX_BYTES = 16 << 20;
    private static final int OVERHEAD_BYTES = 1024;

    private record Parked(long bytes, Runnable retry) {}

    private final Loop loop;
    private final Executor aside;
    private final Queue<Parked> parked = new ArrayDeque<>();
    private volatile boolean leaderAnswered;
    private long parkedBytes;
    private boolean isTimed;
    private int pauses;

    ParkedRequests(Loop loop, Executor aside) {
        this.loop = loop;
        this.aside = aside;
    }

    /** Runs {@code retry} shortly, unless too much already waits. */
    synchronized boolean park(int sizeBytes, Runnable retry) {
        if (parkedBytes > MAX_BYTES) {
            return false;
        }
        if (!isTimed) {
            isTimed = true;
            loop.schedule(this::afterPause, PAUSE);
        }
        parked.add(new Parked((long) sizeBytes + OVERHEAD_BYTES, retry));
        parkedBytes += (long) sizeBytes + OVERHEAD_BYTES;
        return true;
    }

    void leaderAnswered() {
        if (!leaderAnswered) {
            leaderAnswered = true;
        }
    }

    void wakeAll() {
        take(Integer.MAX_VALUE).forEach(Runnable::run);
    }

    private void afterPause() {
        List<Runnable> woken;
        synchronized (this) {
            boolean wakesAll = leaderAnswered || ++pauses == PAUSES_PER_FULL_ROUND;
            leaderAnswered = false;
            pauses = wakesAll ? 0 : pauses;
            woken = take(wakesAll ? Integer.MAX_VALUE : SCOUTS);
            isTimed = !parked.isEmpty();
            if (isTimed) {
                loop.schedule(this::afterPause, PAUSE);
            }
        }
        if (woken.size() <= SCOUTS) {
            woken.forEach(Runnable::run);
        } else {
            aside.execute(() -> woken.forEach(Runnable::run));
        }
    }

    private synchronized List<Runnable> take(int most) {
        List<Runnable> taken = new ArrayList<>();
        while (taken.size() < most && !parked.isEmpty()) {
            Parked oldest = parked.remove();
            parkedBytes -= oldest.bytes();
            taken.add(oldest.retry());
        }
        return taken;
    }
}
